/** The idempotency keys of committed transactions, in memory and in the store. */
@NullMarked
package io.tandemlog.server.partition.keys;

import org.jspecify.annotations.NullMarked;
