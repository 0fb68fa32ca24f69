package io.tandemlog.server.node.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.function.DoubleSupplier;
import java.util.stream.Stream;

/**
 * Reads from Linux how busy the processors are that this process may use. Time that the host has
 * stolen counts as busy, unlike in the JDK's figure. One thread at a time makes the calls.
 */
final class MachineUtilizationMeter implements DoubleSupplier {
  private static final String AFFINITY_KEY = "Cpus_allowed_list:";
  private static final String ROW_PREFIX = "cpu";

  // The columns are the name, user, nice, system, idle, iowait, irq, softirq and steal.
  private static final int IDLE_COLUMN = 4;
  private static final int IO_WAIT_COLUMN = 5;
  private static final int STEAL_COLUMN = 8;

  private final Path procDirectory;
  private Ticks lastTicks = Ticks.NONE;

  private record Ticks(long idleCount, long totalCount) {
    static final Ticks NONE = new Ticks(0, 0);

    Ticks add(Ticks other) {
      return new Ticks(idleCount + other.idleCount, totalCount + other.totalCount);
    }
  }

  MachineUtilizationMeter(Path procDirectory) {
    this.procDirectory = procDirectory;
  }

  /** Returns the share of time in use since the last call, or 1 if it is not known. */
  @Override
  public double getAsDouble() {
    Ticks earlier = lastTicks;
    lastTicks = readTicks();
    double totalCount = (double) lastTicks.totalCount - earlier.totalCount;
    return earlier.equals(Ticks.NONE) || totalCount <= 0
        ? 1
        : Math.clamp(1 - (lastTicks.idleCount - earlier.idleCount) / totalCount, 0, 1);
  }

  private Ticks readTicks() {
    try (Stream<String> rows = Files.lines(procDirectory.resolve("stat"))) {
      BitSet processors = readAffinity();
      // The first row is the sum of all processors.
      return rows.skip(1)
          .takeWhile(row -> row.startsWith(ROW_PREFIX))
          .map(row -> row.substring(ROW_PREFIX.length()).split(" ", -1))
          .filter(columns -> processors.get(Integer.parseInt(columns[0])))
          .map(MachineUtilizationMeter::parseTicks)
          .reduce(Ticks.NONE, Ticks::add);
    } catch (IOException
        | UncheckedIOException
        | NumberFormatException
        | IndexOutOfBoundsException unsupportedSystem) {
      return Ticks.NONE;
    }
  }

  private static Ticks parseTicks(String[] columns) {
    long totalCount = 0;
    for (int index = 1; index <= STEAL_COLUMN; index++) {
      totalCount += Long.parseLong(columns[index]);
    }
    return new Ticks(
        Long.parseLong(columns[IDLE_COLUMN]) + Long.parseLong(columns[IO_WAIT_COLUMN]), totalCount);
  }

  /** The list has ranges and single processors, such as {@code 0-3,8}. */
  private BitSet readAffinity() throws IOException {
    BitSet processors = new BitSet();
    try (Stream<String> lines = Files.lines(procDirectory.resolve("self/status"))) {
      lines
          .filter(line -> line.startsWith(AFFINITY_KEY))
          .flatMap(line -> Stream.of(line.substring(AFFINITY_KEY.length()).strip().split(",", -1)))
          .map(range -> range.split("-", -1))
          .forEach(
              bounds ->
                  processors.set(
                      Integer.parseInt(bounds[0]),
                      Integer.parseInt(bounds[bounds.length - 1]) + 1));
    }
    return processors;
  }
}
