package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.ZstdFrames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parts of a COMMIT frame that all transmissions of a transaction share. Immutable. */
final class CommitBody {
  private static final int CURSOR_VALUE_BYTES = 1 + 2 * Long.BYTES;

  /** The fields from {@code key} to {@code streams}. */
  final byte[] fields;

  final TaggedFields taggedFields;

  /** How much longer the records' data is uncompressed. */
  final int savedBytes;

  /** A record whose {@code data} field, with its length, is a range of the uncompressed fields. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record CompressedRecord(
      int recordIndex, int startIndex, int endIndex, int dataLength, byte[] frame) {}

  /** {@code changes} is the value of {@link FieldTag#COMMIT_STREAM_CHANGES}, if there is one. */
  CommitBody(byte[] fields, byte @Nullable [] changes) {
    this(
        fields,
        changes == null
            ? TaggedFields.NONE
            : TaggedFields.NONE.withField(
                FieldTag.COMMIT_STREAM_CHANGES, value -> value.writeBytes(changes)),
        0);
  }

  private CommitBody(byte[] fields, TaggedFields taggedFields, int savedBytes) {
    this.fields = fields;
    this.taggedFields = taggedFields;
    this.savedBytes = savedBytes;
  }

  /** Returns this uncompressed body with zstd frames for the records that gain from it. */
  CommitBody compressRecords() {
    List<CompressedRecord> records =
        fields.length < ZstdFrames.MIN_DATA_BYTES ? List.of() : listCompressedRecords();
    if (records.isEmpty()) {
      return this;
    }
    int size = fields.length;
    int savedDataBytes = 0;
    for (CompressedRecord record : records) {
      size -= record.endIndex - record.startIndex;
      size += Wire.getVarintSize(record.frame.length) + record.frame.length;
      savedDataBytes += record.dataLength - record.frame.length;
    }
    byte[] newFields = new byte[size];
    ByteBuf output = Unpooled.wrappedBuffer(newFields).clear();
    int index = 0;
    for (CompressedRecord record : records) {
      Wire.writeBytes(output.writeBytes(fields, index, record.startIndex - index), record.frame);
      index = record.endIndex;
    }
    output.writeBytes(fields, index, fields.length - index);
    ByteBuf tags = Unpooled.buffer();
    TaggedFields.writeField(
        tags, FieldTag.COMMIT_COMPRESSED_RECORDS, value -> writeRecordList(value, records));
    taggedFields.write(tags);
    return new CommitBody(newFields, TaggedFields.read(tags), savedDataBytes);
  }

  private List<CompressedRecord> listCompressedRecords() {
    List<CompressedRecord> records = new ArrayList<>(0);
    ByteBuf input = Unpooled.wrappedBuffer(fields);
    Wire.skipBytes(input); // key
    Wire.skipBytes(input); // sender
    int recordIndex = 0;
    for (int streamCount = Wire.readLength(input); streamCount > 0; streamCount--) {
      Wire.skipBytes(input); // name
      Wire.readVarint(input); // expected_offset_plus_one
      for (int cursorCount = Wire.readLength(input); cursorCount > 0; cursorCount--) {
        input.skipBytes(Wire.readLength(input) + CURSOR_VALUE_BYTES);
      }
      for (int endIndex = recordIndex + Wire.readLength(input);
          recordIndex < endIndex;
          recordIndex++) {
        Wire.skipBytes(input); // headers
        int startIndex = input.readerIndex();
        int length = Wire.readLength(input);
        byte[] frame = ZstdFrames.compress(fields, input.readerIndex(), length);
        input.skipBytes(length);
        if (frame != null) {
          records.add(
              new CompressedRecord(recordIndex, startIndex, input.readerIndex(), length, frame));
        }
      }
    }
    return records;
  }

  private static void writeRecordList(ByteBuf output, List<CompressedRecord> records) {
    Wire.writeVarint(output, records.size());
    for (CompressedRecord record : records) {
      Wire.writeVarint(output, record.recordIndex);
      Wire.writeVarint(output.writeByte(ZstdFrames.CODEC), record.dataLength);
    }
  }
}
