package io.tandemlog.simulator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.protocol.transport.TimerScope;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimerTest {
  private static final long SECOND = 1_000_000_000;

  private final Scheduler scheduler = new Scheduler(1);
  private final EventLoop loop =
      new SimulatedNetwork(scheduler).addHost("host").startProcess(1).getLoop(0);
  private final TimerScope scope = new TimerScope(loop);
  private final List<Long> runSeconds = new ArrayList<>();

  private void recordRun() {
    runSeconds.add(scheduler.getNanos() / SECOND);
  }

  @Test
  void runsOnceAtTheEarliestDeadline() {
    Timer timer = scope.createTimer(this::recordRun);
    timer.scheduleWithin(5 * SECOND);
    timer.scheduleWithin(2 * SECOND);
    timer.scheduleWithin(3 * SECOND);
    scheduler.runFor(10 * SECOND);

    assertThat(runSeconds).containsExactly(2L);
    assertThat(timer.isScheduled()).isFalse();
  }

  @Test
  void cancelledDeadlineDoesNotRunALaterSchedule() {
    Timer timer = scope.createTimer(this::recordRun);
    timer.scheduleWithin(SECOND);
    timer.cancel();
    timer.scheduleWithin(4 * SECOND);
    scheduler.runFor(10 * SECOND);

    assertThat(runSeconds).containsExactly(4L);
  }

  @Test
  void closedScopeRunsNothing() {
    Timer timer = scope.createTimer(this::recordRun);
    timer.scheduleWithin(2 * SECOND);
    scope.close();
    timer.scheduleWithin(SECOND);
    scope.createTimer(this::recordRun).scheduleWithin(SECOND);
    scheduler.runFor(10 * SECOND);

    assertThat(runSeconds).isEmpty();
  }
}
