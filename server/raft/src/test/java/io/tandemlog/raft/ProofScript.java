package io.tandemlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.RaftMessage.Append;
import io.tandemlog.raft.RaftMessage.VoteRequest;
import io.tandemlog.raft.TestGroup.Packet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Runs steps of the form {@code COMMAND [ARGUMENT] MEMBERS}, where A is member 1 and the first
 * leader. A fault hits all MEMBERS. Otherwise the first of them acts, and only they communicate. No
 * timer runs unless a step needs it.
 */
final class ProofScript {
  final TestGroup group;
  private final Map<TestMember, TestMember.Disk> backups = new HashMap<>();
  private final List<Packet> heldPackets = new ArrayList<>();
  private Predicate<Packet> holdFilter = _ -> false;
  private int stalledId;
  private int lastValue;

  ProofScript(int voterCount, String steps) {
    group = new TestGroup(1, voterCount, voterCount + 1);
    for (String step :
        ("elect " + "ABCDE".substring(0, voterCount) + "; " + steps).split("; ", -1)) {
      String[] words = step.split(" ", -1);
      List<TestMember> members = parseMembers(words[words.length - 1]);
      runStep(words[0], words[1], members);
      exchangePackets(members);
    }
  }

  /** Returns whether these members alone commit, confirm a read and all end with proof. */
  boolean isServedBy(String names) {
    List<TestMember> members = parseMembers(names);
    group.partition(members.stream().map(member -> member.id).toArray(Integer[]::new));
    members.forEach(first -> members.forEach(second -> group.resetSession(first.id, second.id)));
    group.runMillis(10_000);
    TestMember leader =
        members.stream().filter(member -> member.raft.isLeader()).findAny().orElse(null);
    if (leader == null) {
      return false;
    }
    assertThat(leader.propose(++lastValue)).isTrue();
    long round = leader.raft.requestReadRound();
    group.runMillis(100);
    assertThat(leader.getCommittedValues()).endsWith(lastValue);
    assertThat(leader.raft.getConfirmedReadRound()).isEqualTo(round);
    assertThat(members)
        .filteredOn(member -> leader.log.getConfiguration().isMember(member.id))
        .allMatch(member -> member.raft.hasProof());
    return true;
  }

  private List<TestMember> parseMembers(String names) {
    return names.chars().mapToObj(name -> group.getMember(name - 'A' + 1)).toList();
  }

  private void runStep(String command, String argument, List<TestMember> members) {
    TestMember actor = members.getFirst();
    switch (command) {
      case "save" -> members.forEach(member -> backups.put(member, member.disk));
      case "restart" -> members.forEach(TestMember::restart);
      case "reboot" -> members.forEach(member -> member.reboot(member.disk));
      case "restore" -> members.forEach(member -> member.reboot(backups.put(member, member.disk)));
      case "damage" -> members.forEach(member -> member.reboot(member.previousDisk));
      case "report" -> members.forEach(member -> member.diskLoss = EntryLoss.valueOf(argument));
      case "allow-loss" -> group.isSafetyChecked = false;
      case "lose" -> members.forEach(TestMember::loseLog);
      case "accept" -> actor.raft.giveUpLostEntries(actor.raft.getTerm() + 1);
      case "swap" -> group.swapWithCopy(actor.id);
      case "trust" -> actor.raft.trustDisk(TestGroup.NEW_HISTORY_TERM);
      case "stall" -> stalledId = actor.id;
      case "hold" ->
          holdFilter =
              packet ->
                  packet.sourceId() == actor.id
                      && packet.destinationId() == members.getLast().id
                      && (argument.equals("append")
                          ? packet.message() instanceof Append
                          : packet.message() instanceof VoteRequest request
                              && !request.isPreVote());
      case "release" -> {
        holdFilter = _ -> false;
        group.packets.addAll(heldPackets);
      }
      case "elect" -> runCampaign(actor, members);
      default -> {
        if (actor.raft.isLeader()) {
          runLeaderStep(command, argument, members);
        }
      }
    }
  }

  private void runCampaign(TestMember candidate, List<TestMember> members) {
    for (TestMember member : members) {
      member.raft.resign();
      group.members.forEach(peer -> member.raft.onPeerReset(peer.id));
    }
    exchangePackets(members);
    // The first pre-vote may only reveal a later term.
    for (int i = 0;
        i < 2 && !candidate.raft.isLeader() && candidate.raft.getRole() != Role.CANDIDATE;
        i++) {
      group.nowNanos += 3000 * TestGroup.MILLISECOND;
      candidate.raft.onTimer();
      exchangePackets(members);
    }
  }

  private void runLeaderStep(String command, String argument, List<TestMember> members) {
    Raft leader = members.getFirst().raft;
    int targetId = parseMembers(argument).getFirst().id;
    switch (command) {
      case "send" -> {}
      case "write" -> members.getFirst().propose(++lastValue);
      case "read" -> {
        int committedCount = group.committedEntries.size();
        long round = leader.requestReadRound();
        exchangePackets(members);
        if (leader.isLeader() && leader.getConfirmedReadRound() >= round) {
          assertThat(leader.getCommitIndex())
              .as("a confirmed read")
              .isGreaterThanOrEqualTo(committedCount);
        }
      }
      case "transfer" ->
          members.getFirst().send(targetId, new RaftMessage.TimeoutNow(leader.getTerm()));
      case "join" -> {
        ChangeResult result = leader.addLearner(targetId);
        assertThat(result == ChangeResult.UNCHANGED ? leader.promoteLearner(targetId) : result)
            .isEqualTo(ChangeResult.STARTED);
      }
      case "leave" -> assertThat(leader.removeMember(targetId)).isEqualTo(ChangeResult.STARTED);
      default -> throw new IllegalArgumentException("unknown command " + command);
    }
    leader.getFollowers().stream()
        .filter(follower -> members.contains(group.getMember(follower.getMemberId())))
        .forEach(leader::probeFollower);
  }

  private void exchangePackets(List<TestMember> members) {
    for (int i = 0; i < 50; i++) {
      for (TestMember member : members) {
        member.sync();
        member.flush();
      }
      List<Packet> packets = List.copyOf(group.packets);
      group.packets.clear();
      for (Packet packet : packets) {
        if (holdFilter.test(packet)) {
          heldPackets.add(packet);
        } else if (members.contains(group.getMember(packet.sourceId()))
            && members.contains(group.getMember(packet.destinationId()))
            && (packet.destinationId() != stalledId || packet.entry() == null)) {
          group.deliver(packet);
          group.checkSafety();
        }
      }
    }
  }
}
