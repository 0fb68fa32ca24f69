package io.tandemlog.server.relay;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.server.core.Coalescer;
import org.jspecify.annotations.Nullable;

/** Collects the frames for one client, and writes them at most once per loop iteration. */
public final class ClientOutput {
  /** The most record bytes that one iteration adds. Further follows catch up later. */
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** How much a client that does not read may be sent, before its requests are no longer read. */
  private static final int MAX_UNWRITABLE_BYTES = 1 << 20;

  /** A batch of this size gains little from waiting for more. */
  private static final int MAX_HELD_BYTES = 48 << 10;

  private final EventLoop loop;
  private final Connection connection;
  private final Runnable flushTask = this::flush;
  private final Coalescer coalescer;
  private final Runnable endHoldTask = this::endHold;
  private Runnable roomListener = () -> {};
  private @Nullable ByteBuf buffer;
  private int frameStartIndex;
  private int sizeHint;
  private long unwritableBytes;
  private boolean isReadingSuspended;
  private boolean isHeld;
  private boolean isFlushDeferred;

  public ClientOutput(EventLoop loop, Connection connection, Coalescer coalescer) {
    this.coalescer = coalescer;
    this.loop = loop;
    this.connection = connection;
  }

  /** Sets what runs when {@link #hasRoom} may have become true again. */
  public void setRoomListener(Runnable roomListener) {
    this.roomListener = roomListener;
  }

  /** Returns whether records may be added. Other frames are small or bounded, and always may. */
  public boolean hasRoom() {
    return (buffer == null || buffer.readableBytes() < MAX_BATCH_BYTES) && connection.isWritable();
  }

  public ByteBuf beginFrame(int frameType) {
    ByteBuf output = getBuffer();
    frameStartIndex = Wire.beginFrame(output, frameType);
    return output;
  }

  /** Completes the frame, and returns the length of its body. */
  public int endFrame() {
    return Wire.endFrame(requireNonNull(buffer), frameStartIndex) - 1;
  }

  /** Returns the buffer to append whole frames to. */
  public ByteBuf getBuffer() {
    if (buffer == null) {
      buffer = loop.getAllocator().buffer(Math.max(sizeHint, 256));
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
      connection.setReading(true);
    }
    roomListener.run();
  }

  public void flush() {
    isFlushDeferred = false;
    ByteBuf output = buffer;
    if (output == null) {
      return;
    }
    buffer = null;
    int size = output.readableBytes();
    sizeHint = Math.min(256 << 10, Math.max(size, sizeHint - sizeHint / 16));
    if (!connection.isWritable()) {
      // A small batch in a large buffer would hold far more memory than the limit counts.
      sizeHint = 0;
      unwritableBytes += output.capacity();
    }
    if (unwritableBytes > MAX_UNWRITABLE_BYTES && !isReadingSuspended) {
      isReadingSuspended = true;
      connection.setReading(false);
    }
    coalescer.recordWrite();
    connection.write(output);
    if (size >= MAX_BATCH_BYTES) {
      loop.execute(roomListener);
    }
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
