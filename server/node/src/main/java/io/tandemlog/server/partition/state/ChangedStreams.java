package io.tandemlog.server.partition.state;

import com.google.protobuf.ByteString;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.partition.index.RecentIndex;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.index.TrimBoundary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The streams of a partition that changed between two checkpoints. A stream's state is copied here
 * when it changes, so a checkpoint hands this list to a worker without touching any stream.
 */
final class ChangedStreams {
  private static final int FIRST_OFFSET = 0;
  private static final int START_OFFSET = 1;
  private static final int START_TIMESTAMP = 2;
  private static final int FIELD_COUNT = 3;

  /** A stream's elements in the lists, with their spare capacity. */
  private static final int SLOT_BYTES = 52;

  private static final int INDEX_ENTRY_BYTES = 32;

  /** The {@link Stream#changeNumber} of slot 0. Numbers continue from one list to the next. */
  private final long firstNumber;

  private final List<Stream> streams = new ArrayList<>();
  private final List<@Nullable CursorMap> cursors = new ArrayList<>();
  private final List<TrimBoundary> trimBoundaries = new ArrayList<>();
  private final IntArrayList startOrdinals = new IntArrayList();
  private final IntArrayList startChecksums = new IntArrayList();
  private final List<StreamAttributes> attributes = new ArrayList<>();
  private final LongArrayList fields = new LongArrayList();

  /** The first streams of the list. Only listings extend it, so commits do not pay for it. */
  private final NavigableMap<byte[], Stream> nameIndex = new TreeMap<>(Arrays::compareUnsigned);

  private long heapBytes;

  ChangedStreams(long firstNumber) {
    this.firstNumber = firstNumber;
  }

  /** Returns the empty list that follows this one. */
  ChangedStreams createSuccessor() {
    return new ChangedStreams(firstNumber + streams.size());
  }

  long getFirstNumber() {
    return firstNumber;
  }

  List<Stream> getStreams() {
    return streams;
  }

  /** Returns an estimate of the heap of this list and its streams. */
  long getHeapBytes() {
    return heapBytes + (long) INDEX_ENTRY_BYTES * nameIndex.size();
  }

  /** Adds the stream unless it is here, and returns its slot. Must precede an append to it. */
  int addStream(Stream stream) {
    if (stream.changeNumber < firstNumber) {
      stream.changeNumber = firstNumber + streams.size();
      streams.add(stream);
      heapBytes +=
          SLOT_BYTES
              + Stream.OVERHEAD_BYTES
              + stream.getBytes().length
              + stream.getTrimBoundaryBytes()
              + getCheckpointBytes(stream.attributes)
              + getCheckpointBytes(stream.getCursorMap());
      cursors.add(stream.getCursorMap());
      trimBoundaries.add(stream.trimBoundary);
      fields.add(stream.firstOffset);
      fields.add(stream.nextOffset);
      attributes.add(stream.attributes);
      fields.add(stream.lastTimestamp);
      startOrdinals.add(stream.lastOrdinal);
      startChecksums.add(stream.lastChecksum);
    }
    return (int) (stream.changeNumber - firstNumber);
  }

  /** Records a change of the stream's first offset, attributes or cursors. */
  void updateStream(Stream stream) {
    int slot = addStream(stream);
    CursorMap previous = cursors.set(slot, stream.getCursorMap());
    heapBytes += getCheckpointBytes(stream.getCursorMap()) - getCheckpointBytes(previous);
    trimBoundaries.set(slot, stream.trimBoundary);
    fields.set(FIELD_COUNT * slot + FIRST_OFFSET, stream.firstOffset);
    heapBytes +=
        getCheckpointBytes(stream.attributes)
            - getCheckpointBytes(attributes.set(slot, stream.attributes));
  }

  /**
   * Returns the value of a stream that got {@code records} since it was added. {@code stored} is
   * its previous value if {@link #hasOmittedState}.
   */
  StreamValue createValue(int slot, RecentIndex.SlotGroups records, StreamValue stored) {
    StreamValue.Builder value =
        StreamValue.newBuilder()
            .setCursors(encodeCursors(slot, stored))
            .setMetadata(stored.getMetadata())
            .setFirstOffset(getFirstOffset(slot))
            .setNextOffset(getStartOffset(slot) + records.getRecordCount(slot));
    attributes.get(slot).writeFields(value);
    trimBoundaries.get(slot).writeFields(value);
    RecordStamp lastStamp =
        records.getLastStamp(
            slot,
            new RecordStamp(
                fields.getLong(FIELD_COUNT * slot + START_TIMESTAMP),
                startOrdinals.getInt(slot),
                startChecksums.getInt(slot)));
    if (lastStamp.hasTimestamp() && value.getNextOffset() > 0) {
      value
          .setLastTimestamp(lastStamp.timestamp())
          .setLastOrdinal(lastStamp.ordinal())
          .setLastChecksum(lastStamp.checksum());
    }
    return value.build();
  }

  long getFirstOffset(int slot) {
    return fields.getLong(FIELD_COUNT * slot + FIRST_OFFSET);
  }

  /** Returns the stream's next offset at the time when it was added. */
  long getStartOffset(int slot) {
    return fields.getLong(FIELD_COUNT * slot + START_OFFSET);
  }

  boolean isDeleted(int slot) {
    return attributes.get(slot).hasDeleteRow();
  }

  /** Returns whether the stream has unchanged cursors or metadata that are only in the store. */
  boolean hasOmittedState(int slot) {
    CursorMap slotCursors = cursors.get(slot);
    return (slotCursors != null && slotCursors.isPartial())
        || attributes.get(slot).metadata() == null;
  }

  private ByteString encodeCursors(int slot, StreamValue stored) {
    CursorMap changed = cursors.get(slot);
    if (changed == null || !changed.isPartial()) {
      return StreamValueCodec.encodeCursors(changed == null ? Map.of() : changed);
    }
    return changed.hasNoEntries()
        ? stored.getCursors()
        : StreamValueCodec.encodeCursors(
            changed.addAllStored(StreamValueCodec.decodeCursors(stored)));
  }

  private static int getCheckpointBytes(StreamAttributes attributes) {
    return attributes.getHeapBytes() + attributes.getCheckpointBytes();
  }

  private static int getCheckpointBytes(@Nullable CursorMap cursorMap) {
    return cursorMap == null ? 0 : cursorMap.getCheckpointBytes();
  }

  /**
   * Adds up to {@code maxCount} streams to the index of names, and returns whether it has all the
   * slots below {@code endSlot}.
   */
  boolean indexNames(int endSlot, int maxCount) {
    for (int i = 0; i < maxCount && nameIndex.size() < endSlot; i++) {
      Stream stream = streams.get(nameIndex.size());
      nameIndex.put(stream.getBytes(), stream);
    }
    return nameIndex.size() >= endSlot;
  }

  /** Returns the indexed stream with the lowest name at or above {@code name}. */
  @Nullable Stream findCeiling(byte[] name) {
    Map.Entry<byte[], Stream> entry = nameIndex.ceilingEntry(name);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the slots in order of name, in which the store inserts several times faster. */
  int[] sortSlots() {
    byte[][] names = new byte[streams.size()][];
    int[] slots = new int[names.length];
    for (int slot = 0; slot < names.length; slot++) {
      names[slot] = streams.get(slot).getBytes();
      slots[slot] = slot;
    }
    IntArrays.mergeSort(slots, (left, right) -> Arrays.compareUnsigned(names[left], names[right]));
    return slots;
  }
}
