package io.tandemlog.server.session;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.NodeLoop;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One loop's ordered event queues to every loop of its node, itself included. The events of an
 * iteration reach another loop as one task. Messages and resets share these queues, which is what
 * orders them.
 */
final class Mailboxes {
  private final List<? extends NodeLoop> loops;
  private final NodeLoop loop;
  private final int ownIndex;
  private final @Nullable Events[] queues;
  private final Runnable flushTask = this::flushToOtherLoops;
  private final Runnable ownEventsTask = this::runOwnEvents;

  private boolean isFlushDeferred;

  private static final class Events implements Runnable {
    private Runnable[] events = new Runnable[4];
    private int count;

    void addEvent(Runnable event) {
      if (count == events.length) {
        events = Arrays.copyOf(events, 4 * count);
      }
      events[count++] = event;
    }

    @Override
    public void run() {
      for (int i = 0; i < count; i++) {
        events[i].run();
      }
    }
  }

  Mailboxes(List<? extends NodeLoop> loops, int loopIndex) {
    this.loops = loops;
    this.loop = loops.get(loopIndex);
    this.ownIndex = loopIndex;
    queues = new Events[loops.size()];
  }

  /** Runs {@code event} on the loop {@code loopIndex}, never before this call returns. */
  void post(int loopIndex, Runnable event) {
    Events queue = queues[loopIndex];
    if (queue == null) {
      queue = new Events();
      queues[loopIndex] = queue;
      if (loopIndex == ownIndex) {
        loop.deferWork(ownEventsTask);
      } else if (!isFlushDeferred) {
        isFlushDeferred = true;
        loop.deferHandOver(flushTask);
      }
    }
    queue.addEvent(event);
  }

  /** Returns whether {@code event} is the last one posted to the loop, and is still here. */
  boolean isLastEvent(int loopIndex, Runnable event) {
    Events queue = queues[loopIndex];
    return queue != null && queue.events[queue.count - 1].equals(event);
  }

  private void runOwnEvents() {
    takeEvents(ownIndex).run();
  }

  private void flushToOtherLoops() {
    isFlushDeferred = false;

    for (int loopIndex = 0; loopIndex < queues.length; loopIndex++) {
      if (loopIndex != ownIndex && queues[loopIndex] != null) {
        loops.get(loopIndex).execute(takeEvents(loopIndex));
      }
    }
  }

  private Events takeEvents(int loopIndex) {
    Events queue = requireNonNull(queues[loopIndex]);
    queues[loopIndex] = null;
    return queue;
  }
}
