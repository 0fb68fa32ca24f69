package io.tandemlog.raft;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Members, the packets between them, and the safety properties of the Raft paper's figure 3. */
final class TestGroup {
  static final long MILLISECOND = 1_000_000;
  static final long NEW_HISTORY_TERM = 1L << Integer.SIZE;

  record Packet(int sourceId, int destinationId, RaftMessage message, TestMember.Entry entry) {}

  final RandomGenerator random;
  final List<TestMember> members = new ArrayList<>();
  final List<Packet> packets = new ArrayList<>();
  final Set<Integer> stalledDiskIds = new HashSet<>();
  final List<TestMember.Entry> committedEntries = new ArrayList<>();
  Predicate<Packet> dropFilter = _ -> false;
  long nowNanos;
  int deliveredCount;
  long startCount;
  boolean isForkExpected;
  boolean isSafetyChecked = true;

  /** The term whose leader has been reverted, and so lacks committed entries until it stops. */
  long revertedTerm;

  private final Map<Integer, TestMember> unreachableCopies = new HashMap<>();
  private final Set<Integer> minorityIds = new HashSet<>();
  private final Map<Long, Integer> leadersByTerm = new HashMap<>();

  /** For each committed entry, the term of the first member that knew it was committed. */
  private final List<Long> commitTerms = new ArrayList<>();

  /** Creates members 1 to {@code memberCount}. Those after the voters start empty. */
  TestGroup(long seed, int voterCount, int memberCount) {
    random = new SplittableRandom(seed);
    Configuration configuration =
        Configuration.ofVoters(IntStream.rangeClosed(1, voterCount).toArray());
    for (int id = 1; id <= memberCount; id++) {
      members.add(new TestMember(this, id, configuration));
    }
  }

  TestMember getMember(int id) {
    return members.get(id - 1);
  }

  /** Returns the leader of the highest term, or null. */
  TestMember findLeader() {
    return members.stream()
        .filter(member -> member.raft.isLeader())
        .max(Comparator.comparingLong(member -> member.raft.getTerm()))
        .orElse(null);
  }

  boolean isConnected(int firstId, int secondId) {
    return minorityIds.contains(firstId) == minorityIds.contains(secondId);
  }

  /** Cuts these members off from the others, and ends any earlier partition. */
  void partition(Integer... memberIds) {
    Set<Integer> previousIds = Set.copyOf(minorityIds);
    minorityIds.clear();
    minorityIds.addAll(List.of(memberIds));
    for (TestMember member : members) {
      for (TestMember peer : members) {
        if ((previousIds.contains(member.id) == previousIds.contains(peer.id))
            != isConnected(member.id, peer.id)) {
          member.raft.onPeerReset(peer.id);
          member.raft.onLivenessChanged(peer.id);
        }
      }
    }
  }

  void heal() {
    partition();
  }

  void restartMember(TestMember member) {
    member.restart();
    members.forEach(peer -> resetSession(member.id, peer.id));
  }

  /**
   * Suspends the member, and gives its address to its other copy, which is created on first use.
   */
  void swapWithCopy(int id) {
    TestMember copy = unreachableCopies.put(id, getMember(id));
    if (copy == null) {
      copy = new TestMember(this, id, Configuration.EMPTY);
      copy.reboot(getMember(id).disk);
    }
    members.set(id - 1, copy);
  }

  void resetSession(int firstId, int secondId) {
    if (firstId != secondId) {
      getMember(firstId).raft.onPeerReset(secondId);
      getMember(secondId).raft.onPeerReset(firstId);
    }
  }

  void deliver(Packet packet) {
    if (isConnected(packet.sourceId(), packet.destinationId()) && !dropFilter.test(packet)) {
      deliveredCount++;
      getMember(packet.destinationId()).receive(packet);
    }
  }

  /** Runs with a network and disks that take one millisecond each. */
  void runMillis(int millis) {
    for (int i = 0; i < millis; i++) {
      nowNanos += MILLISECOND;
      List<Packet> arrived = List.copyOf(packets);
      packets.clear();
      arrived.forEach(this::deliver);
      for (TestMember member : members) {
        if (!stalledDiskIds.contains(member.id)) {
          member.sync();
        }
        if (member.raft.getDeadlineNanos() <= nowNanos) {
          member.raft.onTimer();
        }
        member.flush();
      }
      checkSafety();
    }
  }

  void checkSafety() {
    if (!isSafetyChecked) {
      return;
    }
    for (TestMember member : members) {
      long term = member.raft.getTerm();
      for (int i = 0; i < member.raft.getCommitIndex(); i++) {
        if (i == committedEntries.size()) {
          committedEntries.add(member.entries.get(i));
          commitTerms.add(term);
        }
        requireCommittedEntry(member, i, "state machine safety");
      }
      if (member.raft.isLeader() && term != revertedTerm) {
        if (leadersByTerm.computeIfAbsent(term, _ -> member.id) != member.id) {
          throw new AssertionError("election safety: term " + term + " has two leaders");
        }
        for (int i = 0; i < committedEntries.size() && commitTerms.get(i) <= term; i++) {
          requireCommittedEntry(member, i, "leader completeness");
        }
      }
    }
  }

  private void requireCommittedEntry(TestMember member, int offset, String property) {
    if (offset >= member.entries.size()
        || !member.entries.get(offset).equals(committedEntries.get(offset))) {
      throw new AssertionError(
          property + ": member " + member.id + " lacks committed entry " + (offset + 1));
    }
  }
}
