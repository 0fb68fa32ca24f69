/** Moves replicas and leaderships to match the placement, and clients between gateways. */
@NullMarked
package io.tandemlog.server.control.balancing;

import org.jspecify.annotations.NullMarked;
