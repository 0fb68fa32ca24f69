package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.TestRecords;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CachedReaderTest {
  private final LogFixture fixture = new LogFixture();
  private final long blockBytes = fixture.directory.getBlockBytes();

  @Test
  void chunkIsLoadedOnceOnItsThirdRead() {
    long position = fixture.appendSynced(100);
    fixture.appendSynced(10_000);
    fixture.appendSynced(10_000);
    fixture.restart();

    assertThat(measureBufferedBytes(position))
        .containsExactly(blockBytes, blockBytes, 17 * blockBytes, blockBytes);
  }

  @Test
  void segmentThatIsStillWrittenIsNotReadThroughThePageCache() {
    long position = fixture.appendSynced(100);
    fixture.appendSynced(10_000);
    fixture.restart();

    assertThat(measureBufferedBytes(position)).containsExactly(0L, 0L, 0L, 0L);
  }

  /** Reads the record four times, and returns the bytes of buffered reads for each. */
  private List<Long> measureBufferedBytes(long position) {
    return Stream.generate(
            () -> {
              long startBytes = fixture.directory.getBufferedReadBytes();
              assertThat(TestRecords.readRecord(fixture.log, position, 100))
                  .isEqualTo(fixture.records.getAll().get(position));
              return fixture.directory.getBufferedReadBytes() - startBytes;
            })
        .limit(4)
        .toList();
  }
}
