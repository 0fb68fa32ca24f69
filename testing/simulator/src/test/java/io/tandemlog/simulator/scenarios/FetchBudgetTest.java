package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Follows catch up from disk while the leader of several partitions answers no fetch. */
class FetchBudgetTest {
  private static final long CHECKPOINT_NANOS = 70 * SECOND;

  private final Scenario scenario = Scenario.startCluster(3, 9);
  private final SimulatedNode stalledLeader = scenario.cluster.getNode(1);
  private final TandemClient client = scenario.connectClient(scenario.cluster.getNode(0));

  @Test
  void stalledPartitionsDoNotDelayCatchUpOnOthers() {
    List<String> stalledStreams = createStreams(stalledLeader, 3000);
    List<String> healthyStreams = createStreams(scenario.cluster.getNode(2), 300);
    blockDiskReads();
    List<FollowEvents> stalledFollows = followAll(stalledStreams, Position.offset(0));
    scenario.runFor(Scenario.STEP_NANOS);

    List<FollowEvents> healthyFollows = followAll(healthyStreams, Position.offset(0));
    scenario.runFor(200 * MILLISECOND);

    assertThat(countRecords(healthyFollows)).isEqualTo(300);
    assertThat(stalledFollows).allMatch(follow -> follow.openedOffset == 0);
    assertThat(countRecords(stalledFollows)).isZero();
    stalledLeader.getProcess().setWorkersBlocked(false);
    scenario.cluster.waitUntil("all records", () -> countRecords(stalledFollows) == 3000);
  }

  @Test
  void unansweredFetchesDoNotFillTheLeadersQueue() {
    List<String> streams = createStreams(stalledLeader, 1);
    blockDiskReads();

    List<FollowEvents> follows =
        followAll(Collections.nCopies(12_000, streams.getFirst()), Position.offset(0));
    scenario.runFor(15 * SECOND);

    assertThat(countRecords(follows)).isZero();
    assertThat(scenario.getCount("follow.fetch_over_budget")).isZero();
    stalledLeader.getProcess().setWorkersBlocked(false);
    scenario.cluster.waitUntil("all records", () -> countRecords(follows) == follows.size());
  }

  /** Each stream gets one record, and a follow that keeps it in its leader's memory. */
  private List<String> createStreams(SimulatedNode leader, int streamCount) {
    List<String> streams =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "inbox-" + index)
            .filter(stream -> leader.equals(scenario.findLeader(stream)))
            .limit(streamCount)
            .toList();
    for (List<String> batch : streams.stream().gather(Gatherers.windowFixed(500)).toList()) {
      scenario.commit(client, appendToAll("old", batch.toArray(String[]::new)));
    }
    followAll(streams, Position.tail());
    return streams;
  }

  private void blockDiskReads() {
    scenario.runFor(CHECKPOINT_NANOS);
    stalledLeader.getProcess().setWorkersBlocked(true);
  }

  private List<FollowEvents> followAll(List<String> streams, Position start) {
    return streams.stream()
        .map(stream -> FollowEvents.followStream(client, stream, start))
        .toList();
  }

  private static int countRecords(List<FollowEvents> follows) {
    return follows.stream().mapToInt(follow -> follow.texts.size()).sum();
  }

  @Test
  void queuedFetchKeepsNoCursors() {
    Scenario small = Scenario.startCluster(9, 1);
    TandemClient appender = small.connectClient();
    List<String> names = IntStream.range(0, 100).mapToObj(index -> "stream-" + index).toList();
    for (String name : names) {
      String[] copies = Collections.nCopies(16, name).toArray(String[]::new);
      small.commit(appender, Scenario.appendToAll("text", copies).setCursor(name, "cursor", 1));
    }
    small.runFor(2 * small.cluster.getSettings().replication().checkpointInterval().toNanos());
    List<TandemClient> readers =
        small.cluster.getNodes().stream().map(small::connectClient).toList();
    small.cluster.getNodes().forEach(node -> node.getProcess().setWorkersBlocked(true));

    readers.forEach(reader -> names.forEach(name -> reader.follow(name, 0, _ -> {})));
    small.runFor(Scenario.STEP_NANOS);

    assertThat(small.cluster.getNodes())
        .map(node -> node.getDataPlane(0))
        .extracting("partitions.fetches.diskFetches")
        .flatExtracting("urgentFetches", "otherFetches")
        .flatMap(queue -> List.<Object>copyOf((Collection<?>) queue))
        .extracting("state.cursors")
        .containsOnly(Map.of());
  }
}
