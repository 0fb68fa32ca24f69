/** Simulated time, processes and TCP, driven by one thread and one seed. */
@NullMarked
package io.tandemlog.simulator.runtime;

import org.jspecify.annotations.NullMarked;
