/**
 * Checks every record of a run with memory that depends on the number of streams, not on history.
 * Acknowledged and delivered records are reduced to order-independent sums, which can be merged
 * across machines.
 */
@NullMarked
package io.tandemlog.checker.digest;

import org.jspecify.annotations.NullMarked;
