package io.tandemlog.server.node.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.Priority;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkersTest {
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Workers workers = new Workers(1, null, failures::add);
  private final ExecutorService loops = Executors.newFixedThreadPool(3);
  private final CompletableFuture<Boolean> diskResumed = new CompletableFuture<>();

  @AfterEach
  void closeWorkers() {
    diskResumed.complete(true);
    workers.close();
    loops.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void blockedReplaysDelayNoOtherWork() throws InterruptedException {
    for (int i = 0; i < 500; i++) {
      workers.submit(Priority.CATCH_UP, diskResumed::join, loops);
    }
    CountDownLatch finished = new CountDownLatch(6);
    for (Priority priority :
        List.of(Priority.CONTROL, Priority.COMMIT, Priority.DELIVERY, Priority.MAINTENANCE)) {
      workers.submit(priority, finished::countDown, loops);
    }
    workers.submitOrdered(finished::countDown);
    workers.submitComputation(finished::countDown);
    assertThat(finished.await(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void everyJobOfConcurrentLoopsRunsOnce() throws InterruptedException {
    CountDownLatch finished = new CountDownLatch(5000 * Priority.values().length);
    AtomicInteger runCount = new AtomicInteger();
    Runnable task =
        () -> {
          diskResumed.join();
          runCount.incrementAndGet();
          finished.countDown();
        };
    for (Priority priority : Priority.values()) {
      loops.execute(
          () -> {
            for (int i = 0; i < 5000; i++) {
              workers.submit(priority, task, loops);
            }
            diskResumed.complete(true);
          });
    }
    assertThat(finished.await(1, TimeUnit.MINUTES)).isTrue();
    workers.close();
    assertThat(runCount).hasValue(5000 * Priority.values().length);
  }

  @Test
  void storeJobsRunInSubmissionOrder() throws InterruptedException {
    List<Integer> order = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      int index = i;
      workers.submitOrdered(() -> order.add(index));
    }
    CountDownLatch finished = new CountDownLatch(1);
    workers.submitOrdered(finished::countDown);
    assertThat(finished.await(1, TimeUnit.MINUTES)).isTrue();
    assertThat(order).hasSize(1000).isSorted();
  }
}
