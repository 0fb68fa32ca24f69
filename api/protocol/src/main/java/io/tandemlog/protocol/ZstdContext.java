package io.tandemlog.protocol;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.zip.DataFormatException;
import org.jspecify.annotations.Nullable;

/**
 * The native contexts and the buffers for one call of {@link ZstdFrames}. A process has a fixed
 * number, because creating one costs more than a call, and virtual threads can be unlimited.
 */
final class ZstdContext {
  private static final int LEVEL = 1;

  /** A window that holds the largest record makes every frame a single segment. */
  private static final int WINDOW_LOG = Integer.numberOfTrailingZeros(Limits.MAX_RECORD_DATA_BYTES);

  private static final int BUFFER_BYTES = 64 << 10;
  private static final ZstdContext[] POOL =
      new ZstdContext[Math.min(64, 2 * Runtime.getRuntime().availableProcessors())];

  static {
    Arrays.setAll(POOL, unused -> new ZstdContext());
  }

  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable Compressor compressor;
  private @Nullable Decompressor decompressor;

  private static final class Compressor {
    final ZstdCompressCtx context =
        new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true).setWindowLog(WINDOW_LOG);
    final byte[] output = new byte[BUFFER_BYTES];
  }

  private static final class Decompressor {
    final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTES);
    final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTES);
    ZstdDecompressCtx context = new ZstdDecompressCtx();
  }

  static void loadLibrary() {
    Native.load();
  }

  /** Prefers the same context for each call of a thread, whose processor has it in its cache. */
  static ZstdContext acquire() {
    int firstIndex = (int) (Thread.currentThread().getId() % POOL.length);
    for (int i = 0; i < POOL.length; i++) {
      ZstdContext context = POOL[(firstIndex + i) % POOL.length];
      if (context.lock.tryLock()) {
        return context;
      }
    }
    POOL[firstIndex].lock.lock();
    return POOL[firstIndex];
  }

  void release() {
    lock.unlock();
  }

  /** Returns the frame, or null if it is longer than {@code maxFrameBytes}. */
  byte @Nullable [] compress(byte[] data, int index, int length, int maxFrameBytes) {
    if (compressor == null) {
      compressor = new Compressor();
    }
    int bound = (int) Zstd.compressBound(length);
    byte[] output = bound <= BUFFER_BYTES ? compressor.output : new byte[bound];
    int frameBytes = compressor.context.compressByteArray(output, 0, bound, data, index, length);
    return frameBytes <= maxFrameBytes ? Arrays.copyOf(output, frameBytes) : null;
  }

  /** Uses the streaming decoder, because the other one accepts blocks above the format's limit. */
  void decompress(
      ByteBuf source, int index, int length, int dataLength, Consumer<ByteBuffer> consumer)
      throws DataFormatException {
    if (decompressor == null) {
      decompressor = new Decompressor();
    }
    Decompressor state = decompressor;
    boolean isContextReusable = false;
    try {
      decompressChunks(state, source, index, index + length, dataLength, consumer);
      // Beyond one chunk, the native context has allocated and would keep the whole window.
      isContextReusable = Math.max(length, dataLength) <= BUFFER_BYTES;
    } catch (ZstdException e) {
      throw new DataFormatException(e.getMessage());
    } finally {
      if (!isContextReusable) {
        state.context.close();
        state.context = new ZstdDecompressCtx();
      }
    }
  }

  private static void decompressChunks(
      Decompressor state,
      ByteBuf source,
      int index,
      int endIndex,
      int remainingDataBytes,
      Consumer<ByteBuffer> consumer)
      throws DataFormatException {
    ByteBuffer input = state.input.limit(0);
    for (boolean isDone = false; !isDone; ) {
      if (!input.hasRemaining()) {
        source.getBytes(index, input.clear().limit(Math.min(BUFFER_BYTES, endIndex - index)));
        index += input.flip().remaining();
      }
      int inputBytes = input.remaining();
      ByteBuffer output = state.output.clear().limit(Math.min(BUFFER_BYTES, remainingDataBytes));
      isDone = state.context.decompressDirectByteBufferStream(output, input);
      remainingDataBytes -= output.flip().remaining();
      if (isDone
          ? remainingDataBytes > 0
          : input.remaining() == inputBytes && !output.hasRemaining()) {
        throw new DataFormatException("its blocks do not add up to its content size");
      }
      consumer.accept(output);
    }
  }
}
