/** Limits on the reads and the memory of catch-up, repair and snapshots. */
@NullMarked
package io.tandemlog.server.replication.transfer;

import org.jspecify.annotations.NullMarked;
