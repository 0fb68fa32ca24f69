package io.tandemlog.storage.file;

import io.tandemlog.storage.CorruptionException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A small value, stored as two checksummed copies that are overwritten one after the other. An
 * update is atomic, needs no free space (so a full disk can still release segments), and survives
 * damage to either copy. Not thread-safe.
 *
 * <p>A copy is: checksum (4 bytes), length (4), sequence number (8), value.
 */
public final class RedundantFile {
  public static final int HEADER_BYTES = 16;

  private final BlockDirectory directory;
  private final String name;
  private final int copyBytes;
  private final ByteBuffer buffer;

  private byte[] value = new byte[0];
  private long sequence;

  /** The copy that may be stale or damaged. It is overwritten first, so one is always intact. */
  private int staleCopy;

  private RedundantFile(BlockDirectory directory, String name, int maxValueBytes) {
    this.directory = directory;
    this.name = name;
    this.copyBytes = alignToBlock(HEADER_BYTES + maxValueBytes);
    this.buffer = directory.allocateBuffer(copyBytes);
  }

  /** Creates the file atomically and durably. */
  public static RedundantFile create(
      BlockDirectory directory, String name, int maxValueBytes, byte[] value) {
    RedundantFile created = new RedundantFile(directory, name, maxValueBytes);
    created.createFile(value);
    return created;
  }

  /** Opens the file, or throws {@link CorruptionException} if it has no intact copy. */
  public static RedundantFile open(BlockDirectory directory, String name, int maxValueBytes) {
    RedundantFile opened = new RedundantFile(directory, name, maxValueBytes);
    try (BlockFile file = directory.openFile(name)) {
      opened.readCopy(file, 0);
      opened.readCopy(file, 1);
      // A killed process may have left the newer copy unsynced.
      file.sync();
    }
    if (opened.sequence == 0) {
      throw new CorruptionException("both copies in file " + name + " are damaged");
    }
    return opened;
  }

  public byte[] getValue() {
    return value.clone();
  }

  /** Replaces the value durably. */
  public void writeValue(byte[] newValue) {
    try (BlockFile file = reopenFile()) {
      writeCopies(file, newValue);
    }
  }

  /** Writes the value again if a copy is damaged, before damage to the other one loses it. */
  public void repairCopies() {
    try (BlockFile file = reopenFile()) {
      for (int copy = 0; copy < 2; copy++) {
        if (loadCopy(file, copy) < 0) {
          staleCopy = copy;
          writeCopies(file, value);
        }
      }
    }
  }

  private void createFile(byte[] newValue) {
    String temporaryName = name + ".new";
    try (BlockFile file = directory.createFile(temporaryName, 2L * copyBytes)) {
      writeCopies(file, newValue);
    }
    directory.renameFile(temporaryName, name);
    directory.sync();
  }

  /** Opens the file, which is created again from memory if it has disappeared. */
  private BlockFile reopenFile() {
    try {
      return directory.openFile(name);
    } catch (CorruptionException _) {
      createFile(value);
      return directory.openFile(name);
    }
  }

  /** Reads a copy into the buffer, and returns its value's length, or -1 if it is damaged. */
  private int loadCopy(BlockFile file, int copy) {
    try {
      file.read((long) copy * copyBytes, buffer.clear());
    } catch (CorruptionException _) {
      return -1;
    }
    int length = buffer.getInt(4);
    return length >= 0
            && length <= copyBytes - HEADER_BYTES
            && buffer.getInt(0) == computeChecksum(length)
        ? length
        : -1;
  }

  private void readCopy(BlockFile file, int copy) {
    int length = loadCopy(file, copy);
    if (length < 0 || buffer.getLong(8) <= sequence) {
      return;
    }
    sequence = buffer.getLong(8);
    staleCopy = 1 - copy;
    value = new byte[length];
    buffer.get(HEADER_BYTES, value);
  }

  private void writeCopies(BlockFile file, byte[] newValue) {
    buffer.clear().putInt(0).putInt(newValue.length).putLong(++sequence).put(newValue);
    buffer.putInt(0, computeChecksum(newValue.length));
    for (int step = 0; step < 2; step++) {
      file.write(
          (long) staleCopy * copyBytes,
          buffer.slice(0, alignToBlock(HEADER_BYTES + newValue.length)));
      file.sync();
      staleCopy = 1 - staleCopy;
    }
    value = newValue.clone();
  }

  private int computeChecksum(int valueBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(4, HEADER_BYTES - 4 + valueBytes));
    return (int) checksum.getValue();
  }

  private int alignToBlock(int bytes) {
    return Math.ceilDiv(bytes, directory.getBlockBytes()) * directory.getBlockBytes();
  }
}
