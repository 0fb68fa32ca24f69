package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.protocol.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Gathers frames for a connection. Small pieces are copied together, and large ones are sliced. */
final class FrameOutput {
  /** Up to this size a copy costs less than a slice and its entry in the gathering write. */
  private static final int MAX_COPY_BYTES = 8 << 10;

  private static final int MIN_BUFFER_BYTES = 256;
  private static final int MAX_BUFFER_BYTES = 16 << 10;

  private final Connection connection;
  private final ByteBufAllocator allocator;
  private @Nullable ByteBuf copiedBytes;
  private long expectedBytes;

  FrameOutput(Connection connection, ByteBufAllocator allocator) {
    this.connection = connection;
    this.allocator = allocator;
  }

  /** Announces the size of the following frames' bodies, so that they can share one buffer. */
  void setExpectedBytes(long bytes) {
    expectedBytes = bytes;
  }

  /** Writes a frame's header, and returns a buffer with room for a small body. */
  ByteBuf writeHeader(int frameType, int bodyBytes) {
    int requiredBytes = Integer.BYTES + 1 + (bodyBytes <= MAX_COPY_BYTES ? bodyBytes : 0);
    if (copiedBytes == null || !copiedBytes.isWritable(requiredBytes)) {
      finish();
      copiedBytes =
          allocator.buffer(
              bodyBytes > MAX_COPY_BYTES
                  ? MIN_BUFFER_BYTES
                  : Math.clamp(expectedBytes + MIN_BUFFER_BYTES, requiredBytes, MAX_BUFFER_BYTES));
    }
    return copiedBytes.writeInt(bodyBytes + 1).writeByte(frameType);
  }

  /** Writes a frame whose body is the next {@code bodyBytes} of {@code source}. */
  void writeFrame(int frameType, ByteBuf source, int bodyBytes) {
    ByteBuf output = writeHeader(frameType, bodyBytes);
    expectedBytes -= bodyBytes;
    if (bodyBytes <= MAX_COPY_BYTES) {
      output.writeBytes(source, bodyBytes);
    } else {
      finish();
      connection.write(source.readRetainedSlice(bodyBytes));
    }
  }

  /** Like {@link #writeFrame}, but keeps no reference to {@code source}. */
  void copyFrame(int frameType, ByteBuf source, int bodyBytes) {
    ByteBuf body = allocator.buffer(bodyBytes).writeBytes(source, bodyBytes);
    writeFrame(frameType, body, bodyBytes);
    body.release();
  }

  /** Passes what has been copied to the connection. */
  void finish() {
    ByteBuf bytes = copiedBytes;
    if (bytes != null) {
      copiedBytes = null;
      connection.write(bytes);
    }
  }
}
