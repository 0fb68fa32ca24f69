package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.storage.file.BlockDirectory;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class SegmentRecyclingTest {
  /** Makes every batch one block, so old and new frames have the same boundaries. */
  private static final int RECORD_BYTES = 100;

  private final LogFixture fixture = new LogFixture();
  private final int batchesPerSegment =
      LogFixture.SETTINGS.segmentBytes() / fixture.directory.getBlockBytes();
  private Runnable afterOpen = () -> {};

  @Test
  void oldFramesInARecycledSegmentAreInvalid() {
    appendBatches(2 * batchesPerSegment);
    fixture.log.releaseBefore(fixture.log.getSyncedPosition());
    appendBatches(batchesPerSegment + 5);

    assertThat(fixture.directory.listFiles()).doesNotContainKey("0000000000000000.segment");
    assertThat(fixture.restart())
        .isEqualTo(fixture.records.getAll().tailMap(fixture.log.getStartPosition()));
  }

  @Test
  void readFromASegmentThatIsRecycledMeanwhileReturnsFalse() {
    BlockDirectory observed =
        (BlockDirectory)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {BlockDirectory.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(fixture.directory, arguments);
                  if (method.getName().startsWith("open")) {
                    afterOpen.run();
                  }
                  return result;
                });
    fixture.log = LogFixture.openLog(observed);
    fixture.log.recover(0, (_, _) -> {});
    long position = fixture.appendSynced(RECORD_BYTES);
    appendBatches(2 * batchesPerSegment);
    afterOpen =
        () -> {
          afterOpen = () -> {};
          fixture.log.releaseBefore(fixture.log.getSyncedPosition());
          appendBatches(2 * batchesPerSegment);
        };

    ByteBuf output = Unpooled.buffer();
    assertThat(fixture.log.read(position, RECORD_BYTES, output)).isFalse();
    assertThat(output.readableBytes()).isZero();
  }

  @Test
  void spaceThatOtherFilesNeedEmptiesThePoolAndCountsAsFull() {
    appendBatches(2 * batchesPerSegment);
    fixture.log.releaseBefore(fixture.log.getSyncedPosition());
    assertThat(fixture.directory.listFiles()).containsKey("0000000000000000.segment");
    assertThat(fixture.log.isNearlyFull()).isFalse();

    long compactionBytes = fixture.directory.getFreeBytes();
    fixture.log.getSpaceLedger().setCompactionSampler(() -> compactionBytes);
    fixture.log.getSpaceLedger().sampleSpace();
    fixture.log.refreshFreeSpace();
    assertThat(fixture.directory.listFiles()).doesNotContainKey("0000000000000000.segment");
    assertThat(fixture.log.isNearlyFull()).isTrue();
  }

  private void appendBatches(int batchCount) {
    for (int count = 0; count < batchCount; count++) {
      fixture.appendSynced(RECORD_BYTES);
    }
  }
}
