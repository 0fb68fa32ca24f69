package io.tandemlog.simulator.session;

import static io.tandemlog.server.kernel.Lane.COMMIT;
import static io.tandemlog.server.kernel.Lane.CONTROL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.Lane;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.session.SessionCluster.TestNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionLifeCycleTest {
  @Test
  void simultaneousDialsKeepOneConnectionAndLoseNothing() {
    long declinedCount = 0;
    for (long seed = 0; seed < 500; seed++) {
      SessionCluster cluster = new SessionCluster(seed, 2);
      TestNode first = cluster.startNode(1, 2);
      TestNode second = cluster.startNode(2, 3);
      for (TestNode node : List.of(first, second)) {
        long delayNanos = cluster.scheduler.getRandom().nextLong(Scheduler.MILLISECOND);
        cluster.scheduler.schedule(delayNanos, () -> node.send(3 - node.nodeId, COMMIT, 100));
      }
      cluster.runForMillis(5000);

      for (TestNode node : List.of(first, second)) {
        assertThat(node.messages).as("seed %d", seed).hasSize(1);
        assertThat(node.getCount("session.reset")).as("seed %d", seed).isZero();
        assertThat(node.linkEvents).as("seed %d", seed).hasSize(1);
        assertThat(cluster.network.getConnectedHosts(node.process.getHost())).hasSize(1);
        declinedCount += node.getCount("session.dial_declined");
      }
    }
    assertThat(declinedCount).isPositive();
  }

  @Test
  void killedPeerIsReportedAtOnceAndRedialedWithBackoff() {
    SessionCluster cluster = new SessionCluster(1, 3);
    List<TestNode> nodes = startMesh(cluster);
    TestNode survivor = nodes.get(0);
    survivor.linkEvents.clear();

    nodes.get(1).process.crash();
    cluster.waitUntil(() -> survivor.linkEvents.size() >= 2, 50);
    assertThat(survivor.linkEvents).containsExactly("2 CLOSED", "2 REFUSED");

    cluster.runForMillis(300_000);
    assertThat(survivor.sessions.isConnected(2)).isFalse();
    assertThat(survivor.getCount("session.dial_failed")).isBetween(10L, 30L);
  }

  @Test
  void restartedPeerReplacesItsStaleConnection() {
    SessionCluster cluster = new SessionCluster(2, 2);
    List<TestNode> nodes = startMesh(cluster);
    nodes.get(1).process.powerOff();
    nodes.get(0).messages.clear();

    cluster.startNode(2, 1).send(1, COMMIT, 10);
    cluster.waitUntil(() -> !nodes.get(0).messages.isEmpty(), 50);

    assertThat(nodes.get(0).getLastResetIndex(0, 2)).isPositive();
    assertThat(cluster.network.getConnectedHosts(cluster.hosts.get(0))).hasSize(1);
  }

  @Test
  void quietSessionStaysOpenAndDetectsSilence() {
    SessionCluster cluster = new SessionCluster(3, 2);
    List<TestNode> nodes = startMesh(cluster);
    TestNode first = nodes.get(0);
    for (int second = 0; second < 120; second++) {
      cluster.runForMillis(1000);
      long silentNanos = first.process.getLoop(0).getNanos() - first.sessions.getLastHeardNanos(2);
      assertThat(silentNanos).isLessThan(20 * Scheduler.SECOND);
    }
    assertThat(first.getCount("session.reset")).isZero();

    nodes.get(1).process.pause();
    cluster.waitUntil(() -> first.linkEvents.contains("2 TIMED_OUT"), 20_000);
  }

  @Test
  void keepaliveIntervalGrowsWithTheSessionCount() {
    SessionCluster cluster = new SessionCluster(3, 401);
    TestNode hub = cluster.startNode(1, 1);
    for (int nodeId = 2; nodeId <= 401; nodeId++) {
      TestNode peer = cluster.startNode(nodeId, 1);
      peer.send(1, COMMIT, 10);
      cluster.runForMillis(5);
      // A peer with one session would send the PING first.
      peer.process.pause();
    }

    cluster.runForMillis(30_000);
    assertThat(hub.getCount("session.reset")).isZero();
    cluster.waitUntil(() -> hub.linkEvents.contains("401 TIMED_OUT"), 20_000);
  }

  @Test
  void otherNodeIdOrClusterAtTheAddressIsRefused() {
    for (long clusterId : List.of(SessionCluster.CLUSTER_ID, 78L)) {
      SessionCluster cluster = new SessionCluster(4, 2);
      TestNode sender = cluster.startNode(1, 2);
      int nodeId = clusterId == SessionCluster.CLUSTER_ID ? 9 : 2;
      TestNode other = cluster.startNode(cluster.hosts.get(1), clusterId, nodeId, 1);
      sender.send(2, COMMIT, 10);
      cluster.runForMillis(1000);

      assertThat(other.messages).isEmpty();
      assertThat(sender.linkEvents).containsOnly("2 REFUSED");
      assertThat(sender.getLastResetIndex(1, 2)).isPositive();
      assertThat(sender.getCount("session.dial_failed")).isLessThanOrEqualTo(6);
      assertThat(sender.getCount("session.relayed_dial_failed")).isZero();
    }
  }

  @Test
  void firstHandshakeWaitsForASlowNode() {
    SessionCluster cluster = new SessionCluster(8, 2);
    TestNode sender = cluster.startNode(1, 1);
    TestNode receiver = cluster.startNode(2, 1);
    receiver.process.pause();
    sender.send(2, COMMIT, 10);
    cluster.runForMillis(6000);
    receiver.process.resume();

    cluster.waitUntil(() -> !receiver.messages.isEmpty(), 50);
    assertThat(sender.getCount("session.reset")).isZero();
  }

  @Test
  void restartedNodeThatIsSlowToAnswerIsDialedOnce() {
    SessionCluster cluster = new SessionCluster(8, 3);
    List<TestNode> nodes = startMesh(cluster);
    TestNode sender = nodes.get(0);
    nodes.get(1).process.crash();
    TestNode restarted = cluster.startNode(2, 1);
    restarted.process.pause();
    sendHeartbeats(cluster, sender, 2);
    cluster.runForMillis(6000);
    restarted.process.resume();

    cluster.waitUntil(() -> !restarted.messages.isEmpty(), 50);
    assertThat(sender.getCount("session.dial_failed")).isZero();
    assertThat(sender.getCount("session.relayed")).isZero();
  }

  @Test
  void nodeThatWasNotReadyIsNotDialedThroughARelay() {
    SessionCluster cluster = new SessionCluster(8, 3);
    List<TestNode> nodes = startMesh(cluster);
    TestNode sender = nodes.get(0);
    nodes.get(1).process.crash();
    TestNode starting = startRefusingNode(cluster);
    sendHeartbeats(cluster, sender, 2);
    cluster.runForMillis(1000);

    starting.process.pause();
    cluster.runForMillis(30_000);

    assertThat(sender.linkEvents).contains("2 TIMED_OUT");
    assertThat(sender.getCount("session.relayed_dial_failed")).isZero();
  }

  @Test
  void nodeThatIsNotReadyIsDialedLessOftenInALargeCluster() {
    SessionCluster cluster = new SessionCluster(3, 401);
    TestNode hub = cluster.startNode(1, 1);
    for (int nodeId = 3; nodeId <= 401; nodeId++) {
      cluster.startNode(nodeId, 1).send(1, COMMIT, 10);
    }
    cluster.runForMillis(100);
    startRefusingNode(cluster);

    sendHeartbeats(cluster, hub, 2);
    cluster.runForMillis(10_000);

    assertThat(hub.getCount("session.dial_failed")).isBetween(2L, 3L);
  }

  @Test
  void unknownNodeIsDialedAtItsAdvertisedAddress() {
    SessionCluster cluster = new SessionCluster(5, 2);
    TestNode member = cluster.startNode(1, 2);
    TestNode newNode = cluster.startNode(cluster.hosts.get(1), SessionCluster.CLUSTER_ID, 40, 1);
    newNode.send(1, CONTROL, 10);
    cluster.waitUntil(() -> !member.messages.isEmpty(), 50);
    assertThat(member.linkEvents).containsExactly("40 at host2:7400");

    newNode.process.crash();
    TestNode restarted = cluster.startNode(cluster.hosts.get(1), SessionCluster.CLUSTER_ID, 40, 1);
    cluster.waitUntil(() -> restarted.sessions.isConnected(1), 100);
  }

  @Test
  void forgottenNodeIsNotDialedAgain() {
    SessionCluster cluster = new SessionCluster(6, 2);
    List<TestNode> nodes = startMesh(cluster);
    nodes.get(1).process.crash();
    cluster.runForMillis(100);
    nodes.get(0).sessions.forgetNode(2);
    cluster.runForMillis(100);
    nodes.get(0).linkEvents.clear();

    cluster.runForMillis(60_000);
    assertThat(nodes.get(0).linkEvents).isEmpty();
  }

  @Test
  void cutLinkIsRelayedUntilItHeals() {
    for (long seed = 0; seed < 40; seed++) {
      SessionCluster cluster = new SessionCluster(seed, 3);
      List<TestNode> nodes = startMesh(cluster);
      TestNode first = nodes.get(0);
      TestNode second = nodes.get(1);
      cluster.network.cutOneWay(cluster.hosts.get(0), cluster.hosts.get(1));
      if (seed % 2 == 0) {
        cluster.network.cutOneWay(cluster.hosts.get(1), cluster.hosts.get(0));
      }
      sendHeartbeats(cluster, first, 2);
      cluster.waitUntil(() -> first.sessions.isRelayed(2) && second.sessions.isRelayed(1), 3000);

      long resetCount = first.getCount("session.reset");
      second.send(1, Lane.BULK, 3 << 20);
      cluster.runForMillis(10_000);
      assertThat(first.messages.getLast().payloadBytes()).isEqualTo(3 << 20);
      assertThat(first.getCount("session.reset")).isLessThanOrEqualTo(resetCount + 1);

      cluster.network.heal();
      cluster.waitUntil(() -> first.sessions.isConnected(2) && !first.sessions.isRelayed(2), 5000);
    }
  }

  @Test
  void deathOfARelayedPeerIsReportedAtOnce() {
    SessionCluster cluster = new SessionCluster(7, 3);
    List<TestNode> nodes = startMesh(cluster);
    TestNode first = nodes.get(0);
    cluster.network.cutLink(cluster.hosts.get(0), cluster.hosts.get(1));
    sendHeartbeats(cluster, first, 2);
    cluster.waitUntil(() -> first.sessions.isRelayed(2), 3000);
    first.linkEvents.clear();

    nodes.get(1).process.crash();
    cluster.waitUntil(() -> first.linkEvents.contains("2 CLOSED"), 250);
  }

  /** Starts a process at node 2's address that answers with an error, as a starting node does. */
  private static TestNode startRefusingNode(SessionCluster cluster) {
    return cluster.startNode(cluster.hosts.get(1), SessionCluster.CLUSTER_ID, /* nodeId= */ 999, 1);
  }

  private static void sendHeartbeats(SessionCluster cluster, TestNode node, int destinationId) {
    node.send(destinationId, CONTROL, 8);
    cluster.scheduler.schedule(
        100 * Scheduler.MILLISECOND, () -> sendHeartbeats(cluster, node, destinationId));
  }

  /** Starts a node on each host, with a session between every two. */
  private static List<TestNode> startMesh(SessionCluster cluster) {
    List<TestNode> nodes = new ArrayList<>();
    for (int nodeId = 1; nodeId <= cluster.hosts.size(); nodeId++) {
      nodes.add(cluster.startNode(nodeId, 1 + nodeId));
    }
    nodes.forEach(node -> nodes.forEach(peer -> node.send(peer.nodeId, CONTROL, 1)));
    cluster.runForMillis(2000);
    nodes.forEach(node -> assertThat(node.messages).hasSize(nodes.size()));
    return nodes;
  }
}
