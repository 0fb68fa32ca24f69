package io.tandemlog.server.partition.backup;

import com.google.protobuf.ByteString;
import io.tandemlog.archive.schema.StreamEntry;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.StreamValueCodec;

/**
 * Converts between a stream's stored value and its entry in an archive. Every field passes through,
 * except those that describe the history of the old cluster's partition, and those that the
 * restored records set.
 */
final class StreamEntries {
  private StreamEntries() {}

  static StreamEntry createEntry(StreamName name, StreamValue value) {
    StreamValue otherFields =
        value.toBuilder()
            .clearFirstOffset()
            .clearNextOffset()
            .clearLastTimestamp()
            .clearLastOrdinal()
            .clearLastChecksum()
            .clearHistoryVersion()
            .clearTrimmedTimelineNumber()
            // A cluster at format level 1 must be able to restore the entry.
            .clearExpiryTimestamp()
            .clearExpiryCursorHashes()
            .build();
    return StreamEntry.newBuilder()
        .setStream(ByteString.copyFrom(name.getBytes()))
        .setFirstOffset(value.getFirstOffset())
        .setNextOffset(value.getNextOffset())
        .setValue(otherFields.toByteString())
        .build();
  }

  /**
   * Returns the value to which a restore appends the untrimmed records.
   *
   * @throws MalformedFrameException if it is invalid, or has a field that this build does not know
   */
  static StreamValue createInitialValue(StreamEntry entry) {
    StreamValue value = Protos.parse(StreamValue.parser(), entry.getValue().toByteArray(), 0);
    StreamValueCodec.decodeCursors(value);
    StreamAttributes.decodeMetadata(value);
    return value.toBuilder()
        .setFirstOffset(entry.getFirstOffset())
        .setNextOffset(entry.getFirstOffset())
        .build();
  }
}
