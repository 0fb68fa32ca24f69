package io.tandemlog.server.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WorkQueueTest {
  private final WorkQueue<String> queue = new WorkQueue<>(2);

  @Test
  void replaysLeaveWorkersToEveryOtherPriority() {
    assertThat(submitUntilQueued(Priority.CATCH_UP, "replay")).isEqualTo(32);
    assertThat(submitUntilQueued(Priority.MAINTENANCE, "scrub")).isEqualTo(2);
    assertThat(submitUntilQueued(Priority.DELIVERY, "fetch")).isEqualTo(4);
    assertThat(submitUntilQueued(Priority.COMMIT, "lookup")).isEqualTo(4);
    assertThat(submitUntilQueued(Priority.CONTROL, "metadata")).isEqualTo(3);
  }

  @Test
  void sharedWorkerTakesOldestJobOfHighestPriority() {
    submitUntilQueued(Priority.CATCH_UP, "replay");
    submitUntilQueued(Priority.DELIVERY, "fetch");
    submitUntilQueued(Priority.COMMIT, "first lookup");
    submitUntilQueued(Priority.COMMIT, "second lookup");
    assertThat(queue.finishJob(Priority.CATCH_UP)).isEqualTo("first lookup");
    assertThat(queue.finishJob(Priority.CATCH_UP)).isEqualTo("second lookup");
    assertThat(queue.finishJob(Priority.COMMIT)).isEqualTo("fetch");
    assertThat(queue.finishJob(Priority.COMMIT)).isEqualTo("replay");
    assertThat(queue.finishJob(Priority.COMMIT)).isNull();
  }

  @Test
  void reservedWorkerStaysWithItsPriority() {
    submitUntilQueued(Priority.COMMIT, "lookup");
    submitUntilQueued(Priority.MAINTENANCE, "scrub");
    assertThat(queue.finishJob(Priority.MAINTENANCE)).isEqualTo("scrub");
    assertThat(queue.finishJob(Priority.MAINTENANCE)).isNull();
  }

  /** Returns how many copies of {@code job} started before one was queued. */
  private int submitUntilQueued(Priority priority, String job) {
    int startedCount = 0;
    while (queue.submitJob(priority, job)) {
      startedCount++;
    }
    return startedCount;
  }
}
