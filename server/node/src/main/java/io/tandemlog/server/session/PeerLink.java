package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.PacketCounts;
import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.protocol.transport.TimerScope;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.session.LinkListener.Cause;
import java.util.Arrays;

/** The established connection of a session, direct or relayed: its frames and its keepalive. */
final class PeerLink implements ConnectionHandler {
  /** A PING often accompanies a request, whose answer then shares a packet with the PONG. */
  private static final long MAX_PONG_DELAY_NANOS = 10_000_000;

  /** From this size on, a write's cost is in its bytes, so holding it back gains nothing. */
  private static final int MAX_HELD_BYTES = 32 << 10;

  /** The receiver of any frame has a cluster time at most this far below its sender's. */
  private static final long TIME_RESOLUTION_MICROS = ClusterTime.MAX_TIMESTAMP_LEAD_MICROS / 2;

  private final SessionShard shard;
  private final PeerSession session;
  private final OutboundLanes outbound;
  private final Connection connection;
  private final FrameOutput output;
  private final OutputLimit outputLimit;
  private final InboundLane[] inbound = new InboundLane[PeerFrames.LANE_COUNT];
  private final SilenceDetector silenceDetector;
  private final Runnable flushTask = this::flush;
  private final TimerScope timers;
  private final Timer holdTimer;
  private final Timer largeMessageTimer;
  private boolean isFlushDeferred;

  private long lastWriteNanos = Long.MIN_VALUE / 2;
  private long sentClusterMicros;
  private long sentRevocationVersion;

  private boolean isPingDue;
  private boolean isPongDue;
  private boolean isClosed;

  // The bodies of the CHALLENGE and the CHALLENGE_ANSWER that are due, or 0.
  private long challengingStartId;
  private long unansweredStartId;

  PeerLink(SessionShard shard, PeerSession session, Connection connection) {
    this.shard = shard;
    this.session = session;
    this.timers = new TimerScope(shard.loop);
    this.holdTimer = timers.createTimer(this::requestFlush);
    this.largeMessageTimer = timers.createTimer(this::probeIfMessageIsLarge);
    this.outbound = session.outbound;
    this.connection = connection;
    this.output = new FrameOutput(connection, shard.loop.getAllocator());
    this.outputLimit = new OutputLimit(connection::setMaxOutputBytes, shard.loop.getNanos());
    this.silenceDetector =
        new SilenceDetector(
            shard.loop,
            shard::estimateNodeSessionCount,
            shard.layer::getTimeoutExtensionNanos,
            shard.layer.settings,
            this::sendPing,
            () ->
                fail(
                    Cause.TIMED_OUT,
                    "no answer within "
                        + shard.layer.settings.silenceTimeout().toMillis()
                        + " ms"));
    Runnable creditListener = this::requestFlush;
    ReassemblyBudget budget = shard.layer.getReassemblyBudget(getDepth());
    Arrays.setAll(
        inbound,
        index ->
            new InboundLane(
                shard, session.nodeId, PeerFrames.LANES.get(index), budget, creditListener));
  }

  void start() {
    connection.setHandler(this);
    outputLimit.recordWrite(0, shard.loop.getNanos());
    silenceDetector.start();
    watchLargeMessages();
    requestFlush();
  }

  /** Returns 0 for a direct link, and otherwise one more than the deepest link that carries it. */
  int getDepth() {
    return connection instanceof Tunnel tunnel ? tunnel.getDepth() : 0;
  }

  boolean isRelayed() {
    return connection instanceof Tunnel;
  }

  PacketCounts takePacketCounts() {
    return connection.takePacketCounts();
  }

  SilenceDetector getSilenceDetector() {
    return silenceDetector;
  }

  void onEnqueued(Urgency urgency) {
    silenceDetector.recordSend();
    watchLargeMessages();
    if (isFlushDeferred) {
      return;
    }
    long nowNanos = shard.loop.getNanos();
    long writeNanos =
        shard
            .loop
            .getCycle()
            .getLinkWriteNanos(
                lastWriteNanos, shard.estimateNodeSessionCount(), urgency == Urgency.REPLICATION);
    if (urgency == Urgency.IMMEDIATE
        || writeNanos <= nowNanos
        || outbound.getQueuedBytes() >= MAX_HELD_BYTES) {
      requestFlush();
    } else {
      holdTimer.scheduleBy(writeNanos);
    }
  }

  void close() {
    isClosed = true;
    timers.close();
    silenceDetector.stop();
    for (InboundLane lane : inbound) {
      lane.releasePartialMessage();
    }
    connection.close();
  }

  @Override
  public void onOpen(Connection opened) {
    throw new IllegalStateException("a link's connection is open before the link exists");
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    silenceDetector.recordReceive();
    if (body.readableBytes() >= PeerFrames.MAX_BODY_BYTES / 2) {
      silenceDetector.recordTransfer();
    }
    if (frameType >= PeerFrames.MESSAGES && frameType < PeerFrames.FRAGMENT) {
      inbound[frameType - PeerFrames.MESSAGES].receiveMessages(body);
    } else if (frameType >= PeerFrames.FRAGMENT && frameType < PeerFrames.CREDIT) {
      inbound[frameType - PeerFrames.FRAGMENT].receiveFragment(body);
      watchLargeMessages();
    } else if (frameType == PeerFrames.CREDIT) {
      receiveCredit(Wire.readUnsignedByte(body), Wire.readInt(body));
    } else if (frameType == PeerFrames.GRANT) {
      outbound.receiveGrant(Wire.readUnsignedByte(body));
      requestFlush();
    } else if (frameType == PeerFrames.CHALLENGE) {
      unansweredStartId = Wire.readLong(body);
      requestFlush();
    } else if (frameType == PeerFrames.CHALLENGE_ANSWER) {
      session.onChallengeAnswered(Wire.readLong(body));
    } else if (frameType == PeerFrames.TIME) {
      receiveTime(Wire.readLong(body));
    } else if (frameType == PeerFrames.REVOCATION) {
      shard.layer.tokenVersions.raiseRevocationVersion(Wire.readLong(body));
    } else if (frameType == PeerFrames.PING) {
      isPongDue = true;
      holdTimer.scheduleWithin(MAX_PONG_DELAY_NANOS);
    } else if (frameType != PeerFrames.PONG) {
      throw new MalformedFrameException("frame type " + frameType + " is not valid in a session");
    }
  }

  @Override
  public void onMalformedFrame(String description) {
    shard.counters.increment("session.malformed_frame");
    fail(Cause.RESET_LOCALLY, description);
  }

  @Override
  public void onWritable() {
    silenceDetector.recordTransfer();
    requestFlush();
  }

  @Override
  public void onClosed(String reason) {
    fail(connection instanceof Tunnel tunnel ? tunnel.getCloseCause() : Cause.CLOSED, reason);
  }

  private void fail(Cause cause, String reason) {
    if (!isClosed) {
      session.reset(cause, reason);
    }
  }

  private void receiveCredit(int laneIndex, int bytes) {
    if (laneIndex >= PeerFrames.LANE_COUNT || bytes < 0) {
      throw new MalformedFrameException(
          "CREDIT has lane " + laneIndex + " and " + bytes + " bytes");
    }
    outbound.addCredit(laneIndex, bytes);
    requestFlush();
  }

  private void receiveTime(long clusterMicros) {
    if (clusterMicros > getClusterMicros()) {
      shard.layer.getClusterTime().raiseTo(clusterMicros);
    }
  }

  private long getClusterMicros() {
    return shard.layer.getClusterTime().getMicros(shard.loop.getNanos());
  }

  /** {@code startId} is that of another process with the peer's node id. */
  void sendChallenge(long startId) {
    challengingStartId = startId;
    silenceDetector.probe();
    requestFlush();
  }

  /** A silent peer must not keep the memory that the large messages of other peers wait for. */
  private void watchLargeMessages() {
    if (!largeMessageTimer.isScheduled() && hasLargeMessage()) {
      largeMessageTimer.scheduleWithin(
          shard.layer.settings.silenceTimeout().toNanos() / SilenceDetector.PROBE_DELAY_DIVISOR);
    }
  }

  private void probeIfMessageIsLarge() {
    if (hasLargeMessage()) {
      silenceDetector.probe();
      watchLargeMessages();
    }
  }

  private boolean hasLargeMessage() {
    for (InboundLane lane : inbound) {
      if (lane.hasReservation()) {
        return true;
      }
    }
    return outbound.hasLargeMessage();
  }

  private void sendPing() {
    isPingDue = true;
    requestFlush();
  }

  private void requestFlush() {
    if (!isFlushDeferred) {
      isFlushDeferred = true;
      shard.loop.deferFlush(flushTask);
    }
  }

  private void flush() {
    isFlushDeferred = false;
    holdTimer.cancel();
    if (isClosed || !connection.isWritable()) {
      return;
    }
    long queuedBytes = outbound.getQueuedBytes();
    output.setExpectedBytes(queuedBytes);
    writeControlFrames();
    if (outbound.writeNextFrame(output)) {
      lastWriteNanos = shard.loop.getNanos();

      boolean hasWritten = true;
      while (hasWritten && connection.isWritable()) {
        hasWritten = outbound.writeNextFrame(output);
      }
      outputLimit.recordWrite(queuedBytes - outbound.getQueuedBytes(), lastWriteNanos);
    }
    output.finish();
  }

  private void writeControlFrames() {
    long clusterMicros = getClusterMicros();
    if (clusterMicros - sentClusterMicros >= TIME_RESOLUTION_MICROS) {
      sentClusterMicros = clusterMicros;
      output.writeHeader(PeerFrames.TIME, Long.BYTES).writeLong(clusterMicros);
    }
    long revocationVersion = shard.layer.tokenVersions.getRevocationVersion();
    if (revocationVersion > sentRevocationVersion) {
      sentRevocationVersion = revocationVersion;
      output.writeHeader(PeerFrames.REVOCATION, Long.BYTES).writeLong(revocationVersion);
    }
    if (isPingDue) {
      isPingDue = false;
      output.writeHeader(PeerFrames.PING, 0);
    }
    if (isPongDue) {
      isPongDue = false;
      output.writeHeader(PeerFrames.PONG, 0);
    }
    if (challengingStartId != 0) {
      output.writeHeader(PeerFrames.CHALLENGE, Long.BYTES).writeLong(challengingStartId);
      challengingStartId = 0;
    }
    if (unansweredStartId != 0) {
      output.writeHeader(PeerFrames.CHALLENGE_ANSWER, Long.BYTES).writeLong(unansweredStartId);
      unansweredStartId = 0;
    }
    for (int laneIndex = 0; laneIndex < inbound.length; laneIndex++) {
      if (inbound[laneIndex].takeGrant()) {
        output.writeHeader(PeerFrames.GRANT, 1).writeByte(laneIndex);
      }
      int creditBytes = inbound[laneIndex].takeCredit();
      if (creditBytes > 0) {
        output
            .writeHeader(PeerFrames.CREDIT, 1 + Integer.BYTES)
            .writeByte(laneIndex)
            .writeInt(creditBytes);
      }
    }
  }
}
