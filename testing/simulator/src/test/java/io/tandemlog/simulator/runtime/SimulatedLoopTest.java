package io.tandemlog.simulator.runtime;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedLoopTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimulatedProcess process =
      new SimulatedNetwork(scheduler).addHost("host").startProcess(1);
  private final NodeLoop loop = process.getLoop(0);
  private final List<String> events = new ArrayList<>();

  @Test
  void iterationRunsTasksThenDeferredWorkThenFlushes() {
    loop.execute(
        () -> {
          loop.deferFlush(() -> events.add("flush"));
          loop.deferWork(() -> loop.deferWork(() -> events.add("nested work")));
          loop.schedule(0, () -> events.add("next iteration"));
          loop.deferSeal(() -> events.add("seal"));
          loop.execute(() -> events.add("next round"));
        });
    loop.execute(() -> events.add("second task"));
    scheduler.runFor(SECOND);
    assertThat(events)
        .containsExactly(
            "second task", "nested work", "next round", "seal", "flush", "next iteration");
  }

  @Test
  void pauseDelaysTimersAndCrashDropsThem() {
    loop.schedule(SECOND, () -> events.add("first"));
    loop.schedule(4 * SECOND, () -> events.add("second"));
    process.pause();
    scheduler.runFor(2 * SECOND);
    assertThat(events).isEmpty();
    process.resume();
    scheduler.runFor(SECOND);
    process.crash();
    scheduler.runFor(5 * SECOND);
    assertThat(events).containsExactly("first");
  }

  @Test
  void onlyStoreJobsKeepSubmissionOrder() {
    List<Integer> storeOrder = new ArrayList<>();
    List<Integer> lookupOrder = new ArrayList<>();
    for (int i = 0; i < 50; i++) {
      int index = i;
      loop.runInStoreOrder(() -> index, storeOrder::add);
      loop.runBlocking(Priority.COMMIT, () -> index, lookupOrder::add);
    }
    scheduler.runFor(SECOND);
    assertThat(storeOrder).hasSize(50).isSorted();
    assertThat(lookupOrder).hasSize(50).isNotEqualTo(storeOrder);
  }

  @Test
  void escapedExceptionEndsTheRun() {
    loop.execute(
        () -> {
          throw new IllegalStateException("broken invariant");
        });
    assertThatThrownBy(() -> scheduler.runFor(SECOND))
        .isInstanceOf(ProcessFailedException.class)
        .hasMessageContaining("broken invariant");
  }
}
