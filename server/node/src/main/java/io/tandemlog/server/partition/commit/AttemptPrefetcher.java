package io.tandemlog.server.partition.commit;

import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.StreamCache;
import org.jspecify.annotations.Nullable;

/**
 * Loads one batch of attempts, which may be of several partitions, into the processor's cache.
 *
 * <p>A pass branches only on what the earlier ones have loaded, so that its misses overlap. Each
 * batch gets a new instance, whose stores need no memory fence. See {@code
 * journal/decisions/partition-hot-path.md}.
 */
public final class AttemptPrefetcher {
  /** The number of attempts whose state fits into the first-level cache. */
  public static final int BATCH_SIZE = 64;

  private final @Nullable Attempt[] attempts = new Attempt[BATCH_SIZE];
  private int count;

  void addAttempt(@Nullable Attempt attempt) {
    attempts[count++] = attempt;
  }

  /**
   * Loads the attempts, and the first write of those that need only one more event to be published.
   * The caller must use the result.
   */
  public long loadAttempts() {
    long checksum = 0;
    for (int i = 0; i < count; i++) {
      Attempt attempt = attempts[i];
      checksum += attempt == null ? 0 : attempt.prefetchFields();
    }
    PendingWrite[] writes = new PendingWrite[count];
    int writeCount = 0;
    for (int i = 0; i < count; i++) {
      Attempt attempt = attempts[i];
      if (attempt != null) {
        checksum += attempt.votes.getCount() + attempt.offsets.length;
        if ((attempt.isDecided() || attempt.isCommitHandled)
            && attempt.unpublishedCount > 0
            && !attempt.isAborted()) {
          writes[writeCount++] = attempt.writes[0];
        }
      }
    }
    for (int pass = 0; pass < StreamCache.PREFETCH_PASS_COUNT; pass++) {
      for (int i = 0; i < writeCount; i++) {
        checksum += writes[i].prefetchState(pass);
      }
    }
    return checksum;
  }
}
