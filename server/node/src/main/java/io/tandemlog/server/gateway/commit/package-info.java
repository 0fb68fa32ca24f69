/** Admits clients' transactions, sends them to their partitions, and returns the results. */
@NullMarked
package io.tandemlog.server.gateway.commit;

import org.jspecify.annotations.NullMarked;
