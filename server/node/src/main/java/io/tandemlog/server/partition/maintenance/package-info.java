/** Frees log space, verifies a node's stored data in the background, and repairs damage. */
@NullMarked
package io.tandemlog.server.partition.maintenance;

import org.jspecify.annotations.NullMarked;
