package io.tandemlog.simulator.cluster;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.raft.VoterState;
import io.tandemlog.simulator.cluster.LogContents.LogRecord;
import io.tandemlog.simulator.cluster.ReplicaStatuses.Member;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides from the replicas and their disks whether a group without a leader is right to wait. */
public final class LeaderlessGroup {
  private final int groupId;
  private final List<Member> members;

  LeaderlessGroup(int groupId, List<Member> members) {
    this.groupId = groupId;
    this.members = members;
  }

  public int getGroupId() {
    return groupId;
  }

  /** Returns the configuration in the most recent log. */
  public Configuration getConfiguration() {
    return Collections.max(
            members, Comparator.comparing(member -> member.status().voterState().lastEntry()))
        .status()
        .configuration();
  }

  /**
   * Returns whether an injected fault has destroyed an entry of which no replica has a copy, while
   * no majority can prove that it never had that entry. A rollback may have done so if another
   * member cannot tell whether it has lost its last write.
   */
  public boolean hasLostPossibleCommit() {
    return !hasProvenQuorum()
        && members.stream()
            .filter(member -> member.node().getDisk().getStorage().hasInjectedLoss())
            .anyMatch(member -> lacksEntryWithoutCopy(member) || isOldBesideSkippedDamage(member));
  }

  private boolean isOldBesideSkippedDamage(Member member) {
    return member.status().voterState().diskLoss().isDiskOld()
        && members.stream()
            .anyMatch(other -> other.status().voterState().diskLoss() == EntryLoss.SKIPPED_DAMAGE);
  }

  /** Returns whether a majority has complete logs and proof, and so needs no other voter. */
  public boolean hasProvenQuorum() {
    return getConfiguration().hasQuorum(this::hasCompleteLogAndProof);
  }

  private boolean hasCompleteLogAndProof(int nodeId) {
    return members.stream()
        .filter(member -> member.nodeId() == nodeId)
        .map(Member::status)
        .anyMatch(status -> status.hasProof() && status.voterState().isLogComplete());
  }

  private boolean lacksEntryWithoutCopy(Member member) {
    VoterState voter = member.status().voterState();
    if (voter.lastKnownEntry().equals(EntryId.NONE)) {
      return voter.hasLostEntries(); // Nothing shows which entries it had.
    }
    if (!(member.status().lacksEntries() || voter.hasLostEntries())
        || isReachedByCompleteLog(voter.lastKnownEntry())) {
      return false;
    }
    Map<EntryId, LogRecord> copies = readIntactEntries();
    EntryId id = voter.lastKnownEntry();
    while (id.index() > member.status().commitIndex()) {
      LogRecord copy = copies.get(id);
      if (copy == null) {
        return true;
      }
      id = id.index() == 1 ? EntryId.NONE : copy.getPreviousEntryId();
    }
    return false;
  }

  private boolean isReachedByCompleteLog(EntryId id) {
    return members.stream()
        .map(member -> member.status().voterState())
        .anyMatch(voter -> voter.isLogComplete() && voter.lastEntry().compareTo(id) >= 0);
  }

  /** The records beyond the log of a replica that has lost its tables are no longer part of it. */
  private Map<EntryId, LogRecord> readIntactEntries() {
    Map<EntryId, LogRecord> entries = new HashMap<>();
    for (Member member : members) {
      VoterState voter = member.status().voterState();
      long maxIndex = voter.hasLostEntries() ? voter.lastEntry().index() : Long.MAX_VALUE;
      for (LogRecord record : LogContents.read(member.node().getDisk().getStorage()).records()) {
        if (record.isEntry() && record.getGroupId() == groupId && record.getIndex() <= maxIndex) {
          entries.put(record.getEntryId(), record);
        }
      }
    }
    return entries;
  }
}
