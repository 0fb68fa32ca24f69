package io.tandemlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded runs on a network worse than the real one: it reorders, repeats and loses any packet.
 * Safety is checked after every step, and progress once the faults stop.
 */
class RandomizedRaftTest {
  private static final int SEED_COUNT = Integer.getInteger("raft.seedCount", 200);
  private static final int STEP_COUNT = 6000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupStaysSafeAndRecovers(boolean hasDiskFaults) {
    long committedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        committedCount += runSeed(seed, hasDiskFaults);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
    }
    assertThat(committedCount)
        .as("entries committed during faults")
        .isGreaterThan(10L * SEED_COUNT);
  }

  private static int runSeed(int seed, boolean hasDiskFaults) {
    TestGroup group = new TestGroup(seed, 2 + seed % 4, 5);
    List<TestMember.Disk> backups = new ArrayList<>();
    for (int step = 1; step <= STEP_COUNT; step++) {
      if (hasDiskFaults && group.random.nextInt(200) == 0) {
        injectDiskFault(group, backups);
      }
      takeStep(group, step, hasDiskFaults ? 2 : 1);
      group.checkSafety();
    }
    int committedCount = group.committedEntries.size();
    group.heal();
    for (TestMember member : group.members) {
      member.isStorageFull = false;
      member.raft.onStorageReady();
    }
    group.runMillis(5000);
    TestMember leader = group.findLeader();
    assertThat(leader.propose(-1)).isTrue();
    group.runMillis(100);
    assertThat(leader.getCommittedValues()).endsWith(-1);
    for (Progress follower : leader.raft.getFollowers()) {
      assertThat(group.getMember(follower.getMemberId()).getCommittedValues())
          .isEqualTo(leader.getCommittedValues());
    }
    return committedCount;
  }

  /**
   * Any member reboots. Only member 1 loses state, so that is never a majority of two or more
   * voters.
   */
  private static void injectDiskFault(TestGroup group, List<TestMember.Disk> backups) {
    backups.add(group.getMember(1).disk);
    int choice = group.random.nextInt(3);
    TestMember member =
        group.getMember(choice == 0 ? 1 + group.random.nextInt(group.members.size()) : 1);
    switch (choice) {
      case 0 -> member.reboot(member.disk);
      case 1 -> member.reboot(backups.get(group.random.nextInt(backups.size())));
      default -> {
        group.swapWithCopy(1);
        group.members.forEach(peer -> group.getMember(1).raft.onLivenessChanged(peer.id));
      }
    }
    group.members.forEach(peer -> group.resetSession(member.id, peer.id));
  }

  static void takeStep(TestGroup group, int step, int minVoterCount) {
    RandomGenerator random = group.random;
    TestMember member = group.getMember(1 + random.nextInt(group.members.size()));
    int otherId = 1 + random.nextInt(group.members.size());
    int choice = random.nextInt(1000);
    if (choice < 600) {
      transmitPacket(group);
    } else if (choice < 800) {
      member.sync();
      member.log.compact(member.raft.getCommitIndex(), Integer.MAX_VALUE);
    } else if (choice < 900) {
      group.nowNanos += random.nextLong(20 * TestGroup.MILLISECOND);
      member.raft.onTimer();
    } else if (choice < 930) {
      member.propose(step);
    } else if (choice < 945) {
      member.isStorageFull = random.nextInt(10) == 0;
      member.raft.onStorageReady();
    } else if (choice < 960) {
      member.raft.addLearner(otherId);
    } else if (choice < 980) {
      member.raft.promoteLearner(otherId);
    } else if (choice < 988) {
      Configuration configuration = member.log.getConfiguration();
      if (!configuration.isVoter(otherId) || configuration.voters().size() > minVoterCount) {
        member.raft.removeMember(otherId);
      }
    } else if (choice < 993) {
      member.raft.transferLeadership(otherId);
    } else if (choice < 996) {
      group.restartMember(member);
    } else if (choice < 998) {
      group.partition(member.id, otherId);
    } else {
      group.heal();
    }
    member.flush();
  }

  private static void transmitPacket(TestGroup group) {
    if (group.packets.isEmpty()) {
      return;
    }
    RandomGenerator random = group.random;
    TestGroup.Packet packet =
        group.packets.remove(random.nextInt(10) == 0 ? random.nextInt(group.packets.size()) : 0);
    int faultPercentile = random.nextInt(100);
    if (faultPercentile == 0) {
      group.resetSession(packet.sourceId(), packet.destinationId());
      return;
    }
    if (faultPercentile < 4) {
      group.packets.add(packet);
    }
    group.deliver(packet);
  }
}
