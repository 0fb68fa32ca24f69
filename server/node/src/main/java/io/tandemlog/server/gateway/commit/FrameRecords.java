package io.tandemlog.server.gateway.commit;

import static io.tandemlog.server.gateway.output.InvalidRequestException.checkLimit;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.ZstdFrames;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StoredRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.DataFormatException;

/** Validates the records of a COMMIT frame, and converts them to stored records. It is reused. */
final class FrameRecords {
  private static final int UNCOMPRESSED = -1;

  /** The headers of W3C Trace Context. A repeat of a request usually has other values. */
  private static final List<ByteBuf> TRACE_HEADER_NAMES =
      Stream.of("traceparent", "tracestate")
          .map(name -> Unpooled.wrappedBuffer(name.getBytes(UTF_8)))
          .toList();

  private final CRC32C checksum = new CRC32C();
  private final ArrayWriter prefix = new ArrayWriter();
  private final ArrayWriter scratch = new ArrayWriter();

  /** In the order of the frame. Those from {@code count} on are left from earlier frames. */
  private final List<Entry> entries = new ArrayList<>();

  private ByteBuf body = Unpooled.EMPTY_BUFFER;
  private long clientId;
  private long sequence;
  private byte[] sender = {};
  private int count;

  /** The sum of the headers and of the uncompressed data. */
  private long totalBytes;

  private int savedBytes;

  private static final class Entry {
    // The indexes in the frame of its headers field, data field, data and end.
    int startIndex;
    int dataFieldIndex;
    int dataIndex;
    int endIndex;

    int uncompressedLength;
    int checksum;
  }

  /** Starts a frame, whose {@code frameBody} must stay valid while in use. */
  void startFrame(ByteBuf frameBody, long newClientId, long newSequence, byte[] newSender) {
    body = frameBody;
    clientId = newClientId;
    sequence = newSequence;
    sender = newSender;
    StoredRecord.writePrefix(prefix.clear(), clientId, sequence, sender);
    count = 0;
    totalBytes = 0;
    savedBytes = 0;
  }

  int getCount() {
    return count;
  }

  /** Returns how much longer the records' data is uncompressed. */
  int getSavedBytes() {
    return savedBytes;
  }

  /** Returns the same for the records from {@code firstRecord} to before {@code endRecord}. */
  int sumSavedBytes(int firstRecord, int endRecord) {
    int sum = 0;
    for (int i = firstRecord; savedBytes > 0 && i < endRecord; i++) {
      Entry entry = entries.get(i);
      sum += Math.max(0, entry.uncompressedLength - (entry.endIndex - entry.dataIndex));
    }
    return sum;
  }

  /** Checks the structure and the size of the record at the frame's reader index. */
  void readRecord() throws InvalidRequestException {
    if (count == entries.size()) {
      entries.add(new Entry());
    }
    Entry entry = entries.get(count++);
    entry.startIndex = body.readerIndex();
    int headerBytes = Wire.readLength(body);
    checkLimit("a record's header size in bytes", headerBytes, Limits.MAX_RECORD_HEADER_BYTES);
    if (headerBytes > 0) {
      ByteBuf headers = body.readSlice(headerBytes);
      while (headers.isReadable()) {
        Wire.skipBytes(headers);
        Wire.skipBytes(headers);
      }
    }
    entry.dataFieldIndex = body.readerIndex();
    int dataBytes = Wire.readLength(body);
    checkSizes(dataBytes, headerBytes + dataBytes);
    entry.dataIndex = body.readerIndex();
    entry.endIndex = body.skipBytes(dataBytes).readerIndex();
    entry.uncompressedLength = UNCOMPRESSED;
  }

  /** Reads the tagged field that lists the compressed records, and checks their declared sizes. */
  void readCompressedRecords(ByteBuf value) throws InvalidRequestException {
    int previousIndex = -1;
    for (int remaining = Wire.readLength(value); remaining > 0; remaining--) {
      int index = Wire.readVarintAsInt(value);
      int codec = Wire.readUnsignedByte(value);
      int length = Wire.readVarintAsInt(value);
      if (index <= previousIndex || index >= count) {
        throw new InvalidRequestException(
            "record_index is %d; expected %d to %d".formatted(index, previousIndex + 1, count - 1));
      } else if (codec != ZstdFrames.CODEC) {
        String message = "this node does not implement codec " + codec + "; upgrade the cluster";
        throw new InvalidRequestException(ErrorDetail.of(ErrorCode.UNSUPPORTED_VERSION, message));
      }
      Entry entry = entries.get(index);
      int frameBytes = entry.endIndex - entry.dataIndex;
      if (length <= frameBytes) {
        throw new InvalidRequestException(
            "the uncompressed_length of record %d is %d; expected more than its %d compressed bytes"
                .formatted(index, length, frameBytes));
      }
      checkSizes(length, length - frameBytes);
      savedBytes += length - frameBytes;
      entry.uncompressedLength = length;
      previousIndex = index;
    }
  }

  /** Decompresses the records, so that none is stored that a reader could not decompress. */
  void validateCompressedData() throws InvalidRequestException {
    for (int i = 0; savedBytes > 0 && i < count; i++) {
      if (entries.get(i).uncompressedLength != UNCOMPRESSED) {
        decompressData(i, _ -> {});
      }
    }
  }

  /**
   * Passes a range of the frame to {@code consumer}, as it would be without compression, and so
   * also validates its compressed data. The range contains the records from {@code firstRecord} to
   * before {@code endRecord}. With {@code omitsTraceContext} it is also as it would be without
   * those headers.
   */
  void scanUncompressed(
      int startIndex,
      int endIndex,
      int firstRecord,
      int endRecord,
      boolean omitsTraceContext,
      Consumer<ByteBuffer> consumer)
      throws InvalidRequestException {
    int index = startIndex;
    for (int i = firstRecord; i < endRecord; i++) {
      Entry entry = entries.get(i);
      if (omitsTraceContext) {
        consumer.accept(viewRange(index, entry.startIndex));
        consumer.accept(encodeUntracedHeaders(entry));
        index = entry.dataFieldIndex;
      }
      if (entry.uncompressedLength != UNCOMPRESSED) {
        consumer.accept(viewRange(index, entry.dataFieldIndex));
        scratch.clear().writeVarint(entry.uncompressedLength);
        consumer.accept(ByteBuffer.wrap(scratch.getArray(), 0, scratch.getSize()));
        decompressData(i, consumer);
        index = entry.endIndex;
      }
    }
    consumer.accept(viewRange(index, endIndex));
  }

  /**
   * Writes the length and the checksum of the stored record {@code index}, and returns the length.
   */
  int writeLocation(ArrayWriter output, int index) {
    Entry entry = entries.get(index);
    ArrayWriter recordPrefix = encodePrefix(entry);
    entry.checksum =
        StoredRecord.computeChecksum(
            checksum, recordPrefix, viewRange(entry.startIndex, entry.endIndex));
    int length = getStoredLength(entry, recordPrefix);
    output.writeVarint(length).writeInt(entry.checksum);
    return length;
  }

  /** Returns the checksum that {@link #writeLocation} has computed. */
  int getChecksum(int index) {
    return entries.get(index).checksum;
  }

  /** Writes the stored record {@code index}, after {@link #writeLocation}. */
  void writeStoredRecord(ByteBuf output, int index) {
    Entry entry = entries.get(index);
    ArrayWriter recordPrefix = encodePrefix(entry);
    body.readerIndex(entry.startIndex);
    StoredRecord.write(
        output, entry.checksum, recordPrefix, body, getStoredLength(entry, recordPrefix));
  }

  boolean hasTraceContext() {
    for (Entry entry : entries.subList(0, count)) {
      boolean hasHeaders = entry.dataFieldIndex > entry.startIndex + 1;
      if (hasHeaders
          && encodeUntracedHeaders(entry).remaining() < entry.dataFieldIndex - entry.startIndex) {
        return true;
      }
    }
    return false;
  }

  /** Returns the record's {@code headers} field without the trace context. */
  private ByteBuffer encodeUntracedHeaders(Entry entry) {
    ByteBuf input = body.slice(entry.startIndex, entry.dataFieldIndex - entry.startIndex);
    ByteBuf headers = Unpooled.buffer(Wire.readLength(input));
    while (input.isReadable()) {
      int startIndex = input.readerIndex();
      boolean isTraceHeader = TRACE_HEADER_NAMES.contains(input.readSlice(Wire.readLength(input)));
      Wire.skipBytes(input);
      if (!isTraceHeader) {
        headers.writeBytes(input, startIndex, input.readerIndex() - startIndex);
      }
    }
    scratch.clear().writeBytes(ByteBufUtil.getBytes(headers));
    return ByteBuffer.wrap(scratch.getArray(), 0, scratch.getSize());
  }

  private static int getStoredLength(Entry entry, ArrayWriter recordPrefix) {
    return StoredRecord.CHECKSUM_BYTES + recordPrefix.getSize() + entry.endIndex - entry.startIndex;
  }

  private ArrayWriter encodePrefix(Entry entry) {
    if (entry.uncompressedLength == UNCOMPRESSED) {
      return prefix;
    }
    StoredRecord.writeCompressedPrefix(
        scratch.clear(), clientId, sequence, sender, entry.uncompressedLength);
    return scratch;
  }

  private void checkSizes(int dataBytes, int addedBytes) throws InvalidRequestException {
    checkLimit("a record's size in bytes", dataBytes, Limits.MAX_RECORD_DATA_BYTES);
    totalBytes += addedBytes;
    checkLimit("the transaction's size in bytes", totalBytes, Limits.MAX_TRANSACTION_BYTES);
  }

  private void decompressData(int index, Consumer<ByteBuffer> consumer)
      throws InvalidRequestException {
    Entry entry = entries.get(index);
    int length = entry.endIndex - entry.dataIndex;
    try {
      ZstdFrames.decompress(body, entry.dataIndex, length, entry.uncompressedLength, consumer);
    } catch (DataFormatException e) {
      throw new InvalidRequestException(
          "the zstd frame of record " + index + " is invalid: " + e.getMessage());
    }
  }

  /** Returns a view that is valid until the next access to the frame. */
  private ByteBuffer viewRange(int startIndex, int endIndex) {
    return body.nioBufferCount() == 1
        ? body.internalNioBuffer(startIndex, endIndex - startIndex)
        : body.nioBuffer(startIndex, endIndex - startIndex);
  }
}
