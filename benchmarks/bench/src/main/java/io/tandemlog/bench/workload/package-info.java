/** Workload files, and the seeded traffic that they describe. */
@NullMarked
package io.tandemlog.bench.workload;

import org.jspecify.annotations.NullMarked;
