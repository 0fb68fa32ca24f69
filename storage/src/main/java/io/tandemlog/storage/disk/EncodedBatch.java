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
  private static final int MAX_VARINT_BYTES = 5;
  private static final byte DELETE = 0x0;
  private static final byte PUT = 0x1;
  private static final byte DELETE_RANGE = 0xF;

  /** The indexes of one encoded change and of its key in {@link #bytes}. */
  private record Change(int start, int keyStart, int keyEnd, int end) {}

  private final List<Change> changes = new ArrayList<>();
  private byte[] bytes = new byte[4096];
  private int size;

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

  byte[] toByteArray() {
    sortChanges();
    ByteBuffer output = ByteBuffer.allocate(HEADER_BYTES + size).order(ByteOrder.LITTLE_ENDIAN);
    output.putLong(0).putInt(changes.size());
    for (Change change : changes) {
      output.put(bytes, change.start(), change.end() - change.start());
    }
    return output.array();
  }

  /** The sort is stable, so the last change of a key still wins. */
  private void sortChanges() {
    changes
        .subList(sortStart, changes.size())
        .sort(
            (left, right) ->
                Arrays.compareUnsigned(
                    bytes,
                    left.keyStart(),
                    left.keyEnd(),
                    bytes,
                    right.keyStart(),
                    right.keyEnd()));
  }

  private void addChange(byte type, byte[] key, byte @Nullable [] operand) {
    int start = size;
    ensureRoom(1);
    bytes[size++] = type;
    appendString(key);
    int keyEnd = size;
    if (operand != null) {
      appendString(operand);
    }
    changes.add(new Change(start, keyEnd - key.length, keyEnd, size));
  }

  private void appendString(byte[] string) {
    ensureRoom(MAX_VARINT_BYTES + string.length);
    int remaining = string.length;
    for (; remaining >= 0x80; remaining >>>= 7) {
      bytes[size++] = (byte) (remaining | 0x80);
    }
    bytes[size++] = (byte) remaining;
    System.arraycopy(string, 0, bytes, size, string.length);
    size += string.length;
  }

  private void ensureRoom(int extraBytes) {
    if (bytes.length - size < extraBytes) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, Math.addExact(size, extraBytes)));
    }
  }
}
