package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.Role;
import io.tandemlog.server.replication.api.RebuildState;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.api.ReplicaStatus.Follower;
import io.tandemlog.server.replication.api.RestartPoint;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** The leader starts at index 10,000, and appends 100 entries a second. */
class SaturationDetectorTest {
  private static final long NOT_DETECTED = -1;

  @Test
  void followerWithConstantLagIsSaturatedAfterHalfTheTimeout() {
    assertThat(findDetectionSecond(second -> new Follower(2, 9000 + 100 * second, false)))
        .isEqualTo(45);
  }

  @Test
  void stuckFollowerIsNotSaturated() {
    assertThat(findDetectionSecond(second -> new Follower(2, second == 0 ? 0 : 9000, false)))
        .isEqualTo(NOT_DETECTED);
  }

  @Test
  void starvedFollowerIsNotSaturated() {
    assertThat(findDetectionSecond(second -> new Follower(2, 9000 + 49 * second, false)))
        .isEqualTo(NOT_DETECTED);
  }

  @Test
  void followerThatIsNotCaughtUpWithoutLagIsNotSaturated() {
    assertThat(findDetectionSecond(second -> new Follower(2, 9999 + 100 * second, false)))
        .isEqualTo(NOT_DETECTED);
  }

  @Test
  void catchingUpRestartsTheInterval() {
    assertThat(findDetectionSecond(second -> new Follower(2, 9000 + 100 * second, second == 30)))
        .isEqualTo(76);
  }

  @Test
  void followerWithConstantApplyLagIsSaturatedAfterHalfTheTimeout() {
    assertThat(findApplyLagDetectionSecond(second -> 9700 + 100 * second)).isEqualTo(45);
  }

  @Test
  void followerThatAppliesNothingIsNotSaturated() {
    assertThat(findApplyLagDetectionSecond(second -> 9700)).isEqualTo(NOT_DETECTED);
  }

  @Test
  void followerThatAppliesUnderHalfTheRateIsNotSaturated() {
    assertThat(findApplyLagDetectionSecond(second -> 9700 + 49 * second)).isEqualTo(NOT_DETECTED);
  }

  @Test
  void replicaThatIsNotCaughtUpWithoutApplyLagIsNotSaturated() {
    assertThat(findApplyLagDetectionSecond(second -> 9999 + 100 * second)).isEqualTo(NOT_DETECTED);
  }

  /** The follower applies every entry that it has stored. */
  private static long findDetectionSecond(LongFunction<Follower> followerAtSecond) {
    return findDetectionSecond(
        followerAtSecond,
        second ->
            createStatus(
                Role.FOLLOWER, followerAtSecond.apply(second).matchIndex(), true, List.of()));
  }

  /** The follower has stored every entry, but reports that it is not caught up. */
  private static long findApplyLagDetectionSecond(LongUnaryOperator appliedIndexAtSecond) {
    return findDetectionSecond(
        second -> new Follower(2, 10_000 + 100 * second, true),
        second ->
            createStatus(
                Role.FOLLOWER, appliedIndexAtSecond.applyAsLong(second), false, List.of()));
  }

  private static long findDetectionSecond(
      LongFunction<Follower> followerAtSecond, LongFunction<ReplicaStatus> replicaAtSecond) {
    SaturationDetector detector = new SaturationDetector();
    for (long second = 0; second <= 90; second++) {
      ReplicaStatus leader =
          createStatus(
              Role.LEADER, 10_000 + 100 * second, true, List.of(followerAtSecond.apply(second)));
      if (detector.detectSaturation(
          Map.of(1, List.of(leader), 2, List.of(replicaAtSecond.apply(second))), second * SECOND)) {
        return second;
      }
    }
    return NOT_DETECTED;
  }

  private static ReplicaStatus createStatus(
      Role role, long index, boolean isCaughtUp, List<Follower> followers) {
    return new ReplicaStatus(
        0,
        role,
        1,
        1,
        role == Role.LEADER,
        Configuration.EMPTY,
        true,
        1,
        index,
        index,
        index,
        isCaughtUp,
        true,
        false,
        RebuildState.NONE,
        RestartPoint.NONE,
        null,
        followers);
  }
}
