package io.tandemlog.bench.resources;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Counters of the whole machine since its boot. Those of its physical disks are summed.
 *
 * @param stealSeconds how long the CPUs of a virtual machine have waited for the host's
 */
public record MachineTotals(
    long readBytes,
    long writtenBytes,
    long writeCount,
    long writeMillis,
    long flushCount,
    long flushMillis,
    long busyMillis,
    double stealSeconds) {
  public static final MachineTotals ZERO = new MachineTotals(0, 0, 0, 0, 0, 0, 0, 0);

  private static final int SECTOR_BYTES = 512;

  // The columns of /proc/diskstats. Kernels before 5.5 have none for flushes.
  private static final int NAME_FIELD = 2;
  private static final int READ_SECTORS_FIELD = 5;
  private static final int WRITE_COUNT_FIELD = 7;
  private static final int WRITTEN_SECTORS_FIELD = 9;
  private static final int WRITE_MILLIS_FIELD = 10;
  private static final int BUSY_MILLIS_FIELD = 12;
  private static final int FLUSH_COUNT_FIELD = 18;
  private static final int FLUSH_MILLIS_FIELD = 19;

  /** A column of the first line of /proc/stat. */
  private static final int STEAL_FIELD = 8;

  static MachineTotals readTotals() throws IOException {
    // Partitions and virtual devices have no "device" link, and would count a write twice.
    List<String[]> disks =
        readRows(Path.of("/proc/diskstats")).stream()
            .filter(row -> Files.exists(Path.of("/sys/block", row[NAME_FIELD], "device")))
            .toList();
    return new MachineTotals(
        sumColumn(disks, READ_SECTORS_FIELD) * SECTOR_BYTES,
        sumColumn(disks, WRITTEN_SECTORS_FIELD) * SECTOR_BYTES,
        sumColumn(disks, WRITE_COUNT_FIELD),
        sumColumn(disks, WRITE_MILLIS_FIELD),
        sumColumn(disks, FLUSH_COUNT_FIELD),
        sumColumn(disks, FLUSH_MILLIS_FIELD),
        sumColumn(disks, BUSY_MILLIS_FIELD),
        (double) sumColumn(readRows(Path.of("/proc/stat")).stream().limit(1).toList(), STEAL_FIELD)
            / ProcessFiles.CLOCK_TICKS_PER_SECOND);
  }

  /** Returns no rows if the file is missing, as in some containers. */
  private static List<String[]> readRows(Path file) throws IOException {
    return Files.isReadable(file)
        ? Files.readAllLines(file).stream()
            .filter(line -> !line.isBlank())
            .map(line -> line.strip().split("\\s+", -1))
            .toList()
        : List.of();
  }

  private static long sumColumn(List<String[]> rows, int index) {
    return rows.stream()
        .mapToLong(row -> index < row.length ? Long.parseLong(row[index]) : 0)
        .sum();
  }
}
