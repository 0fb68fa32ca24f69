package io.tandemlog.storage.file;

import io.tandemlog.storage.CorruptionException;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A small value, stored as two checksummed copies that are overwritten one after the other. An
 * update is atomic, needs no free space (so a full disk can still release segments), and survives
 * damage to either copy. Not thread-safe.
 *
 * <p>A copy is: checksum (4 bytes), length (4), sequence number (8), value. A value that outgrows
 * the file replaces it by a larger one, which does need free space. The copies then alternate in
 * stripes of the original size.
 */
public final class RedundantFile {
  public static final int HEADER_BYTES = 16;

  private final BlockDirectory directory;
  private final String name;
  private final int stripeBytes;
  private final ByteBuffer buffer;
  private int stripeCount = 1;

  private byte[] value = new byte[0];
  private long sequence;

  /** The copy that may be stale or damaged. It is overwritten first, so one is always intact. */
  private int staleCopy;

  private RedundantFile(BlockDirectory directory, String name, int maxValueBytes) {
    this.directory = directory;
    this.name = name;
    this.stripeBytes = alignToBlock(HEADER_BYTES + maxValueBytes);
    this.buffer = directory.allocateBuffer(stripeBytes);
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
    if (countStripes(newValue.length) > stripeCount) {
      createFile(newValue);
      return;
    }
    try (BlockFile file = reopenFile()) {
      writeCopies(file, newValue);
    }
  }

  /** Writes the value again if a copy is damaged, before damage to the other one loses it. */
  public void repairCopies() {
    try (BlockFile file = reopenFile()) {
      for (int copy = 0; copy < 2; copy++) {
        if (loadCopy(file, copy) == null) {
          staleCopy = copy;
          writeCopies(file, value);
        }
      }
    }
  }

  private void createFile(byte[] newValue) {
    String temporaryName = name + ".new";
    stripeCount = countStripes(newValue.length);
    try (BlockFile file = directory.createFile(temporaryName, 2L * stripeCount * stripeBytes)) {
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

  /** Returns a copy with its header, or null if it is damaged. */
  private @Nullable ByteBuffer loadCopy(BlockFile file, int copy) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    byte[] stripe = new byte[stripeBytes];
    int length = 0;
    for (int index = 0; index < countStripes(length); index++) {
      try {
        file.read(getStripeOffset(copy, index), buffer.clear());
      } catch (CorruptionException _) {
        return null;
      }
      length = index == 0 ? buffer.getInt(4) : length;
      buffer.get(0, stripe);
      output.writeBytes(stripe);
    }
    ByteBuffer encoded = ByteBuffer.wrap(output.toByteArray());
    return length >= 0 && encoded.getInt(0) == computeChecksum(encoded, length) ? encoded : null;
  }

  private void readCopy(BlockFile file, int copy) {
    ByteBuffer encoded = loadCopy(file, copy);
    if (encoded == null || encoded.getLong(8) <= sequence) {
      return;
    }
    sequence = encoded.getLong(8);
    staleCopy = 1 - copy;
    value = new byte[encoded.getInt(4)];
    encoded.get(HEADER_BYTES, value);
    stripeCount = countStripes(value.length);
  }

  private void writeCopies(BlockFile file, byte[] newValue) {
    ByteBuffer encoded = ByteBuffer.allocate(alignToBlock(HEADER_BYTES + newValue.length));
    encoded.putInt(0).putInt(newValue.length).putLong(++sequence).put(newValue);
    encoded.putInt(0, computeChecksum(encoded, newValue.length));
    for (int step = 0; step < 2; step++) {
      for (int index = 0; index < countStripes(newValue.length); index++) {
        int length = Math.min(stripeBytes, encoded.capacity() - index * stripeBytes);
        buffer.clear().put(0, encoded, index * stripeBytes, length);
        file.write(getStripeOffset(staleCopy, index), buffer.slice(0, length));
      }
      file.sync();
      staleCopy = 1 - staleCopy;
    }
    value = newValue.clone();
  }

  private int countStripes(int valueBytes) {
    return (int) Math.ceilDiv((long) HEADER_BYTES + valueBytes, stripeBytes);
  }

  private long getStripeOffset(int copy, int index) {
    return (2L * index + copy) * stripeBytes;
  }

  private static int computeChecksum(ByteBuffer encoded, int valueBytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(encoded.slice(4, HEADER_BYTES - 4 + valueBytes));
    return (int) checksum.getValue();
  }

  private int alignToBlock(int bytes) {
    return Math.ceilDiv(bytes, directory.getBlockBytes()) * directory.getBlockBytes();
  }
}
