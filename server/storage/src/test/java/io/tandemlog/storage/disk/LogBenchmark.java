package io.tandemlog.storage.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.BlockFile;
import io.tandemlog.storage.log.SegmentedLog;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Measures three logs that share one disk, each fed by one open-loop appender.
 *
 * <p>Arguments: a scratch directory, then one or more runs of the form {@code
 * SEGMENTS,direct|buffered,SYNC_INTERVAL_MICROS,RECORD_BYTES,RECORDS_PER_SECOND}. {@code SEGMENTS}
 * is {@code fallocate}, {@code sparse}, {@code zeroed} or {@code recycled}. The rate is per log,
 * and a high one measures saturation.
 */
public final class LogBenchmark {
  private static final int LOG_COUNT = 3;
  private static final long WARMUP_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long RETAINED_BYTES = 64 << 20;

  private record PendingRecord(long position, long appendNanos) {}

  private final String segmentMode;
  private final boolean usesDirectIo;
  private final StorageSettings settings;
  private final int recordBytes;
  private final long gapNanos;
  private final long syncIntervalNanos;
  private final ConcurrentLinkedQueue<Long> latencies = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  private LogBenchmark(List<String> fields) {
    segmentMode = fields.get(0);
    usesDirectIo = fields.get(1).equals("direct");
    settings = StorageSettings.forMemory(8L << 30);
    syncIntervalNanos = 1000 * Long.parseLong(fields.get(2));
    recordBytes = Integer.parseInt(fields.get(3));
    gapNanos = TimeUnit.SECONDS.toNanos(1) / Long.parseLong(fields.get(4));
  }

  public static void main(String[] arguments) throws Exception {
    for (String run : List.of(arguments).subList(1, arguments.length)) {
      Path root = Files.createTempDirectory(Path.of(arguments[0]), "log-benchmark");
      try {
        System.out.printf(
            "%-42s %s%n", run, new LogBenchmark(List.of(run.split(","))).measure(root));
      } finally {
        FileTrees.deleteTree(root);
      }
    }
  }

  private String measure(Path root) throws Exception {
    List<LogDriver> drivers = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < LOG_COUNT; index++) {
      BlockDirectory directory =
          createDirectory(Files.createDirectory(root.resolve("log-" + index)));
      SegmentedLog.create(directory, settings, index);
      drivers.add(
          new LogDriver(directory, settings, () -> 0, Runnable::run, LogBenchmark::reportFailure));
      drivers.getLast().getLog().recover(0, (_, _) -> {});
    }
    for (LogDriver driver : drivers) {
      threads.add(Thread.ofPlatform().start(() -> appendRecords(driver.getLog())));
      threads.add(Thread.ofPlatform().start(() -> releaseSegments(driver.getLog())));
    }
    TimeUnit.NANOSECONDS.sleep(WARMUP_NANOS);
    latencies.clear();
    long[] before = sampleTotals(drivers);
    TimeUnit.NANOSECONDS.sleep(DURATION_NANOS);
    long[] after = sampleTotals(drivers);
    long[] sorted = latencies.stream().mapToLong(Long::longValue).sorted().toArray();
    isStopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
    drivers.forEach(LogDriver::close);
    double seconds = DURATION_NANOS / 1e9;
    return "%5.0f MB/s %5.0f syncs/s/log  p50 %6.2f ms  p99 %7.2f ms  %.2f cores  %.3f B/B"
        .formatted(
            (after[0] - before[0]) / 1e6 / seconds,
            (after[1] - before[1]) / seconds / LOG_COUNT,
            sorted[sorted.length / 2] / 1e6,
            sorted[sorted.length * 99 / 100] / 1e6,
            (after[2] - before[2]) / 1e9 / seconds,
            (after[0] - before[0]) / ((double) sorted.length * recordBytes));
  }

  /** Returns the bytes written, the syncs and the CPU nanoseconds of the logs' own threads. */
  private static long[] sampleTotals(List<LogDriver> drivers) {
    long[] totals = new long[3];
    for (LogDriver driver : drivers) {
      totals[0] += driver.getLog().getDiskUsage().writtenBytes();
      totals[1] += driver.getLog().getDiskUsage().syncCount();
    }
    for (Thread thread : Thread.getAllStackTraces().keySet()) {
      if (thread.getName().startsWith("log-")) {
        totals[2] += ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
      }
    }
    return totals;
  }

  private void appendRecords(SharedLog log) {
    byte[] payload = new byte[recordBytes];
    new Random(1).nextBytes(payload);
    ByteBuf record = Unpooled.directBuffer().writeBytes(payload);
    ConcurrentLinkedQueue<PendingRecord> pending = new ConcurrentLinkedQueue<>();
    log.addSyncListener(
        () -> {
          long nowNanos = System.nanoTime();
          while (!pending.isEmpty() && pending.element().position() < log.getSyncedPosition()) {
            latencies.add(nowNanos - pending.remove().appendNanos());
          }
        });
    long syncNanos = System.nanoTime();
    for (long dueNanos = System.nanoTime(); !isStopped; ) {
      long nowNanos = System.nanoTime();
      if (nowNanos - syncNanos >= 0) {
        log.requestSync();
        syncNanos = nowNanos + syncIntervalNanos;
      }
      long position = nowNanos - dueNanos < 0 ? SharedLog.BUFFER_FULL : log.append(record);
      if (position == SharedLog.BUFFER_FULL) {
        LockSupport.parkNanos(Math.max(50_000, dueNanos - nowNanos));
      } else {
        pending.add(new PendingRecord(position, nowNanos));
        dueNanos += gapNanos;
      }
    }
  }

  private void releaseSegments(SharedLog log) {
    while (!isStopped && segmentMode.equals("recycled")) {
      log.releaseBefore(log.getSyncedPosition() - RETAINED_BYTES);
      LockSupport.parkNanos(20_000_000);
    }
  }

  /** Returns a real directory that creates its files as {@link #segmentMode} says. */
  private BlockDirectory createDirectory(Path path) {
    LocalDirectory directory = new LocalDirectory(path, usesDirectIo);
    return (BlockDirectory)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {BlockDirectory.class},
            (_, method, arguments) ->
                method.getName().equals("createFile")
                    ? createFile(directory, path, (String) arguments[0], (long) arguments[1])
                    : method.invoke(directory, arguments));
  }

  private BlockFile createFile(LocalDirectory directory, Path path, String name, long bytes) {
    if (segmentMode.equals("sparse")) {
      try (RandomAccessFile file = new RandomAccessFile(path.resolve(name).toFile(), "rw")) {
        file.setLength(bytes);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return directory.openFile(name);
    }
    BlockFile file = directory.createFile(name, bytes);
    if (segmentMode.equals("zeroed")) {
      file.write(0, directory.allocateBuffer((int) bytes));
    }
    return file;
  }

  private static void reportFailure(Throwable failure) {
    LoggerFactory.getLogger(LogBenchmark.class).error("The log failed", failure);
  }
}
