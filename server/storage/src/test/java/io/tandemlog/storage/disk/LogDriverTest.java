package io.tandemlog.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.TestRecords;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.log.SegmentedLog;
import io.tandemlog.storage.memory.MemoryDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogDriverTest {
  private static final StorageSettings SETTINGS =
      StorageSettings.forSimulation().withSizes(64 << 10, 64 << 10);
  private static final int APPENDER_COUNT = 4;
  private static final int RECORDS_PER_APPENDER = 2500;

  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private final ConcurrentSkipListMap<Long, ByteBuffer> records = new ConcurrentSkipListMap<>();
  @TempDir Path path;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void concurrentAppendsReadsAndReleasesKeepEveryByte(boolean allowsDirectIo) throws Exception {
    BlockDirectory directory = new LocalDirectory(path, allowsDirectIo);
    try (LogDriver driver = startLog(directory);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      SharedLog log = driver.getLog();
      List<Future<?>> appenders = new ArrayList<>();
      for (int index = 0; index < APPENDER_COUNT; index++) {
        SplittableRandom random = new SplittableRandom(index);
        appenders.add(executor.submit(() -> appendRecords(log, random)));
      }
      BooleanSupplier isRunning = () -> !appenders.stream().allMatch(Future::isDone);
      Future<?> cacheReader =
          executor.submit(
              () -> readNear(isRunning, log, () -> log.getEndPosition() - SETTINGS.ringBytes()));
      Future<?> diskReader = executor.submit(() -> readNear(isRunning, log, log::getStartPosition));
      while (isRunning.getAsBoolean()) {
        log.releaseBefore(log.getSyncedPosition() - (1 << 20));
        LockSupport.parkNanos(1_000_000);
      }
      for (Future<?> task : appenders) {
        task.get();
      }
      cacheReader.get();
      diskReader.get();
      awaitSync(log);
    }
    assertThat(failure).isNotDone();
    assertThat(records.size()).isEqualTo(APPENDER_COUNT * RECORDS_PER_APPENDER);
    try (LogDriver driver =
        new LogDriver(directory, SETTINGS, () -> 0, Runnable::run, failure::complete)) {
      SharedLog log = driver.getLog();
      assertThat(TestRecords.recover(log, 0).equals(records.tailMap(log.getStartPosition())))
          .isTrue();
    }
  }

  @Test
  void openDescriptorsAreBounded() throws Exception {
    try (LogDriver driver = startLog(new LocalDirectory(path, true))) {
      SharedLog log = driver.getLog();
      TestRecords appended = new TestRecords();
      for (int count = 0; count < 400; count++) {
        appended.append(log, 40_000);
        awaitSync(log);
      }
      appended
          .getAll()
          .forEach(
              (position, payload) ->
                  assertThat(TestRecords.readRecord(log, position, 40_000)).isEqualTo(payload));
      // The log has over 240 segments, and the reader keeps 128 of them open.
      assertThat(countOpenFiles()).isBetween(1L, 134L);
    }
    assertThat(countOpenFiles()).isZero();
  }

  @Test
  void failedSyncReachesTheHandlerAndConfirmsNothing() {
    MemoryDirectory directory = new MemoryDirectory();
    try (LogDriver driver = startLog(directory)) {
      SharedLog log = driver.getLog();
      // Otherwise the sync that fails could be the maintenance thread's, of a spare segment.
      driver.getLog().prepareSegment();
      directory.failNextSync();
      long position = log.append(Unpooled.EMPTY_BUFFER);
      log.requestSync();
      assertThat(failure.join()).isInstanceOf(UncheckedIOException.class);
      assertThat(log.getSyncedPosition()).isEqualTo(position);
    }
  }

  @Test
  void writerDoesNotRepeatTheFailedSyncOfASegmentsAllocation() {
    MemoryDirectory directory = new MemoryDirectory();
    SegmentedLog.create(directory, SETTINGS, 1);
    try (SegmentedLog log =
        new SegmentedLog(
            directory, SETTINGS, directory.allocateBuffer(SETTINGS.ringBytes()), () -> {})) {
      log.recover(0, (_, _) -> {});
      directory.failNextSync();
      assertThatThrownBy(log::prepareSegment).hasMessageContaining("injected");
      long position = log.append(Unpooled.EMPTY_BUFFER);
      assertThatThrownBy(log::writeBatch).hasMessageContaining("injected");
      assertThat(log.getSyncedPosition()).isEqualTo(position);
    }
  }

  private LogDriver startLog(BlockDirectory directory) {
    SegmentedLog.create(directory, SETTINGS, 1);
    LogDriver driver =
        new LogDriver(directory, SETTINGS, () -> 0, Runnable::run, failure::complete);
    driver.getLog().recover(0, (_, _) -> {});
    return driver;
  }

  private void appendRecords(SharedLog log, SplittableRandom random) {
    for (int count = 0; count < RECORDS_PER_APPENDER && !failure.isDone(); count++) {
      byte[] payload = new byte[random.nextInt(2000)];
      random.nextBytes(payload);
      long position;
      while ((position = log.append(Unpooled.wrappedBuffer(payload))) < 0 && !failure.isDone()) {
        LockSupport.parkNanos(50_000);
      }
      records.put(position, ByteBuffer.wrap(payload));
      log.requestSync();
    }
  }

  /** Reads the records that are about to be overwritten in the ring, or released on disk. */
  private void readNear(BooleanSupplier isRunning, SharedLog log, Supplier<Long> boundary) {
    while (isRunning.getAsBoolean()) {
      Map.Entry<Long, ByteBuffer> entry = records.ceilingEntry(boundary.get());
      ByteBuf output = Unpooled.wrappedBuffer(new byte[2000]).clear();
      if (entry != null && log.read(entry.getKey(), entry.getValue().remaining(), output)) {
        assertThat(output.nioBuffer()).isEqualTo(entry.getValue());
      }
    }
  }

  private void awaitSync(SharedLog log) {
    log.requestSync();
    while (log.getSyncedPosition() < log.getEndPosition() && !failure.isDone()) {
      LockSupport.parkNanos(100_000);
    }
  }

  private long countOpenFiles() throws Exception {
    String prefix = path.toRealPath().toString();
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/self/fd"))) {
      return descriptors.filter(link -> resolveLink(link).startsWith(prefix)).count();
    }
  }

  private static String resolveLink(Path link) {
    try {
      return Files.readSymbolicLink(link).toString();
    } catch (IOException closedMeanwhile) {
      return "";
    }
  }
}
