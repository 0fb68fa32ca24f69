package io.tandemlog.server.control.routing;

import static io.tandemlog.server.kernel.ClusterView.NO_NODE;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.RecoveryNumbers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The leader of every group. A route comes only from the leader's own claim, never from a third
 * node, and each claim message lists all that its sender leads, so it also retracts.
 *
 * <p>A lost session clears the node's routes and keeps their terms. Its next claims restore them,
 * and every route that is set is a route reset on all loops.
 */
public final class RouteTable {
  private final int partitionCount;
  private final long[] terms;
  private final int[] leaders;
  private final Consumer<int[]> publisher;

  /**
   * {@code publisher} receives each batch of changes, as triples of group index, leader and history
   * epoch.
   */
  public RouteTable(int partitionCount, Consumer<int[]> publisher) {
    this.partitionCount = partitionCount;
    this.publisher = publisher;
    terms = new long[partitionCount + 1];
    leaders = new int[partitionCount + 1];
  }

  public int getLeader(int groupId) {
    return leaders[ClusterMetadata.getGroupIndex(groupId, partitionCount)];
  }

  /** Returns the highest term in which this node has known a leader of the group. */
  public long getTerm(int groupId) {
    return terms[ClusterMetadata.getGroupIndex(groupId, partitionCount)];
  }

  /** Returns the highest history epoch in which this node has known a leader of any group. */
  public int getHighestEpoch() {
    return RecoveryNumbers.getNumber(Arrays.stream(terms).max().orElseThrow());
  }

  public int countUnrouted() {
    return (int) Arrays.stream(leaders).filter(leaderId -> leaderId == NO_NODE).count();
  }

  /** Records that {@code nodeId} is the active leader of exactly these groups, in these terms. */
  public void applyLeaderTerms(int nodeId, Map<Integer, Long> termsByGroup) {
    IntArrayList changes = new IntArrayList();
    for (int index = 0; index < leaders.length; index++) {
      if (leaders[index] == nodeId
          && !termsByGroup.containsKey(
              index == partitionCount ? MessageTargets.CONTROLLER_GROUP : index)) {
        setRoute(index, NO_NODE, changes);
      }
    }
    termsByGroup.forEach(
        (groupId, term) -> {
          int index = ClusterMetadata.getGroupIndex(groupId, partitionCount);
          if (term > terms[index] || (term == terms[index] && leaders[index] == NO_NODE)) {
            terms[index] = term;
            setRoute(index, nodeId, changes);
          }
        });
    if (!changes.isEmpty()) {
      publisher.accept(changes.toIntArray());
    }
  }

  public void clearRoutesTo(int nodeId) {
    applyLeaderTerms(nodeId, Map.of());
  }

  private void setRoute(int index, int leaderId, IntArrayList changes) {
    leaders[index] = leaderId;
    changes.add(index);
    changes.add(leaderId);
    changes.add(RecoveryNumbers.getNumber(terms[index]));
  }
}
