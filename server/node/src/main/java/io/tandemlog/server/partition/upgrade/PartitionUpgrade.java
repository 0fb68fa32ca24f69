package io.tandemlog.server.partition.upgrade;

import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.Finish;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.state.EncodedState;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.StateCodec;
import io.tandemlog.server.partition.state.StateEditor;
import io.tandemlog.server.partition.state.TransactionResult;
import io.tandemlog.storage.KeyValueStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the old entries at the start of one replica's log, and then converts the transactions
 * that they leave. Every old entry has a lower term than any new one, so all replicas convert at
 * the same point of the log. In both protocols the logged votes are the decision, so a leader then
 * resolves a transaction in doubt like any other that it inherits.
 */
public final class PartitionUpgrade {
  private final StateEditor editor;

  /** Null unless the replica has old state that is not converted yet. */
  private @Nullable LegacyExecutor executor;

  private int pendingLoadCount;

  private PartitionUpgrade(PartitionState state) {
    editor = new StateEditor(state);
  }

  /** Fills the new {@code state} from its checkpoint of any format, if there is one. Blocks. */
  public static PartitionUpgrade restoreState(PartitionState state, KeyValueStore store) {
    PartitionUpgrade upgrade = new PartitionUpgrade(state);
    byte[] encoded =
        store.get(StoreKeys.getTableStart(state.getPartitionId(), PartitionKeys.STATE_TABLE));
    if (encoded != null && LegacyStateCodec.hasLegacyFormat(encoded)) {
      upgrade.executor = new LegacyExecutor(upgrade.editor);
      LegacyStateCodec.restoreState(upgrade.executor, encoded, store);
    } else if (encoded != null) {
      StateCodec.restore(state, encoded, store);
    }
    return upgrade;
  }

  public static boolean isLegacyEntry(byte[] operations) {
    return LegacyEntry.hasLegacyFormat(operations);
  }

  /** Applies an old entry, or returns false and calls {@code resumeApply} once it can. */
  public boolean applyEntry(byte[] operations, long payloadPosition, Runnable resumeApply) {
    if (pendingLoadCount > 0) {
      return false;
    }
    if (executor == null) {
      editor.checkUnconverted();
      executor = new LegacyExecutor(editor);
    }
    LegacyEntry entry = new LegacyEntry(executor, operations, payloadPosition);
    Runnable onLoaded =
        () -> {
          if (--pendingLoadCount == 0) {
            resumeApply.run();
          }
        };
    entry.usedStreams.forEach(
        (name, needsCursors) ->
            pendingLoadCount += editor.startLoad(name, needsCursors, onLoaded) ? 1 : 0);
    if (pendingLoadCount > 0) {
      return false;
    }
    entry.executeOperations();
    editor.onEntryApplied(entry.usedStreams.size());
    return true;
  }

  /** Returns the old state for a checkpoint, or null if there is none. */
  public @Nullable EncodedState captureState() {
    return executor == null ? null : LegacyStateCodec.captureState(executor);
  }

  /** Converts the old state, if there is any. No old entry may follow. */
  public void convertState(PartitionMap partitions) {
    if (executor == null) {
      return;
    }
    LegacyTable table = executor.table;
    // A held successor is now only in memory. These have sent no vote, so they can abort.
    for (LegacyTransaction transaction : List.copyOf(table.unfinished.values())) {
      if (transaction.isWaiting) {
        transaction.outcome = Vote.ABORT;
        table.finishTransaction(transaction);
      }
      // The proposal of a released successor can exceed the clock.
      executor.raiseClock(transaction.proposal);
    }
    executor.streams.releaseStreams();
    editor.startConversion(executor.clock, table.horizonMicros, executor.retentionRules.values());
    table.clients.forEach(this::convertClient);
    for (LegacyTransaction transaction : table.unfinished.values()) {
      editor.addTransaction(
          transaction.getPrepare().encodeConverted(editor.getPartitionId(), partitions),
          transaction.proposal,
          transaction.outcome,
          transaction.payloadPosition,
          transaction.writes.stream().mapToLong(write -> write.offset).toArray());
    }
    executor = null;
  }

  /** A finished commit needs no digest, because each of its partitions has logged the outcome. */
  private void convertClient(long clientId, LegacyTable.Client client) {
    editor.addClient(
        new Finish(clientId, client.finishedBound, client.lastSubmitMicros, client.exceptions),
        client.watermark);
    for (LegacyTransaction transaction : client.listFinished()) {
      Vote vote = new Vote(transaction.outcome, 0, 0, Vote.NO_OFFSETS, AbortReason.UNKNOWN);
      editor.addResult(
          clientId,
          new TransactionResult(
              transaction.id.getSequence(),
              transaction.submitMicros,
              vote,
              transaction.settledOffsets));
    }
  }
}
