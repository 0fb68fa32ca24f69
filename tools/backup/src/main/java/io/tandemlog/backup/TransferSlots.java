package io.tandemlog.backup;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;

/** Limits the transfers of objects that run at once, over all partitions. One loop uses it. */
final class TransferSlots {
  private final ArrayDeque<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
  private int freeCount;

  TransferSlots(int slotCount) {
    freeCount = slotCount;
  }

  /** Completes in the order of the calls, once the caller has a slot for {@link #runInSlot}. */
  CompletableFuture<Boolean> acquireSlot() {
    if (freeCount > 0) {
      freeCount--;
      return CompletableFuture.completedFuture(true);
    }
    waiters.add(new CompletableFuture<>());
    return waiters.getLast();
  }

  /** Releases an acquired slot when {@code transfer} ends. */
  <T> CompletableFuture<T> runInSlot(CompletableFuture<T> transfer) {
    return transfer.whenComplete(
        (_, _) -> {
          if (waiters.isEmpty()) {
            freeCount++;
          } else {
            waiters.remove().complete(true);
          }
        });
  }
}
