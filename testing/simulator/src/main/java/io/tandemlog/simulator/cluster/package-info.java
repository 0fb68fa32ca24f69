/** Production nodes and clients on simulated hosts. */
@NullMarked
package io.tandemlog.simulator.cluster;

import org.jspecify.annotations.NullMarked;
