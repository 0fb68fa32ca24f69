package io.tandemlog.server.gateway.output;

import io.tandemlog.server.kernel.NodeLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides when one loop's client connections write. On a busy node they wait, and write together.
 */
public final class Coalescer {

  private final NodeLoop loop;
  private final List<Runnable> heldWrites = new ArrayList<>();
  private final Runnable releaseTask = this::releaseHeldWrites;

  private long roundStartNanos = Long.MIN_VALUE / 2;
  private int roundWriteCount;

  public Coalescer(NodeLoop loop) {
    this.loop = loop;
  }

  /** Returns false if a connection may write now. Otherwise {@code onRelease} runs later. */
  public boolean tryHold(Runnable onRelease) {
    if (heldWrites.isEmpty()) {
      long nextWriteNanos = getNextRoundNanos();
      if (nextWriteNanos <= loop.getNanos()) {
        return false;
      }
      loop.schedule(nextWriteNanos - loop.getNanos(), releaseTask);
    }
    heldWrites.add(onRelease);
    return true;
  }

  public void recordWrite() {
    if (getNextRoundNanos() <= loop.getNanos() && roundStartNanos != loop.getNanos()) {
      roundStartNanos = loop.getNanos();
      roundWriteCount = 0;
    }
    roundWriteCount++;
  }

  private long getNextRoundNanos() {
    return loop.getCycle().getClientWriteNanos(roundStartNanos, roundWriteCount);
  }

  private void releaseHeldWrites() {
    heldWrites.forEach(Runnable::run);
    heldWrites.clear();
  }
}
