package io.tandemlog.server.partition.keys;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Visits the idempotency keys in an immutable view of the store, oldest generation first. */
public final class KeyScan {
  private final KeyValueReader view;
  private final BiConsumer<byte[], KeyResult> visitor;
  private final BooleanSupplier stopCondition;
  private byte @Nullable [] resumeKey;

  /** {@code visitor} gets each scoped name. {@code stopCondition} is checked between pages. */
  public KeyScan(
      KeyValueReader view, BiConsumer<byte[], KeyResult> visitor, BooleanSupplier stopCondition) {
    this.view = view;
    this.visitor = visitor;
    this.stopCondition = stopCondition;
  }

  /**
   * Visits at least the keys above {@code minTimestamp}, from the store's key {@code startKey} on.
   * Returns the next {@code startKey}, or null at the end. Blocks.
   */
  public byte @Nullable [] visitKeys(int partitionId, long minTimestamp, byte[] startKey) {
    StoredKeys stored = new StoredKeys(partitionId, 0);
    stored.restore(view, Long.MAX_VALUE);
    for (KeyGeneration generation : stored.getGenerations()) {
      byte[] firstKey = generation.getStartKey();
      byte[] endKey = generation.getEndKey();
      if (resumeKey == null
          && generation.lastTimestamp() > minTimestamp
          && Arrays.compareUnsigned(startKey, endKey) < 0) {
        view.scan(
            Arrays.compareUnsigned(startKey, firstKey) > 0 ? startKey : firstKey,
            endKey,
            this::visitValue);
      }
    }
    return resumeKey;
  }

  private boolean visitValue(byte[] key, byte[] value) {
    if (stopCondition.getAsBoolean()) {
      resumeKey = key;
    } else if (PartitionKeys.getTable(key) == PartitionKeys.VERSION_1_KEY_TABLE) {
      visitor.accept(PartitionKeys.getSuffix(key), KeyResult.read(Unpooled.wrappedBuffer(value)));
    } else {
      KeyEntries.visitEntries(Unpooled.wrappedBuffer(value), visitor);
    }
    return resumeKey == null;
  }
}
