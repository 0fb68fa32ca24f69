/** One machine's share of the load: agents, observers, and the check of what they saw. */
@NullMarked
package io.tandemlog.bench.load;

import org.jspecify.annotations.NullMarked;
