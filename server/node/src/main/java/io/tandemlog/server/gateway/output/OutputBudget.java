package io.tandemlog.server.gateway.output;

import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.transport.EventLoop;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One loop's budget for the memory of unsent client output. See {@code journal/client-buffers.md}.
 *
 * <p>Above half of the budget, stalled connections are closed. Above the budget, only connections
 * that hold little get more records. Above the hard limit, a request closes a connection that holds
 * more than its share.
 */
public final class OutputBudget {
  /** What a connection may hold while the budget is exhausted, so that small records still flow. */
  private static final int MIN_RESERVED_CONNECTION_BYTES = 64 << 10;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final long budgetBytes;
  private final ObjectLinkedOpenHashSet<ClientOutput> holders = new ObjectLinkedOpenHashSet<>();
  private Runnable pollListener = () -> {};

  /** An upper bound: a connection's sent bytes are subtracted at its next flush, or by a poll. */
  private long usedBytes;

  private boolean isPollScheduled;

  public OutputBudget(EventLoop loop, long budgetBytes) {
    this.loop = loop;
    this.budgetBytes = budgetBytes;
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  /** Sets what runs after each poll. Polls repeat while more than half of the budget is used. */
  public void setPollListener(Runnable pollListener) {
    this.pollListener = pollListener;
  }

  boolean isUnderPressure() {
    return usedBytes > budgetBytes / 2;
  }

  /** Returns the size of the largest frame that {@code output} may add. */
  int getAvailableBytes(ClientOutput output, long reservedBytes) {
    if (usedBytes + reservedBytes < budgetBytes) {
      return Integer.MAX_VALUE;
    }
    output.releaseSentBuffers();
    return usedBytes < budgetBytes + budgetBytes / 2 + Limits.MAX_RECORD_DATA_BYTES
        ? (int) Math.max(0, MIN_RESERVED_CONNECTION_BYTES - output.getHeldBytes())
        : 0;
  }

  boolean isHardLimitExceededBy(ClientOutput output) {
    if (usedBytes <= 2 * (budgetBytes + Limits.MAX_RECORD_DATA_BYTES)) {
      return false;
    }
    output.releaseSentBuffers();
    long heldBytes = output.getHeldBytes();
    // One response may be larger than the hard limit, and its connection must be able to read it.
    return heldBytes * holders.size() > budgetBytes && usedBytes - heldBytes > budgetBytes;
  }

  /** Records that the held bytes of {@code output} have changed by {@code changeBytes}. */
  void recordChange(ClientOutput output, long changeBytes) {
    usedBytes += changeBytes;
    if (output.getHeldBytes() == 0) {
      holders.remove(output);
    } else if (output.getHeldBytes() == changeBytes) {
      holders.add(output);
    }
    schedulePoll();
  }

  private void schedulePoll() {
    if (!isPollScheduled && isUnderPressure()) {
      isPollScheduled = true;
      loop.schedule(POLL_INTERVAL_NANOS, this::pollHolders);
    }
  }

  private void pollHolders() {
    List.copyOf(holders).forEach(ClientOutput::releaseSentBuffers);
    if (isUnderPressure()) {
      List<ClientOutput> stalled =
          holders.stream()
              .filter(output -> output.progress.isStalled(loop.getNanos()))
              .sorted(Comparator.comparingLong(ClientOutput::getHeldBytes).reversed())
              .toList();
      for (int i = 0; i < stalled.size() && isUnderPressure(); i++) {
        stalled.get(i).evictConnection();
      }
    }
    isPollScheduled = false;
    schedulePoll();
    pollListener.run();
  }
}
