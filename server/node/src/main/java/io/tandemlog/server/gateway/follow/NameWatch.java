package io.tandemlog.server.gateway.follow;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.ClientOutput;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.ListMessages.ListEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.List;

/** Sends a client the names of all streams with a prefix, later ones included, at least once. */
final class NameWatch {
  private static final int LISTED_FLAG = 1;
  private static final int CAUGHT_UP_FLAG = 2;

  /** The estimated heap memory of a {@link PartitionWatch}, and of its leader's registration. */
  private static final int PARTITION_WATCH_BYTES = 1024;

  final ConnectionWatches owner;
  private final long id;

  /** Disjoint prefixes that cover the names which the client's token may read. */
  private final List<byte[]> prefixes;

  private final Int2ObjectLinkedOpenHashMap<List<PartitionWatch>> partsByPartition =
      new Int2ObjectLinkedOpenHashMap<>();
  private int unlistedCount;
  private boolean hasCaughtUp;

  NameWatch(ConnectionWatches owner, long id, List<byte[]> prefixes) {
    this.owner = owner;
    this.id = id;
    this.prefixes = prefixes;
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
      addPartitions();
    }
  }

  void onPartitionListed() {
    if (--unlistedCount == 0 && !hasCaughtUp) {
      hasCaughtUp = true;
      sendFrame(CAUGHT_UP_FLAG, List.of());
    }
  }

  void sendNames(List<ListEntry> entries, boolean isListed) {
    if (!entries.isEmpty()) {
      sendFrame(isListed ? LISTED_FLAG : 0, entries);
    }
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
    output.endFrame();
  }
}
