/** Seeded runs: a random cluster, workload and faults, then the checks. */
@NullMarked
package io.tandemlog.simulator.run;

import org.jspecify.annotations.NullMarked;
