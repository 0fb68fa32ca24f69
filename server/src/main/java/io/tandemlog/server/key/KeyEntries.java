package io.tandemlog.server.key;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a key with its result, the same in memory and in the store: {@code length:u32le
 * scoped_name:bytes result}. A page is a sequence of entries.
 */
final class KeyEntries {
  private KeyEntries() {}

  static void write(ByteBuf output, byte[] scopedName, KeyResult result) {
    int start = output.writerIndex();
    Wire.writeBytes(output.writeIntLE(0), scopedName);
    result.write(output);
    output.setIntLE(start, output.writerIndex() - start);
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
          result = KeyResult.read(input.readerIndex(nameEnd));
        }
      }
    }
    return result;
  }
}
