package io.tandemlog.simulator.runtime;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.ReadPacer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class ReadPacerTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final NodeLoop loop =
      new SimulatedNetwork(scheduler).addHost("host").startProcess(1).getLoop(0);
  private final ReadPacer pacer = new ReadPacer(loop);
  private int finishedCount;

  @Test
  void rateFallsWhileReadsDelayCommitsAndNeverToZero() {
    measureJobRate(_ -> 5);
    keepReading();
    int fullRate = measureJobRate(_ -> 5);
    int pacedRate = measureJobRate(jobsPerMilli -> 5 + 10 * jobsPerMilli);

    assertThat(pacedRate).isBetween(fullRate / 32, fullRate / 4);
    assertThat(measureJobRate(_ -> 5)).isGreaterThan(fullRate * 9 / 10);
  }

  @Test
  void rateRecoversIfTheLatencyHasAnotherCause() {
    keepReading();
    int fullRate = measureJobRate(_ -> 5);

    assertThat(measureJobRate(_ -> 100)).isGreaterThan(fullRate * 9 / 10);
  }

  @Test
  void everyShareRunsOneJobWhileCommitsAreSlowAndAllJobsOnceTheyEnd() {
    measureJobRate(_ -> 5);
    keepReading();
    ReadPacer.Share share = pacer.createShare();
    measureJobRate(jobsPerMilli -> 5 + 10 * jobsPerMilli);

    assertThat(share.getFreeJobCount()).isBetween(1, ReadPacer.MAX_JOB_COUNT / 4);
    scheduler.runFor(SECOND);
    assertThat(share.getFreeJobCount()).isEqualTo(ReadPacer.MAX_JOB_COUNT);
  }

  @Test
  void failureEndsOnlyItsOwnGroup() {
    RuntimeException failure = new IllegalStateException();
    List<Optional<RuntimeException>> outcomes = new ArrayList<>();
    Runnable failingJob =
        () -> {
          throw failure;
        };
    List<Runnable> jobs = new ArrayList<>(Collections.nCopies(ReadPacer.MAX_JOB_COUNT, failingJob));
    jobs.add(() -> finishedCount += 10);
    pacer.runJobs(jobs, outcomes::add);
    pacer.runJobs(List.of(() -> finishedCount++, () -> finishedCount++), outcomes::add);
    scheduler.runFor(SECOND);

    assertThat(outcomes).containsExactlyInAnyOrder(Optional.of(failure), Optional.empty());
    assertThat(finishedCount).isEqualTo(2);
  }

  private void keepReading() {
    pacer.runJobs(Collections.nCopies(10_000, () -> finishedCount++), _ -> keepReading());
  }

  /** Returns the jobs of the fifth second, in which the latency depends on the rate of jobs. */
  private int measureJobRate(IntUnaryOperator latencyMillisByJobsPerMilli) {
    int jobCount = 0;
    for (int millis = 0; millis < 5000; millis++) {
      finishedCount = 0;
      scheduler.runFor(MILLISECOND);
      pacer.recordCommitLatency(
          latencyMillisByJobsPerMilli.applyAsInt(finishedCount) * MILLISECOND);
      jobCount += millis >= 4000 ? finishedCount : 0;
    }
    return jobCount;
  }
}
