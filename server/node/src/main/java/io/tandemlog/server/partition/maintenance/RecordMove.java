package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.RecordLocation;

/**
 * A stored record that is to get a new position in the log.
 *
 * @param chunkEndOffset the end offset that its index chunk probably has, which saves a search
 */
record RecordMove(int partitionId, StreamName name, long chunkEndOffset, RecordLocation source) {
  boolean hasSameStream(RecordMove other) {
    return partitionId == other.partitionId && name.equals(other.name);
  }

  RecordMove withChecksum(int checksum) {
    return new RecordMove(
        partitionId,
        name,
        chunkEndOffset,
        new RecordLocation(source.offset(), source.position(), source.length(), checksum));
  }
}
