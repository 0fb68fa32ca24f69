package io.tandemlog.storage.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file behind {@link KeyValueStore#backUpRange}: a CRC32C, and then each key and value after
 * its length.
 */
record RangeBackup(Path path) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeBackup.class);

  static RangeBackup ofStore(Path storePath) {
    return new RangeBackup(storePath.resolveSibling(storePath.getFileName() + ".backup"));
  }

  void saveEntries(KeyValueReader store, byte[] startKey, byte[] endKey) {
    ByteBuf output = Unpooled.buffer().writeInt(0);
    store.scan(
        startKey,
        endKey,
        (key, value) -> {
          output.writeInt(key.length).writeBytes(key).writeInt(value.length).writeBytes(value);
          return true;
        });
    byte[] bytes = ByteBufUtil.getBytes(output.setInt(0, computeChecksum(output)));
    if (!Arrays.equals(bytes, readFile())) {
      try {
        replaceFile(bytes);
      } catch (IOException e) {
        throw new UncheckedIOException("cannot delete the outdated file " + path + ": " + e, e);
      }
    }
  }

  /** Puts the saved entries into {@code batch}, unless the file is missing or damaged. */
  void restoreEntries(KeyValueStore.Batch batch) {
    ByteBuf input = Unpooled.wrappedBuffer(readFile());
    if (input.isReadable(Integer.BYTES) && input.readInt() == computeChecksum(input)) {
      while (input.isReadable()) {
        batch.put(
            ByteBufUtil.getBytes(input.readSlice(input.readInt())),
            ByteBufUtil.getBytes(input.readSlice(input.readInt())));
      }
    }
  }

  /** A full disk must not stop the node. It is then left with no backup instead of an old one. */
  private void replaceFile(byte[] bytes) throws IOException {
    Path temporaryPath = path.resolveSibling(path.getFileName() + ".new");
    try {
      FileTrees.replaceFile(path, temporaryPath, bytes);
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}: {}", path, e.toString());
      Files.deleteIfExists(temporaryPath);
      Files.deleteIfExists(path);
    }
  }

  private byte[] readFile() {
    try {
      return Files.readAllBytes(path);
    } catch (IOException _) {
      return new byte[0];
    }
  }

  private static int computeChecksum(ByteBuf file) {
    CRC32C checksum = new CRC32C();
    checksum.update(file.nioBuffer(Integer.BYTES, file.writerIndex() - Integer.BYTES));
    return (int) checksum.getValue();
  }
}
