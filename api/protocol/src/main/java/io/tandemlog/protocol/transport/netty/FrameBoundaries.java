package io.tandemlog.protocol.transport.netty;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.transport.FrameSplitter;

/** Follows the length fields in a connection's input. Only {@link FrameSplitter} validates them. */
final class FrameBoundaries {
  private int lengthField;
  private int lengthFieldByteCount;
  private long remainingFrameBytes;

  /** Returns whether {@code input} ends with the first piece of a large frame. It consumes none. */
  boolean scanInput(ByteBuf input) {
    boolean isFirstPiece = false;
    int index = input.readerIndex();
    while (index < input.writerIndex()) {
      if (remainingFrameBytes > 0) {
        int pieceBytes = (int) Math.min(remainingFrameBytes, input.writerIndex() - index);
        isFirstPiece = remainingFrameBytes == lengthField && pieceBytes < lengthField;
        remainingFrameBytes -= pieceBytes;
        index += pieceBytes;
      } else {
        lengthField = (lengthField << Byte.SIZE) | input.getUnsignedByte(index++);
        if (++lengthFieldByteCount == Integer.BYTES) {
          lengthFieldByteCount = 0;
          remainingFrameBytes = Integer.toUnsignedLong(lengthField);
        }
      }
    }
    return isFirstPiece && lengthField > FrameSplitter.HANDSHAKE_FRAME_BYTES;
  }
}
