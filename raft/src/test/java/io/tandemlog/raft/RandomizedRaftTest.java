package io.tandemlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Seeded runs on a network worse than the real one: it reorders, repeats and loses any packet.
 * Safety is checked after every step, and progress once the faults stop.
 */
class RandomizedRaftTest {
  private static final int SEED_COUNT = Integer.getInteger("raft.seedCount", 200);
  private static final int STEP_COUNT = 6000;

  @Test
  void groupStaysSafeAndRecovers() {
    long committedCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        committedCount += runSeed(seed);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
    }
    assertThat(committedCount)
        .as("entries committed during faults")
        .isGreaterThan(10L * SEED_COUNT);
  }

  private static int runSeed(int seed) {
    TestGroup group = new TestGroup(seed, 2 + seed % 4, 5);
    for (int step = 1; step <= STEP_COUNT; step++) {
      takeStep(group, step);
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

  private static void takeStep(TestGroup group, int step) {
    RandomGenerator random = group.random;
    TestMember member = group.getMember(1 + random.nextInt(group.members.size()));
    int otherId = 1 + random.nextInt(group.members.size());
    int choice = random.nextInt(1000);
    if (choice < 600) {
      transmitPacket(group);
    } else if (choice < 800) {
      member.sync();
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
      member.raft.removeMember(otherId);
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
    int fate = random.nextInt(100);
    if (fate == 0) {
      group.resetSession(packet.sourceId(), packet.destinationId());
      return;
    }
    if (fate < 4) {
      group.packets.add(packet);
    }
    group.deliver(packet);
  }
}
