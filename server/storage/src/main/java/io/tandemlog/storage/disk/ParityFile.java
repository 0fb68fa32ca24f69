package io.tandemlog.storage.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;

/**
 * The checksums and the parity of the first bytes of a data file, which never change. Each stripe
 * of the data is 32 rows of 128 sectors. Checksums locate damaged sectors, and the XOR of the rows
 * restores one in each column: any single bit, or any 64 KiB of consecutive sectors.
 *
 * <p>The format is {@code length:i64 ~length:i64}, then for each stripe a CRC32C per sector and the
 * parity row, and then a CRC32C of all that. The last sector is padded with zeros.
 */
record ParityFile(Path dataPath, Path path) {
  private static final int SECTOR_BYTES = 512;
  private static final int PAGE_BYTES = 4096;
  private static final int ROW_BYTES = 64 << 10;
  private static final int STRIPE_BYTES = 32 * ROW_BYTES;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /**
   * The restored sectors by offset, of a data file whose first {@code length} bytes are covered.
   */
  private record Patches(long length, NavigableMap<Long, byte[]> sectors) {}

  /**
   * Covers the present data, unless cancelled. The content is durable before it gets its name,
   * because an existing parity file is not computed again.
   */
  void writeParity(BooleanSupplier isCancelled) throws IOException {
    long length = Files.size(dataPath);
    Path temporaryPath = getTemporaryPath();
    CRC32C checksum = new CRC32C();
    byte[] row = new byte[ROW_BYTES];
    try (DataInputStream data = new DataInputStream(Files.newInputStream(dataPath));
        DataOutputStream output =
            new DataOutputStream(
                new CheckedOutputStream(
                    new BufferedOutputStream(Files.newOutputStream(temporaryPath)), checksum))) {
      output.writeLong(length);
      output.writeLong(~length);
      for (long stripe = 0; stripe < length; stripe += STRIPE_BYTES) {
        if (isCancelled.getAsBoolean()) {
          return;
        }
        byte[] parity = allocateParityRow(length - stripe);
        long stripeEnd = Math.min(length, stripe + STRIPE_BYTES);
        for (long offset = stripe; offset < stripeEnd; offset += ROW_BYTES) {
          int rowBytes = (int) Math.min(ROW_BYTES, stripeEnd - offset);
          data.readFully(row, 0, rowBytes);
          Arrays.fill(row, rowBytes, ROW_BYTES, (byte) 0);
          for (int column = 0; column < rowBytes; column += SECTOR_BYTES) {
            output.writeInt(computeChecksum(row, column));
            xorSector(parity, row, column);
          }
        }
        output.write(parity);
      }
      output.writeInt((int) checksum.getValue());
      output.flush();
      FileTrees.syncPath(temporaryPath);
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  /** Returns whether the parity file itself is readable and matches its checksum. */
  boolean isIntact() {
    CRC32C checksum = new CRC32C();
    try (DataInputStream input =
        new DataInputStream(
            new CheckedInputStream(
                new BufferedInputStream(Files.newInputStream(path)), checksum))) {
      input.skipNBytes(Files.size(path) - Integer.BYTES);
      return (int) checksum.getValue() == input.readInt();
    } catch (IOException _) {
      return false;
    }
  }

  /** Restores damaged sectors in place, so that open descriptors see them. Returns their count. */
  int repairInPlace() throws IOException {
    try (FileChannel data = FileChannel.open(dataPath, CREATE, READ, WRITE)) {
      Patches patches = computePatches(data);
      applyPatches(patches, data);
      return patches.sectors.size();
    }
  }

  /**
   * Replaces a damaged data file by a repaired copy, which avoids sectors that stay unreadable.
   * Returns the number of restored sectors.
   */
  int repairByCopy() throws IOException {
    Path temporaryPath = getTemporaryPath();
    try (FileChannel data = FileChannel.open(dataPath, CREATE, READ, WRITE)) {
      Patches patches = computePatches(data);
      if (patches.sectors.isEmpty()) {
        return 0;
      }
      try (FileChannel copy =
          FileChannel.open(temporaryPath, CREATE, TRUNCATE_EXISTING, READ, WRITE)) {
        byte[] row = new byte[ROW_BYTES];
        long size = data.size();
        for (long offset = 0; offset < size; offset += ROW_BYTES) {
          writeFully(copy, offset, readPages(data, offset, size, row));
        }
        applyPatches(patches, copy);
      }
      FileTrees.renameDurably(temporaryPath, dataPath.getFileName().toString());
      return patches.sectors.size();
    } finally {
      Files.deleteIfExists(temporaryPath);
    }
  }

  private Path getTemporaryPath() {
    return path.resolveSibling(path.getFileName() + ".new");
  }

  private Patches computePatches(FileChannel data) throws IOException {
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      Patches patches = new Patches(input.readLong(), new TreeMap<>());
      if (patches.length != ~input.readLong()) {
        throw new IOException("the header of " + path + " is damaged");
      }
      for (long stripe = 0; stripe < patches.length; stripe += STRIPE_BYTES) {
        addStripePatches(data, stripe, input, patches);
      }
      return patches;
    }
  }

  private static void addStripePatches(
      FileChannel data, long stripe, DataInputStream input, Patches patches) throws IOException {
    byte[] row = new byte[ROW_BYTES];
    byte[] syndrome = allocateParityRow(patches.length - stripe);
    Map<Long, Integer> expectedChecksums = new HashMap<>();
    long stripeEnd = Math.min(patches.length, stripe + STRIPE_BYTES);
    for (long offset = stripe; offset < stripeEnd; offset += ROW_BYTES) {
      int rowBytes = readPages(data, offset, stripeEnd, row).remaining();
      for (int column = 0; column < rowBytes; column += SECTOR_BYTES) {
        int expectedChecksum = input.readInt();
        if (computeChecksum(row, column) == expectedChecksum) {
          xorSector(syndrome, row, column);
        } else {
          expectedChecksums.put(offset + column, expectedChecksum);
        }
      }
    }
    input.readFully(row, 0, syndrome.length);
    for (int column = 0; column < syndrome.length; column += SECTOR_BYTES) {
      xorSector(syndrome, row, column);
    }
    expectedChecksums.forEach(
        (offset, expectedChecksum) -> {
          int column = (int) (offset % ROW_BYTES);
          if (computeChecksum(syndrome, column) == expectedChecksum) {
            patches.sectors.put(
                offset, Arrays.copyOfRange(syndrome, column, column + SECTOR_BYTES));
          }
        });
  }

  /** Writes whole pages, because the kernel would have to read a page to change a part of it. */
  private static void applyPatches(Patches patches, FileChannel data) throws IOException {
    byte[] page = new byte[PAGE_BYTES];
    for (Long next = patches.sectors.ceilingKey(0L); next != null; ) {
      long pageStart = next - next % PAGE_BYTES;
      ByteBuffer content = readPages(data, pageStart, Math.max(patches.length, data.size()), page);
      patches
          .sectors
          .subMap(pageStart, pageStart + PAGE_BYTES)
          .forEach(
              (offset, sector) -> {
                int sectorBytes = (int) Math.min(SECTOR_BYTES, patches.length - offset);
                content.put((int) (offset - pageStart), sector, 0, sectorBytes);
              });
      writeFully(data, pageStart, content);
      data.force(false);
      next = patches.sectors.ceilingKey(pageStart + PAGE_BYTES);
    }
  }

  /**
   * Fills {@code buffer} from {@code offset}, with zeros from {@code endOffset} on and for pages
   * that are unreadable or missing. Returns a view of the bytes before {@code endOffset}.
   */
  private static ByteBuffer readPages(
      FileChannel data, long offset, long endOffset, byte[] buffer) {
    int length = (int) Math.min(buffer.length, endOffset - offset);
    Arrays.fill(buffer, (byte) 0);
    if (!tryRead(data, offset, ByteBuffer.wrap(buffer, 0, length))) {
      for (int start = 0; start < length; start += PAGE_BYTES) {
        tryRead(data, offset, ByteBuffer.wrap(buffer, start, Math.min(PAGE_BYTES, length - start)));
      }
    }
    return ByteBuffer.wrap(buffer, 0, length);
  }

  /** Index 0 of {@code buffer} corresponds to {@code offset}. Returns false on a read error. */
  private static boolean tryRead(FileChannel data, long offset, ByteBuffer buffer) {
    try {
      for (int count = 0; buffer.hasRemaining() && count >= 0; ) {
        count = data.read(buffer, offset + buffer.position());
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private static void writeFully(FileChannel file, long offset, ByteBuffer buffer)
      throws IOException {
    while (buffer.hasRemaining()) {
      file.write(buffer, offset + buffer.position());
    }
  }

  private static byte[] allocateParityRow(long remainingBytes) {
    return new byte
        [SECTOR_BYTES * Math.ceilDiv((int) Math.min(ROW_BYTES, remainingBytes), SECTOR_BYTES)];
  }

  private static int computeChecksum(byte[] row, int column) {
    CRC32C checksum = new CRC32C();
    checksum.update(row, column, SECTOR_BYTES);
    return (int) checksum.getValue();
  }

  private static void xorSector(byte[] target, byte[] row, int column) {
    for (int i = column; i < column + SECTOR_BYTES; i += Long.BYTES) {
      LONGS.set(target, i, (long) LONGS.get(target, i) ^ (long) LONGS.get(row, i));
    }
  }
}
