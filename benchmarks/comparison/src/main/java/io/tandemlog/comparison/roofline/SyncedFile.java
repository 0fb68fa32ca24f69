package io.tandemlog.comparison.roofline;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.SplittableRandom;

/** A circular file with direct writes, each followed by fdatasync. */
final class SyncedFile {
  static final int BLOCK_BYTES = 4096;

  private final FileChannel channel;
  private final long sizeBytes;
  private long position;

  SyncedFile(Path path, long sizeBytes) throws IOException, ReflectiveOperationException {
    // Naming the class causes a compiler warning that cannot be suppressed.
    OpenOption direct =
        (OpenOption)
            Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    channel = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE, direct);
    this.sizeBytes = sizeBytes;
  }

  /** Returns an aligned buffer with incompressible content, whose pages have been touched. */
  static ByteBuffer allocateBuffer(int capacity) {
    ByteBuffer buffer = Arena.global().allocate(capacity, BLOCK_BYTES).asByteBuffer();
    SplittableRandom random = new SplittableRandom();
    while (buffer.remaining() >= Long.BYTES) {
      buffer.putLong(random.nextLong());
    }
    return buffer.clear();
  }

  /** Writes the first {@code length} bytes of {@code buffer}, padded to whole blocks. */
  void writeAndSync(ByteBuffer buffer, int length) throws IOException {
    buffer.clear().limit(Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES);
    if (position + buffer.limit() > sizeBytes) {
      position = 0;
    }
    while (buffer.hasRemaining()) {
      position += channel.write(buffer, position);
    }
    channel.force(false);
    buffer.clear();
  }
}
