/** A node's HTTP interface: the JSON endpoints, follows, metrics and the status page. */
@NullMarked
package io.tandemlog.http;

import org.jspecify.annotations.NullMarked;
