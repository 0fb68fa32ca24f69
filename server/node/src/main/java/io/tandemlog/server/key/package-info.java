/** The idempotency keys of settled transactions, in memory and in the store. */
@NullMarked
package io.tandemlog.server.key;

import org.jspecify.annotations.NullMarked;
