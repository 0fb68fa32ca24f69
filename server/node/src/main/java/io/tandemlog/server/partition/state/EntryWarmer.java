package io.tandemlog.server.partition.state;

import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.messages.operation.Entry;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.StreamWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has a {@link CacheWarmer} load what an entry's operations are about to use. */
final class EntryWarmer {
  private EntryWarmer() {}

  static void warmEntry(Entry entry, PartitionState state, CacheWarmer warmer) {
    List<Operation> operations = entry.operations();

    PartitionObserver observer = state.getObserver();
    // A follower applies a transaction's operations in one burst, so it has them in the cache.
    boolean isLeader = !observer.equals(PartitionObserver.NONE);
    for (int i = 0; i < operations.size(); i++) {
      Operation operation = operations.get(i);
      if (operation instanceof Prepare prepare) {
        state.transactions.warmClient(prepare.id(), warmer);
        for (StreamWrite write : prepare.writes()) {
          state.streams.warmLookup(write.name(), warmer);
        }
        observer.warmProgress(prepare.id(), warmer);
      } else if (isLeader) {
        warmer.add(findTransaction(operation, state));
      }
    }
    warmer.loadObjects();
    for (int i = 0; isLeader && i < operations.size(); i++) {
      Operation operation = operations.get(i);
      Transaction transaction =
          operation instanceof Operation.Settle ? findTransaction(operation, state) : null;
      if (transaction != null) {
        observer.warmProgress(transaction, warmer);
        warmer.addLeaf(transaction.prepare == null ? null : transaction.prepare.key());
      }
    }
    warmer.loadObjects();
  }

  private static @Nullable Transaction findTransaction(Operation operation, PartitionState state) {
    UnfinishedTransactions unfinished = state.transactions.unfinished;
    if (operation instanceof Operation.Decide decide) {
      return unfinished.getSlot(decide.ordinal());
    }
    return operation instanceof Operation.Settle settle
        ? unfinished.getSlot(settle.ordinal())
        : null;
  }
}
