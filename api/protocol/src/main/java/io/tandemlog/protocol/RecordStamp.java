package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;

/**
 * Identifies the record before an offset, as a term does in Raft: a stream is sorted by timestamp,
 * so two histories with equal stamps at one offset have the same records below it.
 *
 * @param timestamp the record's commit timestamp, 0 at offset 0, or -1 if it is unknown
 * @param ordinal the record's number, from 1, among the stream's records with that timestamp, or 0
 *     if it is unknown
 * @param checksum the stored record's checksum, which covers its transaction id, or 0 if it is
 *     unknown. Two leaders that start from copies of one log can assign the same timestamps.
 */
public record RecordStamp(long timestamp, int ordinal, int checksum) {
  private static final long UNKNOWN_TIMESTAMP = -1;

  /** The stamp at offset 0, which no record precedes. */
  public static final RecordStamp START = new RecordStamp(0, 1, 0);

  public static final RecordStamp UNKNOWN = new RecordStamp(UNKNOWN_TIMESTAMP, 0, 0);

  /** Returns the ordinal of a record with {@code timestamp}, from the stamp of its predecessor. */
  public static int getNextOrdinal(long previousTimestamp, int previousOrdinal, long timestamp) {
    if (timestamp == previousTimestamp || previousTimestamp == UNKNOWN_TIMESTAMP) {
      return previousOrdinal == 0 ? 0 : previousOrdinal + 1;
    }
    return 1;
  }

  /** Returns the stamp after {@code recordCount} further records, all with {@code newTimestamp}. */
  public RecordStamp addRecords(long newTimestamp, long recordCount, int lastChecksum) {
    int firstOrdinal = getNextOrdinal(timestamp, ordinal, newTimestamp);
    return new RecordStamp(
        newTimestamp,
        firstOrdinal == 0 ? 0 : Math.toIntExact(firstOrdinal + recordCount - 1),
        lastChecksum);
  }

  public boolean hasTimestamp() {
    return timestamp != UNKNOWN_TIMESTAMP;
  }

  public boolean hasOrdinal() {
    return ordinal != 0;
  }

  /** Returns whether a field that both stamps have differs. */
  public boolean conflictsWith(RecordStamp other) {
    return (hasTimestamp() && other.hasTimestamp() && timestamp != other.timestamp)
        || (hasOrdinal() && other.hasOrdinal() && ordinal != other.ordinal)
        || (checksum != 0 && other.checksum != 0 && checksum != other.checksum);
  }

  public static RecordStamp read(ByteBuf input) {
    RecordStamp stamp =
        new RecordStamp(Wire.readLong(input), Wire.readVarintAsInt(input), Wire.readInt(input));
    if (stamp.timestamp < 0 && !stamp.equals(UNKNOWN)) {
      throw new MalformedFrameException("invalid " + stamp);
    }
    return stamp;
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output.writeLong(timestamp), ordinal);
    output.writeInt(checksum);
  }
}
