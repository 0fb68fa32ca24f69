/** Serves catch-up reads, listings and requests on single streams. */
@NullMarked
package io.tandemlog.server.partition.read;

import org.jspecify.annotations.NullMarked;
