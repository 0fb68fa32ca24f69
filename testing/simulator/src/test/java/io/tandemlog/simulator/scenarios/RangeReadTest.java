package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.FollowEvents.followStream;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.StreamLag;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.Limits;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Positions by time, the end of a read, and reads by prefix. */
class RangeReadTest {
  private final Scenario scenario = Scenario.startUnreplicated(1, 2);
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timeResolvesToTheFirstRecordAtOrAfterIt(boolean isStored) {
    long[] timestamps = new long[5];
    for (int i = 0; i < timestamps.length; i++) {
      Transaction.Builder builder = Transaction.builder();
      for (int j = 0; j < 300; j++) {
        builder.append("s", Integer.toString(i));
      }
      timestamps[i] = scenario.commit(client, builder).getTimestamp();
    }
    cluster.waitFor(client.trim("s", 310));
    if (isStored) {
      scenario.runFor(35 * SECOND);
    }

    Map<Long, Long> offsetsByTime =
        Map.of(
            0L,
            310L,
            timestamps[1],
            310L,
            timestamps[1] + 1,
            600L,
            timestamps[3],
            900L,
            timestamps[4] + 1,
            1500L,
            Long.MAX_VALUE,
            1500L);
    new TreeMap<>(offsetsByTime)
        .forEach(
            (time, offset) -> {
              FollowEvents events = followStream(client, "s", Position.time(time));
              cluster.waitUntil("the start", () -> events.openedOffset >= 0);
              assertThat(events.openedOffset).isEqualTo(offset);
              assertThat(readOffsets(Position.time(time), Position.tail()))
                  .isEqualTo(listRange(offset, 1500));
              assertThat(readOffsets(Position.earliest(), Position.time(time)))
                  .isEqualTo(listRange(310, offset));
            });
    assertThat(readOffsets(Position.time(timestamps[2]), Position.time(timestamps[4])))
        .isEqualTo(listRange(600, 1200));
    assertThat(readOffsets(Position.last(2), Position.time(timestamps[4])))
        .containsExactly(1198L, 1199L);
    assertThat(readOffsets(Position.time(timestamps[4]), Position.offset(900))).isEmpty();
    assertThat(scenario.getCount("read.snapshot_end_from_store") > 0).isEqualTo(isStored);
  }

  @Test
  void prefixReadOfSeveralPagesHasNoLaterTransaction() {
    int streamCount = Limits.MAX_LIST_PAGE_STREAMS + 500;
    for (int start = 0; start < streamCount; start += 500) {
      Transaction.Builder builder = appendToAll("x", "other");
      IntStream.range(start, start + 500)
          .forEach(index -> builder.append("p/%05d".formatted(index), "x"));
      scenario.commit(client, builder.setCursor("p/%05d".formatted(start), "c", -start));
    }
    List<String> streams = new ArrayList<>();
    var read =
        client.readPrefix(
            "p/",
            Position.earliest(),
            Position.tail(),
            Long.MAX_VALUE,
            record -> streams.add(record.getStream()));
    cluster.waitUntil("the first record", () -> !streams.isEmpty());

    scenario.commit(scenario.connectClient(), appendToAll("late", "p/00000", "p/10499", "p/new"));

    assertThat(read).isNotDone();
    assertThat(cluster.waitFor(read)).isEqualTo(streamCount);
    assertThat(streams).hasSize(streamCount).isSorted().doesNotHaveDuplicates();
    assertThat(cluster.waitFor(client.listLags("p/", "c", 2)))
        .containsExactly(new StreamLag("p/00000", 2, 0, 0), new StreamLag("p/10499", 2, 0, 0));
    assertThat(cluster.waitFor(client.listLags("p/", "c", streamCount + 1)))
        .contains(new StreamLag("p/10000", 1, -10_000, 0), new StreamLag("p/09500", 1, -9500, 0));
    assertThat(cluster.waitFor(client.deletePrefix("p/"))).isEqualTo(streamCount + 1);
    assertThat(cluster.waitFor(client.deletePrefix("p/"))).isZero();
    assertThat(cluster.waitFor(client.listStreams("", "", 10)))
        .containsExactly(new StreamSummary("other", 0, streamCount / 500));
  }

  private List<Long> readOffsets(Position start, Position end) {
    List<Long> offsets = new ArrayList<>();
    cluster.waitFor(
        client.read(
            List.of("s"), start, end, Long.MAX_VALUE, record -> offsets.add(record.getOffset())));
    return offsets;
  }

  private static List<Long> listRange(long startOffset, long endOffset) {
    return LongStream.range(startOffset, endOffset).boxed().toList();
  }
}
