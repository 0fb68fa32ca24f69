package io.tandemlog.server.kernel;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Names;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of one version of the cluster's metadata, whose hash ranges cover every routing
 * hash once. It is immutable.
 *
 * <p>An id always names the same range. Ids need not be consecutive or in hash order, and a later
 * version may have other ids, so callers keep a map only for the duration of one operation. See
 * {@code journal/decisions/partition-map.md}.
 */
public final class PartitionMap {
  /** Splitting one partition into the maximum count of 16,384 uses this many ids. */
  public static final int MAX_ID_LIMIT = 1 << 15;

  /** With equal ranges, at most one bucket in this many has a boundary, and so needs a search. */
  private static final int MIN_BUCKETS_PER_PARTITION = 4;

  private final HashRule hashRule;
  private final SplitTable splits;
  private final IntList ids;

  /** In the order of {@link #ids}. */
  private final List<HashRange> ranges;

  /** By id, its index in {@link #ids}, or -1. */
  private final int[] indexesById;

  // In hash order.
  private final int[] rangeIds;
  private final long[] rangeEnds;

  /**
   * By the upper bits of a hash, the first index of {@link #rangeEnds} that can contain it. The
   * next element is the last such index.
   */
  private final int[] bucketStarts;

  private final int bucketShift;

  /**
   * Creates a map of {@code rangesById}, with the hash rule of a new cluster.
   *
   * @throws IllegalArgumentException if an id is invalid, or the ranges overlap or leave a gap
   */
  public PartitionMap(Map<Integer, HashRange> rangesById) {
    this(rangesById, HashRule.PLACEMENT_KEY);
  }

  public PartitionMap(Map<Integer, HashRange> rangesById, HashRule hashRule) {
    this(rangesById, hashRule, SplitTable.EMPTY);
  }

  private PartitionMap(Map<Integer, HashRange> rangesById, HashRule hashRule, SplitTable splits) {
    this.hashRule = hashRule;
    this.splits = splits;
    SortedMap<Integer, HashRange> sorted = new TreeMap<>(rangesById);
    List<Map.Entry<Integer, HashRange>> entries =
        sorted.entrySet().stream()
            .sorted(Comparator.comparingLong(entry -> entry.getValue().start()))
            .toList();
    checkEntries(entries);
    ids = new IntImmutableList(sorted.keySet());
    ranges = List.copyOf(sorted.values());
    indexesById = new int[sorted.lastKey() + 1];
    Arrays.fill(indexesById, -1);
    for (int index = 0; index < ids.size(); index++) {
      indexesById[ids.getInt(index)] = index;
    }
    rangeIds = entries.stream().mapToInt(Map.Entry::getKey).toArray();
    rangeEnds = entries.stream().mapToLong(entry -> entry.getValue().end()).toArray();
    bucketShift = Integer.numberOfLeadingZeros(MIN_BUCKETS_PER_PARTITION * ids.size() - 1);
    bucketStarts = new int[(int) (HashRange.HASH_COUNT >>> bucketShift) + 1];
    Arrays.setAll(
        bucketStarts, bucket -> searchRanges((long) bucket << bucketShift, 0, ids.size() - 1));
  }

  /** Returns the map of a new cluster: equal ranges, with the ids from 0 in hash order. */
  public static PartitionMap createUniform(int partitionCount) {
    Map<Integer, HashRange> rangesById = new TreeMap<>();
    long start = 0;
    for (int id = 0; id < partitionCount; id++) {
      long end = Math.ceilDiv((id + 1) * HashRange.HASH_COUNT, partitionCount);
      rangesById.put(id, new HashRange(start, end));
      start = end;
    }
    return new PartitionMap(rangesById);
  }

  public PartitionMap withHashRule(HashRule newRule) {
    return newRule == hashRule ? this : new PartitionMap(copyRanges(), newRule, splits);
  }

  /** Returns the same partitions, with {@code addedSplits}; see {@link SplitTable#withSplits}. */
  public PartitionMap withSplits(List<PartitionSplit> addedSplits) {
    SplitTable merged = splits.withSplits(addedSplits);
    return merged.equals(splits) ? this : new PartitionMap(copyRanges(), hashRule, merged);
  }

  /** Returns a map in which the children of each known split replace its parent, in that order. */
  public PartitionMap withFinishedSplits(List<PartitionSplit> finishedSplits) {
    if (finishedSplits.isEmpty()) {
      return this;
    }
    Map<Integer, HashRange> rangesById = copyRanges();
    for (PartitionSplit split : finishedSplits) {
      if (rangesById.remove(split.parentId()) != null) {
        split.listChildIds().forEach(id -> rangesById.put(id, split.getChildRange(id)));
      }
    }
    return new PartitionMap(rangesById, hashRule, splits);
  }

  public SplitTable getSplits() {
    return splits;
  }

  /**
   * Returns the id that the lower child of {@code parentId} has, or would get. Ids number a binary
   * tree, so they do not depend on the order of the splits, and a controller that has lost its last
   * entries cannot give an id to another range.
   */
  public int computeLowerChildId(int parentId) {
    int baseId =
        1
            + IntStream.concat(
                    ids.intStream(),
                    splits.listSplits().stream().mapToInt(PartitionSplit::parentId))
                .filter(id -> splits.findOrigin(id) == null)
                .max()
                .orElseThrow();
    for (PartitionSplit split : splits.listSplits()) {
      if (split.lowerId() != baseId + 2 * split.parentId()) {
        // Data format 6 has assigned consecutive ids, so the tree starts above those.
        baseId = split.upperId() + 1;
      }
    }
    return baseId + 2 * parentId;
  }

  /** Returns the splits whose parent is still in this map. */
  public List<PartitionSplit> listPendingSplits() {
    return splits.listSplits().stream().filter(split -> containsId(split.parentId())).toList();
  }

  /**
   * Returns the partitions of this map that have a part of the range of any {@code partitionId}.
   */
  public IntList listOwnerIds(int partitionId) {
    return IntArrayList.toList(
        splits.listOverlappingIds(partitionId).intStream().filter(this::containsId));
  }

  /**
   * Returns the other partitions that have an ancestor in common with {@code partitionId}. A
   * transaction within that ancestor may have a part in each, although it had no other participant.
   */
  public IntList listRelatedIds(int partitionId) {
    IntList ancestorIds = splits.listAncestors(partitionId);
    return ancestorIds.isEmpty()
        ? IntList.of()
        : IntArrayList.toList(
            listOwnerIds(ancestorIds.getInt(ancestorIds.size() - 1))
                .intStream()
                .filter(id -> id != partitionId));
  }

  /** Returns the retryable error for a request or a follow whose partition has left the map. */
  public static ErrorDetail createRetirementError(int partitionId) {
    return ErrorDetail.of(ErrorCode.UNAVAILABLE, "partition " + partitionId + " has been split");
  }

  public HashRule getHashRule() {
    return hashRule;
  }

  /** Returns the unsigned hash by which the stream, and the keys of its sender, are placed. */
  public int getRoutingHash(byte[] streamName) {
    return hashRule.getRoutingHash(streamName);
  }

  /** Returns the id of the partition that owns the stream. */
  public int getPartitionId(byte[] streamName) {
    return getPartitionIdOfHash(getRoutingHash(streamName));
  }

  /** Returns the id of the partition whose range contains the unsigned {@code routingHash}. */
  public int getPartitionIdOfHash(int routingHash) {
    int bucket = routingHash >>> bucketShift;
    long hash = Integer.toUnsignedLong(routingHash);
    return rangeIds[searchRanges(hash, bucketStarts[bucket], bucketStarts[bucket + 1])];
  }

  /**
   * Returns the error for a request that names a stream outside the partition's range, or null. Its
   * gateway has another map or hash function, and would create a second stream with that name.
   */
  public @Nullable ErrorDetail checkOwner(int partitionId, byte[] streamName) {
    int ownerId = getPartitionId(streamName);
    if (ownerId == partitionId) {
      return checkRoutable(streamName);
    }
    String stream = new String(streamName, StandardCharsets.UTF_8);
    String message =
        "the gateway sent stream \"%s\" to partition %d, but it belongs to partition %d"
            .formatted(stream, partitionId, ownerId);
    return new ErrorDetail(ErrorCode.UNAVAILABLE, message, stream, "", partitionId);
  }

  /** Returns the retryable error for a stream whose partition is not decided yet, or null. */
  public @Nullable ErrorDetail checkRoutable(byte[] streamName) {
    if (hashRule != HashRule.UNDECIDED || !Names.hasPlacementKey(streamName)) {
      return null;
    }
    String stream = new String(streamName, StandardCharsets.UTF_8);
    String message =
        "stream \"%s\" has a placement key, and not every partition has checked its names since the upgrade"
            .formatted(stream);
    return new ErrorDetail(ErrorCode.UNAVAILABLE, message, stream, "", getPartitionId(streamName));
  }

  public int getCount() {
    return ids.size();
  }

  /** Returns the ids in ascending order. */
  public IntList getIds() {
    return ids;
  }

  /**
   * Returns the highest id, with those that splits have reserved, plus 1. No version drops a split,
   * so it is also above every id of an earlier version, of which a store may still have tables.
   */
  public int getIdLimit() {
    return Math.max(indexesById.length, splits.getIdLimit());
  }

  public boolean containsId(int partitionId) {
    return partitionId >= 0 && partitionId < indexesById.length && indexesById[partitionId] >= 0;
  }

  /** Returns the index of {@code partitionId} in {@link #getIds}. */
  public int getIndex(int partitionId) {
    if (!containsId(partitionId)) {
      throw new IllegalArgumentException("the cluster has no partition " + partitionId);
    }
    return indexesById[partitionId];
  }

  /** Returns the range of a partition of this map, or of one that a split has retired. */
  public HashRange getRange(int partitionId) {
    PartitionSplit split = splits.findSplit(partitionId);
    return split != null ? split.range() : ranges.get(getIndex(partitionId));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PartitionMap map
        && hashRule == map.hashRule
        && splits.equals(map.splits)
        && ids.equals(map.ids)
        && ranges.equals(map.ranges);
  }

  @Override
  public int hashCode() {
    return 31 * ids.hashCode() + ranges.hashCode();
  }

  @Override
  public String toString() {
    return ids.intStream().mapToObj(id -> id + "=" + getRange(id)).toList().toString();
  }

  private Map<Integer, HashRange> copyRanges() {
    Map<Integer, HashRange> rangesById = new TreeMap<>();
    ids.forEach(id -> rangesById.put(id, getRange(id)));
    return rangesById;
  }

  /** Returns the first index up to {@code lastIndex} whose range ends above {@code hash}. */
  private int searchRanges(long hash, int firstIndex, int lastIndex) {
    int low = firstIndex;
    int high = lastIndex;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (hash < rangeEnds[middle]) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private static void checkEntries(List<Map.Entry<Integer, HashRange>> entriesInHashOrder) {
    long end = 0;
    for (Map.Entry<Integer, HashRange> entry : entriesInHashOrder) {
      int id = entry.getKey();
      if (id < 0 || id >= MessageTargets.CONTROLLER_GROUP) {
        throw new IllegalArgumentException(
            "partition id %d is outside [0, %d)".formatted(id, MessageTargets.CONTROLLER_GROUP));
      } else if (entry.getValue().start() != end) {
        throw new IllegalArgumentException(
            "partition %d has the hash range %s, expected a start of %d"
                .formatted(id, entry.getValue(), end));
      }
      end = entry.getValue().end();
    }
    if (end != HashRange.HASH_COUNT) {
      throw new IllegalArgumentException("no partition has the hashes from " + end);
    }
  }
}
