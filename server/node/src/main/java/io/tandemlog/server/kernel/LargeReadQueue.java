package io.tandemlog.server.kernel;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Limits the heap of all large reads of one loop. Fetches, catch-up, reloads and the cleaner must
 * each be able to read a record of any size, and a small heap cannot hold one for each of them.
 *
 * <p>A read holds its bytes only until its completion returns. So it waits for the disk, but never
 * for a peer or a rate limit. A read of at most a quarter of the limit is not counted.
 */
public final class LargeReadQueue {
  private final NodeLoop loop;
  private final BudgetQueue reads;

  public LargeReadQueue(NodeLoop loop, MemoryPool pool, long limitBytes) {
    this.loop = loop;
    reads = new BudgetQueue(pool, limitBytes);
  }

  public long getLimitBytes() {
    return reads.getLimitBytes();
  }

  /** Returns the size of the largest read that is not counted. */
  public long getMaxSmallBytes() {
    return reads.getLimitBytes() / 4;
  }

  public boolean isLarge(long bytes) {
    return bytes > getMaxSmallBytes();
  }

  /** Like {@link NodeLoop#runBlocking}, for {@code work} that allocates {@code bytes}. */
  public <T> void runBlocking(
      Priority priority, long bytes, Supplier<T> work, Consumer<T> completion) {
    submitRead(bytes, onRead -> loop.runBlocking(priority, work, onRead), completion);
  }

  /** Like {@link BudgetQueue#submitJob}, for a read that takes several jobs of the workers. */
  public void submitJob(long bytes, Consumer<Runnable> starter) {
    if (isLarge(bytes)) {
      // The result is reachable until the task that releases it has ended.
      reads.submitJob(bytes, release -> starter.accept(() -> loop.execute(release)));
    } else {
      starter.accept(() -> {});
    }
  }

  private <T> void submitRead(long bytes, Consumer<Consumer<T>> starter, Consumer<T> completion) {
    submitJob(
        bytes,
        release ->
            starter.accept(
                result -> {
                  release.run();
                  completion.accept(result);
                }));
  }
}
