package io.tandemlog.storage.disk;

import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds RocksDB's serialized write batch in Java, so that a batch crosses JNI once instead of once
 * per change. The encoding is that of RocksDB's write-ahead log, which is stable across versions.
 * Changes are sorted by key, which saves most cache misses in the memtable's skip list.
 */
final class EncodedBatch implements KeyValueStore.Batch {
  private static final int HEADER_BYTES = 12;
  private static final byte DELETE = 0x0;
  private static final byte PUT = 0x1;
  private static final byte DELETE_RANGE = 0xF;

  @SuppressWarnings("ArrayRecordComponent")
  private record Change(byte type, byte[] key, byte @Nullable [] operand) {}

  private final List<Change> changes = new ArrayList<>();
  private int size = HEADER_BYTES;

  /** The index of the first change after the last range deletion, which no change may cross. */
  private int sortStart;

  @Override
  public void put(byte[] key, byte[] value) {
    addChange(PUT, key, value);
  }

  @Override
  public void delete(byte[] key) {
    addChange(DELETE, key, null);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    // RocksDB fails a reversed range after it has applied the changes before it.
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      sortChanges();
      addChange(DELETE_RANGE, startKey, endKey);
      sortStart = changes.size();
    }
  }

  /**
   * The only large array of a batch. Each one takes a whole region from the collector's reserve.
   */
  byte[] toByteArray() {
    sortChanges();
    ByteBuffer output = ByteBuffer.allocate(size).order(ByteOrder.LITTLE_ENDIAN);
    output.putLong(0).putInt(changes.size());
    for (Change change : changes) {
      putString(output.put(change.type), change.key);
      if (change.operand != null) {
        putString(output, change.operand);
      }
    }
    return output.array();
  }

  /** The sort is stable, so the last change of a key still wins. */
  private void sortChanges() {
    changes
        .subList(sortStart, changes.size())
        .sort((left, right) -> Arrays.compareUnsigned(left.key, right.key));
  }

  private void addChange(byte type, byte[] key, byte @Nullable [] operand) {
    size =
        Math.addExact(
            size, 1 + getStringBytes(key) + (operand == null ? 0 : getStringBytes(operand)));
    changes.add(new Change(type, key, operand));
  }

  private static int getStringBytes(byte[] string) {
    int lengthBits = Integer.SIZE - Integer.numberOfLeadingZeros(string.length | 1);
    return Math.ceilDiv(lengthBits, 7) + string.length;
  }

  private static void putString(ByteBuffer output, byte[] string) {
    int remaining = string.length;
    for (; remaining >= 0x80; remaining >>>= 7) {
      output.put((byte) (remaining | 0x80));
    }
    output.put((byte) remaining).put(string);
  }
}
