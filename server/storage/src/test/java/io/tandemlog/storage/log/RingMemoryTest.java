package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryDirectory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A {@link MemoryDirectory} zeroes the memory that a real one returns to the operating system. */
class RingMemoryTest {
  private static final int PAGE_BYTES = 4096;

  private final StorageSettings settings = StorageSettings.forMemory(100 << 20);
  private final MemoryDirectory directory = new MemoryDirectory();
  private final ByteBuffer ring = directory.allocateBuffer(settings.ringBytes());
  private final SegmentedLog log = createLog();

  @Test
  void smallNodeKeepsLittleOfItsRingAndStillTakesTheLargestRecord() {
    byte[] ones = new byte[SharedLog.MAX_RECORD_BYTES];
    Arrays.fill(ones, (byte) 1);
    SplittableRandom random = new SplittableRandom(1);
    NavigableMap<Long, Integer> lengths = new TreeMap<>();

    for (int index = 1; index <= 40; index++) {
      int length = index >= 30 && index % 5 == 0 ? ones.length : random.nextInt(1, 1 << 20);
      long position = log.append(Unpooled.wrappedBuffer(ones, 0, length));
      assertThat(position).isNotEqualTo(SharedLog.BUFFER_FULL);
      lengths.put(position, length);
      log.writeBatch();
      log.syncBatches();

      if (index < 30) {
        assertThat(countUsedPages(ring) * PAGE_BYTES).isLessThanOrEqualTo(6 << 20);
      }
      assertThat(log.readCached(position, length, Unpooled.buffer())).isTrue();
      lengths.forEach(
          (start, recordBytes) -> {
            ByteBuf output = Unpooled.buffer();
            if (log.readCached(start, recordBytes, output)) {
              assertThat(output).isEqualTo(Unpooled.wrappedBuffer(ones, 0, recordBytes));
            } else {
              assertThat(log.getEndPosition() - start).isGreaterThan(4 << 20);
            }
          });
    }
  }

  @Test
  void recordOfTheLatestBatchIsReadableWhileItsMemoryIsDiscarded() {
    ByteBuf record = Unpooled.wrappedBuffer(new byte[] {1, 2, 3});
    long position = log.append(record);
    log.append(Unpooled.wrappedBuffer(new byte[6 << 20]));
    ByteBuf output = Unpooled.buffer();
    directory.setDiscardListener(
        () -> {
          assertThat(log.readCached(position, 3, output.clear())).isFalse();
          assertThat(log.readRecord(position, 3, output)).isTrue();
        });

    log.writeBatch();
    log.syncBatches();

    assertThat(output).isEqualTo(record);
  }

  private SegmentedLog createLog() {
    SegmentedLog.create(directory, settings, 0x5EED);
    SegmentedLog created = new SegmentedLog(directory, settings, ring, () -> {});
    created.recover(0, (_, _) -> {});
    return created;
  }

  @Test
  void recoveryAndScanReturnTheMemoryOfTheirWindows() {
    StorageSettings settings = StorageSettings.forMemory(100 << 20);
    MemoryDirectory directory = new MemoryDirectory();
    ByteBuffer ring = directory.allocateBuffer(settings.ringBytes());
    SegmentedLog.create(directory, settings, 0x5EED);
    SegmentedLog log = new SegmentedLog(directory, settings, ring, () -> {});
    log.recover(0, (_, _) -> {});
    byte[] ones = new byte[3 << 20];
    Arrays.fill(ones, (byte) 1);
    log.append(Unpooled.wrappedBuffer(ones, 0, 2 << 20));
    log.append(Unpooled.wrappedBuffer(ones));
    log.writeBatch();
    log.syncBatches();

    log = new SegmentedLog(directory, settings, ring, () -> {});
    log.recover(0, (_, _) -> {});
    long usedPageCount = countUsedPages(ring);
    AtomicLong discardCount = new AtomicLong();
    directory.setDiscardListener(discardCount::incrementAndGet);
    log.openScan(0, (_, _) -> {}).verifyNextPart();

    assertThat(new long[] {usedPageCount, discardCount.get()}).containsExactly(0, 2);
  }

  private static long countUsedPages(ByteBuffer ring) {
    return IntStream.range(0, ring.capacity() / PAGE_BYTES)
        .filter(page -> ring.get(page * PAGE_BYTES) != 0)
        .count();
  }
}
