/** The cluster's metadata, and this node's copy of it. */
@NullMarked
package io.tandemlog.server.control.metadata;

import org.jspecify.annotations.NullMarked;
