/** Injects a workload's node faults into a local cluster of real processes. */
@NullMarked
package io.tandemlog.bench.fault;

import org.jspecify.annotations.NullMarked;
