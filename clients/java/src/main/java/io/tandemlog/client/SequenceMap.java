package io.tandemlog.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns consecutive sequences from 1 to values, and finds a value by its sequence. Recent values
 * are in a ring, which needs no allocation and no hashing. One that outlives most of its successors
 * moves to a hash map, so the ring's size follows the number of values and not their age.
 */
final class SequenceMap<V> {
  private static final int MIN_SLOT_COUNT = 16;
  private static final int MAX_SLOTS_PER_VALUE = 8;

  /** The values below {@link #startSequence}, in ascending order. */
  private final Map<Long, V> oldValues = new LinkedHashMap<>();

  private @Nullable V[] slots = createSlots(MIN_SLOT_COUNT);
  private int ringValueCount;

  /** The lowest sequence in the ring, or {@link #nextSequence} if the ring is empty. */
  private long startSequence = 1;

  private long nextSequence = 1;

  long getNextSequence() {
    return nextSequence;
  }

  /** Returns the lowest sequence that has a value, or the next sequence if there is no value. */
  long getLowestSequence() {
    return oldValues.isEmpty() ? startSequence : oldValues.keySet().iterator().next();
  }

  boolean isEmpty() {
    return ringValueCount == 0 && oldValues.isEmpty();
  }

  /** Adds {@code value}, and returns its sequence. */
  long addValue(V value) {
    if (nextSequence - startSequence == slots.length) {
      freeSlot();
    }
    slots[getIndex(nextSequence)] = value;
    ringValueCount++;
    return nextSequence++;
  }

  @Nullable V findValue(long sequence) {
    if (sequence < startSequence) {
      return oldValues.get(sequence);
    }
    return sequence < nextSequence ? slots[getIndex(sequence)] : null;
  }

  /** Removes the value of {@code sequence}, which must have one. */
  void removeValue(long sequence) {
    if (sequence < startSequence) {
      oldValues.remove(sequence);
    } else {
      removeFromRing(sequence);
    }
  }

  /** Returns the values in the order of their sequences. The map must not change meanwhile. */
  Stream<V> streamValues() {
    return Stream.concat(
        oldValues.values().stream(),
        LongStream.range(startSequence, nextSequence)
            .mapToObj(this::findValue)
            .filter(Objects::nonNull));
  }

  int getSlotCount() {
    return slots.length;
  }

  private void removeFromRing(long sequence) {
    slots[getIndex(sequence)] = null;
    ringValueCount--;
    while (startSequence < nextSequence && slots[getIndex(startSequence)] == null) {
      startSequence++;
    }
  }

  private void freeSlot() {
    if (2 * slots.length > MAX_SLOTS_PER_VALUE * ringValueCount) {
      oldValues.put(startSequence, Objects.requireNonNull(findValue(startSequence)));
      removeFromRing(startSequence);
      return;
    }
    @Nullable V[] newSlots = createSlots(2 * slots.length);
    for (long sequence = startSequence; sequence < nextSequence; sequence++) {
      newSlots[(int) sequence & (newSlots.length - 1)] = findValue(sequence);
    }
    slots = newSlots;
  }

  private int getIndex(long sequence) {
    return (int) sequence & (slots.length - 1);
  }

  @SuppressWarnings("unchecked")
  private @Nullable V[] createSlots(int slotCount) {
    return (@Nullable V[]) new Object[slotCount];
  }
}
