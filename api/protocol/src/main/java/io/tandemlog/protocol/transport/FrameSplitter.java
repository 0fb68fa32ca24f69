package io.tandemlog.protocol.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.protocol.MalformedFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Splits a connection's bytes into frames. A frame that lies within one input buffer is passed on
 * in place. Only a frame that spans buffers is copied, into memory that grows as its bytes arrive.
 */
public final class FrameSplitter {
  /** The highest accepted length field until {@link #setMaxFrameBytes} is called. */
  public static final int HANDSHAKE_FRAME_BYTES = 64 << 10;

  private static final int LENGTH_BYTES = Integer.BYTES;

  /** The text "HTTP" as a length field. */
  private static final int HTTP_RESPONSE_START = 0x48545450;

  private final ByteBufAllocator allocator;
  private ConnectionHandler handler;
  private int maxFrameBytes = HANDSHAKE_FRAME_BYTES;
  private boolean isClosed;

  private int lengthField;
  private int lengthFieldByteCount;
  private @Nullable ByteBuf partialFrame;

  public FrameSplitter(ByteBufAllocator allocator, ConnectionHandler handler) {
    this.allocator = allocator;
    this.handler = handler;
  }

  public ConnectionHandler getHandler() {
    return handler;
  }

  /** Takes effect with the next frame, also when called from {@code onFrame}. */
  public void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  /** Takes effect with the next frame, also when called from {@code onFrame}. */
  public void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  /**
   * Passes each frame that {@code input} completes to the handler, and releases {@code input}.
   * Returns false if it called {@code onMalformedFrame}: the caller then closes the connection.
   */
  public boolean feed(ByteBuf input) {
    try {
      while (!isClosed && input.isReadable()) {
        if (lengthFieldByteCount < LENGTH_BYTES) {
          readLengthField(input);
        } else {
          readFrame(input);
        }
      }
      return true;
    } catch (MalformedFrameException e) {
      close();
      handler.onMalformedFrame(String.valueOf(e.getMessage()));
      return false;
    } finally {
      input.release();
    }
  }

  /** Releases a partial frame. No frame is passed on afterwards, even by a running feed. */
  public void close() {
    isClosed = true;
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }

  private void readLengthField(ByteBuf input) {
    if (lengthFieldByteCount == 0 && input.isReadable(LENGTH_BYTES)) {
      lengthField = input.readInt();
      lengthFieldByteCount = LENGTH_BYTES;
    } else {
      lengthField = (lengthField << Byte.SIZE) | input.readUnsignedByte();
      lengthFieldByteCount++;
    }
    if (lengthFieldByteCount == LENGTH_BYTES && (lengthField < 1 || lengthField > maxFrameBytes)) {
      throw new MalformedFrameException(
          lengthField == HTTP_RESPONSE_START
              ? "the port speaks HTTP; use the node's listen port, 7400 by default"
              : "frame length is "
                  + Integer.toUnsignedString(lengthField)
                  + ", expected 1 to "
                  + maxFrameBytes
                  + " bytes");
    }
  }

  private void readFrame(ByteBuf input) {
    if (partialFrame == null && input.isReadable(lengthField)) {
      int inputEnd = input.writerIndex();
      int frameEnd = input.readerIndex() + lengthField;
      dispatchFrame(input.writerIndex(frameEnd));
      input.setIndex(frameEnd, inputEnd);
      return;
    }
    if (partialFrame == null && lengthField > HANDSHAKE_FRAME_BYTES) {
      // The handler may stop reading here, so the first piece of a large frame gets no spare
      // capacity.
      partialFrame = allocator.buffer(input.readableBytes());
    }
    ByteBuf frame = Reassembly.append(allocator, partialFrame, input, lengthField);
    if (frame.readableBytes() < lengthField) {
      partialFrame = frame;
      handler.onPartialFrame(lengthField, frame);
      return;
    }
    partialFrame = null;
    try {
      dispatchFrame(frame);
    } finally {
      frame.release();
    }
  }

  private void dispatchFrame(ByteBuf frame) {
    lengthFieldByteCount = 0;
    int frameType = frame.readUnsignedByte();
    handler.onFrame(frameType, frame);
  }
}
