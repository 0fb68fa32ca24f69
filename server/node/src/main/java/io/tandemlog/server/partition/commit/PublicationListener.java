package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.messages.operation.WriteConditions;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import java.util.function.Consumer;

/** Receives the changes of a leader's streams as they happen, before any row has them. */
public interface PublicationListener extends PendingWrite.RecordVisitor {
  /** A transaction that committed at {@code timestamp} is about to apply {@code conditions}. */
  void beforeChanges(Stream stream, long timestamp, WriteConditions conditions);

  /** Passes {@code callback} the stamp at a published {@code offset}, possibly at once. */
  void findStamp(Stream stream, long offset, Consumer<RecordStamp> callback);

  /** The stream is closed, and its last records are published. */
  void onClosed(Stream stream);

  /** The write was published or aborted. */
  void onWriteResolved(PendingWrite write);

  /** The stream's pending writes changed, and all that could be published are. */
  void onStreamAdvanced(Stream stream);
}
