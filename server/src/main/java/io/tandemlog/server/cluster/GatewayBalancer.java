package io.tandemlog.server.cluster;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.controller.NodeRecord;
import io.tandemlog.server.controller.NodeState;
import io.tandemlog.server.core.DataMessages;
import io.tandemlog.server.core.Lane;
import io.tandemlog.server.core.Messenger;
import io.tandemlog.server.core.Targets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Evens out the numbers of clients at the gateways, after a node has joined or returned.
 *
 * <p>A node offers clients to one random node at a time. That node takes a few if it has fewer and
 * has taken none for an interval, so many nodes cannot flood it. See {@code
 * journal/gateway-balance.md}.
 */
final class GatewayBalancer {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A node that has just started runs uncompiled code, and one that just woke may pause again. */
  private static final long STABLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A difference of up to this part of a node's clients, or of one client, moves none. */
  private static final int TOLERANCE_DIVISOR = 10;

  /** One offer moves this part of the difference, and at least one client. */
  private static final int STEP_DIVISOR = 32;

  private final ControlContext context;
  private final MetadataService metadata;
  private final ProbeService probes;
  private final LocalReplicas replicas;
  private final BooleanSupplier isAcceptingWrites;

  // By loop.
  private final int[] clientCounts;
  private final int[] movableCounts;

  private long lastTickNanos;
  private long nextAcceptNanos;

  GatewayBalancer(
      ControlContext context,
      int loopCount,
      MetadataService metadata,
      ProbeService probes,
      LocalReplicas replicas,
      BooleanSupplier isAcceptingWrites) {
    this.context = context;
    this.metadata = metadata;
    this.probes = probes;
    this.replicas = replicas;
    this.isAcceptingWrites = isAcceptingWrites;
    clientCounts = new int[loopCount];
    movableCounts = new int[loopCount];
  }

  void start() {
    lastTickNanos = context.getNanos();
    nextAcceptNanos = lastTickNanos + STABLE_NANOS;
    Messenger messenger = context.messenger();
    messenger.register(DataMessages.CLIENT_COUNT, (_, _, body) -> onClientCount(body));
    messenger.register(
        MessageTypes.CLIENT_OFFER, (source, _, body) -> onOffer(source, body.readInt()));
    messenger.register(
        MessageTypes.CLIENT_REQUEST, (source, _, body) -> moveClients(source, body.readInt()));
    context.runPeriodically(INTERVAL_NANOS, this::onTick);
  }

  private void onClientCount(ByteBuf body) {
    int loopIndex = body.readByte();
    clientCounts[loopIndex] = body.readInt();
    movableCounts[loopIndex] = body.readInt();
  }

  private void onTick() {
    long nowNanos = context.getNanos();
    if (!isAcceptingWrites.getAsBoolean() || wasPaused()) {
      nextAcceptNanos = nowNanos + STABLE_NANOS;
    }
    lastTickNanos = nowNanos;
    int clientCount = getClientCount();
    if (clientCount < 2 || findBusiestLoop() < 0) {
      return;
    }
    List<Contact> contacts = List.copyOf(probes.getContacts());
    if (!contacts.isEmpty()) {
      Contact contact = contacts.get(context.loop().getRandom().nextInt(contacts.size()));
      if (!contact.isDown) {
        context.sendMessage(
            contact.nodeId, MessageTypes.CLIENT_OFFER, body -> body.writeInt(clientCount));
      }
    }
  }

  private boolean wasPaused() {
    return context.getNanos() - lastTickNanos > INTERVAL_NANOS + PeerMonitor.PAUSE_NANOS;
  }

  private void onOffer(int sourceId, int sourceClientCount) {
    int difference = sourceClientCount - getClientCount();
    if (difference <= Math.max(1, sourceClientCount / TOLERANCE_DIVISOR)
        || context.getNanos() - nextAcceptNanos < 0
        || wasPaused()
        || !isAcceptingWrites.getAsBoolean()
        || !metadata.getMetadata().hasState(context.nodeId(), NodeState.ACTIVE)) {
      return;
    }
    nextAcceptNanos = context.getNanos() + INTERVAL_NANOS;
    replicas.collectReport(
        report -> {
          // Catching up keeps the loops busy, and a new client would wait for them.
          if (report.replicas().stream()
              .allMatch(replica -> replica.isLeader() || replica.isCaughtUp())) {
            int moveCount = Math.max(1, difference / STEP_DIVISOR);
            context.sendMessage(
                sourceId, MessageTypes.CLIENT_REQUEST, body -> body.writeInt(moveCount));
          }
        });
  }

  private void moveClients(int destinationId, int moveCount) {
    NodeRecord destination = metadata.getMetadata().nodes().get(destinationId);
    for (int i = 0; destination != null && i < moveCount; i++) {
      int loopIndex = findBusiestLoop();
      if (loopIndex < 0) {
        return;
      }
      clientCounts[loopIndex]--;
      movableCounts[loopIndex]--;
      Messenger messenger = context.messenger();
      Wire.writeString(
          messenger.begin(
              context.nodeId(), Lane.CONTROL, DataMessages.MOVE_CLIENT, Targets.ofLoop(loopIndex)),
          destination.getAddress());
      messenger.end();
    }
  }

  private int getClientCount() {
    return Arrays.stream(clientCounts).sum();
  }

  /** Returns the loop with the most clients among those that can move one, or -1. */
  private int findBusiestLoop() {
    int busiest = -1;
    for (int i = 0; i < clientCounts.length; i++) {
      if (movableCounts[i] > 0 && (busiest < 0 || clientCounts[i] > clientCounts[busiest])) {
        busiest = i;
      }
    }
    return busiest;
  }
}
