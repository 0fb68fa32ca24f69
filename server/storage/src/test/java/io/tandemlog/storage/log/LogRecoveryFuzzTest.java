package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.TestRecords;
import io.tandemlog.storage.file.BlockFile;
import io.tandemlog.storage.memory.MemoryDirectory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * A Jazzer target for recovery (see docs/internals/storage.md). The input is a script of damage to
 * a valid log, because random bytes would never get past the first checksum.
 */
public final class LogRecoveryFuzzTest {
  private static final int STEP_BYTES = 6;
  private static final int MAX_STEP_COUNT = 64;
  private static final LogFixture ORIGINAL = createOriginal();

  /** Recovery must report corruption or return a prefix of the records, and then accept appends. */
  public static void fuzzerTestOneInput(byte[] input) {
    MemoryDirectory directory = ORIGINAL.directory.copy();
    ByteBuffer script = ByteBuffer.wrap(input);
    for (int step = 0; step < MAX_STEP_COUNT && script.remaining() >= STEP_BYTES; step++) {
      applyDamage(directory, script);
    }
    SegmentedLog log;
    NavigableMap<Long, ByteBuffer> recovered;
    try {
      log = LogFixture.openLog(directory);
      recovered = TestRecords.recover(log, 0);
    } catch (CorruptionException expected) {
      return;
    }
    assertThat(recovered).isEqualTo(ORIGINAL.records.getAll().headMap(log.getEndPosition()));

    recovered.put(log.append(Unpooled.EMPTY_BUFFER), ByteBuffer.allocate(0));
    log.writeBatch();
    log.syncBatches();
    assertThat(TestRecords.recover(LogFixture.openLog(directory), 0)).isEqualTo(recovered);
  }

  @Test
  void randomScriptsYieldCorruptionOrAPrefix() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 3000; round++) {
      byte[] input = new byte[STEP_BYTES * random.nextInt(4)];
      random.nextBytes(input);
      fuzzerTestOneInput(input);
    }
  }

  private static void applyDamage(MemoryDirectory directory, ByteBuffer script) {
    int kind = script.get() & 3;
    List<Map.Entry<String, Long>> files = List.copyOf(directory.listFiles().entrySet());
    Map.Entry<String, Long> target = files.get(Math.floorMod(script.get(), files.size()));
    long offset = script.getChar() % target.getValue();
    int argument = script.getChar();
    if (kind < 2) {
      LogFixture.damageFile(directory, target.getKey(), offset, argument);
      return;
    }
    // A lost write leaves zeros, and a misdirected one leaves another block of the file.
    ByteBuffer block = directory.allocateBuffer(directory.getBlockBytes());
    try (BlockFile file = directory.openFile(target.getKey())) {
      if (kind == 3) {
        file.read(argument % target.getValue() & -block.capacity(), block);
      }
      file.write(offset & -block.capacity(), block.clear());
    }
  }

  /** Returns a log with two generations, a synced part and a long unsynced tail. */
  private static LogFixture createOriginal() {
    LogFixture fixture = new LogFixture();
    for (int length : new int[] {0, 100, 3000, 220}) {
      fixture.appendSynced(length);
    }
    fixture.restart();
    fixture.appendSynced(500);
    for (int length : new int[] {232, 9000, 1, 4000}) {
      fixture.records.append(fixture.log, 20);
      fixture.appendWritten(length);
    }
    return fixture;
  }
}
