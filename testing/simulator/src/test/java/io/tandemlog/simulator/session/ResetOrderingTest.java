package io.tandemlog.simulator.session;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.simulator.runtime.NetworkSettings;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.session.SessionCluster.Message;
import io.tandemlog.simulator.session.SessionCluster.TestNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** Checks the guarantees of {@link Messenger} under seeded faults. */
class ResetOrderingTest {
  private static final int SEED_COUNT = Integer.getInteger("session.seeds", 60);
  private static final int NODE_COUNT = 4;

  @Test
  void everyLossIsFollowedByAResetOnEveryLoopOfBothNodes() {
    Map<String, Long> counts = new TreeMap<>();
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      try {
        new FaultRun(seed, counts).run();
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
    }
    assertThat(counts)
        .hasSize(7)
        .allSatisfy((name, count) -> assertThat(count).as(name).isPositive());
  }

  /** The messages from one loop to one loop of one process on one lane, which are ordered. */
  private record Flow(
      TestNode sender, int senderLoop, int destinationId, int targetLoop, Lane lane) {}

  /** The message with {@code sendIndex} was known to be lost at {@code detectionIndex}. */
  private record Loss(long sendIndex, long detectionIndex) {}

  private record Sent(TestNode sender, int senderLoop) {}

  private static final class FaultRun {
    private final SessionCluster cluster;
    private final Random random;
    private final Map<String, Long> counts;
    private final List<TestNode> nodes = new ArrayList<>();
    private final Map<Long, Sent> sentByIndex = new HashMap<>();
    private final Map<Flow, ArrayDeque<Long>> undeliveredByFlow = new LinkedHashMap<>();
    private final Map<Set<Integer>, List<Loss>> lossesByPair = new HashMap<>();

    FaultRun(long seed, Map<String, Long> counts) {
      this.random = new Random(seed * 0x9E3779B97F4A7C15L);
      this.counts = counts;
      this.cluster =
          new SessionCluster(
              seed,
              NODE_COUNT,
              NetworkSettings.createRandom(random),
              SessionCluster.createSettings(256 << 10, 64 << 10, 1 << 20));
      cluster.messageObserver = this::checkDelivery;
      for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
        nodes.add(cluster.startNode(nodeId, nodeId));
      }
    }

    void run() {
      for (int step = 0; step < 2000; step++) {
        sendRandomMessages();
        if (random.nextInt(60) == 0) {
          injectFault();
        }
        cluster.scheduler.runFor(
            random.nextLong(random.nextInt(10) == 0 ? 200 * MILLISECOND : MILLISECOND));
      }
      cluster.network.heal();
      nodes.forEach(node -> node.process.resume());
      cluster.runForMillis(90_000);
      checkFinalState();
    }

    private void sendRandomMessages() {
      TestNode sender = nodes.get(random.nextInt(NODE_COUNT));
      int senderLoop = random.nextInt(sender.loopCount);
      TestNode receiver = nodes.get(random.nextInt(NODE_COUNT));
      Lane lane = List.of(Lane.values()).get(random.nextInt(2) + random.nextInt(3));
      int loopMask = 1 + random.nextInt((1 << receiver.loopCount) - 1);
      int[] sizes =
          random
              .ints(1 + random.nextInt(4), 0, random.nextInt(100) == 0 ? 400_000 : 3000)
              .toArray();
      sender
          .process
          .getLoop(senderLoop)
          .execute(
              () -> {
                for (int payloadBytes : sizes) {
                  long sendIndex =
                      sender.sendOnLoop(
                          senderLoop,
                          receiver.nodeId,
                          lane,
                          MessageTargets.ofLoopMask(loopMask),
                          payloadBytes);
                  sentByIndex.put(sendIndex, new Sent(sender, senderLoop));
                  BitSet.valueOf(new long[] {loopMask}).stream()
                      .mapToObj(
                          targetLoop ->
                              new Flow(sender, senderLoop, receiver.nodeId, targetLoop, lane))
                      .forEach(
                          flow ->
                              undeliveredByFlow
                                  .computeIfAbsent(flow, _ -> new ArrayDeque<>())
                                  .add(sendIndex));
                }
              });
    }

    private void injectFault() {
      int index = random.nextInt(NODE_COUNT);
      TestNode node = nodes.get(index);
      int otherIndex = (index + 1 + random.nextInt(NODE_COUNT - 1)) % NODE_COUNT;
      SimulatedHost host = cluster.hosts.get(index);
      switch (random.nextInt(9)) {
        case 0 -> cluster.network.cutLink(host, cluster.hosts.get(otherIndex));
        case 1 -> cluster.network.cutOneWay(host, cluster.hosts.get(otherIndex));
        case 2 -> cluster.network.heal();
        case 3, 4 -> cluster.network.resetRandomConnection();
        case 5 -> node.sessions.closeSession(otherIndex + 1, "injected fault");
        case 6 -> {
          node.process.pause();
          cluster.scheduler.schedule(random.nextLong(4000 * MILLISECOND), node.process::resume);
        }
        case 7 -> restartNode(index, node.process::crash);
        default -> restartNode(index, node.process::powerOff);
      }
    }

    private void restartNode(int index, Runnable stop) {
      stop.run();
      addCounts(nodes.get(index));
      nodes.set(index, cluster.startNode(index + 1, index + 1));
    }

    private void checkDelivery(Message message) {
      TestNode receiver = message.receiver();
      Sent sent = sentByIndex.get(message.sendIndex());
      assertThat(message.sourceNodeId()).isEqualTo(sent.sender.nodeId);
      ArrayDeque<Long> undelivered =
          undeliveredByFlow.get(
              new Flow(
                  sent.sender,
                  sent.senderLoop,
                  receiver.nodeId,
                  message.loopIndex(),
                  message.lane()));
      assertThat(undelivered.contains(message.sendIndex()))
          .as("in order and at most once")
          .isTrue();
      List<Loss> losses =
          lossesByPair.computeIfAbsent(
              new TreeSet<>(List.of(receiver.nodeId, message.sourceNodeId())),
              _ -> new ArrayList<>());
      for (long index = undelivered.remove();
          index != message.sendIndex();
          index = undelivered.remove()) {
        assertThat(receiver.nodeId)
            .as("a local message is never lost")
            .isNotEqualTo(message.sourceNodeId());
        checkResetFollows(index, receiver, message.loopIndex(), message.sourceNodeId());
        losses.add(new Loss(index, cluster.nextEventIndex()));
        counts.merge("gaps", 1L, Long::sum);
      }
      losses.stream()
          .filter(loss -> loss.detectionIndex < message.sendIndex())
          .mapToLong(Loss::sendIndex)
          .max()
          .ifPresent(
              index ->
                  checkResetFollows(index, receiver, message.loopIndex(), message.sourceNodeId()));
    }

    /** A process that started after the lost message was sent holds no state that depends on it. */
    private static void checkResetFollows(
        long lostIndex, TestNode node, int loopIndex, int peerId) {
      assertThat(Math.max(node.startIndex, node.getLastResetIndex(loopIndex, peerId)))
          .as("reset for node %d on loop %d of node %d", peerId, loopIndex, node.nodeId)
          .isGreaterThan(lostIndex);
    }

    private void checkFinalState() {
      undeliveredByFlow.forEach(
          (flow, undelivered) -> {
            // A process that ends before its first handshake cannot report what it never sent.
            if (!undelivered.isEmpty() && flow.sender.process.isAlive()) {
              assertThat(flow.destinationId).isNotEqualTo(flow.sender.nodeId);
              checkAllLoopsWereReset(undelivered.getLast(), flow.sender, flow.destinationId);
              checkAllLoopsWereReset(
                  undelivered.getLast(), nodes.get(flow.destinationId - 1), flow.sender.nodeId);
            }
          });
      for (TestNode node : nodes) {
        addCounts(node);
        assertThat(cluster.network.getConnectedHosts(node.process.getHost()))
            .doesNotHaveDuplicates();
        assertThat(node.process.getAllocator().getLiveBufferCount()).as("leaked buffers").isZero();
        nodes.forEach(peer -> assertThat(node.sessions.isRelayed(peer.nodeId)).isFalse());
        node.messages.clear();
      }
      cluster.messageObserver = _ -> {};
      nodes.forEach(node -> nodes.forEach(peer -> node.send(peer.nodeId, Lane.BULK, 100_000)));
      cluster.waitUntil(
          () -> nodes.stream().allMatch(node -> node.messages.size() == NODE_COUNT), 2000);
    }

    private static void checkAllLoopsWereReset(long lostIndex, TestNode node, int peerId) {
      for (int loopIndex = 0; loopIndex < node.loopCount; loopIndex++) {
        checkResetFollows(lostIndex, node, loopIndex, peerId);
      }
    }

    private void addCounts(TestNode node) {
      assertThat(node.getCount("session.malformed_frame")).isZero();
      for (String event :
          List.of(
              "relayed",
              "direct_link_healed",
              "link_replaced",
              "hard_limit",
              "dial_declined",
              "relayed_dial_failed")) {
        counts.merge(event, node.getCount("session." + event), Long::sum);
      }
    }
  }
}
