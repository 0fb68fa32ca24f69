package io.tandemlog.server.partition;

import io.tandemlog.server.operation.CursorChange;
import io.tandemlog.server.operation.StreamWrite;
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
  private PendingWrite[] heap = new PendingWrite[2];
  private int size;
  private int appendCount;
  private int reservationCount;
  private @Nullable Map<String, CursorUses> cursorUses;

  private static final class CursorUses {
    int checkCount;
    int setCount;
  }

  int size() {
    return size;
  }

  PendingWrite peek() {
    return heap[0];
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
    if (size == heap.length) {
      heap = Arrays.copyOf(heap, 2 * size);
    }
    siftUp(write, size++);
    countUses(write.write, 1);
  }

  @SuppressWarnings("NullAway") // Slots at and above size are never read.
  void remove(PendingWrite write) {
    PendingWrite last = heap[--size];
    heap[size] = null;
    if (write.heapIndex < size) {
      siftUp(last, write.heapIndex);
      siftDown(last);
    }
    countUses(write.write, -1);
  }

  /** Restores the order after the timestamp of {@code write} has increased. */
  void siftDown(PendingWrite write) {
    int index = write.heapIndex;
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && heap[child + 1].isBefore(heap[child])) {
        child++;
      }
      if (!heap[child].isBefore(write)) {
        break;
      }
      place(heap[child], index);
      index = child;
    }
    place(write, index);
  }

  private void siftUp(PendingWrite write, int index) {
    while (index > 0 && write.isBefore(heap[(index - 1) / 2])) {
      place(heap[(index - 1) / 2], index);
      index = (index - 1) / 2;
    }
    place(write, index);
  }

  private void place(PendingWrite write, int index) {
    heap[index] = write;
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
