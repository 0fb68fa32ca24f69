package io.tandemlog.server.partition.state;

import io.tandemlog.protocol.Limits;
import io.tandemlog.server.messages.operation.CursorChange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A stream's cursors, with an estimate of their heap use. It never changes once it is shared.
 *
 * <p>A <em>partial</em> map has only the cursors that transactions have named since the stream was
 * loaded, which include all that were set, and a tombstone for each that was removed. For the
 * others the store is up to date.
 */
@SuppressWarnings("serial")
final class CursorMap extends TreeMap<String, Long> {
  private static final int MAP_BYTES = 64;

  /** A tree entry, a boxed value, a string and the header of its array. */
  private static final int CURSOR_BYTES = 96;

  /** The length of the name, and the value. */
  private static final int ENCODED_CURSOR_BYTES = 10;

  /** Each omission counts the cursors that were set once more, so the estimate needs a limit. */
  private static final int MAX_OMITTED_BYTES =
      Limits.MAX_CURSORS_PER_STREAM * (ENCODED_CURSOR_BYTES + Limits.MAX_NAME_BYTES);

  /** The store keeps each value of a batch, and then copies them all into one array. */
  private static final int BATCH_COPY_COUNT = 2;

  private static final int UNKNOWN_COUNT = -1;

  /** A placeholder's size is rounded up to this many significant bits, so that few exist. */
  private static final int PLACEHOLDER_SIZE_BITS = 4;

  /** By their size. All streams share them, so omitted cursors take no heap. */
  private static final Map<Integer, CursorMap> PLACEHOLDERS = new ConcurrentHashMap<>();

  private int heapBytes = MAP_BYTES;

  /** About the length of the stored state if this map is partial, and otherwise 0. */
  private int omittedBytes;

  /** The number of cursors that are only in the store, or {@link #UNKNOWN_COUNT}. */
  private int omittedCount;

  /**
   * For a partial map, the names that have no cursor unless this map has one, whatever the store
   * has. Immutable.
   */
  private Set<String> tombstones = Set.of();

  /** The part of {@code heapBytes} that {@code tombstones} take. */
  private int tombstoneBytes;

  private CursorMap() {}

  private CursorMap(CursorMap source) {
    super(source);
    heapBytes = Math.max(MAP_BYTES, source.heapBytes);
    omittedBytes = source.omittedBytes;
    omittedCount = source.omittedCount;
    tombstones = source.tombstones;
    tombstoneBytes = source.tombstoneBytes;
  }

  /** Returns a partial map of cursors that are only in the store, in about {@code storedBytes}. */
  static CursorMap createPlaceholder(int storedBytes) {
    int bytes = Math.clamp(storedBytes, 1, MAX_OMITTED_BYTES);
    int unitBytes = Math.max(1, Integer.highestOneBit(bytes) >> (PLACEHOLDER_SIZE_BITS - 1));
    return PLACEHOLDERS.computeIfAbsent(
        Math.ceilDiv(bytes, unitBytes) * unitBytes,
        roundedBytes -> {
          CursorMap placeholder = new CursorMap();
          placeholder.heapBytes = 0;
          placeholder.omittedBytes = roundedBytes;
          placeholder.omittedCount = UNKNOWN_COUNT;
          return placeholder;
        });
  }

  /**
   * Returns a copy of {@code source} with the sets among {@code changes}, or else {@code source}.
   */
  static @Nullable CursorMap applyChanges(@Nullable CursorMap source, List<CursorChange> changes) {
    CursorMap changed = null;
    List<String> removedNames = null;
    for (CursorChange change : changes) {
      if (change.isSet()) {
        if (changed == null) {
          changed = source == null ? new CursorMap() : new CursorMap(source);
        }
        if (!changed.isKnown(change.name())) {
          changed.omittedCount = UNKNOWN_COUNT;
        }
        if (change.isRemoval()) {
          changed.removeCursor(change.name());
          removedNames = removedNames != null ? removedNames : new ArrayList<>();
          removedNames.add(change.name());
        } else {
          changed.setCursor(change.name(), change.newValue());
        }
      }
    }
    if (changed != null && removedNames != null && changed.isPartial()) {
      changed.addTombstones(removedNames);
    }
    return changed != null ? changed : source;
  }

  /** Returns the whole map, of the {@code stored} cursors and the newer ones of this map. */
  CursorMap addAllStored(Map<String, Long> stored) {
    if (!isPartial()) {
      return this;
    }
    CursorMap whole = new CursorMap();
    stored.forEach(whole::setCursor);
    tombstones.forEach(whole::removeCursor);
    forEach(whole::setCursor);
    return whole;
  }

  /** Returns a map that also knows the {@code needed} cursors, and the count of all. */
  CursorMap addStored(Map<String, Long> stored, int storedBytes, List<CursorChange> needed) {
    if (!isPartial() || needed.isEmpty()) {
      return this;
    } else if (hasExcessTombstones()) {
      return addAllStored(stored);
    }
    Set<String> missingNames = new HashSet<>();
    for (CursorChange change : needed) {
      if (!isKnown(change.name())) {
        missingNames.add(change.name());
      }
    }
    CursorMap extended = new CursorMap(this);
    extended.omittedBytes = storedBytes;
    extended.omittedCount = 0;
    stored.forEach(
        (name, value) -> {
          if (missingNames.remove(name)) {
            extended.setCursor(name, value);
          } else if (!isKnown(name)) {
            extended.omittedCount++;
          }
        });
    extended.addTombstones(missingNames);
    return extended;
  }

  /**
   * Returns whether the tombstones take more heap than the omitted cursors can. A load of the whole
   * map then only releases memory, so it needs no charge.
   */
  boolean hasExcessTombstones() {
    int maxOmittedCount =
        Math.min(Limits.MAX_CURSORS_PER_STREAM, omittedBytes / ENCODED_CURSOR_BYTES);
    return tombstoneBytes > maxOmittedCount * CURSOR_BYTES + Character.BYTES * omittedBytes;
  }

  /** Returns whether this partial map changes nothing in the stored cursors. */
  boolean hasNoEntries() {
    return isEmpty() && tombstones.isEmpty();
  }

  boolean isPartial() {
    return omittedBytes > 0;
  }

  /** Returns whether {@link #get} is right for each of {@code changes}, and the count is known. */
  boolean canCheck(List<CursorChange> changes) {
    return !isPartial()
        || changes.stream()
            .allMatch(change -> omittedCount != UNKNOWN_COUNT && isKnown(change.name()));
  }

  /** Returns the number of the stream's cursors, if {@link #canCheck} holds for any change. */
  int getTotalCount() {
    return size() + omittedCount;
  }

  /** Returns about the length of all the stream's cursors in the store. */
  int getEncodedBytes() {
    return omittedBytes + heapBytes - size() * (CURSOR_BYTES - ENCODED_CURSOR_BYTES);
  }

  /** Returns the heap during a checkpoint, whose batch also has the omitted cursors. */
  int getCheckpointBytes() {
    return heapBytes + BATCH_COPY_COUNT * getEncodedBytes();
  }

  int getHeapBytes() {
    return heapBytes;
  }

  private boolean isKnown(String name) {
    return !isPartial() || containsKey(name) || tombstones.contains(name);
  }

  private void setCursor(String name, Long value) {
    if (put(name, value) == null) {
      heapBytes += estimateBytes(name);
    }
  }

  private void removeCursor(String name) {
    if (remove(name) != null) {
      heapBytes -= estimateBytes(name);
    }
  }

  private void addTombstones(Collection<String> names) {
    if (!tombstones.containsAll(names)) {
      tombstones = new HashSet<>(tombstones);
      for (String name : names) {
        int addedBytes = tombstones.add(name) ? estimateBytes(name) : 0;
        tombstoneBytes += addedBytes;
        heapBytes += addedBytes;
      }
    }
  }

  private static int estimateBytes(String name) {
    boolean isLatin1 = name.chars().allMatch(character -> character <= 0xFF);
    return CURSOR_BYTES + (isLatin1 ? 1 : 2) * name.length();
  }
}
