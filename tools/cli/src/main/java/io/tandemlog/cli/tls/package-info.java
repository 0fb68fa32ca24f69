/** Issues the certificates of a cluster. */
@NullMarked
package io.tandemlog.cli.tls;

import org.jspecify.annotations.NullMarked;
