package io.tandemlog.server.control.context;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.Priority;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The services of loop 0 that the parts of the control plane share. */
public record ControlContext(int nodeId, NodeLoop loop, Messenger messenger, Counters counters) {
  public long getNanos() {
    return loop.getNanos();
  }

  /** Sends a message to the control plane of {@code destinationId}, unless that is no node. */
  public <M> void sendMessage(int destinationId, MessageType<M> type, M message) {
    if (destinationId != ClusterView.NO_NODE) {
      messenger.send(destinationId, MessageTargets.CONTROL_LOOP, type, message);
    }
  }

  /** Runs a small write on a worker that a long checkpoint does not occupy. */
  public <T> void writeToDisk(Supplier<T> write, Consumer<T> onDurable) {
    loop.runBlocking(Priority.CONTROL, write, onDurable);
  }

  public void runPeriodically(long intervalNanos, Runnable task) {
    loop.schedule(
        intervalNanos,
        () -> {
          task.run();
          runPeriodically(intervalNanos, task);
        });
  }
}
