package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.ChangeResult;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.Raft;
import io.tandemlog.raft.RaftMessage;
import io.tandemlog.raft.RaftMessage.LeaderQuery;
import io.tandemlog.raft.RaftMessage.Resignation;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.wire.AppliedQuery;
import io.tandemlog.server.replication.wire.AppliedReport;
import io.tandemlog.server.replication.wire.RaftEnvelope;
import io.tandemlog.server.replication.wire.RepairReply;
import io.tandemlog.server.replication.wire.RepairRequest;
import io.tandemlog.server.replication.wire.SnapshotChunk;
import io.tandemlog.server.replication.wire.SnapshotReply;
import io.tandemlog.storage.SharedLog;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one loop. Every method is called on the loop that owns the group. Only these
 * methods create a replica; a message never does.
 */
public final class ReplicationHost {
  private final HostServices host;
  private final CheckpointRounds rounds;
  private final Int2ObjectOpenHashMap<ReplicaGroup> groupsById;

  /** The new groups whose first entry waits for capacity in the log. */
  private final Set<Integer> pendingGroupIds = new HashSet<>();

  ReplicationHost(HostServices host, CheckpointRounds rounds, Collection<GroupState> recovered) {
    this.host = host;
    this.rounds = rounds;
    groupsById = host.groupsById;
    host.messenger.register(RaftEnvelope.TYPE, this::onRaftMessage);
    host.messenger.register(SnapshotChunk.TYPE, this::onSnapshotChunk);
    host.messenger.register(SnapshotReply.TYPE, this::onSnapshotReply);
    host.messenger.register(RepairRequest.TYPE, this::onRepairRequest);
    host.messenger.register(RepairReply.TYPE, this::onRepairReply);
    host.messenger.register(RepairRequest.HINT, this::onRepairHint);
    host.messenger.register(AppliedQuery.TYPE, this::onAppliedQuery);
    host.messenger.register(AppliedReport.TYPE, this::onAppliedReport);
    PeerListener listener = new PeerListener();
    host.messenger.addListener(listener);
    host.cluster.addListener(listener);
    host.continuity.addWithdrawalListener(
        () -> host.loop.execute(() -> forEachMember(GroupMember::withdrawProof)));
    for (GroupState state : recovered) {
      host.addGroup(state).open();
    }
  }

  /**
   * Creates a new group's replica, unless this node has or ever had one.
   *
   * @param voterIds the same on every node of the group; the first is the preferred leader
   */
  public void createGroup(int groupId, int[] voterIds) {
    Configuration configuration = Configuration.ofVoters(voterIds);
    if (!groupsById.containsKey(groupId) && pendingGroupIds.add(groupId)) {
      bootstrapGroup(groupId, configuration);
    }
  }

  /**
   * Creates an empty replica that waits for its leader, unless there is a replica. Returns false if
   * the continuity memory has no room for it.
   */
  public boolean createLearner(int groupId) {
    if (!hasReplica(groupId) && host.continuity.reserveSlot(groupId)) {
      host.getOrAddGroup(groupId).reset();
    }
    return hasReplica(groupId);
  }

  /**
   * Removes the replica, if any, and its stored state. Call it once the group has committed a
   * configuration without this node. A crash before the next sync brings the replica back.
   */
  public void removeReplica(int groupId) {
    pendingGroupIds.remove(groupId);
    if (findMember(groupId) != null) {
      groupsById.get(groupId).remove();
    }
  }

  public ChangeResult addLearner(int groupId, int nodeId) {
    return requestChange(groupId, raft -> raft.addLearner(nodeId));
  }

  public ChangeResult promoteLearner(int groupId, int nodeId) {
    return requestChange(groupId, raft -> raft.promoteLearner(nodeId));
  }

  /** Removes a voter or learner. A leader that removes itself resigns once that is committed. */
  public ChangeResult removeMember(int groupId, int nodeId) {
    return requestChange(groupId, raft -> raft.removeMember(nodeId));
  }

  /** Hands leadership to a voter, or to the most advanced live voter if {@code nodeId} is 0. */
  public ChangeResult transferLeadership(int groupId, int nodeId) {
    return requestChange(groupId, raft -> raft.transferLeadership(nodeId));
  }

  /** Makes the group elect a leader, in which the other voters campaign first. */
  public void resignLeadership(int groupId) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      member.raft.resign();
      member.scheduleUpdate();
    }
  }

  /**
   * Restarts the group from this replica alone, in the new term {@code term}. A halted replica
   * first drops the entries that it could not apply. The caller repeats the request until it has an
   * effect.
   */
  public void restartAsOnlyVoter(int groupId, long term) {
    GroupMember member = findMember(groupId);
    if (member != null && member.integrity.isHalted()) {
      member.failureHandler.restartGroup(term);
    } else if (member != null) {
      member.restartAsOnlyVoter(term);
    }
  }

  /**
   * Saves a running replica's entries after {@code lastKeptEntry}, and empties it. Does nothing if
   * it has no such entry, or has left {@code term}.
   */
  public void discardReplica(int groupId, long term, EntryId lastKeptEntry) {
    GroupMember member = findMember(groupId);
    if (member != null
        && !member.integrity.isHalted()
        && member.raft.getTerm() == term
        && member.group.state.raftLog.getLastEntry().compareTo(lastKeptEntry) > 0) {
      member.requestRebuild(lastKeptEntry.index());
    }
  }

  /** See {@link Raft#enterHigherTerm}. */
  public void enterHigherTerm(int groupId, long term) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      member.raft.enterHigherTerm(term);
      member.scheduleUpdate();
    }
  }

  /** See {@link Raft#trustDisk}. Does nothing if the replica has a leader or proof. */
  public void trustDisk(int groupId) {
    GroupMember member = findMember(groupId);
    if (member != null && member.raft.getLeaderId() == Raft.NO_MEMBER && !member.raft.hasProof()) {
      member.raft.trustDisk(member.getNextHistoryTerm());
      member.scheduleUpdate();
    }
  }

  /**
   * See {@link Raft#selectOwnBranch}. Does nothing if the replica has a leader or has left {@code
   * term}.
   */
  public void selectBranch(int groupId, long term) {
    GroupMember member = findMember(groupId);
    if (member != null
        && member.raft.getLeaderId() == Raft.NO_MEMBER
        && member.raft.getTerm() == term) {
      member.raft.selectOwnBranch(member.getNextHistoryTerm());
      member.scheduleUpdate();
    }
  }

  /** See {@link ExportDamage#acceptDamage}. */
  public void acceptDamage(int groupId) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      member.exportDamage.acceptDamage();
    }
  }

  /** See {@link MachineFailureHandler#countCopies}. */
  public void discardHaltedReplica(int groupId) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      member.failureHandler.countCopies();
    }
  }

  /** See {@link EntryRepair#acceptLoss}. */
  public void acceptLoss(int groupId) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      member.group.repair.acceptLoss();
    }
  }

  /** See {@link Replica#confirmLeadership}. Does nothing unless this node is the active leader. */
  public void confirmLeadership(int groupId, Runnable callback) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      member.replica.confirmLeadership(callback);
    }
  }

  /** Returns the replica's last committed entry, or {@link EntryDigest#NONE} without a replica. */
  public EntryDigest getCommittedEntry(int groupId) {
    GroupMember member = findMember(groupId);
    return member == null
        ? EntryDigest.NONE
        : member.group.state.raftLog.getDigest(member.raft.getCommitIndex());
  }

  /**
   * Passes on the hash of the committed entry at {@code index}, or {@link
   * EntryDigest#UNKNOWN_HASH}.
   */
  public void readCommittedHash(int groupId, long index, LongConsumer consumer) {
    GroupMember member = findMember(groupId);
    if (member == null) {
      consumer.accept(EntryDigest.UNKNOWN_HASH);
    } else {
      member.group.repairResponder.readCommittedHash(index, consumer);
    }
  }

  /** See {@link Raft#checkFormerMember}. Called on the group's confirmed leader. */
  public boolean checkFormerMember(
      int groupId, int nodeId, EntryDigest committedEntry, long storedHash) {
    GroupMember member = findMember(groupId);
    return member != null && member.raft.checkFormerMember(nodeId, committedEntry, storedHash);
  }

  public boolean hasReplica(int groupId) {
    ReplicaGroup group = groupsById.get(groupId);
    return (group != null && group.hasReplica()) || pendingGroupIds.contains(groupId);
  }

  public ReplicaRecords getRecords() {
    return new ReplicaRecords(host);
  }

  public ReplicaSplits getSplits() {
    return new ReplicaSplits(host);
  }

  public @Nullable ReplicaStatus getStatus(int groupId) {
    GroupMember member = findMember(groupId);
    return member == null ? null : member.getStatus();
  }

  /** Returns the status of every replica, in order of group id. */
  public List<ReplicaStatus> getStatuses() {
    List<ReplicaStatus> statuses = new ArrayList<>();
    forEachMember(member -> statuses.add(member.getStatus()));
    return statuses;
  }

  /** Starts a node-wide checkpoint round, and runs {@code onDurable} on this loop after it. */
  public void checkpointNode(Runnable onDurable) {
    rounds.requestFullRound(host.loop, onDurable);
  }

  private void bootstrapGroup(int groupId, Configuration configuration) {
    if (!pendingGroupIds.contains(groupId)) {
      return;
    }
    ByteBuf record =
        GroupWriter.encodeInternalEntry(groupId, EntryDigest.NONE, 1, 1, configuration);
    long position = host.log.append(record);
    if (position == SharedLog.BUFFER_FULL) {
      host.logSync.runWhenCapacityAvailable(() -> bootstrapGroup(groupId, configuration));
      return;
    }
    host.logSync.requestSync();
    pendingGroupIds.remove(groupId);
    GroupState state = new GroupState(groupId, host.budget);
    state.replayRecord(position, record);
    host.continuity.onGroupCreated(groupId);
    host.addGroup(state).open();
  }

  private @Nullable GroupMember findMember(int groupId) {
    ReplicaGroup group = groupsById.get(groupId);
    return group == null ? null : group.getMember();
  }

  private void forEachMember(Consumer<GroupMember> action) {
    for (ReplicaGroup group : host.groups.values()) {
      GroupMember member = group.getMember();
      if (member != null) {
        action.accept(member);
      }
    }
  }

  private ChangeResult requestChange(int groupId, Function<Raft, ChangeResult> change) {
    GroupMember member = findMember(groupId);
    if (member == null) {
      return ChangeResult.NOT_LEADER;
    } else if (member.replica.isSealed()) {
      // The children have the members of the split point, which the placement must keep naming.
      return ChangeResult.BUSY;
    }
    member.scheduleUpdate();
    return change.apply(member.raft);
  }

  private void onRaftMessage(int sourceNodeId, int groupId, RaftEnvelope envelope) {
    envelope.checkGroup(groupId);
    if (host.cluster.isRetired(sourceNodeId)) {
      // Nodes that were declared lost could otherwise elect a leader of the old history.
      return;
    }
    RaftMessage message = envelope.message();
    if (findMember(groupId) != null) {
      groupsById.get(groupId).onMessage(sourceNodeId, message, envelope.entries());
    } else if (message instanceof LeaderQuery) {
      host.send(sourceNodeId, groupId, new Resignation(message.term()));
    }
  }

  private void onSnapshotChunk(int sourceNodeId, int groupId, SnapshotChunk chunk) {
    if (findMember(groupId) != null && !host.cluster.isRetired(sourceNodeId)) {
      groupsById.get(groupId).onSnapshotChunk(sourceNodeId, chunk);
    }
  }

  private void onSnapshotReply(int sourceNodeId, int groupId, SnapshotReply reply) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      member.onSnapshotReply(sourceNodeId, reply);
    }
  }

  private void onRepairRequest(int sourceNodeId, int groupId, RepairRequest request) {
    if (findMember(groupId) != null) {
      groupsById.get(groupId).repairResponder.onRequest(sourceNodeId, request);
    } else {
      RepairReply.ofNoReplica(request.missingEntry()).send(host.messenger, sourceNodeId, groupId);
    }
  }

  private void onRepairReply(int sourceNodeId, int groupId, RepairReply reply) {
    if (findMember(groupId) != null && !host.cluster.isRetired(sourceNodeId)) {
      groupsById.get(groupId).payloadFetcher.onReply(reply);
      groupsById.get(groupId).repair.onReply(sourceNodeId, reply);
    }
  }

  private void onRepairHint(int sourceNodeId, int groupId, EntryId unreadableEntry) {
    if (findMember(groupId) != null && !host.cluster.isRetired(sourceNodeId)) {
      groupsById.get(groupId).repair.onHint(sourceNodeId, unreadableEntry);
    }
  }

  private void onAppliedQuery(int sourceNodeId, int groupId, AppliedQuery query) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      member.failureHandler.onQuery(sourceNodeId, query);
    }
  }

  private void onAppliedReport(int sourceNodeId, int groupId, AppliedReport report) {
    GroupMember member = findMember(groupId);
    if (member != null && !host.cluster.isRetired(sourceNodeId)) {
      member.failureHandler.onReport(sourceNodeId, report);
    }
  }

  private final class PeerListener implements Messenger.Listener, ClusterView.Listener {
    @Override
    public void onPeerReset(int nodeId) {
      forEachMember(member -> member.onPeerReset(nodeId));
    }

    @Override
    public void onDrained(int nodeId, Lane lane) {
      forEachMember(
          member -> {
            if (member.raft.isLeader()) {
              member.scheduleUpdate();
            }
          });
    }

    @Override
    public void onPartitionsRetired(IntList retiredIds) {
      forEachMember(
          member -> {
            if (member.replica.isActiveLeader()
                && retiredIds.contains(member.group.state.groupId)) {
              member.raft.resign();
              member.replica.update();
            }
            member.scheduleUpdate();
          });
    }

    @Override
    public void onPeerLivenessChanged(int nodeId) {
      forEachMember(
          member -> {
            member.raft.onLivenessChanged(nodeId);
            member.scheduleUpdate();
          });
    }
  }
}
