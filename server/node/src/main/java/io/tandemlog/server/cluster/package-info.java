/**
 * A node's control plane: joining, failure detection, routes, replica moves and administration.
 * Every class runs on loop 0 unless it says otherwise.
 */
@NullMarked
package io.tandemlog.server.cluster;

import org.jspecify.annotations.NullMarked;
