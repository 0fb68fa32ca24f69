package io.tandemlog.server.partition.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.messages.operation.CursorChange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StreamCacheTest {
  private final StreamCache cache = StreamCaches.createCache(16 << 10);

  @Test
  void oldStreamWithManyCursorsIsEvictedFirstAfterItsCheckpoint() {
    Stream large = getStream("large");
    cache.setCursors(
        large,
        IntStream.range(0, 100)
            .mapToObj(
                index -> new CursorChange("c".repeat(200) + index, CursorChange.SET_FLAG, 0, 1))
            .toList());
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

  private Stream getStream(String name) {
    return cache.getForWrite(name.getBytes(UTF_8), 0, name.length(), 0);
  }
}
