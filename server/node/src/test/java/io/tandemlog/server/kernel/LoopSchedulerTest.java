package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufAllocator;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.kernel.LoopScheduler.Task;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopSchedulerTest {
  private static final long CYCLE_NANOS = 1_000_000;
  private static final long BUSY_WORK_NANOS = CYCLE_NANOS / 2;
  private static final long STEP_NANOS = 100_000;

  private final FakeRunner runner = new FakeRunner();
  private final LoopScheduler scheduler =
      new LoopScheduler(runner, SchedulerSettings.createDefault());
  private final List<String> events = new ArrayList<>();

  @Test
  void phasesRunInOrderAndJobsRunLast() {
    scheduler.submit(Priority.CONTROL, () -> !events.add("job"));
    for (Phase phase : List.of(Phase.values()).reversed()) {
      createTask(phase, phase.name()).markReady();
    }

    runCycle(0);

    assertThat(events).containsExactly("HANDLE", "LOCAL_MESSAGES", "SEAL", "SYNC", "FLUSH", "job");
    assertThat(scheduler.hasReadyWork()).isFalse();
  }

  @Test
  void workThatASealCausesPrecedesTheSync() {
    createTask(Phase.SYNC, "sync").markReady();
    scheduler.runInPhase(Phase.SEAL, createTask(Phase.HANDLE, "replicate")::markReady);

    runCycle(0);

    assertThat(events).containsExactly("replicate", "sync");
  }

  @Test
  void taskRunsOnceForSeveralMarks() {
    Task task = createTask(Phase.FLUSH, "flush");
    task.markReady();
    task.markReady();

    runCycle(0);
    runCycle(0);

    assertThat(events).containsExactly("flush");
  }

  @Test
  void endlessLocalMessagesDoNotDelayTheFlush() {
    sendLocalMessagesForever();
    createTask(Phase.FLUSH, "flush").markReady();

    runCycle(0);

    assertThat(events).containsExactly("flush");
    assertThat(scheduler.hasReadyWork()).isTrue();
  }

  @Test
  void nothingRunsAfterAFailure() {
    scheduler.runInPhase(Phase.HANDLE, () -> runner.isRunning = false);
    createTask(Phase.FLUSH, "flush").markReady();
    submitEndlessJob(Priority.CONTROL, "job");

    runCycle(0);

    assertThat(events).isEmpty();
  }

  @Test
  void burstsOfAnIdleNodeAreNeitherPausedNorHeld() {
    Task sync = createTask(Phase.SYNC, "sync");
    for (int burst = 0; burst < 100; burst++) {
      for (int i = 0; i < 20; i++) {
        sync.markReady();
        assertThat(runCycle(20_000)).isZero();
      }
      runner.nowNanos += 10 * CYCLE_NANOS;
    }

    assertThat(events).hasSize(2000);
  }

  @Test
  void busyNodeRunsAtTheCycleIntervalAndSaturatedNodeNeverPauses() {
    raiseUtilization();

    assertThat(runCycle(BUSY_WORK_NANOS)).isEqualTo(CYCLE_NANOS - BUSY_WORK_NANOS);
    assertThat(runCycle(CYCLE_NANOS + 1)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "IMMEDIATE, 48, 1",
    "ENTRY, 48, 2",
    "SYNC, 48, 2",
    "CLIENT, 48, 4",
    "REPLICATION, 48, 2",
    "SESSION, 2, 1",
    "SESSION, 24, 6",
    "SESSION, 500, 12"
  })
  void busyNodeRunsATaskAtTheIntervalOfItsPace(Pace pace, int sessionCount, int cyclesPerRun) {
    scheduler.setSessionCount(sessionCount);
    raiseUtilization();
    Task task = createTask(Phase.FLUSH, "flush");

    for (int i = 0; i < 20 * cyclesPerRun; i++) {
      task.markReady(pace);
      runCycle(BUSY_WORK_NANOS);
    }

    assertThat(events).hasSize(20);
  }

  @Test
  void timersRunHeldTasksWithoutFurtherInput() {
    raiseUtilization();
    Task client = createTask(Phase.FLUSH, "client");
    Task sync = createTask(Phase.SYNC, "sync");
    for (int i = 0; i < 2; i++) {
      client.markReady(Pace.CLIENT);
      sync.markReady();
      runCycle(BUSY_WORK_NANOS);
    }
    assertThat(events).containsExactly("sync", "client");

    while (!runner.timerDeadlinesNanos.isEmpty()) {
      runner.nowNanos = Math.max(runner.nowNanos, runner.timerDeadlinesNanos.removeFirst());
      scheduler.finishCycle();
    }

    assertThat(events).containsExactly("sync", "client", "sync", "client");
  }

  @Test
  void immediateMarkEndsAHold() {
    raiseUtilization();
    Task task = createTask(Phase.FLUSH, "flush");
    task.markReady(Pace.CLIENT);
    runCycle(BUSY_WORK_NANOS);
    task.markReady(Pace.CLIENT);
    task.markReady(Pace.IMMEDIATE);

    runCycle(BUSY_WORK_NANOS);
    assertThat(events).hasSize(2);

    raiseUtilization();
    assertThat(events).hasSize(2);
  }

  @Test
  void quietPeriodEndsAllIntervals() {
    raiseUtilization();
    runner.nowNanos += 200 * CYCLE_NANOS;

    assertThat(runCycle(0)).isZero();
    assertThat(scheduler.getCycleIntervalNanos()).isZero();
  }

  @Test
  void jobsOfOnePriorityShareTheSliceAndALowerPriorityGetsOneStep() {
    submitEndlessJob(Priority.MAINTENANCE, "maintenance");
    submitEndlessJob(Priority.CATCH_UP, "first");
    submitEndlessJob(Priority.CATCH_UP, "second");

    runCycle(LoopScheduler.SLICE_NANOS - 4 * STEP_NANOS);

    assertThat(events).containsExactly("first", "second", "first", "second", "maintenance");
  }

  @Test
  void onlyUrgentJobsExtendALongCycleAndByABoundedTime() {
    submitEndlessJob(Priority.DELIVERY, "delivery");
    submitEndlessJob(Priority.CATCH_UP, "catch-up");

    runCycle(50 * CYCLE_NANOS);

    assertThat(STEP_NANOS * Collections.frequency(events, "delivery"))
        .isEqualTo(LoopScheduler.MAX_URGENT_SLICE_NANOS);
    assertThat(events).containsOnlyOnce("catch-up");
  }

  @Test
  void jobsDoNotCountAsUtilization() {
    submitEndlessJob(Priority.CATCH_UP, "job");

    for (int i = 0; i < 500; i++) {
      assertThat(runCycle(0)).isZero();
    }

    assertThat(scheduler.getUtilization()).isZero();
  }

  private Task createTask(Phase phase, String event) {
    return scheduler.createTask(phase, () -> events.add(event));
  }

  private void sendLocalMessagesForever() {
    scheduler.runInPhase(Phase.LOCAL_MESSAGES, this::sendLocalMessagesForever);
  }

  private void submitEndlessJob(Priority priority, String event) {
    scheduler.submit(
        priority,
        () -> {
          runner.cycleNanos += STEP_NANOS;
          events.add(event);
          return true;
        });
  }

  private void raiseUtilization() {
    for (int i = 0; i < 500; i++) {
      runCycle(BUSY_WORK_NANOS);
    }
  }

  /** Runs a cycle whose input took {@code inputNanos}, and returns the pause after it. */
  private long runCycle(long inputNanos) {
    runner.cycleNanos = inputNanos;
    long pauseNanos = scheduler.finishCycle();
    runner.nowNanos += runner.cycleNanos + pauseNanos;
    return pauseNanos;
  }

  private static final class FakeRunner implements LoopScheduler.Runner {
    final List<Long> timerDeadlinesNanos = new ArrayList<>();
    long nowNanos;
    long cycleNanos;
    boolean isRunning = true;

    @Override
    public boolean isRunning() {
      return isRunning;
    }

    @Override
    public long measureCycleNanos() {
      return cycleNanos;
    }

    @Override
    public void requestCycle() {}

    @Override
    public long getNanos() {
      return nowNanos;
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      timerDeadlinesNanos.add(nowNanos + delayNanos);
    }

    @Override
    public RandomGenerator getRandom() {
      throw new UnsupportedOperationException();
    }

    @Override
    public ByteBufAllocator getAllocator() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deferWork(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void deferFlush(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void connect(String address, ConnectionHandler handler) {
      throw new UnsupportedOperationException();
    }
  }
}
