package io.tandemlog.server.node.runtime;

import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.partition.state.Format5State;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.storage.DataFormat;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Refuses the data of the builds before release 0.2.0 that used its format number for other
 * layouts. Each later number has only one set of layouts, and needs no such check.
 */
final class UnreleasedFormatCheck {
  private static final int AMBIGUOUS_VERSION = 5;

  private UnreleasedFormatCheck() {}

  /**
   * Decodes the checkpoints in {@code directory}, which is at {@code path}, and changes nothing.
   */
  static void checkDirectory(DataDirectory directory, Path path) throws IOException {
    try {
      directory.inspectStore(AMBIGUOUS_VERSION, UnreleasedFormatCheck::checkPartitions);
    } catch (MalformedMessageException e) {
      throw new IOException(
          ("data directory %s has format version %d of a build before release 0.2.0, which this build"
                  + " cannot convert to format version %d; run the build that wrote it")
              .formatted(path, AMBIGUOUS_VERSION, DataFormat.VERSION),
          e);
    }
  }

  private static void checkPartitions(KeyValueReader store) {
    ReplicationTables.scanCheckpoints(
        store,
        (groupId, _) -> {
          if (groupId != MessageTargets.CONTROLLER_GROUP) {
            Format5State.checkLayout(store, groupId);
          }
        });
  }
}
