package io.tandemlog.http.bridge;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.IntPredicate;

/** Works on buffers that hold whole frames, as those of an in-process connection do. */
final class Frames {
  private Frames() {}

  /** Returns the length of the longest run of first frames within {@code maxBytes}. */
  static int getPrefixBytes(ByteBuf frames, int maxBytes) {
    int prefixBytes = 0;
    while (prefixBytes < frames.readableBytes()) {
      int frameBytes = getFrameBytes(frames, frames.readerIndex() + prefixBytes);
      if (prefixBytes + frameBytes > maxBytes) {
        break;
      }
      prefixBytes += frameBytes;
    }
    return prefixBytes;
  }

  /** Returns an unpooled copy of the frames whose type {@code isSelected} accepts. */
  static ByteBuf copyFrames(ByteBuf frames, IntPredicate isSelected) {
    ByteBuf copy = Unpooled.buffer(0);
    for (int index = frames.readerIndex();
        index < frames.writerIndex();
        index += getFrameBytes(frames, index)) {
      if (isSelected.test(frames.getUnsignedByte(index + Integer.BYTES))) {
        copy.writeBytes(frames, index, getFrameBytes(frames, index));
      }
    }
    return copy;
  }

  private static int getFrameBytes(ByteBuf frames, int index) {
    return Integer.BYTES + frames.getInt(index);
  }
}
