package io.tandemlog.protocol.transport.netty;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.protocol.transport.FrameSplitter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose socket is on an {@link IoLoop}. Bytes cross between the threads in batches.
 */
final class OffloadedConnection implements Connection {
  private static final int DEFAULT_MAX_INPUT_BYTES = 1 << 20;

  final SocketHandler socketHandler = new SocketHandler();

  private final IoLoop ioLoop;
  private final NettyEventLoop owner;
  private final FrameSplitter splitter;
  private final Runnable handOverTask = this::handOverOutput;
  private final AtomicInteger unhandledBytes = new AtomicInteger();
  private final AtomicBoolean isAwaitingWritable = new AtomicBoolean();

  // Only the owner uses these.
  private List<ByteBuf> output = new ArrayList<>();
  private long writtenBytes;
  private boolean isClosed;

  // Only the I/O loop uses these.
  private final FrameBoundaries frameBoundaries = new FrameBoundaries();

  /** Reading stops until the handler has seen a large frame, because it may lack the memory. */
  private int unseenLargeFrameCount;

  // The owner writes these.
  private volatile boolean isReading = true;
  private volatile int maxInputBytes = DEFAULT_MAX_INPUT_BYTES;
  private volatile int maxOutputBytes = NettyConnection.DEFAULT_MAX_OUTPUT_BYTES;

  // The I/O loop writes these.
  private volatile @Nullable Connection socket;
  private volatile long submittedBytes;
  private volatile long lastSentBatchBytes;

  OffloadedConnection(IoLoop ioLoop, ConnectionHandler handler) {
    this.ioLoop = ioLoop;
    owner = ioLoop.owner;
    splitter = new FrameSplitter(owner.getAllocator(), handler);
  }

  @Override
  public void write(ByteBuf bytes) {
    if (isClosed) {
      bytes.release();
      return;
    }
    if (output.isEmpty()) {
      owner.deferFlush(handOverTask);
    }
    writtenBytes += bytes.readableBytes();
    output.add(bytes);
  }

  @Override
  public boolean isWritable() {
    if (isClosed || hasOutputCapacity()) {
      return !isClosed;
    }
    // The flag is set before the second check, so that a concurrent write of the socket is not
    // missed.
    isAwaitingWritable.set(true);
    return hasOutputCapacity();
  }

  @Override
  public long getUnsentBytes() {
    return writtenBytes - submittedBytes + getSocket().getUnsentBytes();
  }

  @Override
  public void setMaxOutputBytes(int maxOutputBytes) {
    this.maxOutputBytes = maxOutputBytes;
    ioLoop.execute(() -> getSocket().setMaxOutputBytes(maxOutputBytes));
  }

  @Override
  public void setMaxInputBytes(int maxInputBytes) {
    this.maxInputBytes = maxInputBytes;
    ioLoop.execute(this::updateReading);
  }

  @Override
  public void setMaxFrameBytes(int maxFrameBytes) {
    splitter.setMaxFrameBytes(maxFrameBytes);
  }

  @Override
  public void setReading(boolean isReading) {
    this.isReading = isReading;
    ioLoop.execute(this::updateReading);
  }

  @Override
  public void setProbing(boolean isProbing) {
    ioLoop.execute(() -> getSocket().setProbing(isProbing));
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    splitter.setHandler(handler);
  }

  @Override
  public void close() {
    closeWithReason("closed locally");
  }

  @Override
  public String getRemoteAddress() {
    return getSocket().getRemoteAddress();
  }

  @Override
  public boolean hasNodeCertificate() {
    return getSocket().hasNodeCertificate();
  }

  private Connection getSocket() {
    return requireNonNull(socket);
  }

  /** One cycle's output may exceed the limit while the socket keeps taking such batches whole. */
  private boolean hasOutputCapacity() {
    return getUnsentBytes() <= maxOutputBytes + lastSentBatchBytes;
  }

  private void handOverOutput() {
    List<ByteBuf> batch = output;
    if (!batch.isEmpty()) {
      output = new ArrayList<>();
      long endPosition = writtenBytes;
      ioLoop.execute(() -> writeBatch(batch, endPosition));
    }
  }

  private void handleInput(ByteBuf input) {
    int byteCount = input.readableBytes();
    ioLoop.releaseInput(byteCount);
    int previousBytes = unhandledBytes.getAndAdd(-byteCount);
    if (previousBytes >= maxInputBytes && previousBytes - byteCount < maxInputBytes) {
      ioLoop.execute(this::updateReading);
    }
    if (!splitter.feed(input)) {
      closeWithReason("malformed frame");
    }
  }

  private void closeWithReason(String reason) {
    if (!isClosed) {
      isClosed = true;
      splitter.close();
      handOverOutput();
      ioLoop.execute(
          () -> {
            if (socket != null) {
              getSocket().close();
            }
          });
      owner.execute(() -> splitter.getHandler().onClosed(reason));
    }
  }

  /** Runs on the I/O loop. */
  private void writeBatch(List<ByteBuf> batch, long endPosition) {
    batch.forEach(getSocket()::write);
    long batchBytes = endPosition - submittedBytes;
    submittedBytes = endPosition;
    ioLoop.deferFlush(
        () -> {
          lastSentBatchBytes = getSocket().getUnsentBytes() == 0 ? batchBytes : 0;
          socketHandler.onWritable();
        });
  }

  /** Runs on the I/O loop. */
  private void updateReading() {
    getSocket()
        .setReading(
            isReading && unseenLargeFrameCount == 0 && unhandledBytes.get() < maxInputBytes);
  }

  /** Runs on the I/O loop. */
  private void onLargeFrameSeen() {
    unseenLargeFrameCount--;
    updateReading();
  }

  /**
   * Gets the socket's events and its unsplit input on the I/O loop, and passes them to the owner.
   */
  final class SocketHandler implements ConnectionHandler {
    @Override
    public void onOpen(Connection opened) {
      socket = opened;
      owner.execute(() -> splitter.getHandler().onOpen(OffloadedConnection.this));
    }

    void onInput(ByteBuf input) {
      int byteCount = input.readableBytes();
      boolean startsLargeFrame = frameBoundaries.scanInput(input);
      boolean isFull = unhandledBytes.addAndGet(byteCount) >= maxInputBytes;
      owner.execute(() -> handleInput(input));
      if (startsLargeFrame) {
        unseenLargeFrameCount++;
        owner.execute(() -> ioLoop.execute(OffloadedConnection.this::onLargeFrameSeen));
      }
      if (isFull || startsLargeFrame || !isReading) {
        updateReading();
      }
      ioLoop.chargeInput(byteCount);
    }

    @Override
    public void onFrame(int frameType, ByteBuf body) {
      throw new IllegalStateException("the owner splits the input into frames");
    }

    @Override
    public void onMalformedFrame(String description) {
      throw new IllegalStateException("the owner splits the input into frames");
    }

    @Override
    public void onTlsFailure(String description) {
      owner.execute(
          () -> {
            if (!isClosed) {
              splitter.getHandler().onTlsFailure(description);
            }
          });
    }

    @Override
    public void onWritable() {
      // A socket that is not writable calls this method again once it is.
      if (getSocket().isWritable() && isAwaitingWritable.getAndSet(false)) {
        owner.execute(
            () -> {
              if (isWritable()) {
                splitter.getHandler().onWritable();
              }
            });
      }
    }

    @Override
    public void onClosed(String reason) {
      owner.execute(() -> closeWithReason(reason));
    }
  }
}
