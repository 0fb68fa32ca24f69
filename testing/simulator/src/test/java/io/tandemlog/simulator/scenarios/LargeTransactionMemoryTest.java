package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MICROSECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.NetworkSettings;
import io.tandemlog.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nodes with the smallest lane window, whose budgets each hold one transaction of 8 MB. */
class LargeTransactionMemoryTest {
  private static final int RECORD_BYTES = 4_000_000;
  private static final int TRANSACTION_BYTES = 2 * RECORD_BYTES;

  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedNode leader = scenario.findLeader("stream");
  private long peakBytes;

  @Test
  void leaderReceivesAndReplicatesOneAtATime() {
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    scenario.listOtherNodes(leader).stream()
        .map(scenario::connectClient)
        .toList()
        .forEach(client -> results.add(client.commit(createTransaction())));

    scenario.cluster.waitUntil(
        "all results",
        () -> {
          peakBytes = Math.max(peakBytes, leader.getProcess().getAllocator().getLiveBytes());
          return results.stream().allMatch(CompletableFuture::isDone);
        });

    results.forEach(CompletableFuture::join);
    assertThat(peakBytes).isLessThan(7L * TRANSACTION_BYTES / 2);
    scenario.cluster.waitUntilReplicated();
  }

  @Test
  void largeFrameWaitsInItsClientWhileDirectMemoryIsShort() {
    leader.getProcess().setDirectRoomBytes(1 << 20);

    var result = scenario.connectClient(leader).commit(createTransaction());
    scenario.runFor(10 * SECOND);

    assertThat(result).isNotDone();
    assertThat(leader.getProcess().getAllocator().getLiveBytes()).isLessThan(1 << 20);
    scenario.commit(scenario.connectClient(leader), Scenario.appendToAll("small", "stream"));
    leader.getProcess().setDirectRoomBytes(Long.MAX_VALUE);
    scenario.cluster.waitFor(result);
  }

  @Test
  void leaderHoldsOneMessageInEachDirectionWhileDirectMemoryIsShort() {
    int recordBytes = 2_000_000;
    leader.getProcess().setDirectRoomBytes(1 << 20);
    var results =
        scenario.listOtherNodes(leader).stream().map(scenario::connectClient).toList().stream()
            .map(
                client ->
                    client.commit(
                        Transaction.builder().append("stream", new byte[recordBytes]).build()))
            .toList();

    scenario.cluster.waitUntil(
        "all results",
        () -> {
          peakBytes = Math.max(peakBytes, leader.getProcess().getAllocator().getLiveBytes());
          return results.stream().allMatch(CompletableFuture::isDone);
        });

    results.forEach(CompletableFuture::join);
    assertThat(peakBytes).isLessThan(3L * recordBytes);
    scenario.cluster.waitUntilReplicated();
  }

  @Test
  void partsOfAWideTransactionDoNotExcludeEachOther() {
    ClusterSettings defaults = ClusterSettings.createDefault(1, 24);
    Scenario wide = new Scenario(1, Scenario.changeSettings(defaults, 1, defaults.storage()));
    Transaction.Builder builder = Transaction.builder();
    for (int index = 0; index < 1024; index++) {
      builder.append("stream-" + index, new byte[4000]);
    }

    var result = wide.connectClient().commit(builder.build());
    wide.runFor(SECOND);

    assertThat(result).isCompleted();
    assertThat(wide.getCount("commit.refused_by_leader.OVERLOADED")).isZero();
  }

  @Test
  void silentSenderKeepsTheMemoryOnlyUntilItsTimeout() {
    List<SimulatedNode> gateways =
        scenario.listOtherNodes(leader).stream()
            .filter(node -> node.getDataPlane(0).getClockMicros(0) == 0)
            .toList();
    var otherClient = scenario.connectClient(gateways.getFirst());
    var ignored = scenario.connectClient(gateways.getLast()).commit(createTransaction());
    scenario.cluster.waitUntil(
        "a reassembly",
        () -> leader.getProcess().getAllocator().getLiveBytes() > TRANSACTION_BYTES);
    gateways.getLast().getProcess().pause();
    long startNanos = scenario.getNanos();

    scenario.cluster.waitFor(otherClient.commit(createTransaction()));

    assertThat(scenario.getNanos() - startNanos).isLessThan(4 * SECOND);
  }

  private static Transaction createTransaction() {
    byte[] data = new byte[RECORD_BYTES];
    return Transaction.builder().append("stream", data).append("stream", data).build();
  }

  private static ClusterSettings createSettings() {
    ClusterSettings base = ClusterSettings.createDefault(7, 1);
    SessionSettings sessions = base.sessions();
    return new ClusterSettings(
        base.nodeCount(),
        base.replicaCount(),
        base.partitionCount(),
        1,
        base.zoneCount(),
        base.syncDelayNanos(),
        base.wakeDelayNanos(),
        new NetworkSettings(100 * MICROSECOND, 200 << 20, 256 << 10, 128 << 10, 0),
        StorageSettings.forSimulation().withSizes(16 << 20, 4 << 20),
        new SessionSettings(
            sessions.handshakeTimeout(),
            sessions.keepaliveInterval(),
            sessions.silenceTimeout(),
            256 << 10,
            128 << 10,
            sessions.hardLimitBytes(),
            sessions.maxConnectionCount(),
            sessions.isRelayEnabled()),
        base.replication(),
        base.data(),
        base.control());
  }
}
