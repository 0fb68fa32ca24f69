package io.tandemlog.server.partition.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.partition.index.StreamValueCodec;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamCacheTest {
  private static final List<CursorChange> LARGE_CHANGES =
      IntStream.range(0, 100)
          .mapToObj(index -> new CursorChange("c".repeat(200) + index, CursorChange.SET_FLAG, 0, 1))
          .toList();

  private final StreamCache cache = StreamCaches.createCache(16 << 10);

  @Test
  void oldStreamWithManyCursorsIsEvictedFirstAfterItsCheckpoint() {
    Stream large = getStream("large");
    cache.setCursors(large, LARGE_CHANGES);
    cache.onEntryApplied(1, false);
    List<Stream> newer = IntStream.range(0, 10).mapToObj(index -> getStream("s" + index)).toList();
    newer.forEach(cache::markDirty);
    cache.onEntryApplied(newer.size(), false);
    // This entry examines two streams. In one queue, the large stream would move behind the others.
    cache.onEntryApplied(1, false);

    cache.startCheckpoint();
    cache.finishCheckpoint();
    cache.onEntryApplied(newer.size(), false);

    assertThat(cache.copyStreams()).containsExactlyInAnyOrderElementsOf(newer);
  }

  @Test
  void repeatedOmissionsKeepTheStoredCursors() {
    Stream stream = new Stream(getStream("stream"));
    stream.load(encodeStoredState(), 0, List.of(), 0);
    for (int count = 0; count < 110_000; count++) {
      stream.setCursors(LARGE_CHANGES);
      stream.omitState();
      assertThat(stream.isLoaded(/* needsCursors= */ true)).isFalse();
    }
  }

  @Test
  void repeatedLoadsDoNotRaiseTheEstimateOfACheckpoint() {
    Stream stream = new Stream(getStream("stream"));
    int[] checkpointBytes = new int[5];
    for (int index = 0; index < checkpointBytes.length; index++) {
      stream.load(encodeStoredState(), 0, LARGE_CHANGES, 0);
      stream.omitState();
      checkpointBytes[index] = stream.getCheckpointBytes();
    }

    assertThat(checkpointBytes).containsOnly(checkpointBytes[0]);
  }

  @Test
  void partialMapEqualsTheWholeMapAfterRandomSetsAndRemovals() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      Map<String, Long> stored = new TreeMap<>();
      random.ints(6, 0, 10).forEach(index -> stored.put("c" + index, -1L));
      Map<String, Long> expected = new TreeMap<>(stored);
      CursorMap partial = CursorMap.createPlaceholder(100);
      for (long value = 0; value < 20; value++) {
        String name = "c" + random.nextInt(10);
        int flags = CursorChange.SET_FLAG | (random.nextBoolean() ? CursorChange.REMOVE_FLAG : 0);
        List<CursorChange> changes = List.of(new CursorChange(name, flags, 0, value));
        // A leader loads the cursors that a write names, and a follower does not.
        if (random.nextBoolean()) {
          partial = partial.canCheck(changes) ? partial : partial.addStored(stored, 100, changes);
          assertThat(partial.get(name)).isEqualTo(expected.get(name));
          assertThat(partial.getTotalCount()).isEqualTo(expected.size());
        }
        partial = requireNonNull(CursorMap.applyChanges(partial, changes));
        expected.put(name, value);
        if (changes.getFirst().isRemoval()) {
          expected.remove(name);
        }
      }
      assertThat(partial.isPartial()).isTrue();
      assertThat(partial.addAllStored(stored)).isEqualTo(expected);
    }
  }

  @Test
  void loadReplacesExcessTombstonesByTheWholeMap() {
    List<CursorChange> removals =
        IntStream.rangeClosed(0, Limits.MAX_CURSORS_PER_STREAM)
            .mapToObj(index -> new CursorChange("c" + index, CursorChange.REMOVE_FLAG, 0, 0))
            .toList();
    CursorMap partial =
        requireNonNull(CursorMap.applyChanges(CursorMap.createPlaceholder(100), removals));

    CursorMap loaded = partial.addStored(Map.of("c0", 1L, "kept", 2L), 100, removals);

    assertThat(loaded.isPartial()).isFalse();
    assertThat(loaded).isEqualTo(Map.of("kept", 2L));
  }

  @Test
  void replacementOfTombstonesNeverRaisesTheHeap() {
    Map<String, Long> stored = new TreeMap<>();
    IntStream.range(0, Limits.MAX_CURSORS_PER_STREAM)
        .forEach(index -> stored.put("\u0416%0253d".formatted(index), 1L));
    int storedBytes = StreamValueCodec.encodeCursors(stored).size();
    CursorMap cursors = CursorMap.createPlaceholder(storedBytes);
    for (int round = 0; cursors.isPartial(); round++) {
      List<CursorChange> removals =
          IntStream.range(500 * round, 500 * (round + 1))
              .mapToObj(index -> new CursorChange("a" + index, CursorChange.REMOVE_FLAG, 0, 0))
              .toList();
      CursorMap loaded = cursors.addStored(stored, storedBytes, removals);

      assertThat(loaded.getHeapBytes()).isLessThan(cursors.getHeapBytes() + (64 << 10));
      assertThat(loaded.getHeapBytes()).isLessThan(1 << 20);
      cursors = loaded;
    }
  }

  @Test
  void changeWithoutAChargeFailsTheCheck() {
    cache.setCursors(getStream("charged"), LARGE_CHANGES);
    cache.measureHeap();

    getStream("uncharged").setCursors(LARGE_CHANGES);

    assertThatThrownBy(cache::measureHeap).hasMessageContaining("has not charged");
  }

  private static byte[] encodeStoredState() {
    ByteBuf stored = Unpooled.buffer();
    new StreamState(0, 1, false, requireNonNull(CursorMap.applyChanges(null, LARGE_CHANGES)))
        .write(stored);
    return ByteBufUtil.getBytes(stored);
  }

  private Stream getStream(String name) {
    return cache.getForWrite(name.getBytes(UTF_8), 0, name.length(), 0);
  }
}
