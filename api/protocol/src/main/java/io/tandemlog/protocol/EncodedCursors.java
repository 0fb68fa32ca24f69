package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * An immutable map of cursors in their wire format, a tenth of the size of a map of short names.
 */
public final class EncodedCursors extends AbstractMap<String, Long> {
  private final byte[] encoded;
  private final int cursorCount;

  private EncodedCursors(byte[] encoded, int cursorCount) {
    this.encoded = encoded;
    this.cursorCount = cursorCount;
  }

  public static Map<String, Long> read(ByteBuf input) {
    int cursorCount = Wire.readLength(input);
    int startIndex = input.readerIndex();
    for (int i = 0; i < cursorCount; i++) {
      readEntry(input);
    }
    return cursorCount == 0
        ? Map.of()
        : new EncodedCursors(
            ByteBufUtil.getBytes(input, startIndex, input.readerIndex() - startIndex), cursorCount);
  }

  public static void write(ByteBuf output, Map<String, Long> cursors) {
    Wire.writeVarint(output, cursors.size());
    cursors.forEach(
        (name, value) -> {
          Wire.writeString(output, name);
          output.writeLong(value);
        });
  }

  @Override
  public Set<Entry<String, Long>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<String, Long>> iterator() {
        ByteBuf input = Unpooled.wrappedBuffer(encoded);
        return IntStream.range(0, cursorCount).mapToObj(index -> readEntry(input)).iterator();
      }

      @Override
      public int size() {
        return cursorCount;
      }
    };
  }

  private static Entry<String, Long> readEntry(ByteBuf input) {
    return Map.entry(Wire.readString(input), Wire.readLong(input));
  }
}
