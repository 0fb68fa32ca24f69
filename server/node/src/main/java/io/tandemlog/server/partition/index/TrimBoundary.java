package io.tandemlog.server.partition.index;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.schema.StreamValue;

/**
 * What a stream keeps of its last trimmed record, whose index entry the cleaner drops.
 *
 * @param timestamp as in {@link RecordStamp}
 * @param ordinal as in {@link RecordStamp}
 * @param checksum as in {@link RecordStamp}
 * @param maxTimelineNumber if the timestamp is unknown, as after a trim in data formats 1 to 5, the
 *     number of the latest timeline that the record may be from
 */
public record TrimBoundary(long timestamp, int ordinal, int checksum, int maxTimelineNumber) {
  public static final int HEAP_BYTES = 32;

  /** The boundary of a stream whose first offset is 0. */
  public static final TrimBoundary UNTRIMMED = ofStamp(RecordStamp.START);

  public static TrimBoundary ofStamp(RecordStamp stamp) {
    return new TrimBoundary(stamp.timestamp(), stamp.ordinal(), stamp.checksum(), 0);
  }

  public static TrimBoundary ofTimeline(int maxTimelineNumber) {
    return new TrimBoundary(RecordStamp.UNKNOWN.timestamp(), 0, 0, maxTimelineNumber);
  }

  public static TrimBoundary readFields(StreamValue value) {
    if (value.getFirstOffset() == 0) {
      return UNTRIMMED;
    }
    return value.hasTrimmedTimestamp()
        ? new TrimBoundary(
            value.getTrimmedTimestamp(), value.getTrimmedOrdinal(), value.getTrimmedChecksum(), 0)
        : ofTimeline(value.getTrimmedTimelineNumber());
  }

  public void writeFields(StreamValue.Builder value) {
    if (!getStamp().hasTimestamp()) {
      value.setTrimmedTimelineNumber(maxTimelineNumber);
    } else if (value.getFirstOffset() > 0) {
      value.setTrimmedTimestamp(timestamp).setTrimmedOrdinal(ordinal).setTrimmedChecksum(checksum);
    }
  }

  public RecordStamp getStamp() {
    return new RecordStamp(timestamp, ordinal, checksum);
  }
}
