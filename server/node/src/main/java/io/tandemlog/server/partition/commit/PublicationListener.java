package io.tandemlog.server.partition.commit;

import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import java.util.List;

/** Receives the changes of a leader's streams as they happen, before any row has them. */
public interface PublicationListener extends PendingWrite.RecordVisitor {
  /** A transaction that committed at {@code timestamp} is about to apply {@code changes}. */
  void beforeCursorChanges(Stream stream, long timestamp, List<CursorChange> changes);

  /** The write was published or aborted. */
  void onWriteResolved(PendingWrite write);

  /** The stream's pending writes changed, and all that could be published are. */
  void onStreamAdvanced(Stream stream);
}
