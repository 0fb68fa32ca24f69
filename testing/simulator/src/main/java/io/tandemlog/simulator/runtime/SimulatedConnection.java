package io.tandemlog.simulator.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.FrameSplitter;
import io.tandemlog.protocol.transport.PacketCounts;
import io.tandemlog.server.session.PeerFrames;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One end of a simulated TCP connection. Output passes through three queues: {@code unsent} waits
 * for the window, {@code inTransit} is on the network, and the peer's {@code unread} waits for its
 * loop.
 */
final class SimulatedConnection implements Connection {
  /** The segment that ends the stream. It is recognized by identity. */
  private static final byte[] END_OF_STREAM = new byte[0];

  /** Lower frame types belong to clients and to the handshake. */
  private static final int MIN_SESSION_FRAME_TYPE = 128;

  private static final int INVALID_FRAME_TYPE = 255;

  SimulatedLoop loop;
  private final SimulatedNetwork network;
  private final Scheduler scheduler;
  private final String remoteAddress;
  private final ArrayDeque<byte[]> unsent = new ArrayDeque<>();
  private final ArrayDeque<byte[]> inTransit = new ArrayDeque<>();
  private final ArrayDeque<byte[]> unread = new ArrayDeque<>();
  private final FrameSplitter splitter;
  private SimulatedConnection peer = this;
  private @Nullable ConnectionHandler handler;
  private long unsentBytes;

  /** The bytes that were sent, and that this end does not yet know the peer to have read. */
  private long windowUsedBytes;

  /** The bytes that this end has read, but whose acknowledgement has not reached the peer. */
  private long unacknowledgedBytes;

  /** How many segments at the head of {@code inTransit} have had their delay. */
  private int dueSegmentCount;

  private long sentSegmentCount;
  private long retransmittedSegmentCount;
  private long transmitterFreeNanos;
  private long lastArrivalNanos;
  private boolean isWritable = true;
  private boolean isReading = true;
  private boolean isReadPending;
  private boolean isMoving;
  private boolean isClosed;

  SimulatedConnection(SimulatedLoop loop, String remoteAddress) {
    this.loop = loop;
    this.remoteAddress = remoteAddress;
    network = loop.process.host.network;
    scheduler = network.scheduler;
    splitter = new FrameSplitter(loop.getAllocator(), new ObservingHandler());
  }

  void open(SimulatedConnection peer, Supplier<ConnectionHandler> handlerFactory) {
    this.peer = peer;
    loop.execute(
        () -> {
          handler = handlerFactory.get();
          splitter.getHandler().onOpen(this);
        });
  }

  @Override
  public void write(ByteBuf bytes) {
    if (!isClosed && bytes.isReadable()) {
      byte[] segment = ByteBufUtil.getBytes(bytes);
      scheduler.addToTraceHash(Arrays.hashCode(segment));
      network.writeObserver.accept(getHost(), getRemoteHost());
      unsent.add(segment);
      unsentBytes += segment.length;
      transmit();
      isWritable &= unsentBytes <= network.settings.writableBytes();
    }
    bytes.release();
  }

  @Override
  public boolean isWritable() {
    return isWritable;
  }

  @Override
  public long getUnsentBytes() {
    return unsentBytes;
  }

  @Override
  public PacketCounts takePacketCounts() {
    PacketCounts counts = new PacketCounts(sentSegmentCount, retransmittedSegmentCount);
    sentSegmentCount = 0;
    retransmittedSegmentCount = 0;
    return counts;
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    splitter.setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public void setReading(boolean isReading) {
    this.isReading = isReading;
    requestRead();
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  @Override
  public void moveTo(EventLoop newLoop, ConnectionHandler newHandler) {
    loop = (SimulatedLoop) newLoop;
    isMoving = true;
    loop.execute(
        () -> {
          isMoving = false;
          handler = newHandler;
          if (!isClosed) {
            newHandler.onOpen(this);
            requestRead();
          }
        });
  }

  @Override
  public void close() {
    closeWithReason("closed locally");
  }

  @Override
  public String getRemoteAddress() {
    return remoteAddress;
  }

  SimulatedHost getHost() {
    return loop.process.host;
  }

  SimulatedHost getRemoteHost() {
    return peer.getHost();
  }

  boolean isPeerOpen() {
    return !peer.isClosed;
  }

  boolean isBetween(SimulatedHost first, SimulatedHost second) {
    return (getHost() == first && getRemoteHost() == second)
        || (getHost() == second && getRemoteHost() == first);
  }

  /** Loses the data in flight both ways. The two ends notice at different times. */
  void reset() {
    for (SimulatedConnection end : List.of(this, peer)) {
      end.inTransit.clear();
      end.dueSegmentCount = 0;
      end.windowUsedBytes = Long.MAX_VALUE / 2;
      scheduler.schedule(
          network.drawDelay(getHost(), getRemoteHost()),
          () -> end.loop.execute(() -> end.closeWithReason("connection reset")));
    }
  }

  /** Ends this socket with its process. A random suffix of the data in flight is lost. */
  void abandon(boolean isNotifyingPeer) {
    markClosed();
    for (int i = scheduler.getRandom().nextInt(inTransit.size() + 1); i > 0; i--) {
      inTransit.removeLast();
    }
    dueSegmentCount = Math.min(dueSegmentCount, inTransit.size());
    if (isNotifyingPeer) {
      sendSegment(END_OF_STREAM);
    }
  }

  /** Sends again whatever a cut link or a powered-off peer has dropped. */
  void retransmit() {
    deliverDueSegments();
    acknowledge();
  }

  private void closeWithReason(String reason) {
    if (!isClosed) {
      markClosed();
      sendSegment(END_OF_STREAM);
      loop.execute(() -> splitter.getHandler().onClosed(reason));
    }
  }

  private void markClosed() {
    isClosed = true;
    unsent.clear();
    unread.clear();
    splitter.close();
    network.removeConnection(this);
  }

  private void transmit() {
    NetworkSettings settings = network.settings;
    RandomGenerator random = scheduler.getRandom();
    while (!unsent.isEmpty() && windowUsedBytes < settings.windowBytes()) {
      byte[] segment = unsent.remove();
      int length = (int) Math.min(segment.length, settings.windowBytes() - windowUsedBytes);
      if (random.nextInt(100) < settings.splitPercent()) {
        length = 1 + random.nextInt(length);
      }
      if (length < segment.length) {
        unsent.addFirst(Arrays.copyOfRange(segment, length, segment.length));
        segment = Arrays.copyOf(segment, length);
      }
      unsentBytes -= length;
      windowUsedBytes += length;
      sendSegment(segment);
    }
  }

  private void sendSegment(byte[] segment) {
    long nowNanos = scheduler.getNanos();
    transmitterFreeNanos =
        network.transmitSegment(
            getHost(), getRemoteHost(), segment.length, Math.max(transmitterFreeNanos, nowNanos));
    lastArrivalNanos = Math.max(lastArrivalNanos, transmitterFreeNanos + drawArrivalDelay());
    sentSegmentCount++;
    inTransit.add(segment);
    scheduler.schedule(
        lastArrivalNanos - nowNanos,
        () -> {
          dueSegmentCount = Math.min(dueSegmentCount + 1, inTransit.size());
          deliverDueSegments();
        });
  }

  /** A lost segment takes one more round trip, or sometimes a retransmission timeout. */
  private long drawArrivalDelay() {
    long delayNanos = network.drawDelay(getHost(), getRemoteHost());
    double lossShare = getHost().outboundLossShare + getRemoteHost().inboundLossShare;
    if (lossShare == 0 || scheduler.getRandom().nextDouble() >= lossShare) {
      return delayNanos;
    }
    retransmittedSegmentCount++;
    boolean isTimeout = scheduler.getRandom().nextDouble() < lossShare;
    return delayNanos + (isTimeout ? SimulatedNetwork.RETRANSMISSION_NANOS : 2 * delayNanos);
  }

  private void deliverDueSegments() {
    if (dueSegmentCount > 0 && !network.canDeliver(getHost(), getRemoteHost())) {
      network.addBlockedConnection(this);
      return;
    }
    for (; dueSegmentCount > 0; dueSegmentCount--) {
      if (network.isSegmentDropped(getHost(), getRemoteHost(), inTransit.element().length)) {
        network.addBlockedConnection(this);
        return;
      }
      peer.receive(inTransit.remove());
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void receive(byte[] segment) {
    if (!isClosed) {
      unread.add(segment);
      requestRead();
    } else if (segment != END_OF_STREAM && !peer.isClosed) {
      // The kernel answers data for a closed socket with a reset, which needs no window or reader.
      peer.isReading = true;
      sendSegment(END_OF_STREAM);
    }
  }

  private void requestRead() {
    if (isReading && !isReadPending && !unread.isEmpty()) {
      isReadPending = true;
      loop.execute(this::read);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void read() {
    isReadPending = false;
    while (isReading && !isMoving && !unread.isEmpty()) {
      byte[] segment = unread.remove();
      if (segment == END_OF_STREAM) {
        closeWithReason("closed by the peer");
      } else {
        unacknowledgedBytes += segment.length;
        splitFrames(segment);
      }
    }
    acknowledge();
  }

  private void splitFrames(byte[] segment) {
    loop.chargeInput(segment.length);
    if (!splitter.feed(loop.getAllocator().buffer(segment.length).writeBytes(segment))) {
      close();
    }
  }

  private void acknowledge() {
    if (unacknowledgedBytes == 0) {
      return;
    }
    if (!network.canDeliver(getHost(), getRemoteHost())) {
      network.addBlockedConnection(this);
      return;
    }
    peer.openWindow(unacknowledgedBytes);
    unacknowledgedBytes = 0;
  }

  private void openWindow(long byteCount) {
    windowUsedBytes -= byteCount;
    transmit();
    if (!isWritable && unsentBytes <= network.settings.writableBytes() / 2) {
      loop.execute(this::notifyWritable);
    }
  }

  private void notifyWritable() {
    if (!isWritable && !isClosed && unsentBytes <= network.settings.writableBytes()) {
      isWritable = true;
      splitter.getHandler().onWritable();
    }
  }

  /** Shows each frame to the network's observer, and passes every event to the current handler. */
  private final class ObservingHandler implements ConnectionHandler {
    private boolean isHandshakeDone;

    @Override
    public void onOpen(Connection connection) {
      requireNonNull(handler).onOpen(connection);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      network.getFrameObserver().onFrame(getRemoteHost(), getHost(), frameType, body);
      if (!isClosed && !isMoving) {
        boolean isCorrupted =
            isHandshakeDone && frameType >= MIN_SESSION_FRAME_TYPE && network.takeCorruption();
        isHandshakeDone = frameType != PeerFrames.PROOF_REQUEST && frameType != PeerFrames.PROOF;
        requireNonNull(handler).onFrame(isCorrupted ? INVALID_FRAME_TYPE : frameType, body);
      }
    }

    @Override
    public void onPartialFrame(int length, ByteBuf received) {
      requireNonNull(handler).onPartialFrame(length, received);
    }

    @Override
    public void onMalformedFrame(String description) {
      network.getFrameObserver().onMalformedFrame(getRemoteHost(), getHost(), description);
      requireNonNull(handler).onMalformedFrame(description);
    }

    @Override
    public void onWritable() {
      requireNonNull(handler).onWritable();
    }

    @Override
    public void onClosed(String reason) {
      requireNonNull(handler).onClosed(reason);
    }
  }
}
