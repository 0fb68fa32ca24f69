package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Follows that are behind, and whose index entries have left the leader's memory. */
class CatchUpTest {
  private static final long CHECKPOINT_NANOS = 70 * SECOND;
  private static final int OLD_RECORD_COUNT = 10;

  private final Scenario scenario = Scenario.startCluster(3, 3);
  private final SimulatedNode gateway = scenario.cluster.getNode(0);
  private final TandemClient writer = scenario.connectClient(scenario.cluster.getNode(1));
  private final TandemClient reader = scenario.connectClient(gateway);
  private final String busyStream = scenario.findStream(scenario.cluster.getNode(1), "busy");

  @Test
  void longBacklogIsReadInParallelAndDeliveredInOrder() {
    List<String> texts =
        IntStream.range(0, 3000).mapToObj(index -> index + "x".repeat(index % 300)).toList();
    for (int start = 0; start < texts.size(); start += 500) {
      Transaction.Builder builder = Transaction.builder();
      texts.subList(start, start + 500).forEach(text -> builder.append(busyStream, text));
      scenario.commit(writer, builder);
    }
    scenario.runFor(CHECKPOINT_NANOS);

    FollowEvents.followStream(reader, busyStream, Position.offset(0)).awaitTexts(scenario, texts);

    assertThat(scenario.getCount("follow.fetch_part_in_parallel")).isGreaterThan(1);
  }

  @Test
  void busyStreamGoesLiveBeforeTheConnectionsOtherFollowsHaveCaughtUp() {
    List<String> streams = IntStream.range(0, 8000).mapToObj(index -> "inbox-" + index).toList();
    for (int start = 0; start < streams.size(); start += 500) {
      scenario.commit(
          writer, appendToAll("old", streams.subList(start, start + 500).toArray(String[]::new)));
    }
    // These exceed the first fetch, whose size is estimated for small records.
    for (int i = 0; i < OLD_RECORD_COUNT; i++) {
      scenario.commit(writer, appendToAll("x".repeat(20_000), busyStream));
    }
    scenario.runFor(CHECKPOINT_NANOS);
    scenario.network.setExtraDelay(gateway.getHost(), 20 * MILLISECOND);

    FollowEvents busyFollow = FollowEvents.followStream(reader, busyStream, Position.offset(0));
    List<FollowEvents> follows =
        streams.stream()
            .map(stream -> FollowEvents.followStream(reader, stream, Position.offset(0)))
            .toList();
    int appendCount = 0;
    int maxLag = 0;
    while (follows.reversed().stream().anyMatch(follow -> follow.texts.isEmpty())) {
      var _ = writer.commit(appendToAll("new", busyStream).build());
      scenario.runFor(10 * MILLISECOND);
      appendCount++;
      maxLag = Math.max(maxLag, OLD_RECORD_COUNT + appendCount - busyFollow.texts.size());
    }

    assertThat(maxLag).isLessThan(appendCount / 2);
  }

  @Test
  void followGoesLiveAlthoughItsStreamGrowsDuringEachFetch() {
    List<String> senders = IntStream.range(0, 100).mapToObj(index -> "agent-" + index).toList();
    // These make the gateway expect small records.
    scenario.commit(writer, appendToAll("receipt", senders.toArray(String[]::new)));
    senders.forEach(
        sender ->
            FollowEvents.followStream(reader, sender, Position.offset(0))
                .awaitTexts(scenario, List.of("receipt")));
    scenario.network.setExtraDelay(gateway.getHost(), 20 * MILLISECOND);
    ExchangeLoad load =
        new ExchangeLoad(
            scenario,
            writer,
            ExchangeLoad.findStreams(scenario, "sender", 100, scenario.cluster.getNode(2)),
            List.of(busyStream));
    load.setRate(2000);
    scenario.runFor(SECOND / 2);
    FollowEvents follow = FollowEvents.followStream(reader, busyStream, Position.last(1));
    scenario.runFor(2 * SECOND);

    long missedCount = scenario.getCount("follow.missed_push");
    scenario.runFor(SECOND);
    assertThat(scenario.getCount("follow.missed_push")).isPositive().isEqualTo(missedCount);
    assertThat(follow.caughtUpOffset).isPositive();
  }

  @Test
  void readFinishesBeforeTheConnectionsFollowsHaveCaughtUp() {
    scenario.commit(writer, appendToAll("settings", busyStream));
    String backlog = scenario.findStream(scenario.cluster.getNode(1), "backlog");
    scenario.commit(writer, appendToAll("x".repeat(20_000), backlog));
    scenario.network.setExtraDelay(gateway.getHost(), 20 * MILLISECOND);
    List<FollowEvents> follows =
        IntStream.range(0, 2000)
            .mapToObj(_ -> FollowEvents.followStream(reader, backlog, Position.offset(0)))
            .toList();
    scenario.cluster.waitUntil("the last open", () -> follows.getLast().openedOffset >= 0);

    scenario.cluster.waitFor(reader.readAll(List.of(busyStream), Position.earliest()));

    assertThat(follows).filteredOn(follow -> follow.texts.isEmpty()).hasSizeGreaterThan(500);
  }

  @Test
  void shortPauseOfTheClientCausesNoFetch() {
    ClusterSettings settings = ClusterSettings.createDefault(3, 3);
    Scenario largeHeap = new Scenario(1, settings.withData(DataSettings.createDefault(1L << 30)));
    TandemClient client = largeHeap.connectClient(largeHeap.cluster.getNode(0));
    TandemClient appender = largeHeap.connectClient(largeHeap.cluster.getNode(1));
    List<FollowEvents> follows =
        IntStream.range(0, 50)
            .mapToObj(index -> FollowEvents.followStream(client, "inbox-" + index, Position.tail()))
            .toList();
    largeHeap.runFor(Scenario.STEP_NANOS);

    // The 5 MB exceed the transport's limit. The log's memory holds only the last megabyte.
    client.setReading(false);
    String text = "x".repeat(100_000);
    for (int index = 0; index < follows.size(); index++) {
      largeHeap.commit(appender, appendToAll(text, "inbox-" + index));
    }
    client.setReading(true);

    follows.forEach(follow -> follow.awaitTexts(largeHeap, List.of(text)));
    assertThat(largeHeap.getCount("follow.fetch_from_disk")).isZero();
  }
}
