package io.tandemlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Chapter 4 and section 3.10 of the Raft thesis. Member 4 starts outside the group. */
class MembershipTest {
  private final TestGroup group = new TestGroup(1, 3, 4);
  private final TestMember leader = group.getMember(1);

  @BeforeEach
  void electFirstLeader() {
    group.runMillis(500);
  }

  @Test
  void learnerIsPromotedOnlyOnceItHasCaughtUp() {
    group.stalledDiskIds.add(4);
    assertThat(leader.raft.addLearner(4)).isEqualTo(ChangeResult.STARTED);
    group.runMillis(100);
    assertThat(leader.raft.promoteLearner(4)).isEqualTo(ChangeResult.NOT_CAUGHT_UP);
    group.stalledDiskIds.clear();
    group.runMillis(100);
    assertThat(leader.raft.promoteLearner(4)).isEqualTo(ChangeResult.STARTED);
    group.runMillis(100);
    assertThat(leader.raft.promoteLearner(4)).isEqualTo(ChangeResult.UNCHANGED);
  }

  @Test
  void memberThatIsAddedAgainInOneTermGetsProofAgain() {
    leader.raft.addLearner(4);
    group.runMillis(100);
    assertThat(leader.raft.removeMember(4)).isEqualTo(ChangeResult.STARTED);
    group.runMillis(100);
    leader.raft.addLearner(4);
    group.runMillis(100);
    assertThat(leader.raft.promoteLearner(4)).isEqualTo(ChangeResult.STARTED);
  }

  @Test
  void learnerDoesNotCountTowardsACommit() {
    leader.raft.addLearner(4);
    group.runMillis(100);
    group.stalledDiskIds.addAll(List.of(2, 3));
    leader.propose(7);
    group.runMillis(100);
    assertThat(group.getMember(4).entries).isEqualTo(leader.entries);
    assertThat(leader.getCommittedValues()).isEmpty();
  }

  @Test
  void changeWaitsForThePreviousOne() {
    assertThat(leader.raft.removeMember(3)).isEqualTo(ChangeResult.STARTED);
    assertThat(leader.raft.removeMember(2)).isEqualTo(ChangeResult.BUSY);
  }

  @Test
  void changeWaitsForAnEntryOfTheLeadersTermToCommit() {
    group.dropFilter = packet -> packet.entry() != null;
    group.partition(1);
    group.runMillis(100);
    assertThat(group.findLeader().raft.removeMember(1)).isEqualTo(ChangeResult.BUSY);
  }

  @Test
  void removalThatWouldLeaveNoLiveQuorumIsRefused() {
    group.partition(3);
    assertThat(leader.raft.removeMember(2)).isEqualTo(ChangeResult.NOT_CAUGHT_UP);
  }

  @Test
  void leaderThatRemovesItselfResigns() {
    leader.raft.removeMember(1);
    group.runMillis(500);
    assertThat(leader.raft.isLeader()).isFalse();
    assertThat(group.findLeader().id).isEqualTo(2);
  }

  @Test
  void memberWithTheOnlyCopyOfItsOwnRemovalCanStillBeElected() {
    leader.raft.removeMember(3);
    group.runMillis(100);
    group.dropFilter = packet -> packet.entry() != null;
    leader.raft.removeMember(1);
    group.runMillis(10);
    group.restartMember(leader);
    group.dropFilter = _ -> false;
    group.runMillis(2000);
    assertThat(group.findLeader().id).isEqualTo(2);
    assertThat(group.committedEntries)
        .extracting(TestMember.Entry::configuration)
        .contains(new Configuration(List.of(2), List.of(3, 1)));
  }

  @Test
  void transferRefusesProposalsAndLosesNoEntry() {
    leader.propose(7);
    assertThat(leader.raft.transferLeadership(3)).isEqualTo(ChangeResult.STARTED);
    assertThat(leader.propose(8)).isFalse();
    group.runMillis(20);
    assertThat(group.findLeader().id).isEqualTo(3);
    assertThat(group.findLeader().getCommittedValues()).containsExactly(7);
  }

  @Test
  void transferToASilentMemberTimesOut() {
    group.dropFilter = packet -> packet.destinationId() == 3;
    leader.raft.transferLeadership(3);
    group.runMillis(1000);
    assertThat(leader.propose(7)).isTrue();
  }
}
