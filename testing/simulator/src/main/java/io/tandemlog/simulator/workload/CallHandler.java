package io.tandemlog.simulator.workload;

import io.tandemlog.simulator.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Continues a workload once a client's call has finished. */
record CallHandler(Scheduler scheduler) {
  /** Runs the handlers as an event of the simulation, so that their exceptions end the run. */
  <T> void handleResult(CompletableFuture<T> call, Consumer<T> onSuccess, Runnable next) {
    Runnable completion =
        () -> {
          if (!call.isCompletedExceptionally()) {
            onSuccess.accept(call.resultNow());
          }
          next.run();
        };
    var _ = call.whenComplete((_, _) -> scheduler.schedule(0, completion));
  }
}
