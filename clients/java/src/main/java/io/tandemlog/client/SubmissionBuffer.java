package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Bounds the bytes of unfinished transactions. Any thread reserves; the loop releases. */
final class SubmissionBuffer {
  private final ClientContext context;
  private final long limitBytes;
  private final LongSupplier sharedUsedBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicBoolean hasRefusal = new AtomicBoolean();
  private final AtomicReference<@Nullable CompletableFuture<Void>> writable =
      new AtomicReference<>();

  SubmissionBuffer(ClientContext context, long limitBytes, LongSupplier sharedUsedBytes) {
    this.context = context;
    this.limitBytes = limitBytes;
    this.sharedUsedBytes = sharedUsedBytes;
  }

  /** Returns the part for the transactions that wait for unavailable partitions. */
  long getOutageShareBytes() {
    return limitBytes / 2;
  }

  /** Returns by how much all the clients that share this limit exceed the part for outages. */
  long getSharedExcessBytes() {
    return sharedUsedBytes.getAsLong() - getOutageShareBytes();
  }

  boolean isWritable() {
    return usedBytes.get() < limitBytes;
  }

  /** Succeeds whenever the buffer is below its limit, so that any valid transaction fits. */
  boolean tryReserve(int byteCount) {
    for (long used = usedBytes.get(); used < limitBytes; used = usedBytes.get()) {
      if (usedBytes.compareAndSet(used, used + byteCount)) {
        return true;
      }
    }
    return false;
  }

  /** Reserves {@code byteCount} even above the limit. */
  void reserve(int byteCount) {
    usedBytes.addAndGet(byteCount);
  }

  void release(int byteCount) {
    if (usedBytes.addAndGet(-byteCount) < limitBytes && writable.get() != null) {
      CompletableFuture<Void> future = writable.getAndSet(null);
      if (future != null) {
        context.dispatcher.submitCompletion(() -> future.complete(null));
      }
    }
  }

  /** Returns a reservation that never reached the loop, because the client is closed. */
  void releaseAfterClose(int byteCount) {
    usedBytes.addAndGet(-byteCount);
    CompletableFuture<Void> future = writable.getAndSet(null);
    if (future != null) {
      future.complete(null);
    }
  }

  CompletableFuture<Void> whenWritable() {
    if (!isWritable()) {
      CompletableFuture<Void> future =
          writable.updateAndGet(current -> current != null ? current : new CompletableFuture<>());
      // A release between the two checks may have missed the future.
      if (!isWritable()) {
        return requireNonNull(future).copy();
      }
    }
    return CompletableFuture.completedFuture(null);
  }

  /** Returns whether a commit has failed for lack of space since the last call. */
  boolean takeRefusal() {
    return hasRefusal.getAndSet(false);
  }

  ErrorDetail createFullError() {
    hasRefusal.set(true);
    return ErrorDetail.of(
        ErrorCode.OVERLOADED,
        "the client's submission buffer is full (submissionBufferBytes is " + limitBytes + ")");
  }
}
