package io.tandemlog.server.gateway.commit;

import static io.tandemlog.server.gateway.output.InvalidRequestException.checkLimit;
import static io.tandemlog.server.gateway.output.InvalidRequestException.readStreamName;
import static io.tandemlog.server.gateway.output.InvalidRequestException.throwIfPresent;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.TransactionId;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A validated COMMIT frame, which it splits into one PREPARE message per partition. */
final class CommitFrame {
  private final ByteBuf body;
  private final TransactionId id;
  private final long previousDistance;
  private final long watermarkDistance;
  private final long submitMicros;
  private final long seenTimestamp;
  private final StreamName sender;
  private final byte[] recordPrefix;
  private final @Nullable IdempotencyKey key;
  private final int coordinator;

  /** Sorted by partition. */
  private final Part[] parts;

  private int recordCount;
  private int cursorCount;
  private long recordBytes;

  /** Covers all that the transmissions of one id must share. Payloads enter by their checksums. */
  private long contentDigest;

  /** A stream's write, whose encoded records start at {@code recordsIndex} in the frame. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Part(int partitionId, StreamWrite write, int recordsIndex, int[] checksums) {}

  /** Parses {@code body} from the field after the sequence. */
  CommitFrame(TransactionId id, ByteBuf body, int partitionCount, Access access)
      throws InvalidRequestException {
    this.body = body;
    this.id = id;
    previousDistance = readDistance("previous_distance");
    watermarkDistance = readDistance("watermark_distance");
    submitMicros = Wire.readLong(body);
    seenTimestamp = Wire.readLong(body);
    byte[] keyName = Wire.readBytes(body);
    int contentIndex = body.readerIndex();
    sender = readStreamName(body, access, Right.SENDER);
    coordinator = sender.getPartition(partitionCount);
    recordPrefix =
        StoredRecord.encodePrefix(body.alloc(), id.getClientId(), id.getSequence(), sender);
    addToDigest(submitMicros);
    addToDigest(Arrays.hashCode(keyName));
    addToDigest(sender.hashCode());
    int streamCount = Wire.readLength(body);
    checkLimit("the transaction's stream count", streamCount, Limits.MAX_TRANSACTION_STREAMS);
    if (streamCount == 0) {
      throw new InvalidRequestException("the transaction has no append and no cursor");
    }
    parts = new Part[streamCount];
    for (int i = 0; i < streamCount; i++) {
      parts[i] = readPart(i, partitionCount, access);
    }
    checkDistinctStreams();
    Arrays.sort(parts, Comparator.comparingInt(Part::partitionId));
    if (keyName.length > 0) {
      throwIfPresent(Names.checkName("idempotency key", keyName));
    }
    key =
        keyName.length == 0
            ? null
            : IdempotencyKey.of(sender, keyName, computeKeyDigest(contentIndex));
  }

  long getSubmitMicros() {
    return submitMicros;
  }

  /** Returns the touched partitions: the coordinator, and then the others in ascending order. */
  int[] listPartitions() {
    int[] partitions = new int[parts.length + 1];
    partitions[0] = coordinator;
    int count = 1;
    for (Part part : parts) {
      if (part.partitionId != coordinator && part.partitionId != partitions[count - 1]) {
        partitions[count++] = part.partitionId;
      }
    }
    return Arrays.copyOf(partitions, count);
  }

  /** Writes the PREPARE message for one of {@code partitions}, from {@link #listPartitions}. */
  void writePrepare(ByteBuf output, int partitionId, int[] partitions) {
    int start = findFirstPart(partitionId);
    int end = findFirstPart(partitionId + 1);
    StreamWrite[] writes = new StreamWrite[end - start];
    for (int i = start; i < end; i++) {
      writes[i - start] = parts[i].write;
    }
    boolean isCoordinator = partitionId == coordinator;
    long sequence = id.getSequence();
    new Prepare(
            id,
            submitMicros,
            Long.hashCode(contentDigest),
            sequence - watermarkDistance,
            isCoordinator,
            isCoordinator
                ? Arrays.copyOfRange(partitions, 1, partitions.length)
                : new int[] {coordinator},
            isCoordinator && previousDistance != 0 ? sequence - previousDistance : 0,
            isCoordinator ? parts.length : 0,
            isCoordinator ? key : null,
            writes)
        .write(output.writeLong(seenTimestamp), 0);
    for (int i = start; i < end; i++) {
      body.readerIndex(parts[i].recordsIndex);
      int[] lengths = parts[i].write.recordLengths();
      for (int j = 0; j < lengths.length; j++) {
        StoredRecord.write(output, parts[i].checksums[j], recordPrefix, body, lengths[j]);
      }
    }
  }

  /** Returns the index of the first part whose partition is at least {@code partitionId}. */
  private int findFirstPart(int partitionId) {
    int low = 0;
    int high = parts.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (parts[middle].partitionId < partitionId) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private long readDistance(String field) throws InvalidRequestException {
    long distance = Wire.readVarint(body);
    if (distance < 0 || distance >= id.getSequence()) {
      throw new InvalidRequestException(
          field + " " + distance + " must be below the positive sequence " + id.getSequence());
    }
    return distance;
  }

  private Part readPart(int streamIndex, int partitionCount, Access access)
      throws InvalidRequestException {
    StreamName name = readStreamName(body);
    long expectedOffset = Wire.readVarint(body) - 1;
    List<CursorChange> cursors = readCursors();
    int count = Wire.readLength(body);
    recordCount += count;
    checkLimit("the transaction's record count", recordCount, Limits.MAX_TRANSACTION_RECORDS);
    if (expectedOffset < StreamWrite.ANY_OFFSET) {
      throw new InvalidRequestException(
          "the expected offset of stream \"" + name + "\" is negative");
    }
    if (count == 0 && (cursors.isEmpty() || expectedOffset != StreamWrite.ANY_OFFSET)) {
      throw new InvalidRequestException("stream \"" + name + "\" needs a record");
    }
    if (count > 0) {
      throwIfPresent(access.checkStream(Right.APPEND, name.getBytes()));
    }
    if (!cursors.isEmpty()) {
      throwIfPresent(access.checkStream(Right.SENDER, name.getBytes()));
    }
    int recordsIndex = body.readerIndex();
    int[] recordLengths = new int[count];
    int[] checksums = new int[count];
    addToDigest(name.hashCode());
    addToDigest(expectedOffset);
    for (int i = 0; i < count; i++) {
      int index = body.readerIndex();
      int length = skipRecord();
      recordLengths[i] = StoredRecord.CHECKSUM_BYTES + recordPrefix.length + length;
      checksums[i] = StoredRecord.computeChecksum(recordPrefix, body.nioBuffer(index, length));
      addToDigest(checksums[i]);
    }
    StreamWrite write = new StreamWrite(streamIndex, name, expectedOffset, cursors, recordLengths);
    return new Part(name.getPartition(partitionCount), write, recordsIndex, checksums);
  }

  private void addToDigest(long value) {
    contentDigest = HashCommon.mix(contentDigest + value);
  }

  private List<CursorChange> readCursors() throws InvalidRequestException {
    int count = Wire.readLength(body);
    if (count == 0) {
      return List.of();
    }
    cursorCount += count;
    checkLimit("the transaction's cursor count", cursorCount, Limits.MAX_TRANSACTION_CURSORS);
    Map<String, CursorChange> cursors = new LinkedHashMap<>();
    for (int i = 0; i < count; i++) {
      byte[] nameBytes = Wire.readBytes(body);
      throwIfPresent(Names.checkName("cursor name", nameBytes));
      String name = new String(nameBytes, UTF_8);
      CursorChange cursor =
          new CursorChange(name, Wire.readByte(body), Wire.readLong(body), Wire.readLong(body));
      if (!cursor.isCheck() && !cursor.isSet()) {
        throw new InvalidRequestException("cursor \"" + name + "\" is neither checked nor set");
      }
      addToDigest(Names.hashName(nameBytes) + cursor.flags());
      addToDigest(cursor.expectedValue());
      addToDigest(cursor.newValue());
      if (cursors.put(name, cursor) != null) {
        throw new InvalidRequestException("cursor \"" + name + "\" appears twice for one stream");
      }
    }
    return List.copyOf(cursors.values());
  }

  /** Checks a record's structure and size, and returns its encoded length. */
  private int skipRecord() throws InvalidRequestException {
    int startIndex = body.readerIndex();
    int headerBytes = Wire.readLength(body);
    checkLimit("a record's header size in bytes", headerBytes, Limits.MAX_RECORD_HEADER_BYTES);
    if (headerBytes > 0) {
      ByteBuf headers = body.readSlice(headerBytes);
      while (headers.isReadable()) {
        Wire.skipBytes(headers);
        Wire.skipBytes(headers);
      }
    }
    int dataBytes = Wire.readLength(body);
    checkLimit("a record's size in bytes", dataBytes, Limits.MAX_RECORD_DATA_BYTES);
    recordBytes += headerBytes + dataBytes;
    checkLimit("the transaction's size in bytes", recordBytes, Limits.MAX_TRANSACTION_BYTES);
    return body.skipBytes(dataBytes).readerIndex() - startIndex;
  }

  private void checkDistinctStreams() throws InvalidRequestException {
    if (parts.length == 1 || (parts.length == 2 && parts[0].partitionId != parts[1].partitionId)) {
      return;
    }
    Set<StreamName> names = new HashSet<>();
    for (Part part : parts) {
      if (!names.add(part.write.name())) {
        throw new InvalidRequestException("stream \"" + part.write.name() + "\" appears twice");
      }
    }
  }

  /** Two checksums with different polynomials make 64 bits. Both are hardware-accelerated. */
  private long computeKeyDigest(int contentIndex) {
    ByteBuffer content = body.nioBuffer(contentIndex, body.readerIndex() - contentIndex);
    CRC32C upperHalf = new CRC32C();
    CRC32 lowerHalf = new CRC32();
    upperHalf.update(content.duplicate());
    lowerHalf.update(content);
    return upperHalf.getValue() << Integer.SIZE | lowerHalf.getValue();
  }
}
