package io.tandemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.Wire;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A committed record. */
public final class StreamRecord {
  private static final byte[] EMPTY = new byte[0];

  private final String stream;
  private final long offset;
  private final long timestamp;
  private final long clientId;
  private final long sequence;
  private final byte[] sender;
  private final byte[] headers;
  private final int dataLength;
  private final byte[] data;
  private final int ordinal;
  private final int checksum;

  /** The token of the follow's opening, which all its records share. */
  private final HistoryToken history;

  // Used by BufferedFollow while the record is queued.
  @Nullable StreamRecord next;
  int frameBytes;

  /**
   * Decodes the fields of a RECORD frame that follow {@code offset}. The last two parameters are
   * the {@link RecordStamp} of the preceding record.
   */
  StreamRecord(
      String stream,
      long offset,
      ByteBuf input,
      boolean isHeadersOnly,
      HistoryToken history,
      long previousTimestamp,
      int previousOrdinal) {
    this.stream = stream;
    this.offset = offset;
    timestamp = Wire.readLong(input);
    this.history = history;
    ordinal = RecordStamp.getNextOrdinal(previousTimestamp, previousOrdinal, timestamp);
    clientId = Wire.readLong(input);
    sequence = Wire.readVarint(input);
    sender = Wire.readBytes(input);
    headers = readArray(input, Wire.readLength(input));
    dataLength = isHeadersOnly ? Wire.readVarintAsInt(input) : Wire.readLength(input);
    data = readArray(input, isHeadersOnly ? 0 : dataLength);
    checksum = Wire.readInt(input);
  }

  private static byte[] readArray(ByteBuf input, int length) {
    byte[] value = length == 0 ? EMPTY : new byte[length];
    input.readBytes(value);
    return value;
  }

  public String getStream() {
    return stream;
  }

  public long getOffset() {
    return offset;
  }

  /**
   * Returns the position after this record. A follow from it continues only if the stream still has
   * this record at this offset. Store its {@code toString()}, and pass that to {@link
   * Position#parse}.
   */
  public Position getNextPosition() {
    return Position.createInHistory(offset + 1, history.withEnd(offset + 1, getStamp()));
  }

  RecordStamp getStamp() {
    return new RecordStamp(timestamp, ordinal, checksum);
  }

  int getChecksum() {
    return checksum;
  }

  int getOrdinal() {
    return ordinal;
  }

  /** Returns the commit timestamp, in microseconds of cluster time. */
  public long getTimestamp() {
    return timestamp;
  }

  /** Returns the first half of the transaction id. */
  public long getClientId() {
    return clientId;
  }

  /** Returns the second half of the transaction id. */
  public long getSequence() {
    return sequence;
  }

  /** Returns the transaction id as text: the client id in hexadecimal, "-" and the sequence. */
  public String getTransactionId() {
    return HexFormat.of().toHexDigits(clientId) + "-" + sequence;
  }

  public String getSender() {
    return new String(sender, UTF_8);
  }

  /** Decodes and returns the headers, sorted by name. */
  public Map<String, String> getHeaders() {
    if (headers.length == 0) {
      return Map.of();
    }
    Map<String, String> decoded = new LinkedHashMap<>();
    for (ByteBuf input = Unpooled.wrappedBuffer(headers); input.isReadable(); ) {
      decoded.put(Wire.readString(input), Wire.readString(input));
    }
    return decoded;
  }

  /** Returns the data without copying it. It is empty if the follow asked for headers only. */
  public byte[] getData() {
    return data;
  }

  /** Returns the data decoded as UTF-8. */
  public String getText() {
    return new String(data, UTF_8);
  }

  /** Returns the length of the stored data, also if the follow asked for headers only. */
  public int getDataLength() {
    return dataLength;
  }

  @Override
  public String toString() {
    return "StreamRecord[stream=%s, offset=%d, timestamp=%d, dataLength=%d]"
        .formatted(stream, offset, timestamp, dataLength);
  }
}
