package io.tandemlog.http.bridge;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.FrameSplitter;
import io.tandemlog.server.node.runtime.DirectMemory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection between two loops of this process. Buffers pass without a copy.
 *
 * <p>A record that its client cannot pass on stays in the input queue. There it counts against the
 * gateway's budget, and the gateway can discard it, because the client fetches it again.
 */
final class InProcessConnection implements Connection {
  /** The input that passes in one step without room in {@code recordQuota}. */
  private static final int MAX_UNCHARGED_INPUT_BYTES = 64 << 10;

  /** JSON writes a control character as six bytes. Input is charged so until it is encoded. */
  private static final long MAX_ENCODING_FACTOR = 6;

  private static final long QUOTA_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;

  /** The budget for what the input becomes. Only the end of a client that follows has one. */
  private final @Nullable Quota recordQuota;

  private final Queue<ByteBuf> withheldCredits = new ArrayDeque<>(1);
  private final Queue<ByteBuf> input = new ArrayDeque<>();
  private final OutputMeter output = new OutputMeter();
  private @Nullable InProcessConnection peer;
  private @Nullable FrameSplitter splitter;
  private boolean isReading = true;
  private boolean isPollScheduled;
  private boolean isClosed;

  private InProcessConnection(EventLoop loop, @Nullable Quota recordQuota) {
    this.loop = loop;
    this.recordQuota = recordQuota;
  }

  /** Connects two loops. {@code serverHandlerFactory} is called on {@code serverLoop}. */
  static void connect(
      EventLoop clientLoop,
      ConnectionHandler clientHandler,
      @Nullable Quota recordQuota,
      EventLoop serverLoop,
      Supplier<ConnectionHandler> serverHandlerFactory) {
    InProcessConnection client = new InProcessConnection(clientLoop, recordQuota);
    InProcessConnection server = new InProcessConnection(serverLoop, null);
    client.peer = server;
    server.peer = client;
    // The server's end is queued to open first, and writes nothing before the client has.
    serverLoop.execute(() -> server.open(serverHandlerFactory.get()));
    clientLoop.execute(() -> client.open(clientHandler));
  }

  @Override
  public void write(ByteBuf bytes) {
    if (isClosed) {
      bytes.release();
    } else if (isReading || recordQuota == null) {
      send(bytes);
    } else {
      // Without credit the gateway fetches no record for a stalled caller, even after a reconnect.
      ByteBuf credits = Frames.copyFrames(bytes, type -> type == FrameType.DELIVERY_CREDIT);
      if (credits.isReadable()) {
        withheldCredits.add(credits);
      }
      send(Frames.copyFrames(bytes, type -> type != FrameType.DELIVERY_CREDIT));
      bytes.release();
    }
  }

  private void send(ByteBuf bytes) {
    output.addBytes(bytes.capacity());
    InProcessConnection receiver = requireNonNull(peer);
    receiver.loop.execute(() -> receiver.receive(bytes));
  }

  @Override
  public boolean isWritable() {
    return !isClosed && output.hasRoom();
  }

  @Override
  public long getUnsentBytes() {
    return output.getBytes();
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    requireNonNull(splitter).setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public void setReading(boolean isReading) {
    this.isReading = isReading;
    if (isReading && !(input.isEmpty() && withheldCredits.isEmpty())) {
      loop.execute(this::drainInput);
    }
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    requireNonNull(splitter).setHandler(handler);
  }

  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    FrameSplitter frames = requireNonNull(splitter);
    frames.close();
    input.forEach(ByteBuf::release);
    input.clear();
    loop.execute(() -> frames.getHandler().onClosed("the in-process connection is closed"));
    InProcessConnection other = requireNonNull(peer);
    other.loop.execute(other::onPeerClosed);
  }

  @Override
  public String getRemoteAddress() {
    return "http";
  }

  private void open(ConnectionHandler handler) {
    splitter = new FrameSplitter(loop.getAllocator(), handler);
    handler.onOpen(this);
  }

  private void receive(ByteBuf bytes) {
    if (isClosed) {
      bytes.release();
    } else {
      input.add(bytes);
      drainInput();
    }
  }

  private void drainInput() {
    while (isReading && !withheldCredits.isEmpty()) {
      write(withheldCredits.remove());
    }
    int unchargedBytes = MAX_UNCHARGED_INPUT_BYTES;
    while (isReading && !input.isEmpty()) {
      ByteBuf bytes = input.element();
      int byteCount = bytes.readableBytes();
      Quota quota = recordQuota;
      if (quota == null || byteCount <= unchargedBytes) {
        unchargedBytes -= byteCount;
        feedFirstBuffer();
      } else if (tryReserveEncoding(quota, (long) MAX_ENCODING_FACTOR * byteCount)) {
        feedFirstBuffer();
        // The handlers run before this task, and charge what they have written.
        loop.execute(() -> quota.release(MAX_ENCODING_FACTOR * byteCount));
      } else {
        feedFrames(bytes.readRetainedSlice(Frames.getPrefixBytes(bytes, unchargedBytes)));
        schedulePoll();
        return;
      }
    }
  }

  /** One encoding always passes, because the input that waits for it is a large buffer too. */
  private static boolean tryReserveEncoding(Quota quota, long bytes) {
    return (quota.getUsedAmount() == 0 || DirectMemory.hasRoomFor(bytes))
        && quota.tryAcquireBelowLimit(bytes);
  }

  private void feedFirstBuffer() {
    ByteBuf bytes = input.remove();
    requireNonNull(peer).onOutputRead(bytes.capacity());
    feedFrames(bytes);
  }

  private void feedFrames(ByteBuf bytes) {
    if (!requireNonNull(splitter).feed(bytes)) {
      close();
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      loop.schedule(
          QUOTA_POLL_NANOS,
          () -> {
            isPollScheduled = false;
            drainInput();
          });
    }
  }

  /** Called on the peer's loop. */
  private void onOutputRead(int byteCount) {
    if (output.removeBytes(byteCount)) {
      loop.execute(
          () -> {
            if (!isClosed) {
              requireNonNull(splitter).getHandler().onWritable();
            }
          });
    }
  }

  private void onPeerClosed() {
    isReading |= recordQuota == null;
    drainInput();
    // The waiting records are dropped, but the last frames may say why the connection has ended.
    while (!input.isEmpty()) {
      ByteBuf bytes = input.remove();
      feedFrames(
          Frames.copyFrames(
              bytes, type -> type == FrameType.GOAWAY || type == FrameType.CONNECTION_ERROR));
      bytes.release();
    }
    close();
  }
}
