package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeVerifierTest {
  private final LogFixture fixture = new LogFixture();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void returnsTheAppendedBytesOfAnyRange(boolean isUncached) {
    Map<Long, ByteBuf> records = new TreeMap<>();
    for (int i = 0; i < 300; i++) {
      ByteBuf record =
          i % 3 == 0 ? createHeaderImitations() : createRecord(random.nextInt(1, 3000));
      records.put(fixture.log.append(record), record);
      if (i % 4 == 0 || random.nextBoolean()) {
        syncLog();
      }
    }
    syncLog();
    records.forEach(
        (position, record) -> {
          for (int i = 0; i < 5; i++) {
            int index = random.nextInt(record.readableBytes());
            ByteBuf range = record.copy(index, 1 + random.nextInt(record.readableBytes() - index));
            ByteBuf output = Unpooled.buffer();
            assertThat(
                    fixture.log.readVerified(
                        position + index, range.readableBytes(), output, isUncached, _ -> true))
                .isTrue();
            assertThat(output).isEqualTo(range);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7, 11, 900})
  void rejectsOnlyTheRangesOfADamagedFrame(int damageIndex) {
    ByteBuf record = createRecord(1000);
    long[] positions = {
      fixture.log.append(record), fixture.log.append(record), fixture.log.append(record)
    };
    syncLog();
    LogFixture.damageLog(fixture.directory, positions[1] + damageIndex, 1);

    assertThat(isVerified(positions[0] + 500, /* isUncached= */ true)).isTrue();
    assertThat(isVerified(positions[1] + 500, /* isUncached= */ true)).isFalse();
    assertThat(isVerified(positions[2] + 500, /* isUncached= */ true)).isTrue();
  }

  @Test
  void rejectsBytesThatChangedOnDiskAfterTheirFrameWasVerified() {
    ByteBuf record = createRecord(1000);
    long position = fixture.log.append(record);
    syncLog();
    fixture.restart();
    assertThat(isVerified(position + 485, /* isUncached= */ false)).isTrue();

    LogFixture.damageLog(fixture.directory, position + 500, 1);

    assertThat(isVerified(position + 485, /* isUncached= */ false)).isFalse();
  }

  private boolean isVerified(long position, boolean isUncached) {
    return fixture.log.readVerified(position, 10, Unpooled.buffer(), isUncached, _ -> true);
  }

  private void syncLog() {
    fixture.log.writeBatch();
    fixture.log.syncBatches();
  }

  private ByteBuf createRecord(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return Unpooled.wrappedBuffer(bytes);
  }

  /** Returns pairs of a length and the log's generation. */
  private static ByteBuf createHeaderImitations() {
    ByteBuf record = Unpooled.buffer();
    for (int i = 0; i < 250; i++) {
      record.writeInt(2000).writeInt(1);
    }
    return record;
  }
}
