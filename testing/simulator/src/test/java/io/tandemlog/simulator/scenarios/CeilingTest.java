package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A leader delivers a record whose timestamp is ahead of cluster time, and fails before its row.
 */
class CeilingTest {
  private static final long LEAD_MICROS = 95_000;

  private final Scenario scenario = Scenario.startCluster(7, 7);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode coordinator = cluster.getNode(0);
  private final SimulatedNode participant = cluster.getNode(3);
  private final SimulatedNode gateway = cluster.getNode(6);
  private final String sender = scenario.findStream(coordinator, "sender");
  private final String inbox = scenario.findStream(participant, "inbox");

  /** With a delay, the timestamp is above the ceiling of the participant's PREPARE. */
  @ParameterizedTest
  @ValueSource(ints = {0, 150})
  void nextLeaderGivesADeliveredRecordTheSameOffset(int coordinatorDelayMillis) {
    TandemClient client = scenario.connectClient(gateway);
    RawClient laterClient = new RawClient(scenario, gateway);
    RawClient clockClient = new RawClient(scenario, coordinator);
    scenario.commit(client, appendToAll("", sender, scenario.findStream(participant, "warmup")));
    FollowEvents events = FollowEvents.followStream(client, inbox, Position.earliest());
    scenario.runFor(3 * SECOND);

    clockClient.commitAhead(1, sender, LEAD_MICROS);
    if (coordinatorDelayMillis > 0) {
      scenario.holdMessages(gateway, coordinator);
    }
    var delivered = client.commit(appendToAll("delivered", sender, inbox).build());
    if (coordinatorDelayMillis > 0) {
      scenario.runFor(coordinatorDelayMillis * MILLISECOND);
      clockClient.commitAhead(2, sender, LEAD_MICROS);
      scenario.network.heal();
    }
    assertThat(cluster.getScheduler().runUntil(() -> !events.texts.isEmpty(), SECOND)).isTrue();
    // The next leader gets another transaction before the coordinator's vote.
    int partitionId = cluster.getPartitionId(inbox);
    new ReplicaStatuses(cluster)
        .getVoterNodes(partitionId)
        .forEach(voter -> scenario.holdMessages(coordinator, voter));
    participant.kill();
    assertThat(
            cluster
                .getScheduler()
                .runUntil(() -> scenario.getCount("commit.inherited") > 0, LEAD_MICROS * 1000 / 2))
        .as("a takeover while the timestamp is still ahead of cluster time")
        .isTrue();
    RawClient.Commit later = RawClient.Commit.of(1, "later", inbox);
    do {
      laterClient.sendCommit(later);
      scenario.runFor(3 * MILLISECOND);
    } while (laterClient.hasResult(later)
        && laterClient.awaitResult(later).status() == CommitStatus.REFUSED);
    scenario.network.heal();

    assertThat(laterClient.awaitOutcome(later)).isEqualTo(RawClient.Result.ofCommitted(1L));
    assertThat(cluster.waitFor(delivered).getOffset(1)).isZero();
    events.awaitTexts(scenario, List.of("delivered", "later"));
  }
}
