package io.tandemlog.server.gateway.output;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.security.Access;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the frames for one client, and writes them at most once per loop iteration. It writes
 * none while the client's token {@link Access#mayBeRevoked may be revoked}, because they could hold
 * records that were committed after the revocation.
 */
public final class ClientOutput {
  /** The most record bytes that one iteration adds. Further follows catch up later. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /**
   * Well above the transport's limit, at which catch-up stops, so that neither the fetches in
   * flight nor a short pause of the client make live follows fall behind.
   */
  private static final int MAX_UNSENT_BYTES = 8 << 20;

  /** How much a client that does not read may be sent, before its requests are no longer read. */
  private static final int MAX_UNWRITABLE_BYTES = 1 << 20;

  /** A batch of this size gains little from waiting for more. */
  private static final int MAX_HELD_BYTES = 192 << 10;

  /** About the most that the kernels of both sides accept for a client that never reads. */
  private static final int KERNEL_BUFFER_BYTES = 1 << 20;

  private static final long TOKEN_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final Access access;
  private final Connection connection;
  private final Runnable flushTask = this::flush;
  private final Coalescer coalescer;
  private final OutputMonitor monitor;
  private final Runnable evictionHandler;
  private final ArrayDeque<UnsentBuffer> unsentBuffers = new ArrayDeque<>(1);
  final TransferProgress progress = new TransferProgress();
  private final Runnable endHoldTask = this::endHold;
  private Runnable capacityListener = () -> {};
  private LongSupplier timestampSource = () -> 0;
  private long sentTimestamp;
  private @Nullable ByteBuf buffer;
  private int frameStartIndex;
  private int sizeHint;
  private long writtenBytes;

  /** Counts the capacity of {@code buffer} and of the unsent buffers. */
  private final Budget budget;

  private int chargedBufferBytes;
  private boolean hasConsumedOutput;
  private boolean isInputPaused;
  private boolean isClosed;
  private long unwritableBytes;
  private boolean isReadingSuspended;
  private boolean isHeld;
  private boolean isFlushDeferred;
  private final Timer tokenPollTimer;

  /** A buffer stays allocated in whole until the byte before {@code endPosition} is sent. */
  private record UnsentBuffer(long endPosition, int capacity) {}

  /** {@code evictionHandler} closes the connection, and must call {@link #close}. */
  public ClientOutput(
      EventLoop loop,
      Connection connection,
      Access access,
      Coalescer coalescer,
      OutputMonitor monitor,
      Runnable evictionHandler) {
    this.monitor = monitor;
    budget = monitor.createConnectionBudget();
    this.evictionHandler = evictionHandler;
    this.coalescer = coalescer;
    this.loop = loop;
    this.access = access;
    this.tokenPollTimer = new Timer(loop, this::requestFlush);
    this.connection = connection;
  }

  /** Sets what runs when {@link #hasCatchUpCapacity} may have become true again. */
  public void setCapacityListener(Runnable capacityListener) {
    this.capacityListener = capacityListener;
  }

  /** Enables TIMESTAMP frames, whose value {@code source} supplies. */
  public void setTimestampSource(LongSupplier source) {
    timestampSource = source;
  }

  /** Orders the client's later writes after whatever the next frame reveals. */
  public void sendTimestamp() {
    long timestamp = timestampSource.getAsLong();
    if (timestamp > sentTimestamp) {
      sentTimestamp = timestamp;
      beginFrame(FrameType.TIMESTAMP).writeLong(timestamp);
      endFrame();
    }
  }

  /** Returns whether records may be added. Other frames are small or bounded, and always may. */
  public boolean hasCapacity() {
    return (buffer == null || buffer.readableBytes() < MAX_BATCH_BYTES) && !isFull();
  }

  /** Returns whether more records may be fetched. The rest of the capacity is for live records. */
  public boolean hasCatchUpCapacity() {
    return hasCapacity() && connection.isWritable();
  }

  /** Returns the largest payload that the loop's budget admits, beside {@code reservedBytes}. */
  public int getAvailableBudgetBytes(long reservedBytes) {
    if (budget.getFreeBytes() > reservedBytes) {
      return Integer.MAX_VALUE;
    }
    releaseSentBuffers();
    return (int) budget.getGuaranteedBytes();
  }

  /** Returns whether the connection must close instead of causing more output. */
  public boolean isHardLimitExceeded() {
    return monitor.isHardLimitExceededBy(this);
  }

  /** Returns whether the client has taken more output than a stalled one would. */
  public boolean hasConsumedOutput() {
    return hasConsumedOutput;
  }

  /** Stops or resumes reading for a reason other than unsent output. */
  public void setInputPaused(boolean isPaused) {
    if (isInputPaused != isPaused) {
      isInputPaused = isPaused;
      updateReading();
    }
  }

  public ByteBuf beginFrame(int frameType) {
    if (frameType == FrameType.RESPONSE
        || frameType == FrameType.FOLLOW_OPENED
        || frameType == FrameType.FOLLOW_ENDED) {
      sendTimestamp();
    }
    ByteBuf output = getBuffer();
    frameStartIndex = Wire.beginFrame(output, frameType);
    return output;
  }

  /** Completes the frame, and returns the length of its body. */
  public int endFrame() {
    ByteBuf output = requireNonNull(buffer);
    chargeBuffer(output);
    return Wire.endFrame(output, frameStartIndex) - 1;
  }

  /** Removes the frame that {@link #beginFrame} has started. */
  public void discardFrame() {
    chargeBuffer(requireNonNull(buffer).writerIndex(frameStartIndex));
  }

  /** Returns the buffer to append whole frames to. */
  public ByteBuf getBuffer() {
    if (buffer == null) {
      buffer =
          loop.getAllocator().buffer(monitor.isUnderPressure() ? 256 : Math.max(sizeHint, 256));
      isHeld = isHeld || coalescer.tryHold(endHoldTask);
    }
    if (!isHeld || buffer.readableBytes() >= MAX_HELD_BYTES) {
      requestFlush();
    }
    return buffer;
  }

  public void onWritable() {
    unwritableBytes = 0;
    if (isReadingSuspended) {
      isReadingSuspended = false;
      updateReading();
    }
    capacityListener.run();
  }

  public void flush() {
    isFlushDeferred = false;
    if (buffer == null) {
      return;
    }
    if (!access.mayBeRevoked()) {
      writeBuffer();
    } else if (isClosed) {
      discardBuffer();
    } else {
      tokenPollTimer.scheduleWithin(TOKEN_POLL_NANOS);
    }
  }

  /** Writes the connection's last frame, even if the frames before it must be discarded. */
  public void sendConnectionError(ErrorDetail error) {
    if (access.mayBeRevoked()) {
      discardBuffer();
    }
    error.write(beginFrame(FrameType.CONNECTION_ERROR));
    endFrame();
    writeBuffer();
  }

  private void discardBuffer() {
    if (buffer != null) {
      buffer.release();
      buffer = null;
      addHeldBytes(-chargedBufferBytes);
      chargedBufferBytes = 0;
    }
  }

  private void writeBuffer() {
    ByteBuf output = requireNonNull(buffer);
    buffer = null;
    int size = output.readableBytes();
    sizeHint = Math.min(256 << 10, Math.max(size, sizeHint - sizeHint / 16));
    if (!connection.isWritable()) {
      // A small batch in a large buffer would hold far more memory than the limit counts.
      sizeHint = 0;
      unwritableBytes += isFull() ? output.capacity() : 0;
    }
    if (unwritableBytes > MAX_UNWRITABLE_BYTES && !isReadingSuspended) {
      isReadingSuspended = true;
      updateReading();
    }
    chargeBuffer(output);
    chargedBufferBytes = 0;
    releaseSentBuffers();
    writtenBytes += size;
    unsentBuffers.add(new UnsentBuffer(writtenBytes, output.capacity()));
    coalescer.recordWrite();
    connection.write(output);
    if (size >= MAX_BATCH_BYTES) {
      loop.execute(capacityListener);
    }
  }

  /** Returns the connection's share of the budget. Nothing is charged afterwards. */
  public void close() {
    addHeldBytes(-getHeldBytes());
    isClosed = true;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  long getHeldBytes() {
    return budget.getUsedBytes();
  }

  void evictConnection() {
    evictionHandler.run();
  }

  void releaseSentBuffers() {
    // The transport's count may include overhead, which can only delay a release.
    long sentPosition = writtenBytes - connection.getUnsentBytes();
    while (!unsentBuffers.isEmpty() && unsentBuffers.element().endPosition <= sentPosition) {
      UnsentBuffer sent = unsentBuffers.remove();
      hasConsumedOutput = sent.endPosition >= KERNEL_BUFFER_BYTES;
      addHeldBytes(-sent.capacity);
    }
    if (unsentBuffers.isEmpty()) {
      progress.restartTimeout(writtenBytes, loop.getNanos());
    } else {
      progress.recordPosition(sentPosition, loop.getNanos());
    }
  }

  private boolean isFull() {
    return !connection.isWritable()
        && connection.getUnsentBytes() >= Math.min(MAX_UNSENT_BYTES, monitor.getBudgetBytes() / 4);
  }

  private void chargeBuffer(ByteBuf output) {
    addHeldBytes(output.capacity() - chargedBufferBytes);
    chargedBufferBytes = output.capacity();
  }

  private void addHeldBytes(long changeBytes) {
    if (changeBytes != 0 && !isClosed) {
      budget.chargeBytes(changeBytes);
      monitor.recordChange(this, changeBytes);
    }
  }

  private void updateReading() {
    connection.setReading(!isReadingSuspended && !isInputPaused);
  }

  private void endHold() {
    isHeld = false;
    requestFlush();
  }

  private void requestFlush() {
    if (!isFlushDeferred) {
      isFlushDeferred = true;
      loop.deferFlush(flushTask);
    }
  }
}
