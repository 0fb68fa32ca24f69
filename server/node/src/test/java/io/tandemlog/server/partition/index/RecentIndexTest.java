package io.tandemlog.server.partition.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentIndexTest {
  private static final class TestStream {
    final int slot;
    final List<Long> positions = new ArrayList<>();
    long lastEntry = RecentIndex.NO_ENTRY;
    long skipEntry = RecentIndex.NO_ENTRY;
    int storedCount;

    TestStream(int slot) {
      this.slot = slot;
    }

    void append(RecentIndex index, long position) {
      lastEntry =
          index.append(
              slot,
              position,
              (int) position % 100,
              (int) -position,
              7 * position,
              lastEntry,
              skipEntry);
      if (positions.size() % RecentIndex.SKIP_INTERVAL == 0) {
        skipEntry = lastEntry;
      }
      positions.add(position);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void findsTheUnstoredPartOfAnyRange(long seed) {
    Random random = new Random(seed);
    BlockPool pool = new BlockPool();
    RecentIndex index = new RecentIndex(pool);
    List<TestStream> streams = List.of(new TestStream(0), new TestStream(1), new TestStream(2));
    for (long position = 1; position < 20_000; position++) {
      TestStream stream = streams.get(random.nextInt(20) == 0 ? 0 : 1 + random.nextInt(2));
      stream.append(index, position);
      if (random.nextInt(3000) == 0) {
        RecentIndex view = index.createView();
        checkSlotGroups(view, streams, random);
        index.discard(view);
        assertThat(pool.getAllocatedBytes()).isZero();
        streams.forEach(each -> each.storedCount = each.positions.size());
      }
      int toOffset = 1 + random.nextInt(stream.positions.size());
      int fromOffset = Math.max(0, toOffset - random.nextInt(20));

      IndexChunk chunk =
          index.find(stream.lastEntry, stream.positions.size(), fromOffset, toOffset);

      checkChunk(chunk, stream, fromOffset, toOffset);
    }
  }

  private static void checkSlotGroups(RecentIndex view, List<TestStream> streams, Random random) {
    RecentIndex.SlotGroups groups = view.groupBySlot(streams.size());
    for (TestStream stream : streams) {
      int nextOffset = stream.positions.size();
      int fromOffset = random.nextInt(nextOffset + 1);
      assertThat(groups.getRecordCount(stream.slot)).isEqualTo(nextOffset - stream.storedCount);
      checkChunk(
          groups.getChunk(stream.slot, fromOffset, nextOffset), stream, fromOffset, nextOffset);
    }
  }

  private static void checkChunk(
      IndexChunk chunk, TestStream stream, int fromOffset, int toOffset) {
    assertThat(chunk.getEndOffset()).isEqualTo(toOffset);
    assertThat(chunk.getFirstOffset())
        .isEqualTo(Math.clamp(stream.storedCount, fromOffset, toOffset));
    for (long offset = chunk.getFirstOffset(); offset < toOffset; offset++) {
      long expected = stream.positions.get((int) offset);
      assertThat(chunk.getPosition(offset)).isEqualTo(expected);
      assertThat(chunk.getLength(offset)).isEqualTo(expected % 100);
      assertThat(chunk.getLocation(offset).checksum()).isEqualTo(-expected);
      assertThat(chunk.getTimestamp(offset)).isEqualTo(7 * expected);
    }
  }
}
