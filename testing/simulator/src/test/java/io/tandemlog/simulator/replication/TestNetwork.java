package io.tandemlog.simulator.replication;

import static io.tandemlog.simulator.runtime.Scheduler.MICROSECOND;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The weakest network that {@link Messenger} allows: lanes overtake each other, and a loss is
 * reported only some time later.
 */
final class TestNetwork {
  private static final List<Lane> LANES = List.of(Lane.values());
  private static final int CONGESTION_BYTES = 48 << 10;

  private final Scheduler scheduler;
  private final List<TestNode> nodes;
  private final Map<List<Integer>, Link> links = new HashMap<>();
  long messageCount;
  int maxMessageBytes;

  /** One direction between two nodes. */
  private static final class Link {
    final long[] lastArrivalNanos = new long[Lane.values().length];
    final int[] queuedBytes = new int[Lane.values().length];
    int session;
    boolean isCut;
    boolean isAwaitingReset;
  }

  TestNetwork(Scheduler scheduler, List<TestNode> nodes) {
    this.scheduler = scheduler;
    this.nodes = nodes;
  }

  void cutOneWay(TestNode source, TestNode destination) {
    getLink(source, destination).isCut = source != destination;
  }

  /** Delivers nothing on the bulk lane for {@code durationNanos}. */
  void stallBulkLane(TestNode source, TestNode destination, long durationNanos) {
    getLink(source, destination).lastArrivalNanos[LANES.indexOf(Lane.BULK)] =
        scheduler.getNanos() + durationNanos;
  }

  void isolateNode(TestNode node) {
    for (TestNode other : nodes) {
      cutOneWay(node, other);
      cutOneWay(other, node);
    }
  }

  boolean isCut(TestNode source, TestNode destination) {
    return getLink(source, destination).isCut;
  }

  void heal() {
    links.values().forEach(link -> link.isCut = false);
  }

  void resetSession(TestNode first, TestNode second) {
    if (first != second) {
      resetLink(first, second);
      resetLink(second, first);
    }
  }

  private void resetLink(TestNode source, TestNode destination) {
    Link link = getLink(source, destination);
    link.session++;
    link.isAwaitingReset = false;
    Arrays.fill(link.queuedBytes, 0);
    source.notifyMessengers(listener -> listener.onPeerReset(destination.id));
  }

  private Link getLink(TestNode source, TestNode destination) {
    return links.computeIfAbsent(List.of(source.id, destination.id), _ -> new Link());
  }

  private void transmit(
      TestNode source, TestNode destination, Lane lane, int bytes, Runnable delivery) {
    messageCount++;
    maxMessageBytes = Math.max(maxMessageBytes, bytes);
    Link link = getLink(source, destination);
    int session = link.session;
    int laneIndex = LANES.indexOf(lane);
    long arrivalNanos =
        Math.max(
            link.lastArrivalNanos[laneIndex],
            scheduler.getNanos() + scheduler.drawDelay(500 * MICROSECOND));
    link.lastArrivalNanos[laneIndex] = arrivalNanos;
    link.queuedBytes[laneIndex] += bytes;
    scheduler.schedule(
        arrivalNanos - scheduler.getNanos(),
        () -> {
          if (link.session != session || link.isAwaitingReset) {
            return;
          }
          if (link.isCut || !destination.isRunning()) {
            link.isAwaitingReset = true;
            scheduler.schedule(
                scheduler.drawDelay(50 * MILLISECOND),
                () -> {
                  if (link.session == session) {
                    resetSession(source, destination);
                  }
                });
            return;
          }
          boolean wasCongested = link.queuedBytes[laneIndex] > CONGESTION_BYTES;
          link.queuedBytes[laneIndex] -= bytes;
          if (wasCongested && link.queuedBytes[laneIndex] <= CONGESTION_BYTES) {
            source.notifyMessengers(listener -> listener.onDrained(destination.id, lane));
          }
          delivery.run();
        });
  }

  /** One loop's end of the network. */
  final class Endpoint implements Messenger {
    final List<Listener> listeners = new ArrayList<>();
    private final Map<MessageId, Handler<ByteBuf>> handlers = new HashMap<>();
    private final TestNode node;
    private Runnable send;

    Endpoint(TestNode node) {
      this.node = node;
    }

    @Override
    public ByteBuf begin(int nodeId, Lane lane, MessageId id, int target) {
      assertThat(send).as("unfinished message").isNull();
      TestNode destination = nodes.get(nodeId - 1);
      // The leading byte makes the reader index differ from 0.
      ByteBuf body = Unpooled.buffer().writeByte(0).skipBytes(1);
      send =
          () ->
              transmit(
                  node,
                  destination,
                  lane,
                  body.readableBytes(),
                  () -> {
                    TestNode.Loop loop = destination.getLoop(target);
                    loop.eventLoop.execute(
                        () -> loop.endpoint.handlers.get(id).onMessage(node.id, target, body));
                  });
      return body;
    }

    @Override
    public void end() {
      send.run();
      send = null;
    }

    @Override
    public void cancel() {
      send = null;
    }

    @Override
    public boolean isCongested(int nodeId, Lane lane) {
      return getLink(node, nodes.get(nodeId - 1)).queuedBytes[LANES.indexOf(lane)]
          > CONGESTION_BYTES;
    }

    @Override
    public <M> void register(MessageType<M> type, Handler<M> handler) {
      Decoder<M> decoder = type.createDecoder();
      handlers.put(
          type.getId(),
          (sourceId, target, body) -> handler.onMessage(sourceId, target, decoder.decode(body)));
    }

    @Override
    public void addListener(Listener listener) {
      listeners.add(listener);
    }
  }
}
