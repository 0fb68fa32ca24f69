package io.tandemlog.storage.disk;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.ReadOutageException;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.BlockFile;
import java.nio.ByteBuffer;

/** Tells a read outage from damaged sectors in the tables and the MANIFEST of a closed store. */
record StoreReadCheck(BlockDirectory directory) {
  /**
   * Reads every block, and throws {@link ReadOutageException} at a long run of unreadable ones.
   *
   * @param allowsUnreadableSmallFiles false if a shorter run that is a whole file counts too
   */
  void checkFiles(boolean allowsUnreadableSmallFiles) {
    directory
        .listFiles()
        .forEach(
            (name, size) -> {
              if (name.endsWith(".sst") || name.startsWith("MANIFEST-")) {
                checkFile(name, size, allowsUnreadableSmallFiles);
              }
            });
  }

  private void checkFile(String name, long size, boolean allowsUnreadableSmallFiles) {
    ByteBuffer block = ByteBuffer.allocate(directory.getBlockBytes());
    long runLength = 0;
    try (BlockFile file = directory.openFile(name)) {
      for (long offset = 0; offset < size; offset += block.capacity()) {
        try {
          file.read(offset, block.clear().limit((int) Math.min(block.capacity(), size - offset)));
          runLength = 0;
        } catch (CorruptionException _) {
          if (++runLength > ReadOutageException.MAX_DAMAGED_BLOCK_COUNT
              || (!allowsUnreadableSmallFiles && runLength * block.capacity() >= size)) {
            throw new ReadOutageException("the store's file " + name, offset);
          }
        }
      }
    }
  }
}
