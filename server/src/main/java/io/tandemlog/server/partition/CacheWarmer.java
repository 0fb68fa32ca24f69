package io.tandemlog.server.partition;

import io.tandemlog.server.operation.Entry;
import io.tandemlog.server.operation.Operation;
import io.tandemlog.server.operation.Prepare;
import io.tandemlog.server.operation.StreamWrite;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads, in one tight loop, the memory that an entry's operations are about to use. The processor
 * overlaps the cache misses of such a loop, but waits for each in turn while an operation applies.
 * Java has no prefetch instruction, so the loads are summed into a field. See {@code
 * journal/speed.md}.
 */
final class CacheWarmer {
  @SuppressWarnings("UnusedVariable") // It keeps the compiler from removing the loads.
  private long checksum;

  void warm(Entry entry, PartitionState state) {
    long sum = 0;
    List<Operation> operations = entry.operations();
    for (int i = 0; i < operations.size(); i++) {
      Operation operation = operations.get(i);
      if (operation instanceof Prepare prepare) {
        ClientHistory client = state.transactions.clients.get(prepare.id().getClientId());
        sum += client == null ? 0 : client.touch();
        for (StreamWrite write : prepare.writes()) {
          sum += state.streams.touch(write.name());
        }
      } else if (operation instanceof Operation.Decide decide) {
        sum += touchWrites(state.transactions.unfinished.getSlot(decide.ordinal()));
      } else if (operation instanceof Operation.Settle settle) {
        sum += touchPrepare(state.transactions.unfinished.getSlot(settle.ordinal()));
      }
    }
    checksum = sum;
  }

  private static long touchWrites(@Nullable Transaction transaction) {
    if (transaction == null || transaction.writes.length == 0) {
      return 0;
    }
    PendingWrite write = transaction.writes[0];
    Stream stream = write.stream;
    return touchPrepare(transaction)
        + write.write.recordLengths().length
        + stream.getBytes().length
        + stream.getSubscriberCount()
        + stream.getPendingCount();
  }

  private static long touchPrepare(@Nullable Transaction transaction) {
    return transaction == null || transaction.prepare == null
        ? 0
        : transaction.ordinal + transaction.prepare.streamCount();
  }
}
