package io.tandemlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.RaftMessage.AppendAccepted;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sections 5.3 and 5.4.2 of the Raft paper, durability, and reads. */
class LogReplicationTest {
  private final TestGroup group = new TestGroup(1, 3, 3);
  private final TestMember leader = group.getMember(1);
  private final TestMember follower = group.getMember(2);

  @BeforeEach
  void electFirstLeader() {
    group.runMillis(500);
  }

  @Test
  void entryCommitsOnlyOnceAMajorityHasSyncedIt() {
    group.stalledDiskIds.addAll(List.of(1, 2));
    leader.propose(7);
    group.runMillis(100);
    assertThat(leader.getCommittedValues()).isEmpty();
    group.stalledDiskIds.remove(2);
    group.runMillis(100);
    assertThat(group.members).allMatch(member -> member.getCommittedValues().equals(List.of(7)));
  }

  @Test
  void oneAcknowledgementCoversAllTheAppendsOfASync() {
    group.stalledDiskIds.add(2);
    List.of(7, 8, 9).forEach(leader::propose);
    group.runMillis(10);
    group.packets.clear();
    follower.sync();
    follower.flush();
    assertThat(group.packets)
        .singleElement()
        .matches(
            packet ->
                packet.message() instanceof AppendAccepted accepted
                    && accepted.matchEntry().index() == leader.entries.size());
  }

  @Test
  void pendingSyncDoesNotCommitAnEntryThatWasRemovedAsDamaged() {
    group.stalledDiskIds.add(1);
    leader.propose(7);
    group.runMillis(100);
    EntryId damagedEntry = leader.log.getLastEntry();
    leader.log.removeFrom(damagedEntry.index());
    leader.entries.removeLast();
    leader.raft.onLogRewritten(damagedEntry.index() - 1, damagedEntry);
    leader.sync();
    assertThat(leader.raft.getCommitIndex()).isEqualTo(damagedEntry.index() - 1);
  }

  @Test
  void conflictingEntriesAreReplaced() {
    group.partition(1);
    List.of(1, 2, 3).forEach(leader::propose);
    group.runMillis(100);
    group.findLeader().propose(9);
    group.heal();
    group.runMillis(100);
    assertThat(leader.entries).isEqualTo(follower.entries);
    assertThat(leader.getCommittedValues()).containsExactly(9);
  }

  @Test
  void entryOfAnEarlierTermIsNotCommittedByCountingReplicas() {
    group.dropFilter = packet -> packet.entry() != null;
    leader.propose(7);
    group.runMillis(10);
    long oldTerm = leader.raft.getTerm();
    group.dropFilter = packet -> packet.entry() != null && packet.entry().term() > oldTerm;
    group.restartMember(leader);
    group.partition(3);
    group.runMillis(1000);
    group.resetSession(1, 2);
    group.runMillis(1000);
    assertThat(follower.entries.getLast().value()).isEqualTo(7);
    assertThat(leader.getCommittedValues()).isEmpty();
    group.dropFilter = _ -> false;
    group.resetSession(1, 2);
    group.runMillis(1000);
    assertThat(leader.getCommittedValues()).containsExactly(7);
  }

  @Test
  void followerAsksAgainForWhatItsFullStorageDropped() {
    follower.isStorageFull = true;
    List.of(7, 8).forEach(leader::propose);
    group.runMillis(100);
    follower.isStorageFull = false;
    follower.raft.onStorageReady();
    group.runMillis(10);
    assertThat(follower.getCommittedValues()).containsExactly(7, 8);
  }

  @Test
  void readsShareARoundButNotOneThatWasAlreadySent() {
    long round = leader.raft.requestReadRound();
    assertThat(leader.raft.requestReadRound()).isEqualTo(round);
    leader.flush();
    assertThat(leader.raft.requestReadRound()).isEqualTo(round + 1);
    group.runMillis(10);
    assertThat(leader.raft.getConfirmedReadRound()).isEqualTo(round + 1);
  }

  @Test
  void readIsNotConfirmedWithoutAMajority() {
    group.dropFilter = _ -> true;
    long round = leader.raft.requestReadRound();
    group.runMillis(1000);
    assertThat(leader.raft.getConfirmedReadRound()).isLessThan(round);
  }
}
