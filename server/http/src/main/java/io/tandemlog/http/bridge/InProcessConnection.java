package io.tandemlog.http.bridge;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.FrameSplitter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One end of a connection between two loops of this process. Buffers pass without a copy. */
final class InProcessConnection implements Connection {
  private static final int MAX_OUTPUT_BYTES = 512 << 10;

  private final EventLoop loop;
  private final Queue<ByteBuf> input = new ArrayDeque<>();
  private @Nullable InProcessConnection peer;
  private @Nullable FrameSplitter splitter;
  private boolean isReading = true;
  private boolean isClosed;

  // The peer's thread updates these two.
  private final AtomicLong outputBytes = new AtomicLong();
  private final AtomicBoolean isAwaitingWritable = new AtomicBoolean();

  private InProcessConnection(EventLoop loop) {
    this.loop = loop;
  }

  /** Connects two loops. {@code serverHandlerFactory} is called on {@code serverLoop}. */
  static void connect(
      EventLoop clientLoop,
      ConnectionHandler clientHandler,
      EventLoop serverLoop,
      Supplier<ConnectionHandler> serverHandlerFactory) {
    InProcessConnection client = new InProcessConnection(clientLoop);
    InProcessConnection server = new InProcessConnection(serverLoop);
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
      return;
    }
    outputBytes.addAndGet(bytes.capacity());
    InProcessConnection receiver = requireNonNull(peer);
    receiver.loop.execute(() -> receiver.receive(bytes));
  }

  @Override
  public boolean isWritable() {
    if (outputBytes.get() >= MAX_OUTPUT_BYTES) {
      // The flag is set before the second read, so that a concurrent drain is not missed.
      isAwaitingWritable.set(true);
      return !isClosed && outputBytes.get() < MAX_OUTPUT_BYTES;
    }
    return !isClosed;
  }

  @Override
  public long getUnsentBytes() {
    return outputBytes.get();
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    requireNonNull(splitter).setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public void setReading(boolean isReading) {
    this.isReading = isReading;
    if (isReading && !input.isEmpty()) {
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
    while (isReading && !input.isEmpty()) {
      ByteBuf bytes = input.remove();
      requireNonNull(peer).onOutputRead(bytes.capacity());
      if (!requireNonNull(splitter).feed(bytes)) {
        close();
      }
    }
  }

  /** Called on the peer's loop. */
  private void onOutputRead(int byteCount) {
    if (outputBytes.addAndGet(-byteCount) <= MAX_OUTPUT_BYTES / 2
        && isAwaitingWritable.getAndSet(false)) {
      loop.execute(
          () -> {
            if (!isClosed) {
              requireNonNull(splitter).getHandler().onWritable();
            }
          });
    }
  }

  private void onPeerClosed() {
    // The last frame may say why, so even an end that is not reading gets it.
    isReading = true;
    drainInput();
    close();
  }
}
