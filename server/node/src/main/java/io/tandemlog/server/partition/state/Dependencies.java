package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.operation.Dependency;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * The latest entry of each other partition on which a partition's rows rely. If no partition lacks
 * such an entry after a restore, every transaction is whole or can still be resolved.
 */
public final class Dependencies {
  private final Int2LongOpenHashMap entryIndexes = new Int2LongOpenHashMap();

  /** Omits the first timeline. */
  private final Int2LongOpenHashMap timelineIds = new Int2LongOpenHashMap();

  /** Returns a dependency whose entry index is 0 if there is none. */
  public Dependency getDependency(int partitionId) {
    return new Dependency(partitionId, timelineIds.get(partitionId), entryIndexes.get(partitionId));
  }

  void addDependency(Dependency dependency) {
    int partitionId = dependency.partitionId();
    long timelineId = timelineIds.get(partitionId);
    if (dependency.isAfter(timelineId, entryIndexes.get(partitionId))) {
      entryIndexes.put(partitionId, dependency.entryIndex());
      if (dependency.timelineId() != timelineId) {
        timelineIds.put(partitionId, dependency.timelineId());
      }
    }
  }

  void clearDependencies() {
    entryIndexes.clear();
    timelineIds.clear();
  }

  void read(ByteBuf input) {
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      addDependency(Dependency.read(input));
    }
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, entryIndexes.size());
    entryIndexes.keySet().intStream().sorted().forEach(id -> getDependency(id).write(output));
  }
}
