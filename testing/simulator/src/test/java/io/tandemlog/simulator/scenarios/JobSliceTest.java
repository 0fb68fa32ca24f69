package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.LoopScheduler;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Measures the processor time of every step of the scheduler's jobs. The simulation repeats
 * exactly, so a step's minimum over several runs excludes class loading and compilation.
 */
class JobSliceTest {
  private static final int STREAM_COUNT = 40_000;
  private static final int STREAMS_PER_COMMIT = 1000;
  private static final int MIN_STEPS_PER_JOB = STREAM_COUNT / LoopScheduler.ITEMS_PER_STEP / 2;
  private static final int RUN_COUNT = 3;

  @Test
  void noStepExceedsTheLongestSlice() {
    List<Long> minStepNanos = new MeasuredRun().measureSteps();
    for (int run = 1; run < RUN_COUNT; run++) {
      List<Long> stepNanos = new MeasuredRun().measureSteps();
      assertThat(stepNanos.size()).isEqualTo(minStepNanos.size());
      for (int i = 0; i < stepNanos.size(); i++) {
        minStepNanos.set(i, Math.min(minStepNanos.get(i), stepNanos.get(i)));
      }
    }

    assertThat(Collections.max(minStepNanos)).isLessThan(LoopScheduler.MAX_URGENT_SLICE_NANOS);
  }

  private static final class MeasuredRun {
    private final Scenario scenario =
        new Scenario(
            1, ClusterSettings.createDefault(3, 6).withData(DataSettings.createDefault(1L << 30)));
    private final SimulatedNode gateway = scenario.cluster.getNode(0);
    private final List<String> streams =
        IntStream.range(0, STREAM_COUNT).mapToObj(index -> "inbox-" + index).toList();
    private final List<Long> stepNanos = new ArrayList<>();
    private long stepStartNanos;

    List<Long> measureSteps() {
      for (SimulatedNode node : scenario.cluster.getNodes()) {
        node.getProcess().setStepListener(this::recordStep);
      }
      TandemClient writer = scenario.connectClient(scenario.cluster.getNode(1));
      for (int start = 0; start < STREAM_COUNT; start += STREAMS_PER_COMMIT) {
        List<String> names = streams.subList(start, start + STREAMS_PER_COMMIT);
        scenario.commit(writer, appendToAll("text", names.toArray(String[]::new)));
      }
      TandemClient reader = scenario.connectClient(gateway);
      runInSteps("listing", () -> scenario.cluster.waitFor(writer.listStreams("", "", 1000)));
      runInSteps("opening follows", () -> followAllStreams(reader));
      runInSteps("closing follows", reader::close);
      runInSteps("reopening follows", () -> followAllStreams(scenario.connectClient(gateway)));
      runInSteps("dropping subscriptions", gateway::kill);
      return stepNanos;
    }

    private void followAllStreams(TandemClient client) {
      streams.forEach(stream -> FollowEvents.followStream(client, stream, Position.offset(1)));
    }

    private void runInSteps(String description, Runnable action) {
      int previousStepCount = stepNanos.size();
      action.run();
      scenario.runFor(5 * SECOND);
      assertThat(stepNanos.size() - previousStepCount)
          .as("the steps of %s", description)
          .isGreaterThanOrEqualTo(MIN_STEPS_PER_JOB);
    }

    private void recordStep(int finishedStepCount) {
      long nowNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      if (finishedStepCount > 0) {
        stepNanos.add(nowNanos - stepStartNanos);
      }
      stepStartNanos = nowNanos;
    }
  }
}
