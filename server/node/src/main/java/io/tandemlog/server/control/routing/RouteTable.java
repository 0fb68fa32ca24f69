package io.tandemlog.server.control.routing;

import static io.tandemlog.server.kernel.ClusterView.NO_NODE;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.kernel.RecoveryNumbers;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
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
  private final Int2LongOpenHashMap terms = new Int2LongOpenHashMap();

  /** By group id. A group without a route has no entry. */
  private final Int2IntOpenHashMap leaders = new Int2IntOpenHashMap();

  /** The inverse of {@link #leaders}. */
  private final Int2ObjectOpenHashMap<IntSortedSet> groupIdsByLeader =
      new Int2ObjectOpenHashMap<>();

  private final Consumer<int[]> publisher;

  /**
   * {@code publisher} receives each batch of changes, as triples of group id, leader and history
   * epoch.
   */
  public RouteTable(Consumer<int[]> publisher) {

    this.publisher = publisher;
    leaders.defaultReturnValue(NO_NODE);
  }

  public int getLeader(int groupId) {
    return leaders.get(groupId);
  }

  /** Returns the highest term in which this node has known a leader of the group. */
  public long getTerm(int groupId) {
    return terms.get(groupId);
  }

  /** Returns the highest history epoch in which this node has known a leader of any group. */
  public int getHighestEpoch() {
    return RecoveryNumbers.getNumber(terms.values().longStream().max().orElse(0));
  }

  /** Returns the number of groups of {@code metadata} that have no route. */
  public int countUnrouted(ClusterMetadata metadata) {
    return (int)
        metadata.placements().stream()
            .filter(placement -> !leaders.containsKey(placement.groupId()))
            .count();
  }

  /** Records that {@code nodeId} is the active leader of exactly these groups, in these terms. */
  public void applyLeaderTerms(int nodeId, Map<Integer, Long> termsByGroup) {
    IntArrayList changes = new IntArrayList();
    for (int groupId : getLedGroupIds(nodeId).toIntArray()) {
      if (!termsByGroup.containsKey(groupId)) {
        setRoute(groupId, NO_NODE, changes);
      }
    }
    termsByGroup.forEach(
        (groupId, term) -> {
          long knownTerm = getTerm(groupId);
          if (term > knownTerm || (term == knownTerm && getLeader(groupId) == NO_NODE)) {
            terms.put(groupId.intValue(), term.longValue());
            setRoute(groupId, nodeId, changes);
          }
        });
    if (!changes.isEmpty()) {
      publisher.accept(changes.toIntArray());
    }
  }

  public void clearRoutesTo(int nodeId) {
    applyLeaderTerms(nodeId, Map.of());
  }

  private IntSortedSet getLedGroupIds(int nodeId) {
    return groupIdsByLeader.computeIfAbsent(nodeId, _ -> new IntAVLTreeSet());
  }

  private void setRoute(int groupId, int leaderId, IntArrayList changes) {
    int previousLeaderId = leaders.remove(groupId);
    if (previousLeaderId != NO_NODE) {
      getLedGroupIds(previousLeaderId).remove(groupId);
    }
    if (leaderId != NO_NODE) {
      leaders.put(groupId, leaderId);
      getLedGroupIds(leaderId).add(groupId);
    }
    changes.add(groupId);
    changes.add(leaderId);
    changes.add(RecoveryNumbers.getNumber(terms.get(groupId)));
  }
}
