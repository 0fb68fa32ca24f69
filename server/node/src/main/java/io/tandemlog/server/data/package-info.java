/** Wires one loop's partitions and gateway to the rest of the node. */
@NullMarked
package io.tandemlog.server.data;

import org.jspecify.annotations.NullMarked;
