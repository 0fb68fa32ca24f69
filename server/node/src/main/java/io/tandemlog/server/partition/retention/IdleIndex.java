package io.tandemlog.server.partition.retention;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.IdleRange;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition's stored streams that can expire, in the order of their last change and of their
 * names, for each range of names with an idle limit. Each replica derives its own, in its
 * checkpoints. The methods block.
 */
public final class IdleIndex {
  // These follow the kinds of keys in IndexTable.
  private static final int RANGE = 5;

  /**
   * A stream's {@link StreamAttributes#findLastActivity last activity} and its name, to nothing.
   */
  private static final int ENTRY = 6;

  /** The name of a stream with an entry, to nothing. A listing then passes no expired name. */
  private static final int NAME = 7;

  private static final int STREAMS_PER_BUILD_STEP = 4096;
  private static final byte[] NO_VALUE = {};

  private final KeyValueReader store;
  private final int partitionId;
  private final NavigableMap<byte[], IdleRange.Builder> rangesByStart =
      new TreeMap<>(Arrays::compareUnsigned);
  private final Map<Integer, IdleRange.Builder> changedRanges = new TreeMap<>();

  record Entry(long timestamp, StreamName name) {}

  /** Reads the ranges. {@code store} must not change while this object is in use. */
  public IdleIndex(KeyValueReader store, int partitionId) {
    this.store = store;
    this.partitionId = partitionId;
    store.scan(
        getPrefix(RANGE, 0),
        getPrefix(RANGE + 1, 0),
        (_, value) -> {
          IdleRange range = Protos.parse(IdleRange.parser(), value, 0);
          rangesByStart.put(range.getStartName().toByteArray(), range.toBuilder());
          return true;
        });
  }

  /** Takes one bounded step, and returns whether the index now has exactly {@code ranges}. */
  static boolean advanceIndex(
      KeyValueStore store, SpaceCharge charge, int partitionId, Set<NameRange> ranges) {
    IdleIndex index = new IdleIndex(store, partitionId);
    Set<NameRange> missingRanges = new LinkedHashSet<>(ranges);
    List<IdleRange.Builder> obsolete = new ArrayList<>();
    List<IdleRange.Builder> unbuilt = new ArrayList<>();
    int nextId = 0;
    for (IdleRange.Builder range : index.rangesByStart.values()) {
      nextId = Math.max(nextId, range.getId() + 1);
      if (!missingRanges.remove(getNames(range))) {
        obsolete.add(range);
      } else if (!isBuilt(range)) {
        unbuilt.add(range);
      }
    }
    for (NameRange names : missingRanges) {
      ByteString start = ByteString.copyFrom(names.start().getBytes());
      unbuilt.add(
          IdleRange.newBuilder()
              .setId(nextId++)
              .setStartName(start)
              .setBuildName(start)
              .setEndName(ByteString.copyFrom(names.end().getBytes()))
              .setOldestTimestamp(Long.MAX_VALUE));
    }
    if (!obsolete.isEmpty() || !unbuilt.isEmpty()) {
      store.write(
          charge,
          batch -> {
            obsolete.forEach(range -> index.deleteRange(batch, range.getId()));
            int remainingCount = STREAMS_PER_BUILD_STEP;
            for (int i = 0; i < unbuilt.size() && remainingCount > 0; i++) {
              remainingCount -= index.indexStreams(batch, unbuilt.get(i), remainingCount);
            }
          });
    }
    return unbuilt.stream().allMatch(IdleIndex::isBuilt);
  }

  /** Moves the entry of a stream whose stored value {@code batch} replaces by {@code value}. */
  public void updateStream(KeyValueStore.Batch batch, StreamName name, StreamValue value) {
    var floor = rangesByStart.floorEntry(name.getBytes());
    if (floor == null
        || Arrays.compareUnsigned(name.getBytes(), floor.getValue().getBuildName().toByteArray())
            >= 0) {
      return;
    }
    IdleRange.Builder range = floor.getValue();
    byte[] stored = store.get(PartitionKeys.getStreamKey(partitionId, name));
    long oldActivity =
        stored == null
            ? StreamAttributes.NEVER_IDLE
            : StreamAttributes.findLastActivity(StreamValueCodec.decode(stored));
    long activity = StreamAttributes.findLastActivity(value);
    if (activity != oldActivity) {
      if (changedRanges.put(range.getId(), range) == null) {
        List<Entry> oldest = listEntries(range, null, Long.MAX_VALUE, 1);
        range.setOldestTimestamp(oldest.isEmpty() ? Long.MAX_VALUE : oldest.getFirst().timestamp);
      }
      if (oldActivity == StreamAttributes.NEVER_IDLE) {
        batch.put(getNameKey(range, name.getBytes()), NO_VALUE);
      } else {
        batch.delete(getEntryKey(range, oldActivity, name.getBytes()));
      }
      if (activity == StreamAttributes.NEVER_IDLE) {
        batch.delete(getNameKey(range, name.getBytes()));
      } else {
        putEntry(batch, range, activity, name.getBytes());
      }
    }
  }

  /** Called after the last {@link #updateStream}. */
  public void storeRanges(KeyValueStore.Batch batch) {
    changedRanges.values().forEach(range -> putRange(batch, range));
  }

  /**
   * Passes the stored streams from {@code startName} and below {@code endName} in order, until
   * {@code visitor} declines. It may leave out deleted and expired ones.
   */
  public void scanStreams(
      byte[] startName, byte[] endName, BiPredicate<StreamName, StreamValue> visitor) {
    byte[] nextName = startName;

    for (IdleRange.Builder range : rangesByStart.values()) {
      byte[] fromName =
          Collections.max(
              List.of(nextName, range.getStartName().toByteArray()), Arrays::compareUnsigned);
      byte[] toName =
          Collections.min(
              List.of(endName, range.getBuildName().toByteArray()), Arrays::compareUnsigned);
      if (Arrays.compareUnsigned(fromName, toName) < 0) {
        if (!scanTable(nextName, fromName, visitor)
            || !scanNames(range, fromName, toName, visitor)) {
          return;
        }
        nextName = toName;
      }
    }
    scanTable(nextName, endName, visitor);
  }

  /** Returns false if {@code visitor} has declined. */
  private boolean scanTable(
      byte[] startName, byte[] endName, BiPredicate<StreamName, StreamValue> visitor) {
    return scanKeys(
        PartitionKeys.getKey(partitionId, PartitionKeys.STREAM_TABLE, startName),
        PartitionKeys.getKey(partitionId, PartitionKeys.STREAM_TABLE, endName),
        (key, value) ->
            visitor.test(
                new StreamName(PartitionKeys.getSuffix(key)), StreamValueCodec.decode(value)));
  }

  private boolean scanNames(
      IdleRange.Builder range,
      byte[] startName,
      byte[] endName,
      BiPredicate<StreamName, StreamValue> visitor) {
    int nameIndex = getPrefix(NAME, 0).length;
    return scanKeys(
        getNameKey(range, startName),
        getNameKey(range, endName),
        (key, _) -> {
          StreamName name = new StreamName(Arrays.copyOfRange(key, nameIndex, key.length));
          byte[] value = store.get(PartitionKeys.getStreamKey(partitionId, name));
          return value == null || visitor.test(name, StreamValueCodec.decode(value));
        });
  }

  private boolean scanKeys(byte[] startKey, byte[] endKey, BiPredicate<byte[], byte[]> visitor) {
    boolean[] isAccepted = {true};
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      store.scan(
          startKey,
          endKey,
          (key, value) -> {
            isAccepted[0] = visitor.test(key, value);
            return isAccepted[0];
          });
    }
    return isAccepted[0];
  }

  byte @Nullable [] readStoredValue(StreamName name) {
    return store.get(PartitionKeys.getStreamKey(partitionId, name));
  }

  /** Returns the first entries of {@code names} that follow {@code after}, up to {@code cutoff}. */
  List<Entry> listEntries(NameRange names, @Nullable Entry after, long cutoff, int maxCount) {
    IdleRange.Builder range = rangesByStart.get(names.start().getBytes());
    return range == null || !getNames(range).equals(names) || range.getOldestTimestamp() > cutoff
        ? List.of()
        : listEntries(range, after, cutoff + 1, maxCount);
  }

  private List<Entry> listEntries(
      IdleRange.Builder range, @Nullable Entry after, long endTimestamp, int maxCount) {
    int timestampIndex = getPrefix(ENTRY, 0).length;
    List<Entry> entries = new ArrayList<>();
    store.scan(
        after == null
            ? getEntryKey(range, range.getOldestTimestamp(), NO_VALUE)
            : getEntryKey(range, after.timestamp, StoreKeys.getSuccessor(after.name.getBytes())),
        getEntryKey(range, endTimestamp, NO_VALUE),
        (key, _) -> {
          entries.add(
              new Entry(
                  ByteBuffer.wrap(key).getLong(timestampIndex),
                  new StreamName(
                      Arrays.copyOfRange(key, timestampIndex + Long.BYTES, key.length))));
          return entries.size() < maxCount;
        });
    return entries;
  }

  /** Indexes up to {@code maxCount} further streams, and returns how many, but at least 1. */
  private int indexStreams(KeyValueStore.Batch batch, IdleRange.Builder range, int maxCount) {
    int[] count = {0};
    byte[] startKey =
        PartitionKeys.getKey(
            partitionId, PartitionKeys.STREAM_TABLE, range.getBuildName().toByteArray());
    range.setBuildName(range.getEndName());
    store.scan(
        startKey,
        PartitionKeys.getKey(
            partitionId, PartitionKeys.STREAM_TABLE, range.getEndName().toByteArray()),
        (key, value) -> {
          byte[] name = PartitionKeys.getSuffix(key);
          if (count[0] == maxCount) {
            range.setBuildName(ByteString.copyFrom(name));
            return false;
          }
          long activity = StreamAttributes.findLastActivity(StreamValueCodec.decode(value));
          if (activity != StreamAttributes.NEVER_IDLE) {
            batch.put(getNameKey(range, name), NO_VALUE);
            putEntry(batch, range, activity, name);
          }
          count[0]++;
          return true;
        });
    putRange(batch, range);
    return Math.max(1, count[0]);
  }

  private void putEntry(
      KeyValueStore.Batch batch, IdleRange.Builder range, long activity, byte[] name) {
    batch.put(getEntryKey(range, activity, name), NO_VALUE);
    range.setOldestTimestamp(Math.min(range.getOldestTimestamp(), activity));
  }

  private void putRange(KeyValueStore.Batch batch, IdleRange.Builder range) {
    batch.put(getPrefix(RANGE, range.getId()), range.build().toByteArray());
  }

  private void deleteRange(KeyValueStore.Batch batch, int id) {
    for (int kind = RANGE; kind <= NAME; kind++) {
      batch.deleteRange(getPrefix(kind, id), getPrefix(kind, id + 1));
    }
  }

  private static boolean isBuilt(IdleRange.Builder range) {
    return range.getBuildName().equals(range.getEndName());
  }

  private static NameRange getNames(IdleRange.Builder range) {
    return new NameRange(
        new StreamName(range.getStartName().toByteArray()),
        new StreamName(range.getEndName().toByteArray()),
        0);
  }

  private byte[] getPrefix(int kind, int id) {
    return IndexTable.allocateKey(partitionId, kind, id, 0).array();
  }

  private byte[] getNameKey(IdleRange.Builder range, byte[] name) {
    return IndexTable.allocateKey(partitionId, NAME, range.getId(), name.length).put(name).array();
  }

  private byte[] getEntryKey(IdleRange.Builder range, long timestamp, byte[] name) {
    return IndexTable.allocateKey(partitionId, ENTRY, range.getId(), Long.BYTES + name.length)
        .putLong(timestamp)
        .put(name)
        .array();
  }
}
