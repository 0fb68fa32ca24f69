package io.tandemlog.server.partition.keys;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.partition.index.Varints;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a key with its result, the same in memory and in the store: {@code length:u32le
 * scoped_name:bytes timestamp:i64 content_digest:i64 offsets:varints}, then optionally {@code
 * peer_ids:varints}. A page is a sequence of entries.
 */
final class KeyEntries {
  private KeyEntries() {}

  static int getMaxBytes(byte[] scopedName, KeyResult result) {
    return Integer.BYTES
        + scopedName.length
        + 2 * Long.BYTES
        + Varints.MAX_BYTES * (2 + result.offsets().length)
        + (result.peerIds() == null ? 0 : Varints.MAX_BYTES * (1 + result.peerIds().length));
  }

  /** Writes an entry at {@code index} of a little-endian heap buffer, and returns its end. */
  @SuppressWarnings("ByteBufferBackingArray") // The offset is applied.
  static int write(ByteBuffer output, int index, byte[] scopedName, KeyResult result) {
    byte[] array = output.array();
    int base = output.arrayOffset();
    int next = Varints.put(array, base + index + Integer.BYTES, scopedName.length);
    System.arraycopy(scopedName, 0, array, next, scopedName.length);
    next += scopedName.length;
    output.putLong(next - base, Long.reverseBytes(result.timestamp()));
    output.putLong(next - base + Long.BYTES, Long.reverseBytes(result.contentDigest()));
    next = putVarints(array, next + 2 * Long.BYTES, result.offsets());
    if (result.peerIds() != null) {
      next = putVarints(array, next, result.peerIds());
    }
    output.putInt(index, next - base - index);
    return next - base;
  }

  private static int putVarints(byte[] array, int index, long[] values) {
    int next = Varints.put(array, index, values.length);
    for (long value : values) {
      next = Varints.put(array, next, value);
    }
    return next;
  }

  /** Passes the scoped name of each entry of {@code entries} to {@code visitor}. */
  static void visitNames(ByteBuf entries, Consumer<byte[]> visitor) {
    visitEntries(entries, (scopedName, _) -> visitor.accept(scopedName));
  }

  /** Passes the scoped name and the result of each of {@code entries} to {@code visitor}. */
  static void visitEntries(ByteBuf entries, BiConsumer<byte[], KeyResult> visitor) {
    while (entries.isReadable()) {
      ByteBuf entry = entries.readSlice(entries.readIntLE() - Integer.BYTES);
      visitor.accept(Wire.readBytes(entry), KeyResult.read(entry));
    }
  }

  /** Returns the result of the last entry for {@code scopedName} in a range of whole entries. */
  static @Nullable KeyResult findLast(byte[] entries, int start, int end, byte[] scopedName) {
    ByteBuffer lengths = ByteBuffer.wrap(entries).order(ByteOrder.LITTLE_ENDIAN);
    int nameOffset = Integer.BYTES + Wire.getVarintSize(scopedName.length);
    KeyResult result = null;
    for (int index = start; index < end; index += lengths.getInt(index)) {
      int nameEnd = index + nameOffset + scopedName.length;
      if (nameEnd < end
          && Arrays.equals(
              entries, index + nameOffset, nameEnd, scopedName, 0, scopedName.length)) {
        ByteBuf input = Unpooled.wrappedBuffer(entries).setIndex(index + Integer.BYTES, end);
        if (Wire.readLength(input) == scopedName.length) {
          result = KeyResult.read(input.setIndex(nameEnd, index + lengths.getInt(index)));
        }
      }
    }
    return result;
  }
}
