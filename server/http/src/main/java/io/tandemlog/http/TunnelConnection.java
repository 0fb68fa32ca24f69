package io.tandemlog.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.http.bridge.OutputMeter;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.FrameSplitter;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's end of a {@link TunnelSocket}. Output counts against the gateway's budget until the
 * kernel has taken it.
 */
final class TunnelConnection implements Connection {
  private final EventLoop loop;
  private final TunnelSocket socket;
  private final String remoteAddress;

  /** Both threads use it and {@code isInputDiscarded}, under this object's lock. */
  private final Queue<ByteBuf> input = new ArrayDeque<>();

  private boolean isInputDiscarded;
  private final OutputMeter output = new OutputMeter();
  private @Nullable FrameSplitter splitter;
  private boolean isReading = true;
  private boolean isClosed;

  TunnelConnection(EventLoop loop, TunnelSocket socket, String remoteAddress) {
    this.loop = loop;
    this.socket = socket;
    this.remoteAddress = remoteAddress;
  }

  void open(ConnectionHandler handler) {
    splitter = new FrameSplitter(loop.getAllocator(), new RoleFilter(handler));
    handler.onOpen(this);
  }

  /** Called on the socket's thread. */
  synchronized void addInput(ByteBuf bytes) {
    input.add(bytes);
    if (isInputDiscarded) {
      discardInput();
    } else if (input.size() == 1) {
      loop.execute(this::drainInput);
    }
  }

  /** Releases the queued and all later input. Called on the socket's thread. */
  synchronized void discardInput() {
    isInputDiscarded = true;
    for (ByteBuf bytes = takeInput(); bytes != null; bytes = takeInput()) {
      bytes.release();
    }
  }

  /** Called on the socket's thread. */
  void onSocketClosed() {
    loop.execute(this::close);
  }

  @Override
  public void write(ByteBuf bytes) {
    if (isClosed) {
      bytes.release();
      return;
    }
    int capacity = bytes.capacity();
    output.addBytes(capacity);
    socket.sendBytes(bytes, () -> onOutputSent(capacity));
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
    if (isReading && !this.isReading) {
      loop.execute(this::drainInput);
    }
    this.isReading = isReading;
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    requireNonNull(splitter).setHandler(handler);
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      FrameSplitter frames = requireNonNull(splitter);
      frames.close();
      socket.closeAfterOutput();
      loop.execute(
          () -> {
            drainInput();
            frames.getHandler().onClosed("the WebSocket is closed");
          });
    }
  }

  @Override
  public String getRemoteAddress() {
    return remoteAddress;
  }

  /** A closed splitter only releases its input. */
  private void drainInput() {
    // A fast sender can refill the queue, so the loop's other tasks run after this many buffers.
    for (int count = getInputCount(); count > 0 && (isReading || isClosed); count--) {
      ByteBuf bytes = takeInput();
      if (bytes != null && !requireNonNull(splitter).feed(bytes)) {
        close();
      }
    }
    if ((isReading || isClosed) && getInputCount() > 0) {
      loop.execute(this::drainInput);
    }
  }

  private synchronized int getInputCount() {
    return input.size();
  }

  private synchronized @Nullable ByteBuf takeInput() {
    ByteBuf bytes = input.poll();
    if (bytes != null) {
      socket.onInputTaken(bytes.readableBytes());
    }
    return bytes;
  }

  private void onOutputSent(int byteCount) {
    if (output.removeBytes(byteCount)) {
      loop.execute(
          () -> {
            if (!isClosed) {
              requireNonNull(splitter).getHandler().onWritable();
            }
          });
    }
  }

  /** Keeps nodes' own protocols off the HTTP port, which pages and proxies can reach. */
  private record RoleFilter(ConnectionHandler delegate) implements ConnectionHandler {
    @Override
    public void onOpen(Connection connection) {
      delegate.onOpen(connection);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      if (frameType == FrameType.HELLO
          && Hello.read(body.duplicate()).role() != Hello.ROLE_CLIENT) {
        throw new MalformedFrameException("a WebSocket accepts only the role of a client");
      }
      delegate.onFrame(frameType, body);
    }

    @Override
    public void onPartialFrame(int length, ByteBuf received) {
      delegate.onPartialFrame(length, received);
    }

    @Override
    public void onMalformedFrame(String description) {
      delegate.onMalformedFrame(description);
    }

    @Override
    public void onWritable() {
      delegate.onWritable();
    }

    @Override
    public void onClosed(String reason) {
      delegate.onClosed(reason);
    }
  }
}
