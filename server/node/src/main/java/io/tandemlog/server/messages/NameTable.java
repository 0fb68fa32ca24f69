package io.tandemlog.server.messages;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A hash set of per-stream states with linear probing, which finds a name inside any array. */
public final class NameTable<S extends StreamName> {
  private static final int MIN_SLOT_COUNT = 8;

  private @Nullable S[] slots = createSlots(MIN_SLOT_COUNT);
  private int size;

  public @Nullable S find(StreamName name) {
    return find(name.getBytes(), 0, name.getBytes().length, name.hashCode());
  }

  public @Nullable S find(byte[] array, int nameIndex, int nameLength, int hash) {
    for (int i = hash & getMask(); ; i = (i + 1) & getMask()) {
      S stream = slots[i];
      if (stream == null
          || (stream.hashCode() == hash
              && Arrays.equals(
                  stream.getBytes(),
                  0,
                  stream.getBytes().length,
                  array,
                  nameIndex,
                  nameIndex + nameLength))) {
        return stream;
      }
    }
  }

  /** Returns the stream with which a search for {@code hash} starts. */
  public @Nullable S getSlot(int hash) {
    return slots[hash & getMask()];
  }

  /** Adds a stream whose name is absent. */
  public void add(S stream) {
    // Each collision reads another stream, which is a cache miss.
    if (++size > slots.length / 3) {
      resize(2 * slots.length);
    }
    insert(stream);
  }

  /** Removes this instance, and returns whether it was present. */
  @SuppressWarnings("ReferenceEquality")
  public boolean remove(S stream) {
    int gap = stream.hashCode() & getMask();
    for (; slots[gap] != stream; gap = (gap + 1) & getMask()) {
      if (slots[gap] == null) {
        return false;
      }
    }
    for (int i = (gap + 1) & getMask(); ; i = (i + 1) & getMask()) {
      S next = slots[i];
      if (next == null) {
        break;
      }
      if (((i - next.hashCode()) & getMask()) >= ((i - gap) & getMask())) {
        slots[gap] = next;
        gap = i;
      }
    }
    slots[gap] = null;
    if (--size < slots.length / 16) {
      resize(slots.length / 2);
    }
    return true;
  }

  /** Returns all elements. It reads none of them. */
  public List<S> toList() {
    List<S> streams = new ArrayList<>(size);
    for (S stream : slots) {
      if (stream != null) {
        streams.add(stream);
      }
    }
    return streams;
  }

  public int getSize() {
    return size;
  }

  private void resize(int slotCount) {
    @Nullable S[] oldSlots = slots;
    slots = createSlots(slotCount);
    for (S stream : oldSlots) {
      if (stream != null) {
        insert(stream);
      }
    }
  }

  private void insert(S stream) {
    int i = stream.hashCode() & getMask();
    while (slots[i] != null) {
      i = (i + 1) & getMask();
    }
    slots[i] = stream;
  }

  private int getMask() {
    return slots.length - 1;
  }

  @SuppressWarnings("unchecked")
  private @Nullable S[] createSlots(int slotCount) {
    return (@Nullable S[]) new StreamName[slotCount];
  }
}
