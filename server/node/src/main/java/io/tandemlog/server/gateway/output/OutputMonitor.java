package io.tandemlog.server.gateway.output;

import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.server.kernel.Budget;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Enforces one loop's budget for unsent client output. See {@code
 * journal/decisions/client-buffers.md}.
 *
 * <p>Above half of the limit, stalled connections are closed. Above the limit, a connection gets
 * records only within its minimum share. Above the hard limit, a request closes a connection that
 * holds more than an equal share.
 */
public final class OutputMonitor {
  /** What a connection may hold while the budget is exhausted, so that small records still flow. */
  private static final int MINIMUM_SHARE_BYTES = 64 << 10;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;

  private final ObjectLinkedOpenHashSet<ClientOutput> holders = new ObjectLinkedOpenHashSet<>();
  private Runnable pollListener = () -> {};

  /** An upper bound: a connection's sent bytes are subtracted at its next flush, or by a poll. */
  private final Budget budget;

  private boolean isPollScheduled;

  public OutputMonitor(EventLoop loop, long budgetBytes) {
    this.loop = loop;
    budget = Budget.createRoot(budgetBytes, budgetBytes / 2 + Limits.MAX_RECORD_DATA_BYTES);
  }

  public long getBudgetBytes() {
    return budget.getLimitBytes();
  }

  /** Sets what runs after each poll. Polls repeat while more than half of the budget is used. */
  public void setPollListener(Runnable pollListener) {
    this.pollListener = pollListener;
  }

  boolean isUnderPressure() {
    return budget.getUsedBytes() > budget.getLimitBytes() / 2;
  }

  Budget createConnectionBudget() {
    return budget.createChild(MINIMUM_SHARE_BYTES);
  }

  boolean isHardLimitExceededBy(ClientOutput output) {
    long budgetBytes = budget.getLimitBytes();
    if (budget.getUsedBytes() <= 2 * (budgetBytes + Limits.MAX_RECORD_DATA_BYTES)) {
      return false;
    }
    output.releaseSentBuffers();
    long heldBytes = output.getHeldBytes();
    // One response may be larger than the hard limit, and its connection must be able to read it.
    return heldBytes * holders.size() > budgetBytes
        && budget.getUsedBytes() - heldBytes > budgetBytes;
  }

  /** Records that the held bytes of {@code output} have changed by {@code changeBytes}. */
  void recordChange(ClientOutput output, long changeBytes) {
    if (output.getHeldBytes() == 0) {
      holders.remove(output);
    } else if (output.getHeldBytes() == changeBytes) {
      holders.add(output);
    }
    schedulePollIfUnderPressure();
  }

  private void schedulePollIfUnderPressure() {
    if (isUnderPressure()) {
      schedulePoll();
    }
  }

  public void schedulePoll() {
    if (!isPollScheduled) {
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
    schedulePollIfUnderPressure();
    pollListener.run();
  }
}
