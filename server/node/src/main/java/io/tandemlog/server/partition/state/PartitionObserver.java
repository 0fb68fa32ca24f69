package io.tandemlog.server.partition.state;

import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.TransactionId;
import java.util.List;

/**
 * Receives the effects of operations as they apply. A leader turns them into messages and further
 * operations. It must not change the state during a call.
 */
public interface PartitionObserver {
  /** The observer of a replica that does not lead. */
  PartitionObserver NONE = new PartitionObserver() {};

  /** A PREPARE or FENCE had no effect, because its id is known or obsolete. */
  default void onIgnored(TransactionId id) {}

  /** The transaction was prepared, stopped waiting, was decided, published or finished. */
  default void onProgress(Transaction transaction) {}

  /** Adds what {@link #onProgress} will need for {@code id}. */
  default void warmProgress(TransactionId id, CacheWarmer warmer) {}

  /** A record became visible. It is {@code length} bytes at {@code position} in the log. */
  default void onRecord(Stream stream, long offset, long timestamp, long position, int length) {}

  /** A transaction that committed at {@code timestamp} is about to apply {@code changes}. */
  default void beforeCursorChanges(Stream stream, long timestamp, List<CursorChange> changes) {}

  /** The stream's first offset is about to rise. */
  default void beforeTrim(Stream stream) {}

  /** The transaction's write to the stream was published or aborted. */
  default void onWriteResolved(Stream stream, Transaction transaction) {}

  /** The stream's pending writes changed, and all that could be published are. */
  default void onStreamAdvanced(Stream stream) {}
}
