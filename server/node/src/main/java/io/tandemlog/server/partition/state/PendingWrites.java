package io.tandemlog.server.partition.state;

import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.StreamWrite;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A stream's unpublished writes: a binary heap by (commit timestamp or proposal, transaction id),
 * with the counts that conditions clash with.
 */
final class PendingWrites {
  private static final PendingWrite[] NO_WRITES = {};
  private static final long[] NO_TIMESTAMPS = {};

  /** Most streams never have a second write, and so no heap. */
  private final PendingWrite firstWrite;

  private PendingWrite[] heap = NO_WRITES;

  /** The heap's keys, so that a comparison reads no write. */
  private long[] timestamps = NO_TIMESTAMPS;

  private int size;
  private int appendCount;
  private int reservationCount;
  private @Nullable Map<String, CursorUses> cursorUses;

  private static final class CursorUses {
    int checkCount;
    int setCount;
  }

  PendingWrites(PendingWrite firstWrite) {
    this.firstWrite = firstWrite;
    size = 1;
    countUses(firstWrite.write, 1);
  }

  int size() {
    return size;
  }

  PendingWrite peek() {
    return heap.length == 0 ? firstWrite : heap[0];
  }

  boolean hasAppends() {
    return appendCount > 0;
  }

  boolean isReserved() {
    return reservationCount > 0;
  }

  boolean isChecked(String cursorName) {
    CursorUses uses = cursorUses == null ? null : cursorUses.get(cursorName);
    return uses != null && uses.checkCount > 0;
  }

  boolean isSet(String cursorName) {
    CursorUses uses = cursorUses == null ? null : cursorUses.get(cursorName);
    return uses != null && uses.setCount > 0;
  }

  Set<String> getCursorNames() {
    return cursorUses == null ? Set.of() : cursorUses.keySet();
  }

  void add(PendingWrite write) {
    if (heap.length == 0) {
      growHeap(4);
      setHeapEntry(firstWrite, firstWrite.transaction.getOrderTimestamp(), 0);
    } else if (size == heap.length) {
      growHeap(2 * size);
    }
    siftUp(write, write.transaction.getOrderTimestamp(), size++);
    countUses(write.write, 1);
  }

  /** Removes a write. After the last one, the caller discards this object. */
  @SuppressWarnings("NullAway") // Slots at and above size are never read.
  void remove(PendingWrite write) {
    if (--size == 0) {
      return;
    }
    PendingWrite last = heap[size];
    long timestamp = timestamps[size];
    heap[size] = null;
    if (write.heapIndex < size) {
      siftUp(last, timestamp, write.heapIndex);
      siftDown(last, timestamp);
    }
    countUses(write.write, -1);
  }

  /** Restores the order. Called whenever the timestamp of {@code write} has increased. */
  void reorder(PendingWrite write) {
    if (heap.length > 0) {
      siftDown(write, write.transaction.getOrderTimestamp());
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
      setHeapEntry(heap[child], timestamps[child], index);
      index = child;
    }
    setHeapEntry(write, timestamp, index);
  }

  private void siftUp(PendingWrite write, long timestamp, int index) {
    while (index > 0 && !isBefore((index - 1) / 2, write, timestamp)) {
      int parent = (index - 1) / 2;
      setHeapEntry(heap[parent], timestamps[parent], index);
      index = parent;
    }
    setHeapEntry(write, timestamp, index);
  }

  private boolean isBefore(int index, PendingWrite other, long otherTimestamp) {
    return timestamps[index] != otherTimestamp
        ? timestamps[index] < otherTimestamp
        : heap[index].transaction.compareTo(other.transaction) < 0;
  }

  private void setHeapEntry(PendingWrite write, long timestamp, int index) {
    heap[index] = write;
    timestamps[index] = timestamp;
    write.heapIndex = index;
  }

  private void countUses(StreamWrite write, int change) {
    appendCount += write.hasRecords() ? change : 0;
    if (!write.hasConditionsOrCursors()) {
      return;
    }
    reservationCount += write.expectedOffset() != StreamWrite.ANY_OFFSET ? change : 0;
    for (CursorChange cursor : write.cursors()) {
      cursorUses = cursorUses != null ? cursorUses : new HashMap<>();
      CursorUses uses = cursorUses.computeIfAbsent(cursor.name(), _ -> new CursorUses());
      uses.checkCount += cursor.isCheck() ? change : 0;
      uses.setCount += cursor.isSet() ? change : 0;
      if (uses.checkCount == 0 && uses.setCount == 0) {
        cursorUses.remove(cursor.name());
      }
    }
  }
}
