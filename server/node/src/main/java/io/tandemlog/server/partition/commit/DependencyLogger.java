package io.tandemlog.server.partition.commit;

import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.messages.operation.VoteMessage;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Rows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Logs a leader's dependencies on other partitions, no later than the rows that rely on them. */
final class DependencyLogger {
  /**
   * A coordinator tells each participant of the others' entries, at a cost that is quadratic. With
   * more participants, it commits its own dependencies on them before it votes.
   */
  static final int MAX_FORWARDED_COUNT = 32;

  private final PeerWatermarks peers;
  private final BitSet unloggedIds = new BitSet();

  DependencyLogger(PeerWatermarks peers) {
    this.peers = peers;
  }

  /** Notes that later rows may rely on all that this loop has heard from the partition. */
  void addDependency(int partitionId) {
    unloggedIds.set(partitionId);
  }

  void addDependencies(VoteMessage message) {
    for (Dependency dependency : message.dependencies()) {
      if (peers.recordEntry(dependency)) {
        addDependency(dependency.partitionId());
      }
    }
  }

  /** Returns the dependencies of a vote that may combine {@code votes}. */
  List<Dependency> listDependencies(PartitionState state, PeerVotes votes) {
    Dependency own =
        new Dependency(
            state.getPartitionId(),
            state.getTimelines().id(),
            state.getLastEntryIndex(),
            !state.getTimelines().isVerified());
    if (votes.getCount() <= 1 || votes.getCount() > MAX_FORWARDED_COUNT) {
      return List.of(own);
    }
    List<Dependency> dependencies = new ArrayList<>(List.of(own));
    for (int i = 0; i < votes.getCount(); i++) {
      dependencies.add(peers.getLatestEntry(votes.getPartition(i)));
    }
    return dependencies;
  }

  /** Adds to the entry that is about to be sealed. */
  void writeRows(ArrayWriter rows) {
    for (int id = unloggedIds.nextSetBit(0); id >= 0; id = unloggedIds.nextSetBit(id + 1)) {
      Rows.writeDependency(rows, peers.getLatestEntry(id));
    }
    unloggedIds.clear();
  }
}
