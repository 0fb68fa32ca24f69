package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionSplit;
import java.util.List;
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
    GroupMember parent = findMember(split.parentId());
    List<HostServices> hosts = host.node.getStartedHosts();
    if (parent == null
        || !parent.replica.isLoaded()
        || parent.group.state.appliedIndex == 0
        || hosts.size() < host.node.getLoopCount()) {
      return false;
    }
    boolean isReady = true;
    for (int childId : split.listChildIds()) {
      if (hasEntries(childId)) {
        continue;
      }
      ChildBuilder builder = parent.childBuilders.get(childId);
      if (builder == null || builder.isCancelled()) {
        builder =
            new ChildBuilder(
                host,
                hosts.get(MessageTargets.getLoopIndex(childId, hosts.size())),
                parent,
                split,
                childId);
        parent.childBuilders.put(childId, builder);
        builder.start();
      }
      builder.finishIfSealed();
      isReady &= builder.isReady();
    }
    return isReady;
  }

  /** See {@link StateMachine#requestSplit}. */
  public String requestSplit(PartitionSplit split) {
    return requireNonNull(findMember(split.parentId())).replica.requestSplit(split);
  }

  /** Returns whether this node has a replica of the group, on any loop, that is not empty. */
  public boolean hasEntries(int groupId) {
    return host.node.populatedGroupIds.contains(groupId);
  }

  private @Nullable GroupMember findMember(int groupId) {
    ReplicaGroup group = host.groups.get(groupId);
    return group == null ? null : group.getMember();
  }
}
