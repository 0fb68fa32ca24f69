package io.tandemlog.client;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction's content: the end of its COMMIT frame, or why it is invalid. */
final class EncodedTransaction {
  final String sender;

  /** Empty if {@link #error} is set. It changes only in the first {@link #selectCompression}. */
  CommitBody body;

  private boolean isCompressionSelected;
  private final int bufferBytes;

  final @Nullable ErrorDetail error;
  final boolean isOrdered;
  final boolean isKeyed;

  final @Nullable TransactionSeries series;

  /** The streams, other than the sender, that get a record or a new value of a cursor. */
  final List<String> changedStreams;

  /** The streams, other than the sender, with a condition, a close or a trim. */
  final List<String> checkedStreams;

  final int streamCount;

  /** For each append, its stream's index times 2^16 plus its index among that stream's records. */
  private final int[] appendLocations;

  EncodedTransaction(
      TransactionEncoder source, byte[] body, int[] appendLocations, @Nullable ErrorDetail error) {
    this.sender = source.getSender();
    byte[] changes = source.encodeChanges();
    this.body = new CommitBody(body, changes);
    this.bufferBytes =
        body.length + (changes == null ? 0 : changes.length) + Limits.COMMIT_OVERHEAD_BYTES;
    this.error = error;
    this.isOrdered = source.isOrdered;
    this.isKeyed = source.key != null;
    this.series = source.series;
    this.changedStreams = source.listChangedStreams();
    this.checkedStreams = source.listCheckedStreams();
    this.streamCount = source.getStreamCount();
    this.appendLocations = appendLocations;
  }

  /** Returns whether its sender waits for it after a drop. A series never repeats a transaction. */
  boolean keepsPosition() {
    return isOrdered && series == null;
  }

  /**
   * Must precede each submission, with this object's monitor held. The first call decides, because
   * all transmissions of a sequence must have the same bytes.
   */
  void selectCompression(Compression compression) {
    if (!isCompressionSelected && compression == Compression.ZSTD) {
      body = body.compressRecords();
    }
    isCompressionSelected = true;
  }

  /** Returns what it is charged against the submission buffer, whatever its compression. */
  int getBufferBytes() {
    return bufferBytes;
  }

  /** Returns the index of each append's stream, or nothing if they are ascending. */
  long[] listAppendStreams() {
    for (int i = 1; i < appendLocations.length; i++) {
      if (appendLocations[i] < appendLocations[i - 1]) {
        return Arrays.stream(appendLocations).mapToLong(location -> location >>> 16).toArray();
      }
    }
    return new long[0];
  }

  /** Converts a COMMIT_RESULT's offsets, one per stream, to one per append. */
  long[] toAppendOffsets(long[] streamOffsets) {
    if (streamOffsets.length != streamCount) {
      throw new MalformedFrameException(
          "COMMIT_RESULT has " + streamOffsets.length + " offsets for " + streamCount + " streams");
    }
    long[] offsets = new long[appendLocations.length];
    for (int i = 0; i < offsets.length; i++) {
      offsets[i] = streamOffsets[appendLocations[i] >>> 16] + (appendLocations[i] & 0xFFFF);
    }
    return offsets;
  }
}
