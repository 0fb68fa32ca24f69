package io.tandemlog.server.partition.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedExtent;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.storage.memory.MemoryStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Archives random prefixes of a stream whose chunks have random bounds. */
class ExtentWriterTest {
  private static final StreamName NAME = new StreamName(new byte[] {'s'});
  private static final StreamName NEXT_NAME = new StreamName(new byte[] {'t'});
  private static final int RECORD_COUNT = 3000;

  private final MemoryStore store = new MemoryStore();

  /** By offset, the id of the record's object and its position there. */
  private final Map<Long, List<Long>> expectedAddresses = new HashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void indexKeepsEachEntryOnceAndAWalkFindsEveryLocalOne(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    storeStream(NAME, random);
    storeStream(NEXT_NAME, random);
    int archivedEnd = random.nextInt(2000, RECORD_COUNT + 1);

    // The second round rewrites a part of the first, with other bounds.
    archiveRange(1, 0, archivedEnd, random);
    archiveRange(2, random.nextInt(1000), random.nextInt(1000, 2000), random);

    List<Long> offsets = new ArrayList<>();
    PartitionKeys.scanChunks(
        store,
        0,
        NAME,
        0,
        chunk -> {
          for (long offset = chunk.getFirstOffset(); offset < chunk.getEndOffset(); offset++) {
            offsets.add(offset);
            assertEntry(chunk, offset);
          }
          return true;
        });
    assertThat(offsets).isEqualTo(LongStream.range(0, RECORD_COUNT).boxed().toList());

    long[] localAndArchivedCounts = new long[2];
    IndexWalk walk =
        new IndexWalk(
                store,
                0,
                (_, chunk, _) -> {
                  localAndArchivedCounts[chunk.isArchived() ? 1 : 0] +=
                      chunk.getEndOffset() - chunk.getFirstOffset();
                  return true;
                })
            .skipArchivedChunks();
    while (walk.visitPage()) {
      assertThat(localAndArchivedCounts[1]).isLessThan(archivedEnd / 2);
    }
    assertThat(localAndArchivedCounts[0]).isEqualTo(2L * RECORD_COUNT - archivedEnd);
  }

  @Test
  void gapBeforeAnExtentIsRefused() {
    SplittableRandom random = new SplittableRandom(1);
    storeStream(NAME, random);

    assertThatThrownBy(() -> archiveRange(1, 100, 110, random))
        .hasMessageContaining("offset 99 is not archived");
  }

  private static int getLength(long offset) {
    return 20 + (int) (offset % 300);
  }

  private void assertEntry(IndexChunk chunk, long offset) {
    assertThat(
            List.of(chunk.getLength(offset), chunk.getChecksum(offset), chunk.getTimestamp(offset)))
        .isEqualTo(List.of(getLength(offset), (int) -offset, 7 * offset));
    if (chunk.isArchived()) {
      assertThat(List.of(chunk.getObject().getId(), (long) chunk.getObjectPosition(offset)))
          .isEqualTo(expectedAddresses.get(offset));
    } else {
      assertThat(expectedAddresses).doesNotContainKey(offset);
      assertThat(chunk.getPosition(offset)).isEqualTo(1000 * offset);
    }
  }

  private void storeStream(StreamName name, SplittableRandom random) {
    for (int start = 0; start < RECORD_COUNT; ) {
      IndexChunk chunk =
          new IndexChunk(start, Math.min(RECORD_COUNT - start, random.nextInt(1, 40)));
      for (; start < chunk.getEndOffset(); start++) {
        chunk.set(start, 1000L * start, getLength(start), -start, 7L * start);
      }
      store.write(batch -> chunk.store(batch, 0, name));
    }
  }

  /** Writes the upload twice, as after a crash. */
  private void archiveRange(
      long objectId, int startOffset, int endOffset, SplittableRandom random) {
    ArchiveUpload.Builder upload =
        ArchiveUpload.newBuilder().setObject(ArchivedObject.newBuilder().setId(objectId));
    int position = 0;
    for (long offset = startOffset; offset < endOffset; ) {
      ArchivedExtent.Builder extent =
          upload
              .addExtentsBuilder()
              .setStream(ByteString.copyFrom(NAME.getBytes()))
              .setFirstOffset(offset)
              .setEndOffset(Math.min(endOffset, offset + random.nextInt(1, 20)));
      for (position += 50; offset < extent.getEndOffset(); position += getLength(offset++)) {
        expectedAddresses.put(offset, List.of(objectId, (long) position));
      }
      extent.setEndPosition(position);
    }
    for (int repeat = 0; repeat < 2; repeat++) {
      ExtentWriter writer =
          new ExtentWriter(store, 0, new UploadTable.Entry(objectId, upload.build()));
      for (boolean hasMore = true; hasMore; ) {
        hasMore = writer.writePage();
      }
    }
  }
}
