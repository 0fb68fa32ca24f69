package io.tandemlog.storage.file;

import java.nio.ByteBuffer;

/** An open file of a {@link BlockDirectory}. Thread-safe. */
public interface BlockFile extends AutoCloseable {
  /**
   * Fills {@code buffer}, or throws {@link io.tandemlog.storage.CorruptionException} at EOF or if
   * the device cannot read a block.
   */
  void read(long offset, ByteBuffer buffer);

  /** Writes all of {@code buffer}. Until a {@link #sync}, a crash may keep any part of it. */
  void write(long offset, ByteBuffer buffer);

  void sync();

  @Override
  void close();
}
