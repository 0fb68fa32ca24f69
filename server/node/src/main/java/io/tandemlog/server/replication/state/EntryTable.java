package io.tandemlog.server.replication.state;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.Operations;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A group's entries in memory: the recent ones' locations, and the unapplied ones' operations. */
public final class EntryTable {
  public final EntryLocations locations;

  /** Parallel to {@link #locations}. Null once applied, or if the budget was exhausted. */
  private final List<@Nullable Operations> operations = new ArrayList<>();

  private final Budget budget;

  EntryTable(EntryLocations locations, Budget budget) {
    this.locations = locations;
    this.budget = budget;
    for (long index = locations.getFirstIndex(); index < locations.getEndIndex(); index++) {
      operations.add(null);
    }
  }

  boolean hasCapacityForOperations() {
    return budget.getFreeBytes() > 0;
  }

  /** Sets the entry at {@code index}, and removes the entries that were at or after it. */
  public void putEntry(
      long index, long position, int length, @Nullable Operations entryOperations) {
    removeFrom(index);
    locations.add(position, length);
    operations.add(null);
    setOperations(index, entryOperations);
  }

  public @Nullable Operations getOperations(long index) {
    return operations.get(toOffset(index));
  }

  public void setOperations(long index, @Nullable Operations value) {
    Operations previous = operations.set(toOffset(index), value);
    budget.chargeBytes(
        (long) (value == null ? 0 : value.getHeapBytes())
            - (previous == null ? 0 : previous.getHeapBytes()));
  }

  void removeFrom(long index) {
    for (long last = locations.getEndIndex() - 1; last >= index; last--) {
      setOperations(last, null);
      operations.removeLast();
    }
    locations.removeFrom(index);
  }

  /** Forgets the entries below {@code index}, which are applied. */
  public void removeBefore(long index) {
    if (index > locations.getFirstIndex()) {
      operations.subList(0, toOffset(index)).clear();
      locations.removeBefore(index);
    }
  }

  private int toOffset(long index) {
    return Math.toIntExact(index - locations.getFirstIndex());
  }
}
