package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.RecoveryNumbers;

/**
 * The history in which a client knows a stream's offsets below {@code endOffset}.
 *
 * @param historyId as in FOLLOW_OPENED, or 0 to match every history
 * @param timelineId as in FOLLOW_OPENED, or 0 if only {@code historyId} names the timeline
 * @param isEndConfirmed whether the stream has reached {@code endOffset}. Otherwise the client may
 *     be waiting past the tail.
 * @param lastTimestamp the timestamp of the record before a confirmed end, or 0 if it is unknown
 */
public record ResumePosition(
    byte historyId, long timelineId, long endOffset, boolean isEndConfirmed, long lastTimestamp) {
  public static final ResumePosition NONE = new ResumePosition((byte) 0, 0, 0);

  public ResumePosition(byte historyId, long timelineId, long endOffset) {
    this(historyId, timelineId, endOffset, /* isEndConfirmed= */ false, 0);
  }

  /** Returns whether the client has seen the stream extend beyond {@code tailOffset}. */
  public boolean exceedsTail(long tailOffset) {
    return isEndConfirmed && endOffset > tailOffset;
  }

  public boolean matchesHistory(int partitionEpoch, byte streamEpoch, long actualTimelineId) {
    return historyId == 0
        || (historyId == RecoveryNumbers.getHistoryId(partitionEpoch, streamEpoch, actualTimelineId)
            && (timelineId == 0 || timelineId == actualTimelineId));
  }

  /** Reads the optional fields at the end of a FOLLOW_OPEN frame or a message. */
  public static ResumePosition read(ByteBuf input, long defaultEndOffset) {
    if (!input.isReadable()) {
      return NONE;
    }
    return new ResumePosition(
        Wire.readByte(input),
        input.isReadable() ? Wire.readLong(input) : 0,
        input.isReadable() ? Wire.readVarint(input) : defaultEndOffset,
        input.isReadable(),
        input.isReadable() ? Wire.readLong(input) : 0);
  }

  void write(ByteBuf output) {
    if (historyId != 0) {
      Wire.writeVarint(output.writeByte(historyId).writeLong(timelineId), endOffset);
      if (isEndConfirmed) {
        output.writeLong(lastTimestamp);
      }
    }
  }
}
