package io.tandemlog.server.session;

import io.tandemlog.server.kernel.NodeLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * One loop's ordered event queues to every loop of its node, itself included. The events of an
 * iteration reach another loop as one task. Messages and resets share these queues, which is what
 * orders them.
 */
final class Mailboxes {
  private final List<? extends NodeLoop> loops;
  private final NodeLoop loop;
  private final List<List<Runnable>> queues = new ArrayList<>();
  private final Runnable flushTask = this::flushToOtherLoops;
  private final Runnable ownEventsTask = this::runOwnEvents;

  private boolean isFlushDeferred;

  Mailboxes(List<? extends NodeLoop> loops, int loopIndex) {
    this.loops = loops;
    this.loop = loops.get(loopIndex);
    loops.forEach(_ -> queues.add(new ArrayList<>()));
  }

  /** Runs {@code event} on the loop {@code loopIndex}, never before this call returns. */
  void post(int loopIndex, Runnable event) {
    List<Runnable> queue = queues.get(loopIndex);
    if (loopIndex == getOwnIndex()) {
      if (queue.isEmpty()) {
        loop.deferWork(ownEventsTask);
      }
    } else if (!isFlushDeferred) {
      isFlushDeferred = true;
      loop.deferHandOver(flushTask);
    }
    queue.add(event);
  }

  /** Returns whether {@code event} is the last one posted to the loop, and is still here. */
  boolean isLastEvent(int loopIndex, Runnable event) {
    List<Runnable> queue = queues.get(loopIndex);
    return !queue.isEmpty() && queue.getLast().equals(event);
  }

  private int getOwnIndex() {
    return loop.getIndex();
  }

  private void runOwnEvents() {
    runEvents(takeEvents(getOwnIndex()));
  }

  private void flushToOtherLoops() {
    isFlushDeferred = false;

    for (int loopIndex = 0; loopIndex < loops.size(); loopIndex++) {
      if (loopIndex != getOwnIndex() && !queues.get(loopIndex).isEmpty()) {
        List<Runnable> events = takeEvents(loopIndex);
        loops.get(loopIndex).execute(() -> runEvents(events));
      }
    }
  }

  private List<Runnable> takeEvents(int loopIndex) {
    return queues.set(loopIndex, new ArrayList<>());
  }

  private static void runEvents(List<Runnable> events) {
    events.forEach(Runnable::run);
  }
}
