package io.tandemlog.server.partition.state;

import io.tandemlog.server.messages.StreamName;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A hash set of streams with linear probing, which finds a name inside any array. */
final class StreamTable {
  private static final int MIN_SLOT_COUNT = 8;

  private @Nullable Stream[] slots = new Stream[MIN_SLOT_COUNT];
  private int size;

  @Nullable Stream find(StreamName name) {
    return find(name.getBytes(), 0, name.getBytes().length, name.hashCode());
  }

  @Nullable Stream find(byte[] array, int nameIndex, int nameLength, int hash) {
    for (int i = hash & getMask(); ; i = (i + 1) & getMask()) {
      Stream stream = slots[i];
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
  @Nullable Stream getSlot(int hash) {
    return slots[hash & getMask()];
  }

  /** Adds a stream whose name is absent. */
  void add(Stream stream) {
    // Each collision reads another stream, which is a cache miss.
    if (++size > slots.length / 3) {
      resize(2 * slots.length);
    }
    insert(stream);
  }

  /** Removes this instance, if it is present. */
  @SuppressWarnings("ReferenceEquality")
  void remove(Stream stream) {
    int gap = stream.hashCode() & getMask();
    for (; slots[gap] != stream; gap = (gap + 1) & getMask()) {
      if (slots[gap] == null) {
        return;
      }
    }
    for (int i = (gap + 1) & getMask(); ; i = (i + 1) & getMask()) {
      Stream next = slots[i];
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
  }

  /** Returns all streams. It reads none of them. */
  Stream[] toArray() {
    Stream[] streams = new Stream[size];
    int count = 0;
    for (Stream stream : slots) {
      if (stream != null) {
        streams[count++] = stream;
      }
    }
    return streams;
  }

  private void resize(int slotCount) {
    @Nullable Stream[] oldSlots = slots;
    slots = new Stream[slotCount];
    for (Stream stream : oldSlots) {
      if (stream != null) {
        insert(stream);
      }
    }
  }

  private void insert(Stream stream) {
    int i = stream.hashCode() & getMask();
    while (slots[i] != null) {
      i = (i + 1) & getMask();
    }
    slots[i] = stream;
  }

  private int getMask() {
    return slots.length - 1;
  }
}
