package io.tandemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.ZstdFrames;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.DataFormatException;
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

  /** The data as it was received, and so a zstd frame if {@link #isCompressed}. */
  private final byte[] storedData;

  private final boolean isCompressed;
  private volatile byte @Nullable [] decompressedData;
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
    int senderLength = Wire.readLength(input);
    isCompressed = senderLength == 0;
    int uncompressedLength = isCompressed ? readUncompressedLength(input, isHeadersOnly) : 0;
    sender = readArray(input, isCompressed ? Wire.readLength(input) : senderLength);
    headers = readArray(input, Wire.readLength(input));
    int storedLength = isHeadersOnly ? Wire.readVarintAsInt(input) : Wire.readLength(input);
    dataLength = isCompressed ? uncompressedLength : storedLength;
    storedData = readArray(input, isHeadersOnly ? 0 : storedLength);
    checksum = Wire.readInt(input);
  }

  private static int readUncompressedLength(ByteBuf input, boolean isHeadersOnly) {
    int codec = Wire.readUnsignedByte(input);
    int length = Wire.readVarintAsInt(input);
    if (codec != ZstdFrames.CODEC || length > Limits.MAX_RECORD_DATA_BYTES || isHeadersOnly) {
      throw new MalformedFrameException(
          "RECORD has the unexpected codec " + codec + " with uncompressed_length " + length);
    }
    return length;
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

  /** Returns the length of its headers and its uncompressed data. */
  int getContentBytes() {
    return headers.length + dataLength;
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

  /**
   * Returns the data without copying it. It is empty if the follow asked for headers only. The
   * first call decompresses a compressed record.
   *
   * @throws TandemException with {@code RECORD_DAMAGED} if compressed data was damaged in transit
   */
  public byte[] getData() {
    if (!isCompressed) {
      return storedData;
    }
    byte[] data = decompressedData;
    if (data == null) {
      data = decompressData();
      decompressedData = data;
    }
    return data;
  }

  private byte[] decompressData() {
    ByteBuffer output = ByteBuffer.allocate(dataLength);
    try {
      ZstdFrames.decompress(
          Unpooled.wrappedBuffer(storedData), 0, storedData.length, dataLength, output::put);
    } catch (DataFormatException e) {
      throw TandemException.ofFailure(ErrorDetail.ofInvalidZstdFrame(stream, offset, e));
    }
    return output.array();
  }

  /** Returns the data decoded as UTF-8. */
  public String getText() {
    return new String(getData(), UTF_8);
  }

  /** Returns the length of the uncompressed data, also if the follow asked for headers only. */
  public int getDataLength() {
    return dataLength;
  }

  @Override
  public String toString() {
    return "StreamRecord[stream=%s, offset=%d, timestamp=%d, dataLength=%d]"
        .formatted(stream, offset, timestamp, dataLength);
  }
}
