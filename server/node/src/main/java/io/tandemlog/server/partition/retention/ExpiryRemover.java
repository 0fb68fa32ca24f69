package io.tandemlog.server.partition.retention;

import io.tandemlog.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** Removes expiry entries of one range, each of which has a key of its own or is in a block. */
final class ExpiryRemover {
  private final IndexTable table;
  private final KeyValueStore.Batch batch;
  private final RangeSummary summary;
  private @Nullable ExpiryBlock block;
  private long newlyRemovedMask;
  private boolean isPastLastBlock;

  ExpiryRemover(IndexTable table, KeyValueStore.Batch batch, RangeSummary summary) {
    this.table = table;
    this.batch = batch;
    this.summary = summary;
  }

  /** Called in ascending order of name. */
  void removeEntry(ExpiryEntry entry) {
    if (!isPastLastBlock && (block == null || block.endsBefore(entry))) {
      finishBlock();
      block = table.findBlock(summary, entry.name());
      isPastLastBlock = block == null;
    }
    long bit = block == null ? 0 : block.findBit(entry);
    newlyRemovedMask |= bit;
    if (bit == 0) {
      table.deleteExpiry(batch, summary, entry.timestamp(), entry.name());
    }
  }

  /** Stores the removals from the current block. Also called after the last entry. */
  void finishBlock() {
    if (block != null && newlyRemovedMask != 0) {
      table.removeFromBlock(batch, summary, block, newlyRemovedMask);
    }
    newlyRemovedMask = 0;
  }
}
