package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.SplitTable;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.storage.SpaceLedger;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The splits of one loop's replicas. Called on that loop.
 *
 * <p>An entry seals the parent. The sealed group has no active leader, but it keeps electing and
 * replicating, so every replica gets that entry and builds the children from its own tables.
 */
public final class ReplicaSplits {
  private final HostServices host;

  ReplicaSplits(HostServices host) {
    this.host = host;
  }

  /**
   * Builds the children that this node lacks from its replica of the parent, and installs them when
   * that is sealed. Returns whether their tables are ready. The caller repeats the call.
   */
  public boolean prepareChildren(PartitionSplit split) {
    GroupMember parent = findParent(split);
    if (parent == null || (parent.replica.getSplitPoint() == null && !holdSpace(parent, split))) {
      return false;
    }
    boolean isReady = true;
    for (int childId : split.listChildIds()) {
      isReady &=
          buildChild(
              parent,
              new ChildBuilder.Target(
                  childId, split.getChildRange(childId), ChildBuilder.Cause.SPLIT));
    }
    SpaceLedger.Reservation reservation = parent.splitSpace.getReservation();
    if (isReady && reservation != null) {
      reservation.close();
    }
    return isReady;
  }

  /**
   * Returns whether the node needs an index that lists each record once: to free space, or to erase
   * deleted records. Children of unsealed parents are then deleted, and built again later.
   */
  public boolean mustFreeTables() {
    return host.log.isNearlyFull() || host.node.isErasing();
  }

  /**
   * Builds a descendant that has no other replica from the retired parent of {@code split}, whose
   * only voter must be this node. It seals that parent first. The caller repeats the call.
   */
  public void recoverDescendant(PartitionSplit split, int descendantId, HashRange range) {
    GroupMember ancestor = findParent(split);
    if (ancestor != null && ancestor.replica.getSplitPoint() == null) {
      ancestor.replica.sealRetiredGroup(split);
    } else if (ancestor != null) {
      buildChild(
          ancestor, new ChildBuilder.Target(descendantId, range, ChildBuilder.Cause.RECOVERY));
    }
  }

  /** See {@link StateMachine#requestSplit}. */
  public String requestSplit(PartitionSplit split) {
    return requireNonNull(findMember(split.parentId())).replica.requestSplit(split);
  }

  /** Returns the groups, on any loop, that have lost their tables and are not restored yet. */
  public IntList listLostIds() {
    return new IntArrayList(host.node.lostReplicas.getUnrestoredIds());
  }

  /**
   * Takes this loop's next steps to rebuild the children {@code lostIds} from the node's log. See
   * {@link AncestorReplay}. The caller repeats the call.
   */
  public void replayAncestors(SplitTable history, IntList lostIds) {
    host.ancestorReplay.advanceReplay(history, lostIds);
  }

  /** Returns whether the retired partition's replica is getting its entries from the log again. */
  public boolean isReplayingAncestor(int groupId) {
    return host.ancestorReplay.isReplaying(groupId);
  }

  public boolean isSealed(int groupId) {
    GroupMember member = findMember(groupId);
    return member != null && member.replica.getSplitPoint() != null;
  }

  /** Returns the terms of the replica's log, or null if it has no entry. */
  public RaftLog.@Nullable Image findLogImage(int groupId) {
    GroupMember member = findMember(groupId);
    return member == null || member.group.state.raftLog.getLastIndex() == 0
        ? null
        : member.group.state.raftLog.captureImage();
  }

  /** Removes the replica of a retired partition, which must exist. */
  public void removeParent(int parentId) {
    host.counters.increment("split.parent_removed");
    requireNonNull(findMember(parentId)).group.remove();
  }

  /**
   * Removes the replica of a retired partition, if any. It first saves its entries if {@code
   * descendantLog} lacks a committed one. If the terms show none, it waits until {@code
   * recordCheck} returns true. The caller repeats the call.
   */
  public void removeParentAfterComparison(
      int parentId, RaftLog descendantLog, BooleanSupplier recordCheck) {
    GroupMember parent = findMember(parentId);
    if (parent == null || isReplayingAncestor(parentId)) {
      return;
    }
    GroupState state = parent.group.state;
    long sharedIndex = state.raftLog.findSharedIndex(descendantLog, state.commitIndex);
    if (sharedIndex == state.commitIndex || isSealed(parentId)) {
      if (isSealed(parentId) || recordCheck.getAsBoolean()) {
        removeParent(parentId);
      }
    } else if (parent.integrity.isHalted()
        || (parent.replica.isLoaded() && state.appliedIndex > sharedIndex)) {
      // Until then, the difference may consist of the elections of a sealed group.
      // The logs can have forked before sharedIndex, within a term that both sides have used.
      parent.archiveEntries(0, ForkArchiver.Outcome.REBUILD, () -> removeParent(parentId));
    }
  }

  /** Returns the groups whose replica has applied its split. */
  public List<Integer> listSealedIds() {
    return host.groups.values().stream()
        .map(ReplicaGroup::getMember)
        .filter(member -> member != null && member.replica.getSplitPoint() != null)
        .map(member -> member.group.state.groupId)
        .toList();
  }

  /** Returns whether this node has a replica of the group, on any loop, that is not empty. */
  public boolean hasEntries(int groupId) {
    return host.node.populatedGroupIds.contains(groupId);
  }

  /** Returns null unless the parent's replica has tables, and all loops have started. */
  @Nullable GroupMember findParent(PartitionSplit split) {
    GroupMember parent = findMember(split.parentId());
    return parent != null
            && parent.replica.isLoaded()
            && parent.group.state.appliedIndex > 0
            && host.node.getStartedHosts().size() == host.node.getLoopCount()
        ? parent
        : null;
  }

  /** Returns whether the children of an unsealed parent have space, and otherwise deletes them. */
  private boolean holdSpace(GroupMember parent, PartitionSplit split) {
    if (mustFreeTables()
        || parent.childBuilders.values().stream().anyMatch(ChildBuilder::isCancelled)) {
      if (!parent.childBuilders.isEmpty()) {
        host.counters.increment("split.copy_cancelled");
      }
      parent.cancelChildBuilders();
      return false;
    } else if (parent.splitSpace.getReservation() == null) {
      parent.splitSpace.requestReservation(() -> prepareChildren(split));
      return false;
    }
    return true;
  }

  /** Returns whether the child's tables are ready. */
  boolean buildChild(GroupMember parent, ChildBuilder.Target child) {
    if (hasEntries(child.id())) {
      return true;
    } else if (!host.continuity.reserveSlot(child.id())) {
      return false;
    }
    ChildBuilder builder = parent.childBuilders.get(child.id());
    if (builder == null || builder.isCancelled()) {
      List<HostServices> hosts = host.node.getStartedHosts();
      HostServices childHost = hosts.get(MessageTargets.getLoopIndex(child.id(), hosts.size()));
      builder = new ChildBuilder(host, childHost, parent, child);
      parent.childBuilders.put(child.id(), builder);
      builder.start();
    }
    builder.finishIfSealed();
    return builder.isReady();
  }

  @Nullable GroupMember findMember(int groupId) {
    ReplicaGroup group = host.groups.get(groupId);
    return group == null ? null : group.getMember();
  }
}
