/** Storage in memory with seeded faults, for simulation and tests. */
@NullMarked
package io.tandemlog.storage.memory;

import org.jspecify.annotations.NullMarked;
