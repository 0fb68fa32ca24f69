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
import java.util.function.LongFunction;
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

  private static long findDetectionSecond(LongFunction<Follower> followerAtSecond) {
    SaturationDetector detector = new SaturationDetector();
    for (long second = 0; second <= 90; second++) {
      long index = 10_000 + 100 * second;
      ReplicaStatus leader =
          new ReplicaStatus(
              0,
              Role.LEADER,
              1,
              1,
              true,
              Configuration.EMPTY,
              true,
              1,
              index,
              index,
              index,
              true,
              true,
              false,
              RebuildState.NONE,
              RestartPoint.NONE,
              null,
              List.of(followerAtSecond.apply(second)));
      if (detector.detectSaturation(List.of(leader), second * SECOND)) {
        return second;
      }
    }
    return NOT_DETECTED;
  }
}
