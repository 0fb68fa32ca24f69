package io.tandemlog.simulator.session;

import static io.tandemlog.server.kernel.Lane.CONTROL;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.simulator.runtime.NetworkSettings;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.session.SessionCluster.TestNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links that are cut, or that drop large packets, while their nodes run. */
class FaultyLinkTest {
  @Test
  void nodeHasOneConnectingSocketToACutOffPeer() {
    SessionSettings defaults = SessionSettings.createDefault();
    // The handshake timeout is shorter than the transport's connect timeout.
    SessionSettings settings =
        new SessionSettings(
            Duration.ofSeconds(1),
            defaults.keepaliveInterval(),
            defaults.silenceTimeout(),
            defaults.laneWindowBytes(),
            defaults.softLimitBytes(),
            defaults.hardLimitBytes(),
            defaults.maxConnectionCount(),
            /* isRelayEnabled= */ true);
    SessionCluster cluster = new SessionCluster(1, 2, NetworkSettings.createDefault(), settings);
    List<TestNode> nodes = startMesh(cluster);
    cluster.network.cutLink(cluster.hosts.get(0), cluster.hosts.get(1));
    sendPeriodically(cluster, nodes.get(0), 2, 8);

    long maxCount = 0;
    for (int step = 0; step < 2000; step++) {
      cluster.runForMillis(10);
      maxCount = Math.max(maxCount, cluster.network.countPendingAttempts(cluster.hosts.get(0)));
    }
    assertThat(maxCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sessionDoesNotReturnToALinkThatDropsLargePackets(boolean isReversed) {
    SessionCluster cluster = new SessionCluster(1, 3);
    List<TestNode> nodes = startMesh(cluster);
    int senderIndex = isReversed ? 1 : 0;
    cluster.network.limitSegmentBytes(
        cluster.hosts.get(senderIndex), cluster.hosts.get(1 - senderIndex), 1200);
    sendPeriodically(cluster, nodes.get(senderIndex), 2 - senderIndex, 3000);
    cluster.runForMillis(30_000);

    assertThat(countReturns(nodes)).isZero();
    assertThat(nodes.get(0).sessions.isRelayed(2)).isTrue();
    cluster.network.heal();
    cluster.waitUntil(() -> isDirect(nodes.get(0), 2), 5000);
  }

  @Test
  void returnsToALinkThatPassesTheProbeAndThenFailsBecomeRare() {
    SessionCluster cluster = new SessionCluster(1, 3);
    List<TestNode> nodes = startMesh(cluster);
    cluster.network.limitSegmentBytes(cluster.hosts.get(0), cluster.hosts.get(1), 8500);
    sendPeriodically(cluster, nodes.get(0), 2, 30_000);
    cluster.runForMillis(120_000);

    assertThat(countReturns(nodes)).isBetween(1L, 6L);
    cluster.network.heal();
    cluster.waitUntil(() -> isDirect(nodes.get(0), 2), 70_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyPairOfTwoCutZonesSoonFindsARelayInTheThird(long seed) {
    SessionCluster cluster = new SessionCluster(seed, 18);
    List<TestNode> nodes = startMesh(cluster);
    List<TestNode> firstZone = nodes.subList(0, 6);
    List<TestNode> secondZone = nodes.subList(6, 12);
    cluster.network.partition(cluster.hosts.subList(0, 6), cluster.hosts.subList(6, 12));
    for (TestNode first : firstZone) {
      for (TestNode second : secondZone) {
        sendPeriodically(cluster, first, second.nodeId, 8);
        sendPeriodically(cluster, second, first.nodeId, 8);
      }
    }

    cluster.waitUntil(
        () -> firstZone.stream().allMatch(node -> node.sessions.countSessions(true) == 6), 3000);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void endsOfAChainOfLinksGetASession(int nodeCount) {
    SessionCluster cluster = new SessionCluster(1, nodeCount);
    List<TestNode> nodes = startMesh(cluster);
    List<SimulatedHost> hosts = cluster.hosts;
    for (int first = 0; first < nodeCount; first++) {
      for (int second = first + 2; second < nodeCount; second++) {
        cluster.network.cutLink(hosts.get(first), hosts.get(second));
        sendPeriodically(cluster, nodes.get(first), second + 1, 8);
      }
    }
    TestNode sender = nodes.getFirst();
    cluster.waitUntil(() -> sender.sessions.isRelayed(nodeCount), 20_000);
    sender.send(nodeCount, CONTROL, 3 << 20);
    cluster.runForMillis(5000);
    assertThat(nodes.getLast().messages).anyMatch(message -> message.payloadBytes() == 3 << 20);

    nodes.get(2).process.crash();
    cluster.waitUntil(() -> !sender.sessions.isConnected(nodeCount), 1000);
  }

  @Test
  void sessionsThroughAChainOfRelaysShareABudgetForLargeMessages() {
    int messageBytes = 8 << 20;
    SessionCluster cluster =
        new SessionCluster(
            1,
            9,
            NetworkSettings.createDefault(),
            SessionCluster.createSettings(256 << 10, 1 << 20, 64 << 20));
    List<TestNode> nodes = startMesh(cluster);
    List<TestNode> senders = nodes.subList(3, nodes.size());
    // The links that remain are 1-2, 2-3, and those from node 3 to the senders.
    for (int first = 0; first < 2; first++) {
      for (int second = first + 2; second < nodes.size(); second++) {
        cluster.network.cutLink(cluster.hosts.get(first), cluster.hosts.get(second));
        sendPeriodically(cluster, nodes.get(first), second + 1, 8);
      }
    }
    TestNode receiver = nodes.getFirst();
    cluster.waitUntil(() -> senders.stream().allMatch(node -> node.sessions.isRelayed(1)), 60_000);
    long[] peakBytes = {0};
    receiver.process.setTaskListener(
        () ->
            peakBytes[0] = Math.max(peakBytes[0], receiver.process.getAllocator().getLiveBytes()));

    senders.forEach(sender -> sender.send(1, CONTROL, messageBytes));
    cluster.runForMillis(20_000);

    assertThat(receiver.messages)
        .filteredOn(message -> message.payloadBytes() == messageBytes)
        .hasSameSizeAs(senders);
    assertThat(peakBytes[0]).isLessThan(2L * messageBytes);
  }

  @Test
  void nodeWithManyBrokenLinksProbesFewAtATime() {
    int peerCount = 100;
    SessionCluster cluster = new SessionCluster(1, peerCount + 2);
    TestNode node = cluster.startNode(1, 1);
    cluster.startNode(2, 1).send(1, CONTROL, 1);
    for (int peerId = 3; peerId <= peerCount + 2; peerId++) {
      cluster.network.cutLink(cluster.hosts.getFirst(), cluster.hosts.get(peerId - 1));
      TestNode peer = cluster.startNode(peerId, 1);
      peer.send(2, CONTROL, 1);
      peer.send(1, CONTROL, 1);
    }
    cluster.waitUntil(() -> node.sessions.countSessions(true) == peerCount, 30_000);
    cluster.runForMillis(20_000);

    // An attempt lasts 2 s, so 20 a second keep 40 open.
    assertThat(cluster.network.countPendingAttempts(cluster.hosts.getFirst())).isBetween(1L, 40L);
  }

  private static boolean isDirect(TestNode node, int peerId) {
    return node.sessions.isConnected(peerId) && !node.sessions.isRelayed(peerId);
  }

  private static long countReturns(List<TestNode> nodes) {
    return nodes.stream().mapToLong(node -> node.getCount("session.direct_link_healed")).sum();
  }

  private static void sendPeriodically(
      SessionCluster cluster, TestNode node, int destinationId, int payloadBytes) {
    node.send(destinationId, CONTROL, payloadBytes);
    cluster.scheduler.schedule(
        100 * MILLISECOND, () -> sendPeriodically(cluster, node, destinationId, payloadBytes));
  }

  private static List<TestNode> startMesh(SessionCluster cluster) {
    List<TestNode> nodes =
        IntStream.rangeClosed(1, cluster.hosts.size())
            .mapToObj(nodeId -> cluster.startNode(nodeId, 2))
            .toList();
    nodes.forEach(node -> nodes.forEach(peer -> node.send(peer.nodeId, CONTROL, 1)));
    cluster.runForMillis(2000);
    return nodes;
  }
}
