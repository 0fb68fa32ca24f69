/** Measures what follows cost: memory in each state, and the time to open and resume them. */
@NullMarked
package io.tandemlog.bench.follows;

import org.jspecify.annotations.NullMarked;
