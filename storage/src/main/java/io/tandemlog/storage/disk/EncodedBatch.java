package io.tandemlog.storage.disk;

import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Builds RocksDB's serialized write batch in Java, so that a batch crosses JNI once instead of once
 * per change. The encoding is that of RocksDB's write-ahead log, which is stable across versions.
 */
final class EncodedBatch implements KeyValueStore.Batch {
  private static final int COUNT_OFFSET = 8;
  private static final int HEADER_BYTES = 12;
  private static final int MAX_VARINT_BYTES = 5;
  private static final byte DELETE = 0x0;
  private static final byte PUT = 0x1;
  private static final byte DELETE_RANGE = 0xF;

  private byte[] bytes = new byte[4096];
  private int size = HEADER_BYTES;
  private int changeCount;

  @Override
  public void put(byte[] key, byte[] value) {
    startChange(PUT, key);
    appendString(value);
  }

  @Override
  public void delete(byte[] key) {
    startChange(DELETE, key);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    // RocksDB fails a reversed range after it has applied the changes before it.
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      startChange(DELETE_RANGE, startKey);
      appendString(endKey);
    }
  }

  byte[] toByteArray() {
    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).putInt(COUNT_OFFSET, changeCount);
    return Arrays.copyOf(bytes, size);
  }

  private void startChange(byte type, byte[] key) {
    ensureRoom(1);
    bytes[size++] = type;
    changeCount++;
    appendString(key);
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
