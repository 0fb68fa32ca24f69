package io.tandemlog.raft;

import io.tandemlog.raft.RaftMessage.VoteResponse;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The members that hold a possibly committed entry which this member's log lacks, although that log
 * looks at least as up to date. Their votes do not count. Not persistent: they repeat the evidence.
 */
final class ForkTable {
  private final MemberState state;
  private final Map<Integer, EntryDigest> missingEntries = new TreeMap<>();

  ForkTable(MemberState state) {
    this.state = state;
  }

  /** Omits the members whose entries this log has given up, by continuing in a later history. */
  List<Integer> listMemberIds() {
    if (missingEntries.isEmpty()) {
      return List.of();
    }
    return missingEntries.entrySet().stream()
        .filter(
            fork ->
                !Terms.isInLaterHistory(state.log.getLastEntry().term(), fork.getValue().term()))
        .map(Map.Entry::getKey)
        .toList();
  }

  void addFork(int memberId, EntryDigest missingEntry) {
    missingEntries.put(memberId, missingEntry);
  }

  /** Compares this member's log with that of a member which has granted a vote or a pre-vote. */
  void checkVoter(int memberId, VoteResponse grant) {
    RaftLog log = state.log;
    EntryDigest committed = grant.committedEntry();
    EntryDigest last = grant.lastEntry();
    // The voter itself has found the fork if this log no longer has the hash at that index.
    if (log.lacksEntry(committed)
        || (committed.equals(missingEntries.get(memberId)) && !log.containsHash(committed))) {
      addFork(memberId, committed);
    } else if (last.index() > state.commitIndex
        && log.containsEntry(last.index(), last.term())
        && log.lacksEntry(last)) {
      addFork(memberId, last);
    } else {
      missingEntries.remove(memberId);
    }
  }

  /** Forgets the forks whose entries this member has since received. */
  void removeResolvedForks() {
    if (!missingEntries.isEmpty()) {
      missingEntries.values().removeIf(state.log::containsHash);
    }
  }
}
