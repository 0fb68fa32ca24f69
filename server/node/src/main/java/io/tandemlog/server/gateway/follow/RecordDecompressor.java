package io.tandemlog.server.gateway.follow;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ZstdFrames;
import java.util.zip.DataFormatException;

/**
 * Decompresses records for the clients that cannot. It keeps the last result, because one loop
 * delivers a live record to all its follows in a row.
 */
final class RecordDecompressor {
  private static final int MAX_CACHED_BYTES = 64 << 10;

  private final ByteBuf cachedFrame = Unpooled.wrappedBuffer(new byte[MAX_CACHED_BYTES]).clear();
  private final ByteBuf cachedData = Unpooled.wrappedBuffer(new byte[MAX_CACHED_BYTES]).clear();

  /** Writes the {@code dataLength} bytes of the zstd frame in a range of {@code source}. */
  void writeData(ByteBuf output, ByteBuf source, int index, int length, int dataLength)
      throws DataFormatException {
    if (Math.max(length, dataLength) > MAX_CACHED_BYTES) {
      ZstdFrames.decompress(source, index, length, dataLength, output::writeBytes);
      return;
    }
    if (length != cachedFrame.writerIndex()
        || dataLength != cachedData.writerIndex()
        || !ByteBufUtil.equals(cachedFrame, 0, source, index, length)) {
      cachedFrame.clear();
      ZstdFrames.decompress(source, index, length, dataLength, cachedData.clear()::writeBytes);
      cachedFrame.writeBytes(source, index, length);
    }
    output.writeBytes(cachedData, 0, dataLength);
  }
}
