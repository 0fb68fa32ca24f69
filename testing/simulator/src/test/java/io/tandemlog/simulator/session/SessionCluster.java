package io.tandemlog.simulator.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.SharedSecret;
import io.tandemlog.server.node.ConnectionAcceptor;
import io.tandemlog.server.session.LinkListener;
import io.tandemlog.server.session.NodeIdentity;
import io.tandemlog.server.session.SessionLayer;
import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.simulator.runtime.NetworkSettings;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Simulated nodes that run only the session layer, and record what it delivers. */
final class SessionCluster {
  static final long CLUSTER_ID = 77;
  static final MessageType<ByteBuf> MESSAGE_TYPE =
      MessageType.ofView(
          MessageId.PREPARE,
          Lane.COMMIT,
          () -> input -> input,
          (body, output) -> output.writeBytes(body));

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final SessionSettings settings;
  final List<SimulatedHost> hosts = new ArrayList<>();
  Consumer<Message> messageObserver = _ -> {};

  /** Orders all sends, deliveries and resets of the simulation. */
  private long eventCount;

  SessionCluster(long seed, int hostCount) {
    this(seed, hostCount, NetworkSettings.createDefault(), SessionSettings.createDefault());
  }

  SessionCluster(
      long seed, int hostCount, NetworkSettings networkSettings, SessionSettings settings) {
    this.scheduler = new Scheduler(seed);
    this.network = new SimulatedNetwork(scheduler, networkSettings);
    this.settings = settings;
    for (int nodeId = 1; nodeId <= hostCount; nodeId++) {
      hosts.add(network.addHost("host" + nodeId));
    }
  }

  static SessionSettings createSettings(int windowBytes, int softLimitBytes, long hardLimitBytes) {
    SessionSettings defaults = SessionSettings.createDefault();
    return new SessionSettings(
        defaults.handshakeTimeout(),
        defaults.keepaliveInterval(),
        defaults.silenceTimeout(),
        windowBytes,
        softLimitBytes,
        hardLimitBytes,
        defaults.maxConnectionCount(),
        true);
  }

  TestNode startNode(int nodeId, int loopCount) {
    return startNode(hosts.get(nodeId - 1), CLUSTER_ID, nodeId, loopCount);
  }

  TestNode startNode(SimulatedHost host, long clusterId, int nodeId, int loopCount) {
    return new TestNode(host.startProcess(loopCount), clusterId, nodeId);
  }

  void waitUntil(BooleanSupplier condition, long timeoutMillis) {
    assertThat(scheduler.runUntil(condition, timeoutMillis * Scheduler.MILLISECOND))
        .as("condition within %d simulated ms", timeoutMillis)
        .isTrue();
  }

  void runForMillis(long durationMillis) {
    scheduler.runFor(durationMillis * Scheduler.MILLISECOND);
  }

  long nextEventIndex() {
    return ++eventCount;
  }

  /** A delivered message. {@code sendIndex} is the event index of its send. */
  record Message(
      TestNode receiver,
      int loopIndex,
      int sourceNodeId,
      Lane lane,
      long sendIndex,
      long latencyNanos,
      int payloadBytes) {}

  /** One process. It knows the address of every host, under the node id of that host. */
  final class TestNode {
    final int nodeId;
    final SimulatedProcess process;
    final SessionLayer sessions;
    final int loopCount;
    final long startIndex = nextEventIndex();
    final List<Message> messages = new ArrayList<>();
    final List<String> linkEvents = new ArrayList<>();
    int drainedCount;
    boolean isPayloadChecked = true;

    private final List<Counters> counters = new ArrayList<>();
    private final Map<List<Integer>, Long> lastResetIndexes = new HashMap<>();

    TestNode(SimulatedProcess process, long clusterId, int nodeId) {
      this.nodeId = nodeId;
      this.process = process;
      List<NodeLoop> loops = process.getLoops();
      this.loopCount = loops.size();
      loops.forEach(_ -> counters.add(new Counters()));
      NodeIdentity identity =
          new NodeIdentity(
              new ClusterIdentity(clusterId, 0),
              nodeId,
              nodeId,
              process.getLoop(0).getRandom().nextLong(),
              process.getHost().getName() + ":7400");
      this.sessions = new SessionLayer(loops, counters, identity, settings, SharedSecret.NONE);
      loops.forEach(loop -> observeLoop(loop.getIndex()));
      sessions.addLinkListener(
          new LinkListener() {
            @Override
            public void onConnected(int peerId, String address) {
              linkEvents.add(peerId + " at " + address);
            }

            @Override
            public void onDisconnected(int peerId, Cause cause) {
              linkEvents.add(peerId + " " + cause);
            }
          });
      for (int peerId = 1; peerId <= hosts.size(); peerId++) {
        sessions.setAddress(peerId, "host" + peerId + ":7400");
      }
      ConnectionAcceptor acceptor =
          new ConnectionAcceptor(
              loops,
              counters,
              settings,
              SharedSecret.NONE,
              (_, connection, _, _) -> connection.close());
      acceptor.attachSessions(sessions);
      process.listen(7400, loop -> acceptor.createHandler(loop.getIndex()));
    }

    /** Sends from loop 0 to loop 0, in a task. */
    void send(int destinationId, Lane lane, int payloadBytes) {
      process
          .getLoop(0)
          .execute(
              () -> sendOnLoop(0, destinationId, lane, MessageTargets.ofLoop(0), payloadBytes));
    }

    /** Returns the event index of the send. */
    long sendOnLoop(int loopIndex, int destinationId, Lane lane, int target, int payloadBytes) {
      Messenger messenger = sessions.getMessenger(loopIndex);
      ByteBuf body = messenger.begin(destinationId, lane, MESSAGE_TYPE.getId(), target);
      return finishMessage(messenger, body, lane, payloadBytes);
    }

    /** Writes the {@code body} of a message that has begun, and returns its event index. */
    long finishMessage(Messenger messenger, ByteBuf body, Lane lane, int payloadBytes) {
      long sendIndex = nextEventIndex();
      body.writeLong(sendIndex).writeLong(scheduler.getNanos());
      Wire.writeString(body, lane.name());
      body.writeBytes(createPayload(sendIndex, payloadBytes));
      messenger.end();
      return sendIndex;
    }

    long getLastResetIndex(int loopIndex, int peerId) {
      return lastResetIndexes.getOrDefault(List.of(loopIndex, peerId), 0L);
    }

    long getCount(String name) {
      Map<String, Long> totals = new HashMap<>();
      counters.forEach(loopCounters -> loopCounters.addTo(totals));
      return totals.getOrDefault(name, 0L);
    }

    private void observeLoop(int loopIndex) {
      Messenger messenger = sessions.getMessenger(loopIndex);
      messenger.register(
          MESSAGE_TYPE, (sourceNodeId, _, body) -> receive(loopIndex, sourceNodeId, body));
      messenger.addListener(
          new Messenger.Listener() {
            @Override
            public void onPeerReset(int peerId) {
              lastResetIndexes.put(List.of(loopIndex, peerId), nextEventIndex());
            }

            @Override
            public void onDrained(int peerId, Lane lane) {
              drainedCount++;
            }
          });
    }

    private void receive(int loopIndex, int sourceNodeId, ByteBuf body) {
      if (!isPayloadChecked) {
        return;
      }
      long sendIndex = body.readLong();
      long latencyNanos = scheduler.getNanos() - body.readLong();
      Lane lane = Lane.valueOf(Wire.readString(body));
      byte[] payload = ByteBufUtil.getBytes(body);
      assertThat(Arrays.mismatch(payload, createPayload(sendIndex, payload.length))).isEqualTo(-1);
      Message message =
          new Message(this, loopIndex, sourceNodeId, lane, sendIndex, latencyNanos, payload.length);
      messages.add(message);
      messageObserver.accept(message);
    }

    private static byte[] createPayload(long sendIndex, int payloadBytes) {
      byte[] payload = new byte[payloadBytes];
      new SplittableRandom(sendIndex * 31 + payloadBytes).nextBytes(payload);
      return payload;
    }
  }
}
