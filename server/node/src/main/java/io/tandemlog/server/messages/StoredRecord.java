package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.ZstdFrames;
import io.tandemlog.storage.SharedLog;
import it.unimi.dsi.fastutil.ints.IntIntBiConsumer;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A record as it is in the log: {@code crc32c:u32 client_id:i64 sequence sender:string
 * headers:bytes data:bytes}. The bytes after the checksum are the end of a RECORD frame, unchanged.
 *
 * <p>If the data is compressed, {@code 0:u8 codec:u8 uncompressed_length} precede the sender, which
 * is never empty.
 */
public final class StoredRecord {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  /**
   * Stands for the checksum in the rows and index entries of data formats 1 to 4, which have none.
   * A record whose checksum has this value is verified as those are.
   */
  public static final int UNKNOWN_CHECKSUM = 0;

  /**
   * The parts of a compressed record, as indexes in its buffer. Its {@code sender} and {@code
   * headers} extend from {@code senderIndex} to {@code dataFieldIndex}, and the data ends it.
   */
  public record CompressedLayout(
      int markerIndex,
      int uncompressedLength,
      int senderIndex,
      int dataFieldIndex,
      int dataIndex) {}

  private StoredRecord() {}

  /** Writes the bytes between the checksum and the headers, which a transaction's records share. */
  public static void writePrefix(ArrayWriter output, long clientId, long sequence, byte[] sender) {
    output.writeLong(clientId).writeVarint(sequence).writeBytes(sender);
  }

  /** Like {@link #writePrefix}, for a record whose data is a zstd frame. */
  public static void writeCompressedPrefix(
      ArrayWriter output, long clientId, long sequence, byte[] sender, int uncompressedLength) {
    output.writeLong(clientId).writeVarint(sequence).writeByte(0).writeByte(ZstdFrames.CODEC);
    output.writeVarint(uncompressedLength).writeBytes(sender);
  }

  /** Returns the checksum of a record whose encoded headers and data are {@code content}. */
  public static int computeChecksum(CRC32C scratch, ArrayWriter prefix, ByteBuffer content) {
    scratch.reset();
    scratch.update(prefix.getArray(), 0, prefix.getSize());
    scratch.update(content);
    return (int) scratch.getValue();
  }

  /** Appends a record of {@code length} bytes, whose headers and data are next in {@code input}. */
  public static void write(
      ByteBuf output, int checksum, ArrayWriter prefix, ByteBuf input, int length) {
    prefix.copyTo(output.writeInt(checksum));
    output.writeBytes(input, length - CHECKSUM_BYTES - prefix.getSize());
  }

  /**
   * Appends a record that is in the log's memory, and returns whether it can be served without
   * verification. A snapshot's zeros in place of a damaged payload cannot.
   */
  public static boolean readCached(SharedLog log, long position, int length, ByteBuf output) {
    int index = output.writerIndex();
    return log.readCached(position, length, output) && output.getInt(index) != UNKNOWN_CHECKSUM;
  }

  /** Returns whether the bytes are some record. That does not tell which one. */
  public static boolean isIntact(ByteBuf buffer, int index, int length) {
    return length > CHECKSUM_BYTES
        && buffer.getInt(index) == computeStoredChecksum(buffer, index, length);
  }

  /** Returns whether the readable bytes are a sequence of intact records. Consumes them. */
  public static boolean areIntact(ByteBuf records) {
    return visitRecords(records, (_, _) -> {});
  }

  /** Like {@link #areIntact}, and passes the index and length of each record to {@code visitor}. */
  public static boolean visitRecords(ByteBuf records, IntIntBiConsumer visitor) {
    try {
      while (records.isReadable()) {
        int index = records.readerIndex();
        int length = records.skipBytes(skipToData(records)).readerIndex() - index;
        if (!isIntact(records, index, length)) {
          return false;
        }
        visitor.accept(index, length);
      }
      return true;
    } catch (MalformedFrameException | IndexOutOfBoundsException _) {
      return false;
    }
  }

  /** Returns whether the readable bytes are exactly one intact record. Consumes them. */
  public static boolean isOneRecord(ByteBuf record) {
    return isIntact(record, record.readerIndex(), record.readableBytes()) && areIntact(record);
  }

  /** Throws unless the next {@code length} bytes have a record's fields. Consumes nothing. */
  static void checkLayout(ByteBuf input, int length) {
    int startIndex = input.readerIndex();
    int fieldBytes = input.skipBytes(skipToData(input)).readerIndex() - startIndex;
    if (fieldBytes != length) {
      throw new MalformedFrameException(
          "a record of " + length + " bytes has fields of " + fieldBytes + " bytes");
    }
    input.readerIndex(startIndex);
  }

  private static int computeStoredChecksum(ByteBuf buffer, int index, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.nioBuffer(index + CHECKSUM_BYTES, length - CHECKSUM_BYTES));
    return (int) checksum.getValue();
  }

  /** Returns the length of the stored data in the record at {@code index}, which it ends. */
  public static int getDataLength(ByteBuf buffer, int index) {
    return skipToData(buffer.duplicate().readerIndex(index));
  }

  /** Returns null if the record at the reader index is not compressed. Consumes nothing. */
  public static @Nullable CompressedLayout findCompressedLayout(ByteBuf record) {
    int startIndex = record.readerIndex();
    int markerIndex = skipTransactionId(record).readerIndex();
    CompressedLayout layout = null;
    if (Wire.readLength(record) == 0) {
      int uncompressedLength = readUncompressedLength(record);
      int senderIndex = record.readerIndex();
      Wire.skipBytes(record);
      Wire.skipBytes(record);
      int dataFieldIndex = record.readerIndex();
      Wire.readVarint(record);
      layout =
          new CompressedLayout(
              markerIndex, uncompressedLength, senderIndex, dataFieldIndex, record.readerIndex());
    }
    record.readerIndex(startIndex);
    return layout;
  }

  /** Moves from the start of a record to its data, and returns the data's length. */
  private static int skipToData(ByteBuf record) {
    int senderLength = Wire.readLength(skipTransactionId(record));
    if (senderLength == 0) {
      readUncompressedLength(record);
      senderLength = Wire.readLength(record);
    }
    Wire.skipBytes(record.skipBytes(senderLength));
    return Wire.readVarintAsInt(record);
  }

  private static ByteBuf skipTransactionId(ByteBuf record) {
    Wire.readVarint(record.skipBytes(CHECKSUM_BYTES + Long.BYTES));
    return record;
  }

  private static int readUncompressedLength(ByteBuf record) {
    int codec = Wire.readUnsignedByte(record);
    int length = Wire.readVarintAsInt(record);
    if (codec != ZstdFrames.CODEC || length > Limits.MAX_RECORD_DATA_BYTES) {
      throw new MalformedFrameException(
          "a record has codec " + codec + " and uncompressed_length " + length);
    }
    return length;
  }
}
