package io.tandemlog.server.partition.index;

import com.google.protobuf.ByteString;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StreamChanges;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.server.kernel.schema.StreamValue;
import org.jspecify.annotations.Nullable;

/**
 * The part of a stream's state that appends do not change. Most streams share {@link #DEFAULT}.
 *
 * @param historyVersion how often a recovery with data loss may have changed delivered offsets
 * @param closeVersion odd while the stream is closed. It rises at a close, and at the expiry of a
 *     closed stream.
 * @param metadata null if it is omitted, which means that the store has the current one
 * @param metadataBytes the length of the encoded metadata, even if it is omitted
 * @param startOffset the next offset at the last expiry, or 0
 * @param activityTimestamp that of the last transaction since then that changed more than the
 *     records, or 0
 * @param lastExpiry that of {@code startOffset}, unless it has happened at format level 1
 */
public record StreamAttributes(
    int historyVersion,
    boolean hasDeleteRow,
    int closeVersion,
    @Nullable StreamMetadata metadata,
    short metadataBytes,
    long startOffset,
    long activityTimestamp,
    @Nullable LastExpiry lastExpiry) {
  public static final StreamAttributes DEFAULT =
      new StreamAttributes(0, false, 0, StreamMetadata.EMPTY, (short) 0, 0, 0, null);

  /** The last activity of a stream that is deleted, or has nothing that could expire. */
  public static final long NEVER_IDLE = Long.MAX_VALUE;

  /** The last activity of a stream that data formats 1 to 6 have stored without one. */
  public static final long UNKNOWN_ACTIVITY = 0;

  private static final int OBJECT_BYTES = 48;
  private static final int METADATA_OVERHEAD_BYTES = 40;

  /** Omits metadata that is longer than {@code maxMetadataBytes}. */
  public static StreamAttributes readFields(StreamValue value, int maxMetadataBytes) {
    // Up to release 0.3.0, a delete kept the metadata.
    int metadataBytes = value.getIsDeleted() ? 0 : value.getMetadata().size();
    var attributes =
        new StreamAttributes(
            value.getHistoryVersion(),
            value.getIsDeleted(),
            value.getCloseVersion(),
            metadataBytes > maxMetadataBytes ? null : decodeMetadata(value),
            (short) metadataBytes,
            value.getStartOffset(),
            value.getLastActivityTimestamp(),
            LastExpiry.readFields(value));
    return metadataBytes == 0 && attributes.equals(DEFAULT) ? DEFAULT : attributes;
  }

  public static StreamMetadata decodeMetadata(StreamValue value) {
    return value.getIsDeleted()
        ? StreamMetadata.EMPTY
        : StreamMetadata.decode(value.getMetadata().toByteArray());
  }

  /** If the metadata is omitted, {@code value} keeps its own, which must be the stored one. */
  public void writeFields(StreamValue.Builder value) {
    value
        .setHistoryVersion(historyVersion)
        .setIsDeleted(hasDeleteRow)
        .setCloseVersion(closeVersion)
        .setStartOffset(startOffset)
        .setLastActivityTimestamp(activityTimestamp);
    LastExpiry.writeFields(lastExpiry, value);
    if (metadata != null) {
      value.setMetadata(
          metadata.isEmpty() ? ByteString.EMPTY : ByteString.copyFrom(metadata.getEncoded()));
    }
  }

  public boolean isClosed() {
    return closeVersion % 2 != 0;
  }

  /** Returns the timestamp of the last transaction that changed the stored stream. */
  public static long findLastActivity(StreamValue value) {
    return readFields(value, /* maxMetadataBytes= */ 0)
        .findLastActivity(
            value.getNextOffset(),
            value.hasLastTimestamp() ? value.getLastTimestamp() : RecordStamp.UNKNOWN.timestamp(),
            !value.getCursors().isEmpty());
  }

  /** {@code lastTimestamp} is that of the {@link RecordStamp} at {@code nextOffset}. */
  public long findLastActivity(long nextOffset, long lastTimestamp, boolean hasCursors) {
    if (hasDeleteRow || (nextOffset == startOffset && activityTimestamp == 0 && !hasCursors)) {
      return NEVER_IDLE;
    }
    return hasCursors && activityTimestamp == 0
        ? UNKNOWN_ACTIVITY
        : Math.max(activityTimestamp, Math.max(lastTimestamp, UNKNOWN_ACTIVITY));
  }

  public StreamAttributes withChanges(StreamChanges changes, long timestamp) {
    StreamMetadata newMetadata = changes.metadata();
    return new StreamAttributes(
        historyVersion,
        hasDeleteRow,
        changes.isClose() ? closeVersion | 1 : closeVersion,
        newMetadata == null ? metadata : newMetadata,
        newMetadata == null ? metadataBytes : (short) newMetadata.getEncoded().length,
        startOffset,
        Math.max(activityTimestamp, timestamp),
        lastExpiry);
  }

  /** Returns a copy in which the same metadata is {@code loaded}, or is omitted if that is null. */
  public StreamAttributes withLoadedMetadata(@Nullable StreamMetadata loaded) {
    return new StreamAttributes(
        historyVersion,
        hasDeleteRow,
        closeVersion,
        loaded,
        metadataBytes,
        startOffset,
        activityTimestamp,
        lastExpiry);
  }

  public StreamAttributes withNextHistoryVersion() {
    return new StreamAttributes(
        historyVersion + 1,
        hasDeleteRow,
        closeVersion,
        metadata,
        metadataBytes,
        startOffset,
        activityTimestamp,
        lastExpiry);
  }

  public StreamAttributes toDeleted() {
    return new StreamAttributes(
        historyVersion,
        true,
        closeVersion,
        StreamMetadata.EMPTY,
        (short) 0,
        startOffset,
        activityTimestamp,
        lastExpiry);
  }

  /** An expiry without a record since the previous one keeps the {@code lastExpiry} of that. */
  public StreamAttributes toExpired(long nextOffset, @Nullable LastExpiry expiry) {
    return new StreamAttributes(
        historyVersion,
        false,
        closeVersion + (isClosed() ? 1 : 0),
        StreamMetadata.EMPTY,
        (short) 0,
        nextOffset,
        0,
        nextOffset == startOffset ? lastExpiry : expiry);
  }

  @SuppressWarnings("ReferenceEquality") // Only that instance is shared.
  public int getHeapBytes() {
    int expiryBytes = lastExpiry == null ? 0 : lastExpiry.getHeapBytes();
    return this == DEFAULT ? 0 : OBJECT_BYTES + getMetadataHeapBytes() + expiryBytes;
  }

  /** Returns the heap that omitting the metadata releases. */
  public int getMetadataHeapBytes() {
    return metadata == null || metadataBytes == 0 ? 0 : METADATA_OVERHEAD_BYTES + metadataBytes;
  }

  /** Returns the heap for the metadata in a checkpoint's batch, which keeps two copies. */
  public int getCheckpointBytes() {
    return 2 * metadataBytes;
  }
}
