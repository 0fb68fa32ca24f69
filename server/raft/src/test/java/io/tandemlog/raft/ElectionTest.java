package io.tandemlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.RaftMessage.Heartbeat;
import io.tandemlog.raft.RaftMessage.Resignation;
import io.tandemlog.raft.RaftMessage.VoteRequest;
import io.tandemlog.raft.RaftMessage.VoteResponse;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sections 5.2 and 5.4.1 of the Raft paper, pre-vote, and elections without heartbeats. */
class ElectionTest {
  private final TestGroup group = new TestGroup(1, 3, 3);
  private final TestMember first = group.getMember(1);
  private final TestMember second = group.getMember(2);
  private final TestMember third = group.getMember(3);

  @BeforeEach
  void electFirstLeader() {
    group.runMillis(500);
    assertThat(group.findLeader()).isSameAs(first);
  }

  @Test
  void idleGroupHasNoTimerAndSendsNothing() {
    int deliveredCount = group.deliveredCount;
    group.runMillis(5000);
    assertThat(group.deliveredCount).isEqualTo(deliveredCount);
    assertThat(group.members)
        .allMatch(member -> member.raft.getDeadlineNanos() == Raft.NO_DEADLINE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void preVoteIsGrantedBeforeTheVotersOwnTimeoutOnlyIfTheLeaderIsSuspect(boolean isSuspect) {
    third.suspectId = isSuspect ? 1 : Raft.NO_MEMBER;
    long term = third.raft.getTerm() + 1;
    third.raft.onMessage(2, new VoteRequest(term, true, new EntryId(8, 8), 1));

    assertThat(((VoteResponse) group.packets.iterator().next().message()).isGranted())
        .isEqualTo(isSuspect);
  }

  @Test
  void voteIsGivenOncePerTermAndOnlyAfterTheSync() {
    VoteRequest request = new VoteRequest(9, false, new EntryId(8, 8), 1);
    third.raft.onMessage(1, request);
    assertThat(group.packets).isEmpty();
    third.sync();
    third.restart();
    third.raft.onMessage(2, request);
    third.raft.onMessage(1, request);
    third.sync();
    assertThat(group.packets)
        .extracting(
            packet ->
                packet.destinationId()
                    + " "
                    + packet.message().term()
                    + " "
                    + ((VoteResponse) packet.message()).isGranted())
        .containsExactly("1 9 true", "2 9 false", "1 9 false");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void termWaitsForTheSyncOfAVoteThatItsElectionNeeds(int slowId) {
    TestGroup large = new TestGroup(1, 5, 5);
    large.runMillis(500);
    long term = large.findLeader().raft.getTerm();
    large.stalledDiskIds.add(slowId);
    large.partition(3, 4, 5);

    large.runMillis(5000);
    assertThat(large.getMember(slowId).raft.getTerm()).isEqualTo(term + 1);
    large.stalledDiskIds.clear();
    large.runMillis(10);

    assertThat(large.members.subList(2, 5)).anyMatch(member -> member.raft.isLeader());
  }

  @Test
  void voteForAnEarlierStartOfTheCandidateDoesNotCount() {
    long earlierStartId = third.getReplicaProof().startId();
    third.restart();
    third.raft.onMessage(1, new RaftMessage.TimeoutNow(third.raft.getTerm()));
    third.sync();
    long term = third.raft.getTerm();
    third.raft.onMessage(
        2,
        new VoteResponse(
            term,
            false,
            true,
            EntryLoss.NONE,
            earlierStartId,
            second.getReplicaProof(),
            EntryDigest.NONE,
            EntryDigest.NONE));
    assertThat(third.raft.isLeader()).isFalse();
    third.raft.onMessage(
        2,
        new VoteResponse(
            term,
            false,
            true,
            EntryLoss.NONE,
            third.getReplicaProof().startId(),
            second.getReplicaProof(),
            EntryDigest.NONE,
            EntryDigest.NONE));
    assertThat(third.raft.isLeader()).isTrue();
  }

  @Test
  void syncForAnEarlierTermSendsNothingForTheCurrentOne() {
    long term = third.raft.getTerm();
    third.raft.onMessage(1, new RaftMessage.TimeoutNow(term));
    third.raft.onMessage(1, new RaftMessage.TimeoutNow(term + 1));
    third.sync();
    assertThat(group.packets).extracting(TestGroup.Packet::destinationId).containsExactly(1, 2);
  }

  @Test
  void candidateWithAnOlderLogLoses() {
    group.partition(2);
    first.propose(7);
    group.runMillis(100);
    group.partition(1);
    group.runMillis(100);
    assertThat(group.findLeader()).isSameAs(third);
    assertThat(second.getCommittedValues()).containsExactly(7);
  }

  @Test
  void memberThatWasCutOffDoesNotDisturbTheLeader() {
    long term = first.raft.getTerm();
    group.partition(3);
    group.runMillis(5000);
    group.heal();
    group.runMillis(100);
    assertThat(group.members)
        .allMatch(member -> member.raft.getTerm() == term && member.raft.getLeaderId() == 1);
  }

  @Test
  void leaderWithoutAQuorumStepsDown() {
    group.partition(1);
    group.runMillis(10);
    assertThat(first.raft.isLeader()).isFalse();
  }

  @Test
  void followersCampaignInOrderOfRank() {
    long term = first.raft.getTerm();
    group.partition(1);
    group.runMillis(15);
    assertThat(group.findLeader()).isSameAs(second);
    assertThat(second.raft.getTerm()).isEqualTo(term + 1);
  }

  @Test
  void messageThatAResignationOvertookDoesNotRestoreTrust() {
    long term = first.raft.getTerm();
    second.raft.onMessage(1, new Resignation(term));
    second.raft.onMessage(1, new Heartbeat(term, 0, 0));
    assertThat(second.raft.getLeaderId()).isEqualTo(Raft.NO_MEMBER);
  }

  @Test
  void leaderThatRestartsUnnoticedIsNoLongerTrusted() {
    long term = first.raft.getTerm();
    first.restart();
    group.runMillis(500);
    assertThat(group.findLeader().raft.getTerm()).isGreaterThan(term);
  }

  @Test
  void twoVotersThatLostEverythingElectNoLeader() {
    group.partition(3);
    first.propose(7);
    group.runMillis(100);
    first.reboot(new TestMember.Disk(HardState.INITIAL, List.of()));
    second.reboot(first.disk);
    group.heal();
    group.runMillis(5000);
    assertThat(group.findLeader()).isNull();
  }

  @Test
  void twoOfFourVotersThatLostEverythingElectNoLeader() {
    TestGroup evenGroup = new TestGroup(1, 4, 4);
    evenGroup.runMillis(500);
    TestMember leader = evenGroup.getMember(1);
    evenGroup.dropFilter = packet -> packet.destinationId() > 2;
    assertThat(leader.raft.removeMember(4)).isEqualTo(ChangeResult.STARTED);
    leader.propose(7);
    evenGroup.runMillis(100);
    assertThat(leader.getCommittedValues()).hasSize(1);

    leader.reboot(new TestMember.Disk(HardState.INITIAL, List.of()));
    evenGroup.getMember(2).reboot(leader.disk);
    evenGroup.dropFilter = _ -> false;
    evenGroup.partition(3, 4);
    evenGroup.heal();
    evenGroup.runMillis(5000);
    assertThat(evenGroup.findLeader()).isNull();
  }

  @Test
  void memberThatDiscardedItsLogVotesAsIfItHadIt() {
    group.partition(3);
    first.propose(7);
    group.runMillis(100);
    second.discardLog();
    group.partition(1);
    group.runMillis(5000);
    assertThat(group.findLeader()).isNull();
    group.heal();
    group.runMillis(2000);
    assertThat(group.members).allMatch(member -> member.getCommittedValues().equals(List.of(7)));
  }
}
