package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.raft.Raft;
import io.tandemlog.raft.RaftLog.ConfigurationEntry;
import io.tandemlog.raft.RaftMessage.LeaderQuery;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.state.DetachedEntries;
import io.tandemlog.server.replication.state.EntryLinker;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.wire.RaftEnvelope;
import io.tandemlog.server.replication.wire.RepairReply;
import io.tandemlog.server.replication.wire.RepairRequest;
import io.tandemlog.storage.SharedLog;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the entries that a group's {@link DetachedEntries} lack, from any replica and without a
 * leader. Meanwhile the replica does not campaign, and votes for no log that ends before its
 * detached entries.
 */
final class EntryRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(EntryRepair.class);
  private static final long RETRY_NANOS = 250_000_000;
  private static final EntryId UNBOUNDED = new EntryId(Long.MAX_VALUE, Long.MAX_VALUE);

  private final HostServices host;
  private final ReplicaGroup group;
  private final GroupState state;

  /** The members, and the senders of messages, because damage may hide the configuration. */
  private final Set<Integer> peerIds = new TreeSet<>();

  /** The log end of each other replica that cannot supply {@link #missingEntry}. */
  private final Map<Integer, LogEnd> logEnds = new HashMap<>();

  private ConfigurationEntry latestConfiguration;
  private EntryId missingEntry = EntryId.NONE;
  private boolean isRetryScheduled;
  private boolean isLossAccepted;

  private record LogEnd(EntryId lastKnownEntry, EntryId proof) {}

  EntryRepair(HostServices host, ReplicaGroup group) {
    this.host = host;
    this.group = group;
    this.state = group.state;
    this.latestConfiguration = state.getLatestConfiguration();
  }

  /** Starts to fetch for the running member, if entries are detached. */
  void start() {
    if (!state.detached.isEmpty()) {
      host.counters.increment("replication.entries_detached");
      LOGGER.warn(
          "Group {} lacks damaged entries after entry {}, and asks its other replicas for them",
          state.groupId,
          state.raftLog.getLastIndex());
      missingEntry = EntryId.NONE;
      isLossAccepted = false;
      latestConfiguration = state.getLatestConfiguration();
      peerIds.addAll(latestConfiguration.configuration().getMembers());
      peerIds.addAll(state.detached.listMembers());
      onLogRewritten();
      scheduleRetry(0);
    }
  }

  /** Repairs the unapplied entry at {@code index}, unless it is no longer at {@code position}. */
  void onEntryDamaged(long index, long position) {
    host.loop.deferWork(
        () -> {
          if (index > state.appliedIndex
              && index <= state.raftLog.getLastIndex()
              && state.entries.locations.getPosition(index) == position) {
            peerIds.addAll(state.raftLog.getConfiguration().getMembers());
            EntryLinker.removeDamagedEntry(state, index);
            start();
          }
        });
  }

  /** Fetches the committed entry {@code id}, which the leader {@code leaderId} cannot read. */
  void onHint(int leaderId, EntryId id) {
    if (state.detached.isEmpty() && id.compareTo(state.raftLog.getLastEntry()) > 0) {
      state.detached.raiseRequiredEntry(id, id.index());
      peerIds.add(leaderId);
      start();
    }
  }

  void notePeer(int nodeId) {
    if (!state.detached.isEmpty()) {
      peerIds.add(nodeId);
    }
  }

  /** Gives up the damaged entries that no replica can supply, even if they were committed. */
  void acceptLoss() {
    Raft raft = requireNonNull(group.getMember()).raft;
    if (!state.detached.isEmpty()) {
      isLossAccepted = true;
    } else if (raft.getVoterState().hasLostEntries() && raft.getLeaderId() == Raft.NO_MEMBER) {
      LOGGER.warn(
          "Group {} gives up the entries of its lost tables, up to {}",
          state.groupId,
          state.getLastKnownEntry());
      startNewHistory();
    } else if (raft.getVoterState().diskLoss() != EntryLoss.NONE
        && raft.getLeaderId() == Raft.NO_MEMBER) {
      LOGGER.warn(
          "Group {} gives up any entries that this disk has lost after {}",
          state.groupId,
          state.getLastKnownEntry());
      startNewHistory();
    }
  }

  void onReply(int nodeId, RepairReply reply) {
    if (DetachedEntryTransfer.appendEntries(host, group, reply.entries())) {
      onLogRewritten();
    }
    if (!updateMissingEntry() || !reply.missingEntry().equals(missingEntry)) {
      return;
    }
    if (reply.configuration().index() > latestConfiguration.index()) {
      latestConfiguration = reply.configuration();
      peerIds.addAll(latestConfiguration.configuration().getMembers());
    }
    boolean hasMissingEntry =
        reply.entries().isReadable()
            && state.detached.isMissingEntry(
                RaftEnvelope.readEntry(reply.entries().duplicate()), state.raftLog);
    // A leader sends a snapshot instead, and may still count this replica's acknowledgements.
    if (hasMissingEntry || reply.hasLeader()) {
      logEnds.remove(nodeId);
    } else {
      logEnds.put(nodeId, new LogEnd(reply.lastKnownEntry(), reply.proof()));
      DetachedEntryTransfer.sendEntries(host, group, nodeId, reply.lastKnownEntry());
    }
    if (hasMissingEntry && storeEntries(reply.entries())) {
      requestMissingEntry();
    }
  }

  private void scheduleRetry(long delayNanos) {
    if (isRetryScheduled) {
      return;
    }
    isRetryScheduled = true;
    host.loop.schedule(
        delayNanos,
        () -> {
          isRetryScheduled = false;
          if (updateMissingEntry()) {
            giveUpUncommittedEntries();
            requestMissingEntry();
            scheduleRetry(RETRY_NANOS);
          }
        });
  }

  /** Ends the repair if no entry is missing, and returns whether one is. */
  private boolean updateMissingEntry() {
    if (state.detached.isEmpty()) {
      return false;
    }
    if (EntryLinker.attachEntries(state)) {
      LOGGER.info(
          "The log of group {} is complete up to entry {}",
          state.groupId,
          state.raftLog.getLastIndex());
      onLogRewritten();
      peerIds.clear();
      return false;
    }
    EntryId base = state.detached.findChainBase(state.detached.getRequiredEntry(), state.raftLog);
    if (!base.equals(missingEntry)) {
      missingEntry = base;
      logEnds.clear();
    }
    return true;
  }

  private void requestMissingEntry() {
    if (updateMissingEntry()) {
      long presentIndex =
          Math.max(
              state.detached.findEntryBelow(missingEntry).index(), state.raftLog.getLastIndex());
      RepairRequest request =
          new RepairRequest(missingEntry, Math.min(presentIndex + 1, missingEntry.index()));
      listPeers().forEach(peerId -> request.send(host.messenger, peerId, state.groupId));
    }
  }

  /** Stores the entries as long as each is the predecessor of the last. Returns whether any was. */
  private boolean storeEntries(ByteBuf entries) {
    EntryId expectedId = missingEntry;
    while (entries.isReadable()) {
      ByteBuf record = entries.readSlice(Wire.readLength(entries));
      EntryRecord entry = EntryRecord.parse(record);
      long position =
          entry.getId().equals(expectedId) ? group.writer.append(record) : SharedLog.BUFFER_FULL;
      if (position == SharedLog.BUFFER_FULL) {
        break;
      }
      host.counters.increment("replication.entry_repaired");
      expectedId = EntryLinker.addDetachedEntry(state, position, record.readableBytes(), entry);
    }
    return !expectedId.equals(missingEntry);
  }

  /**
   * Once no member can supply the missing entry, gives up those after it that cannot have been
   * committed. If the missing entry itself may be committed, the group keeps waiting.
   */
  private void giveUpUncommittedEntries() {
    Configuration members = latestConfiguration.configuration();
    if (members.voters().isEmpty()
        || requireNonNull(group.getMember()).raft.getLeaderId() != Raft.NO_MEMBER
        || !logEnds.keySet().containsAll(listPeers())) {
      return;
    }
    EntryId requiredEntry = state.detached.getRequiredEntry();
    EntryId belowMissing = state.detached.findEntryBelow(missingEntry);
    EntryId lastNeeded = Collections.max(List.of(belowMissing, findLastPossibleCommit(members)));
    boolean mayBeCommitted =
        lastNeeded.compareTo(requiredEntry) >= 0
            || lastNeeded.index() < state.detached.getKnownCommitIndex();
    if (!mayBeCommitted || isLossAccepted) {
      EntryId lastKept = mayBeCommitted ? belowMissing : lastNeeded;
      LOGGER.warn(
          "No replica of group {} has {}, so this one gives up its entries from {} (exclusive) to {}",
          state.groupId,
          missingEntry,
          lastKept,
          requiredEntry);
      host.counters.increment("replication.detached_entries_dropped");
      state.detached.lowerRequiredEntry(lastKept);
      onLogRewritten();
      if (mayBeCommitted) {
        startNewHistory();
      }
    }
  }

  /**
   * Offsets may be used again, so follows must end, as after any recovery with data loss. Without
   * proof, this replica cannot help to elect a log that lacks entries which another replica has.
   */
  private void startNewHistory() {
    host.counters.increment("replication.loss_accepted");
    GroupMember member = requireNonNull(group.getMember());
    member.withdrawProof();
    member.raft.giveUpLostEntries(member.getNextHistoryTerm());
  }

  private EntryId findLastPossibleCommit(Configuration members) {
    return members.getMembers().stream()
        .map(memberId -> findLastPossibleEntry(members, memberId))
        .filter(
            entry ->
                members.canHaveCommitted(
                    memberId -> findLastPossibleEntry(members, memberId).compareTo(entry) >= 0))
        .max(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** Only a reply with proof bounds what a member has acknowledged. */
  private EntryId findLastPossibleEntry(Configuration members, int memberId) {
    LogEnd end = logEnds.get(memberId);
    return end != null && members.acceptsProof(memberId, end.proof())
        ? end.lastKnownEntry()
        : UNBOUNDED;
  }

  void onLogRewritten() {
    GroupMember member = requireNonNull(group.getMember());
    member.raft.onLogRewritten(state.commitIndex, state.detached.getRequiredEntry());
    member.scheduleUpdate();
    host.markDirty(state);
    // An idle leader would not notice that this follower's log has changed.
    listPeers()
        .forEach(
            peerId -> host.send(peerId, state.groupId, new LeaderQuery(state.hardState.term())));
  }

  private List<Integer> listPeers() {
    return peerIds.stream()
        .filter(id -> id != host.cluster.getLocalNodeId() && !host.cluster.isRetired(id))
        .toList();
  }
}
