package io.tandemlog.server.replication.transfer;

import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.LargeReadQueue;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.Priority;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs one loop's reads of entries that its own replicas need, within a limit in bytes. One read
 * always runs. Unlike those in the {@link TransferBudget}, they never wait for a peer.
 */
public final class ReloadQueue {
  private final LargeReadQueue largeReads;
  private final BudgetQueue reads;

  public ReloadQueue(LargeReadQueue largeReads, MemoryPool pool, long limitBytes) {
    this.largeReads = largeReads;
    reads = new BudgetQueue(pool, limitBytes);
  }

  /** Returns what each of {@code groupCount} groups may keep of its reads until it applies it. */
  public long getShareBytes(int groupCount) {
    return reads.getLimitBytes() / Math.max(1, groupCount);
  }

  /** Runs {@code work}, which allocates {@code bytes}, on a worker, and then {@code completion}. */
  public <T> void submit(long bytes, Supplier<T> work, Consumer<T> completion) {
    reads.submitJob(
        bytes,
        release ->
            largeReads.runBlocking(
                Priority.COMMIT,
                bytes,
                work,
                result -> {
                  completion.accept(result);
                  release.run();
                }));
  }
}
