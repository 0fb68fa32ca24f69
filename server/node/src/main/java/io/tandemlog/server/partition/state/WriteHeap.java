package io.tandemlog.server.partition.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A stream's unpublished writes, as a binary heap by (timestamp or proposal, transaction id). */
class WriteHeap {
  private static final PendingWrite[] NO_WRITES = {};
  private static final long[] NO_TIMESTAMPS = {};

  /** Most streams never have two writes at once, and so no arrays. */
  private @Nullable PendingWrite onlyWrite;

  private PendingWrite[] heap = NO_WRITES;

  /** The heap's keys, so that a comparison reads no write. */
  private long[] timestamps = NO_TIMESTAMPS;

  private int size;
  private long highestCommitTimestamp;

  public final int getPendingCount() {
    return size;
  }

  /** Returns whether a committed write waits behind a pending one with this {@code proposal}. */
  public final boolean hasCommitAbove(long proposal) {
    return highestCommitTimestamp > proposal;
  }

  final @Nullable PendingWrite peekWrite() {
    return heap.length == 0 ? onlyWrite : heap[0];
  }

  final void pushWrite(PendingWrite write) {
    if (heap.length == 0) {
      if (onlyWrite == null) {
        onlyWrite = write;
        size = 1;
        return;
      }
      growHeap(4);
      setEntry(onlyWrite, onlyWrite.timestamp, 0);
      onlyWrite = null;
    } else if (size == heap.length) {
      growHeap(2 * size);
    }
    siftUp(write, write.timestamp, size++);
  }

  @SuppressWarnings("NullAway") // Only peekWrite reads a slot at or above size.
  final void removeWrite(PendingWrite write) {
    size--;
    if (heap.length == 0) {
      onlyWrite = null;
      return;
    }
    PendingWrite last = heap[size];
    long timestamp = timestamps[size];
    heap[size] = null;
    if (write.heapIndex < size) {
      siftUp(last, timestamp, write.heapIndex);
      siftDown(last, timestamp);
    }
  }

  /** Moves {@code write} to its commit {@code timestamp}, which is not below its proposal. */
  public final void setTimestamp(PendingWrite write, long timestamp) {
    write.timestamp = timestamp;
    highestCommitTimestamp = Math.max(highestCommitTimestamp, timestamp);
    if (heap.length > 0) {
      siftDown(write, timestamp);
    }
  }

  private void growHeap(int capacity) {
    heap = Arrays.copyOf(heap, capacity);
    timestamps = Arrays.copyOf(timestamps, capacity);
  }

  private void siftDown(PendingWrite write, long timestamp) {
    int index = write.heapIndex;
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && isBefore(child + 1, heap[child], timestamps[child])) {
        child++;
      }
      if (!isBefore(child, write, timestamp)) {
        break;
      }
      setEntry(heap[child], timestamps[child], index);
      index = child;
    }
    setEntry(write, timestamp, index);
  }

  private void siftUp(PendingWrite write, long timestamp, int index) {
    while (index > 0 && !isBefore((index - 1) / 2, write, timestamp)) {
      int parent = (index - 1) / 2;
      setEntry(heap[parent], timestamps[parent], index);
      index = parent;
    }
    setEntry(write, timestamp, index);
  }

  private boolean isBefore(int index, PendingWrite other, long otherTimestamp) {
    return timestamps[index] != otherTimestamp
        ? timestamps[index] < otherTimestamp
        : heap[index].transaction.compareTo(other.transaction) < 0;
  }

  private void setEntry(PendingWrite write, long timestamp, int index) {
    heap[index] = write;
    timestamps[index] = timestamp;
    write.heapIndex = index;
  }
}
