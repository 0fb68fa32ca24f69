package io.tandemlog.server.replication.store;

import static io.tandemlog.server.replication.store.CheckpointSchedule.SLICE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.replication.store.CheckpointSchedule.Round;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointScheduleTest {
  private static final ReplicationSettings SETTINGS = ReplicationSettings.createDefault(8L << 30);

  private final CheckpointSchedule schedule = new CheckpointSchedule(SETTINGS, 0, 0);

  @Test
  void takesOneSliceAtATimeAndBoundsTheReplay() {
    long durablePosition = 0;
    for (int turn = 0; turn < 500; turn++) {
      schedule.noteChange(0);
      long position = schedule.getDuePosition();
      assertThat(position - durablePosition).isLessThanOrEqualTo(SETTINGS.checkpointBytes());
      Round round = schedule.startRound(position, 0, false);
      assertThat(round.sliceCount()).isEqualTo(1);
      assertThat(IntStream.range(0, SLICE_COUNT).filter(round::containsGroup)).hasSize(1);
      schedule.finishRound(round, position);
      durablePosition = round.endsWithFlush() ? schedule.getReplayPosition() : durablePosition;
    }
  }

  @Test
  void makesOneChangeDurableWithinTheIntervalAndThenStops() {
    schedule.noteChange(1000);
    long nowNanos;
    Round round;
    do {
      assertThat(schedule.getReplayPosition()).isZero();
      nowNanos = schedule.getDueNanos();
      round = schedule.startRound(8192, nowNanos, false);
      schedule.finishRound(round, 4096);
    } while (schedule.hasChanges());

    assertThat(round.endsWithFlush()).isTrue();
    assertThat(nowNanos - 1000).isLessThanOrEqualTo(SETTINGS.checkpointInterval().toNanos());
    assertThat(schedule.getReplayPosition()).isEqualTo(8192);
    assertThat(schedule.getNeededPosition()).isEqualTo(4096);
  }

  @Test
  void flushesThreeTimesPerCycleAndBoundsTheReplayWithoutChanges() {
    for (int turn = 0; turn < 20; turn++) {
      long position = schedule.getDuePosition();
      assertThat(position - schedule.getReplayPosition())
          .isLessThanOrEqualTo(SETTINGS.checkpointBytes());
      Round round = schedule.startRound(position, 0, false);
      assertThat(round.sliceCount()).isEqualTo(SLICE_COUNT / 3);
      assertThat(round.endsWithFlush()).isTrue();
      schedule.finishRound(round, position);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 9, 12, 48})
  void spreadsConsecutiveGroupsOverTheCycle(int groupCount) {
    int[] turns = new int[groupCount];
    Arrays.fill(turns, -1);
    for (int turn = 0; turn < SLICE_COUNT; turn++) {
      schedule.noteChange(0);
      Round round = schedule.startRound(schedule.getDuePosition(), 0, false);
      for (int groupId = 0; groupId < groupCount; groupId++) {
        turns[groupId] = round.containsGroup(groupId) ? turn : turns[groupId];
      }
    }

    Arrays.sort(turns);
    assertThat(turns[0]).isNotNegative();
    for (int i = 1; i < groupCount; i++) {
      assertThat(turns[i] - turns[i - 1]).isGreaterThanOrEqualTo(Math.max(1, 24 / groupCount));
    }
  }

  @Test
  void catchesUpAfterALateRound() {
    schedule.noteChange(0);
    long turnBytes = schedule.getDuePosition();

    assertThat(schedule.startRound(turnBytes * 5 / 2, 0, false).sliceCount()).isEqualTo(2);
    assertThat(schedule.startRound(turnBytes * 5, 0, false).sliceCount()).isEqualTo(3);
  }

  @Test
  void coversEveryGroupInAFullRound() {
    schedule.startRound(1, 0, false);
    Round round = schedule.startRound(2, 0, true);
    schedule.finishRound(round, 2);

    assertThat(round.endsWithFlush()).isTrue();
    assertThat(IntStream.range(0, 1000)).allMatch(round::containsGroup);
    assertThat(schedule.getReplayPosition()).isEqualTo(2);
  }
}
