package io.tandemlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Member 1 is reverted to a snapshot of its running process, which a group with the same seed
 * supplies.
 */
class RevertedMemberTest {
  private static final List<Integer> COMMITTED_VALUES = List.of(1, 2, 3, 4, 5);

  private final TestGroup group = startGroup();
  private final TestMember reverted = startGroup().getMember(1);

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 9})
  void revertedLeaderCommitsNothingAtIndexesThatItHasUsed(int proposalCount) {
    commitValuesAndRevertLeader();
    proposeOtherValues(proposalCount);

    assertAllMembersConverge();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 9})
  void nextLeaderReplacesForkedEntriesOfTheSameTerm(int proposalCount) {
    commitValuesAndRevertLeader();
    proposeOtherValues(proposalCount);
    group.partition(1);
    group.runMillis(1000);
    group.members.forEach(
        member -> member.log.compact(member.raft.getCommitIndex(), Integer.MAX_VALUE));
    group.heal();

    assertAllMembersConverge();
  }

  @Test
  void longerForkedLogWinsNoElection() {
    commitValuesAndRevertLeader();
    group.dropFilter = _ -> true;
    proposeOtherValues(9);
    group.runMillis(5);
    reverted.raft.resign();
    group.dropFilter = _ -> false;
    reverted.raft.onMessage(2, new RaftMessage.TimeoutNow(reverted.raft.getTerm()));

    assertAllMembersConverge();
  }

  @Test
  void revertedLeaderConfirmsNoRead() {
    commitValuesAndRevertLeader();
    reverted.raft.requestReadRound();
    group.runMillis(5);

    assertThat(reverted.raft.isLeader()).isFalse();
  }

  /**
   * Other faults can hide the rollback until both sides have committed, and an operator then
   * chooses.
   */
  @Test
  void membersEndWithOneLogAfterARevertAmongRandomFaults() {
    for (int seed = 0; seed < Integer.getInteger("raft.seedCount", 200); seed++) {
      TestGroup faulty = runRandomSteps(new TestGroup(seed, 3, 3), 1500);
      runRandomSteps(faulty, 100 << (seed % 4));
      revertMember(faulty, runRandomSteps(new TestGroup(seed, 3, 3), 1500).getMember(1));
      for (TestMember peer : faulty.members) {
        faulty.resetSession(1, peer.id);
        faulty.getMember(1).raft.onLivenessChanged(peer.id);
      }
      runRandomSteps(faulty, 1500);
      faulty.isSafetyChecked = false;
      faulty.heal();
      for (TestMember member : faulty.members) {
        member.isStorageFull = false;
        member.raft.onStorageReady();
      }
      faulty.runMillis(10_000);
      if (faulty.findLeader() == null) {
        TestMember latest =
            faulty.members.stream()
                .max(Comparator.comparing(member -> member.log.getLastEntry()))
                .orElseThrow();
        assertThat(latest.raft.getVoterState().forkedMemberIds()).as("seed %d", seed).isNotEmpty();
        latest.raft.selectOwnBranch(TestGroup.NEW_HISTORY_TERM);
        faulty.runMillis(10_000);
      }
      TestMember leader = faulty.findLeader();
      assertThat(leader).as("seed %d", seed).isNotNull();
      for (Progress follower : leader.raft.getFollowers()) {
        assertThat(faulty.getMember(follower.getMemberId()).entries)
            .as("seed %d", seed)
            .isEqualTo(leader.entries);
      }
    }
  }

  private static TestGroup runRandomSteps(TestGroup target, int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      RandomizedRaftTest.takeStep(target, 1 + target.random.nextInt(1_000_000), 2);
    }
    return target;
  }

  private static TestGroup startGroup() {
    TestGroup started = new TestGroup(1, 3, 3);
    started.runMillis(1000);
    return started;
  }

  private static void revertMember(TestGroup target, TestMember snapshot) {
    target.isForkExpected = true;
    target.revertedTerm = snapshot.raft.getTerm();
    snapshot.group = target;
    target.members.set(0, snapshot);
  }

  /** The followers notice nothing, so they still follow the term of the snapshot. */
  private void commitValuesAndRevertLeader() {
    COMMITTED_VALUES.forEach(group.getMember(1)::propose);
    group.runMillis(100);
    revertMember(group, reverted);
  }

  private void proposeOtherValues(int count) {
    IntStream.rangeClosed(1, count).forEach(value -> assertThat(reverted.propose(-value)).isTrue());
  }

  private void assertAllMembersConverge() {
    group.runMillis(5000);
    assertThat(group.members)
        .allSatisfy(member -> assertThat(member.getCommittedValues()).isEqualTo(COMMITTED_VALUES))
        .allMatch(member -> member.raft.hasProof());
  }
}
