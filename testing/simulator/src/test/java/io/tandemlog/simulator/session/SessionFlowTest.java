package io.tandemlog.simulator.session;

import static io.tandemlog.server.kernel.Lane.BULK;
import static io.tandemlog.server.kernel.Lane.COMMIT;
import static io.tandemlog.server.kernel.Lane.CONTROL;
import static io.tandemlog.simulator.runtime.Scheduler.MICROSECOND;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.CycleSettings;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.simulator.runtime.NetworkSettings;
import io.tandemlog.simulator.session.SessionCluster.Message;
import io.tandemlog.simulator.session.SessionCluster.TestNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SessionFlowTest {
  private static final NetworkSettings SLOW_NETWORK =
      new NetworkSettings(100 * MICROSECOND, 50 << 20, 128 << 10, 64 << 10, 0);
  private static final int WINDOW_BYTES = 256 << 10;

  @Test
  void smallMessagesOvertakeABulkBacklog() {
    SessionCluster cluster =
        new SessionCluster(1, 2, SLOW_NETWORK, SessionSettings.createDefault());
    TestNode sender = cluster.startNode(1, 2);
    TestNode receiver = cluster.startNode(2, 2);
    sender.send(2, BULK, 20 << 20);
    cluster.runForMillis(20);
    for (int i = 0; i < 20; i++) {
      sender.send(2, i % 2 == 0 ? CONTROL : COMMIT, 2000);
      cluster.runForMillis(10);
    }
    cluster.waitUntil(() -> receiver.messages.size() == 21, 5000);

    assertThat(receiver.messages.removeLast().payloadBytes()).isEqualTo(20 << 20);
    assertThat(receiver.messages).allMatch(message -> message.latencyNanos() < 15 * MILLISECOND);
  }

  @Test
  void messageOfAnExpectedSizeFitsItsBufferAndEnlargesNoOther() {
    int payloadBytes = 100_000;
    SessionCluster cluster = new SessionCluster(1, 2);
    TestNode sender = cluster.startNode(1, 1);
    TestNode receiver = cluster.startNode(2, 1);
    Messenger messenger = sender.sessions.getMessenger(0);
    int target = MessageTargets.ofLoop(0);
    List<Integer> capacities = new ArrayList<>();
    for (int expectedBytes : new int[] {payloadBytes, 0}) {
      sender
          .process
          .getLoop(0)
          .execute(
              () -> {
                sender.sendOnLoop(0, 2, COMMIT, target, 10);
                ByteBuf body = messenger.begin(2, COMMIT, MessageId.PREPARE, target, expectedBytes);
                capacities.add(body.writableBytes());
                sender.finishMessage(messenger, body, COMMIT, expectedBytes);
              });
      cluster.runForMillis(1000);
    }

    assertThat(receiver.messages)
        .extracting(Message::payloadBytes)
        .containsExactly(10, payloadBytes, 10, 0);
    assertThat(capacities.getFirst()).isGreaterThan(payloadBytes);
    assertThat(capacities.getLast()).isLessThan(1000);
  }

  @Test
  void backloggedLanesShareTheLinkByWeight() {
    SessionCluster cluster =
        new SessionCluster(2, 2, SLOW_NETWORK, SessionSettings.createDefault());
    TestNode sender = cluster.startNode(1, 1);
    TestNode receiver = cluster.startNode(2, 1);
    for (int i = 0; i < 200; i++) {
      for (Lane lane : Lane.values()) {
        sender.send(2, lane, 40_000);
      }
    }
    cluster.waitUntil(() -> receiver.messages.size() >= 290, 5000);

    Map<Lane, Integer> expectedCounts =
        Map.of(CONTROL, 160, COMMIT, 80, Lane.DELIVERY, 40, BULK, 10);
    expectedCounts.forEach(
        (lane, expected) ->
            assertThat(receiver.messages.stream().filter(message -> message.lane() == lane).count())
                .as("%s", lane)
                .isBetween(expected - 5L, expected + 5L));
  }

  @Test
  void creditBoundsWhatASlowLoopHasNotHandled() {
    SessionSettings settings = SessionCluster.createSettings(WINDOW_BYTES, 64 << 10, 64 << 20);
    SessionCluster cluster = new SessionCluster(3, 2, NetworkSettings.createDefault(), settings);
    TestNode sender = cluster.startNode(1, 1);
    TestNode receiver = cluster.startNode(2, 3);
    receiver.process.setWakeDelayNanos(5 * MILLISECOND);
    long[] unhandledBytes = new long[2];
    cluster.network.setFrameObserver(
        (_, destination, _, body) -> {
          if (destination.equals(receiver.process.getHost())) {
            unhandledBytes[0] += body.readableBytes();
            unhandledBytes[1] = Math.max(unhandledBytes[1], unhandledBytes[0]);
          }
        });
    cluster.messageObserver = message -> unhandledBytes[0] -= message.payloadBytes() + 32;
    sender
        .process
        .getLoop(0)
        .execute(
            () -> {
              for (int i = 0; i < 3000; i++) {
                sender.sendOnLoop(0, 2, COMMIT, MessageTargets.ofLoop(i % 3), 3000);
              }
              assertThat(sender.sessions.getMessenger(0).isCongested(2, COMMIT)).isTrue();
              assertThat(sender.sessions.getMessenger(0).isCongested(2, BULK)).isFalse();
            });
    cluster.waitUntil(() -> receiver.messages.size() == 3000, 60_000);

    assertThat(unhandledBytes[1]).isBetween(WINDOW_BYTES / 2L, WINDOW_BYTES + 100L);
    assertThat(sender.drainedCount).isEqualTo(1);
    assertThat(sender.sessions.getMessenger(0).isCongested(2, COMMIT)).isFalse();
  }

  @Test
  void hardLimitResetsTheSession() {
    SessionSettings settings = SessionCluster.createSettings(WINDOW_BYTES, 64 << 10, 1 << 20);
    SessionCluster cluster = new SessionCluster(4, 2, NetworkSettings.createDefault(), settings);
    TestNode sender = cluster.startNode(1, 1);
    TestNode receiver = cluster.startNode(2, 1);
    sender.send(2, BULK, 2 << 20);
    cluster.waitUntil(() -> receiver.getLastResetIndex(0, 1) > 0, 100);

    assertThat(sender.getCount("session.hard_limit")).isEqualTo(1);
    assertThat(receiver.messages).isEmpty();
    cluster.runForMillis(10);
    assertThat(sender.process.getAllocator().getLiveBufferCount()).isZero();
  }

  @Test
  void lossDuringAHandshakeIsReportedToThePeer() {
    SessionSettings settings = SessionCluster.createSettings(WINDOW_BYTES, 64 << 10, 1 << 20);
    SessionCluster cluster = new SessionCluster(6, 2, NetworkSettings.createDefault(), settings);
    TestNode sender = cluster.startNode(1, 1);
    TestNode receiver = cluster.startNode(2, 1);
    cluster.network.setExtraDelay(cluster.hosts.get(1), 50 * MILLISECOND);
    sender.send(2, COMMIT, 10);
    cluster.waitUntil(() -> receiver.sessions.isConnected(1), 1000);
    assertThat(sender.sessions.isConnected(2)).isFalse();

    sender.send(2, COMMIT, 2 << 20);
    cluster.runForMillis(10);
    sender.send(2, COMMIT, 20);
    cluster.waitUntil(() -> !receiver.messages.isEmpty(), 1000);

    assertThat(receiver.messages.getFirst().payloadBytes()).isEqualTo(20);
    assertThat(receiver.getLastResetIndex(0, 1)).isPositive();
  }

  @Test
  void busyLoopHoldsMessagesForABoundedTimeAndControlOnlyForItsCycle() {
    int peerCount = 24;
    NetworkSettings network =
        new NetworkSettings(10 * MICROSECOND, 1L << 30, 256 << 10, 128 << 10, 0);
    SessionCluster cluster =
        new SessionCluster(5, peerCount + 1, network, SessionSettings.createDefault());
    List<Message> messages = new ArrayList<>();
    cluster.hosts.getFirst().setCycleSettings(CycleSettings.DEFAULT);
    cluster.hosts.getFirst().setLoopUtilization(0.5);
    TestNode sender = cluster.startNode(1, 1);
    for (int nodeId = 2; nodeId <= peerCount + 1; nodeId++) {
      cluster.startNode(nodeId, 1);
      sender.send(nodeId, CONTROL, 1);
    }
    cluster.runForMillis(1000);
    cluster.messageObserver = messages::add;
    Set<String> arrivals = new HashSet<>();
    cluster.network.setFrameObserver(
        (_, destination, _, _) -> arrivals.add(destination + " " + cluster.scheduler.getNanos()));

    for (int i = 0; i < 20_000; i++) {
      sender.send(
          2 + cluster.scheduler.getRandom().nextInt(peerCount),
          i % 200 == 0 ? CONTROL : COMMIT,
          100);
      cluster.scheduler.runFor(25 * MICROSECOND);
    }
    cluster.runForMillis(100);

    assertThat(messages).hasSize(20_000);
    assertThat(arrivals.size()).isLessThan(4000);
    assertThat(getMedianLatencyNanos(messages, CONTROL)).isLessThan(2 * MILLISECOND);
    assertThat(getMedianLatencyNanos(messages, COMMIT)).isBetween(2 * MILLISECOND, 4 * MILLISECOND);

    messages.clear();
    cluster.hosts.getFirst().setLoopUtilization(0);
    for (int i = 0; i < 50; i++) {
      sender.send(2, COMMIT, 100);
      cluster.runForMillis(1);
    }
    assertThat(getMedianLatencyNanos(messages, COMMIT)).isLessThan(500 * MICROSECOND);
  }

  private static long getMedianLatencyNanos(List<Message> messages, Lane lane) {
    long[] latencies =
        messages.stream()
            .filter(message -> message.lane() == lane)
            .mapToLong(Message::latencyNanos)
            .sorted()
            .toArray();
    return latencies[latencies.length / 2];
  }

  @Test
  void queuedSmallMessagesDoNotKeepBuffersOfAnEarlierLargeOnesSize() {
    SessionCluster cluster =
        new SessionCluster(1, 2, SLOW_NETWORK, SessionSettings.createDefault());
    TestNode sender = cluster.startNode(1, 1);
    TestNode receiver = cluster.startNode(2, 1);
    sender.send(2, COMMIT, 1);
    cluster.runForMillis(100);
    receiver.process.pause();

    long queuedBytes = 0;
    for (int index = 0; index < 1000; index++) {
      int payloadBytes = index % 50 == 0 ? 128 << 10 : 10;
      sender.send(2, COMMIT, payloadBytes);
      queuedBytes += payloadBytes;
      cluster.scheduler.runFor(MILLISECOND / 2);
    }

    assertThat(sender.process.getAllocator().getLiveBytes()).isLessThan(5 * queuedBytes);
    receiver.process.resume();
    cluster.waitUntil(() -> receiver.messages.size() == 1001, 5000);
  }
}
