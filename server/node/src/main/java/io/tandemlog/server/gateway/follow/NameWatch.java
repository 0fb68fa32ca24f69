package io.tandemlog.server.gateway.follow;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.ClientOutput;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.messages.ListMessages.ListEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sends a client the names of all streams with a prefix, later ones included, at least once. */
final class NameWatch {
  private static final int INITIAL_FLAG = 1;
  private static final int CAUGHT_UP_FLAG = 2;
  private static final int HISTORY_CHANGED_FLAG = 4;

  /** Cluster time plus this is above the timestamp of every transaction acknowledged so far. */
  private static final long START_MARGIN_MICROS = 5 * ClusterTime.MAX_TIMESTAMP_LEAD_MICROS;

  /** The estimated heap memory of a {@link PartitionWatch}, and of its leader's registration. */
  private static final int PARTITION_WATCH_BYTES = 1024;

  /** The same for a watch with its prefix and its tables. The pool counts half of a charge. */
  static final int WATCH_BYTES = 2560;

  final ConnectionWatches owner;
  private final long id;

  /** Disjoint prefixes that cover the names which the client's token may read. */
  private final List<byte[]> prefixes;

  private final Int2ObjectLinkedOpenHashMap<List<PartitionWatch>> partsByPartition =
      new Int2ObjectLinkedOpenHashMap<>();

  /** By partition id, the branch in its latest page. */
  private final Map<Integer, HistoryBranch> branches = new HashMap<>();

  /** Whether an earlier watch of the client may have announced names without a digest. */
  private final boolean hasUnknownHistory;

  /** Whether the names that are not initial need start offsets in place of first offsets. */
  final boolean needsStartOffsets;

  /** Null for a client of release 0.3.0, which gets every listed name as an initial one. */
  private @Nullable WatchState state;

  private int unlistedCount;
  private boolean hasCaughtUp;

  NameWatch(
      ConnectionWatches owner,
      long id,
      List<byte[]> prefixes,
      boolean needsStartOffsets,
      @Nullable WatchState state) {
    this.owner = owner;
    this.id = id;
    this.prefixes = prefixes;
    this.needsStartOffsets = needsStartOffsets;
    this.state = state;
    hasUnknownHistory = state != null && state.maxStartTimestamp() > 0 && !state.hasCaughtUp();
  }

  static long estimateBytes(int partitionCount, int prefixCount) {
    return (long) PARTITION_WATCH_BYTES * partitionCount * prefixCount;
  }

  /** Starts to watch each current partition that it does not watch yet. */
  void addPartitions() {
    PartitionMap partitions = owner.context.cluster().getPartitions();
    for (int partitionId : partitions.getIds()) {
      if (!partsByPartition.containsKey(partitionId)) {
        List<PartitionWatch> parts =
            prefixes.stream().map(prefix -> new PartitionWatch(this, partitionId, prefix)).toList();
        partsByPartition.put(partitionId, parts);
        unlistedCount += parts.size();
        owner.budget.chargeBytes(estimateBytes(1, parts.size()));
        parts.forEach(owner::queuePoll);
      }
    }
    owner.sendRequests();
  }

  /** Replaces the partition by its children, which are listed from their start. */
  void onPartitionRetired(int partitionId) {
    List<PartitionWatch> parts = partsByPartition.remove(partitionId);
    if (parts != null) {
      owner.context.counters().increment("watch.partition_retired");
      closeParts(parts);
      branches.remove(partitionId);
      addPartitions();
    }
  }

  /**
   * Returns the timestamp whose streams are initial, or -1 if none is any more. It is at most that
   * of the registration, {@code timestamp}. A partition that answers late, as after an outage, is
   * listed at an earlier one, so that the streams created meanwhile start at their first records.
   */
  long selectInitialTimestamp(long timestamp, boolean hasInitialNames) {
    if (state == null) {
      return timestamp;
    } else if (state.hasCaughtUp() || hasInitialNames) {
      return -1;
    } else if (state.maxStartTimestamp() == 0) {
      long nowMicros = Math.max(timestamp, owner.context.cluster().getClusterMicros());
      state = new WatchState(nowMicros + START_MARGIN_MICROS, false, 0);
      sendFrame(0, List.of());
    }
    return Math.min(timestamp, state.maxStartTimestamp());
  }

  /** Called with the branch of each page, before its names are sent. */
  void recordBranch(int partitionId, HistoryBranch branch) {
    HistoryBranch previous = branches.put(partitionId, branch);
    if (state != null && previous != null && !previous.equals(branch)) {
      state =
          new WatchState(
              state.maxStartTimestamp(),
              state.hasCaughtUp(),
              hasCaughtUp ? computeDigest() : state.historyDigest());
      sendFrame(HISTORY_CHANGED_FLAG, List.of());
    }
  }

  void onPartitionListed() {
    if (--unlistedCount > 0) {
      return;
    }
    int flags = hasCaughtUp ? 0 : CAUGHT_UP_FLAG;
    if (state != null) {
      long digest = computeDigest();
      boolean mayHaveChanged =
          state.hasCaughtUp() ? digest != state.historyDigest() : hasUnknownHistory;
      flags |= mayHaveChanged ? HISTORY_CHANGED_FLAG : 0;
      state = new WatchState(state.maxStartTimestamp(), true, digest);
    }
    hasCaughtUp = true;
    if (flags != 0) {
      sendFrame(flags, List.of());
    }
  }

  void sendNames(List<ListEntry> entries, boolean isInitial) {
    if (!entries.isEmpty()) {
      sendFrame(isInitial ? INITIAL_FLAG : 0, entries);
    }
  }

  /** During a split it can lack a range, which only makes the client check its streams again. */
  private long computeDigest() {
    PartitionMap partitions = owner.context.cluster().getPartitions();
    Map<Integer, HistoryBranch> current = new HashMap<>(branches);
    current.keySet().removeIf(partitionId -> !partitions.containsId(partitionId));
    return HistoryBranch.computeClusterDigest(
        owner.context.cluster().getCluster().clusterId(), partitions, current);
  }

  void close() {
    partsByPartition.values().forEach(this::closeParts);
    partsByPartition.clear();
  }

  private void closeParts(List<PartitionWatch> parts) {
    for (PartitionWatch part : parts) {
      unlistedCount -= part.hasListed() ? 0 : 1;
      part.close();
    }
    owner.budget.releaseBytes(estimateBytes(1, parts.size()));
  }

  private void sendFrame(int flags, List<ListEntry> entries) {
    ClientOutput output = owner.output;
    output.sendTimestamp();
    ByteBuf frame = output.beginFrame(FrameType.WATCH_NAMES);
    Wire.writeVarint(frame, id);
    Wire.writeVarint(frame.writeByte(flags), entries.size());
    entries.forEach(entry -> entry.write(frame));
    if (state != null) {
      state.write(frame);
    }
    output.endFrame();
  }
}
