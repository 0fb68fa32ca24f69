package io.tandemlog.server.gateway.commit;

import static io.tandemlog.server.gateway.output.InvalidRequestException.checkLimit;
import static io.tandemlog.server.gateway.output.InvalidRequestException.throwIfPresent;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.StreamChanges;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.CursorChange;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.PrepareHeader;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.TransactionHeap;
import io.tandemlog.server.messages.operation.WriteConditions;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Validates a COMMIT frame, and splits it into one PREPARE message per partition. A gateway reuses
 * one instance for all frames.
 */
public final class CommitFrame {
  private static final Set<Integer> KNOWN_TAGS =
      Set.of(FieldTag.COMMIT_COMPRESSED_RECORDS, FieldTag.COMMIT_STREAM_CHANGES);

  private final ClusterView cluster;
  private final KeyParser keyParser;
  private final PrepareHeader header = new PrepareHeader();
  private final InboxCounts inboxCounts = new InboxCounts();
  private final FrameRecords records = new FrameRecords();
  private final ArrayWriter encodedWrites = new ArrayWriter();
  private final ArrayWriter encodedPrepare = new ArrayWriter();

  /** By stream index. Those from {@code streamCount} on are left from earlier frames. */
  private final List<Part> parts = new ArrayList<>();

  /** The partition id in the upper half and the stream index in the lower, ascending. */
  private final long[] sortedParts = new long[Limits.MAX_TRANSACTION_STREAMS];

  private final int[] routingHashes = new int[Limits.MAX_TRANSACTION_STREAMS];

  private ByteBuf body = Unpooled.EMPTY_BUFFER;
  private long previousDistance;
  private long previousSubmitMicros;
  private long seenTimestamp;
  private KeyParser.@Nullable KeyFields keyFields;
  private boolean isBacklog;
  private @Nullable IdempotencyKey key;
  private boolean isContentValidated;
  private boolean isCoordinatorLast;
  private int senderHash;

  /** The part of a name's hash that does not depend on its placement key. */
  private int senderNameHash;

  private int coordinator;
  private int participantCount;
  private int streamCount;
  private int cursorCount;

  /** The streams with neither a record nor a cursor, which need {@link StreamChanges}. */
  private int emptyPartCount;

  private int payloadBytes;

  /** Covers all that the transmissions of one id must share. Payloads enter by their checksums. */
  private long contentDigest;

  /** Where one stream's write is. */
  private static final class Part {
    byte[] name = {};
    int nameHash;

    // Its range in encodedWrites.
    int startIndex;
    int endIndex;

    // Its range in records.
    int firstRecord;
    int endRecord;

    /** Where it starts in the frame. */
    int nameIndex;

    @Nullable WriteConditions conditions;
    int payloadBytes;
    boolean isTrimOnly;
  }

  /** Receives the size of one stream's write. */
  interface WriteVisitor {
    /** {@code byteCount} is positive: the uncompressed records, the name and all other changes. */
    void visitWrite(byte[] name, int recordCount, int storedBytes, int byteCount);
  }

  public CommitFrame(ClusterView cluster, KeyParser keyParser) {
    this.keyParser = keyParser;
    this.cluster = cluster;
  }

  /**
   * Parses {@code frameBody} from the field after the sequence. It must stay valid while in use.
   * {@link #validateContent} completes the validation.
   */
  void parseBody(long clientId, long sequence, ByteBuf frameBody, Access access)
      throws InvalidRequestException {
    body = frameBody;
    header.clientId = clientId;
    header.sequence = sequence;
    previousDistance = readDistance("previous_distance");
    header.watermark = sequence - readDistance("watermark_distance");
    header.submitMicros = Wire.readLong(body);
    seenTimestamp = Wire.readLong(body);
    byte[] keyName = Wire.readBytes(body);
    int contentIndex = body.readerIndex();
    byte[] sender = readStreamName();
    throwIfPresent(access.checkStream(Right.SENDER, sender));
    records.startFrame(body, clientId, sequence, sender);
    isContentValidated = false;
    contentDigest = 0;
    addToDigest(header.submitMicros);
    addToDigest(Arrays.hashCode(keyName));
    long nameHash = Names.hashName(sender);
    senderNameHash = (int) nameHash;
    senderHash = addName(sender, nameHash);
    coordinator = getPartitionId(senderHash);
    readParts(access);
    keyFields = null;
    if (keyName.length > 0) {
      throwIfPresent(Names.checkName("idempotency key", keyName));
      byte[] scopedName = IdempotencyKey.createScopedName(sender, keyName);
      keyFields =
          keyParser.readFields(body, scopedName, contentIndex, listStreamRanges(), cursorCount > 0);
    }
    TaggedFields fields = InvalidRequestException.readTaggedFields(body, KNOWN_TAGS);
    ByteBuf compressedRecords = fields.findValue(FieldTag.COMMIT_COMPRESSED_RECORDS);
    if (compressedRecords != null) {
      records.readCompressedRecords(compressedRecords);
    }
    ByteBuf changes = fields.findValue(FieldTag.COMMIT_STREAM_CHANGES);
    if (changes != null) {
      readChanges(changes, access);
    }
    if (emptyPartCount > 0) {
      throw new InvalidRequestException(
          "a stream of the transaction needs a record, a cursor or a change");
    }
    isBacklog = fields.findValue(FieldTag.COMMIT_BACKLOG) != null;
    ByteBuf previousSubmit =
        previousDistance == 0 ? null : fields.findValue(FieldTag.COMMIT_PREVIOUS_SUBMIT);
    previousSubmitMicros =
        previousSubmit == null ? 0 : header.submitMicros - Wire.readVarint(previousSubmit);
    encodeWrites();
    header.contentDigest = Long.hashCode(contentDigest);
  }

  /**
   * Decompresses the compressed records, and computes the key's digests. Its time depends on the
   * uncompressed size, so it follows the admission of the transaction.
   */
  void validateContent() throws InvalidRequestException {
    if (keyFields == null) {
      key = null;
      records.validateCompressedData();
    } else {
      key = KeyParser.createKey(keyFields, records);
    }
    isContentValidated = true;
  }

  /** Returns how much longer the records' data is uncompressed. */
  int getSavedBytes() {
    return records.getSavedBytes();
  }

  /** Visits every stream's write, except those that only trim. */
  void visitWrites(WriteVisitor visitor) {
    for (int i = 0; i < streamCount; i++) {
      Part part = parts.get(i);
      if (!part.isTrimOnly) {
        int savedBytes = records.sumSavedBytes(part.firstRecord, part.endRecord);
        visitor.visitWrite(
            part.name,
            part.endRecord - part.firstRecord,
            part.payloadBytes,
            part.payloadBytes + savedBytes + part.endIndex - part.startIndex);
      }
    }
  }

  boolean hasKey() {
    return keyFields != null;
  }

  int getContentDigest() {
    return header.contentDigest;
  }

  /** Returns the sequence of the sender's preceding unfinished transaction, or 0. */
  long getPreviousSequence() {
    return previousDistance == 0 ? 0 : header.sequence - previousDistance;
  }

  /** Returns whether the PREPARE of {@code partitionId} has the predecessor's time and digest. */
  boolean checksPredecessor(int partitionId) {
    return previousDistance != 0
        && partitionId == coordinator
        && cluster.getFormatLevel() >= FormatLevel.RELEASE_0_3_1;
  }

  /** Returns the predecessor's submit time, or 0 if the client has not sent it. */
  long getPreviousSubmitMicros() {
    return previousSubmitMicros;
  }

  long getWatermark() {
    return header.watermark;
  }

  /** Updates a held transaction with the client's latest {@code watermark}. */
  void raiseWatermark(long watermark) {
    header.watermark = Math.clamp(watermark, header.watermark, header.sequence);
  }

  /**
   * Orders it after a predecessor that has committed at or below {@code timestamp}, as a client
   * would.
   */
  void replacePredecessor(long timestamp) {
    previousDistance = 0;
    seenTimestamp = Math.max(seenTimestamp, timestamp);
  }

  boolean isBacklog() {
    return isBacklog;
  }

  long getSubmitMicros() {
    return header.submitMicros;
  }

  /** Returns the memory that the transaction takes: as records, or as heap if that is more. */
  int estimateMemoryBytes() {
    int encodedBytes = encodedWrites.getSize() + Integer.BYTES * streamCount;
    return Math.max(
        encodedBytes + payloadBytes,
        TransactionHeap.estimateBytes(
            1 + participantCount, encodedBytes, streamCount, cursorCount));
  }

  /** Returns the touched partitions: the coordinator, and then the others in ascending order. */
  int[] listPartitions() {
    int[] partitions = new int[1 + participantCount];
    partitions[0] = coordinator;
    for (int i = 0, count = 1; i < streamCount; i++) {
      if (startsParticipant(i)) {
        partitions[count++] = getSortedPartition(i);
      }
    }
    return partitions;
  }

  /** Returns whether the partition's PREPARE would delay the small ones behind it. */
  boolean hasLongPart(int partitionId) {
    return payloadBytes + encodedWrites.getSize() >= Messenger.MIN_LONG_MESSAGE_BYTES
        && IntStream.range(findFirstPart(partitionId), findFirstPart(partitionId + 1))
                .mapToObj(this::getSortedPart)
                .mapToInt(part -> part.payloadBytes + part.endIndex - part.startIndex)
                .sum()
            >= Messenger.MIN_LONG_MESSAGE_BYTES;
  }

  /**
   * Lets the side with the busier stream vote last, because that side can abort alone if the other
   * one fails. See {@code journal/decisions/last-voter.md}.
   *
   * @param hasTwoPredecessors whether a participant that votes last would make a long chain serial,
   *     unless the coordinator can release it
   */
  void selectLastVoter(
      GatewayCommit commit, boolean hasTwoPredecessors, CommitScheduler scheduler) {
    int coordinatorWrites = getHighestInboxCount(/* isCoordinator= */ true);
    int participantWrites = getHighestInboxCount(/* isCoordinator= */ false);
    for (int i = 0; i < streamCount; i++) {
      int nameHash = parts.get(i).nameHash;
      if (nameHash != senderNameHash) {
        inboxCounts.recordWrite(nameHash, senderNameHash);
      }
    }
    boolean isCoordinatorBusier = InboxCounts.isBusier(coordinatorWrites, participantWrites);
    boolean isParticipantBusier = InboxCounts.isBusier(participantWrites, coordinatorWrites);
    int overdueOrder = scheduler.compareOverdue(commit, isCoordinatorBusier || isParticipantBusier);
    if (participantCount > 1 || overdueOrder != 0) {
      isCoordinatorLast = participantCount > 1 || overdueOrder < 0;
    } else if (previousDistance == 0) {
      isCoordinatorLast = isCoordinatorBusier;
    } else {
      isCoordinatorLast =
          !isParticipantBusier || (hasTwoPredecessors && !cluster.canReleaseParticipants());
    }
  }

  private int getHighestInboxCount(boolean isCoordinator) {
    int count = 0;
    for (int i = 0; i < streamCount; i++) {
      if ((getSortedPartition(i) == coordinator) == isCoordinator) {
        count = Math.max(count, inboxCounts.getCount(getSortedPart(i).nameHash));
      }
    }
    return count;
  }

  /** Writes the PREPARE message for one of the partitions from {@link #listPartitions}. */
  void writePrepare(ByteBuf output, int partitionId) {
    if (!isContentValidated) {
      throw new IllegalStateException("validateContent must precede writePrepare");
    }
    int start = findFirstPart(partitionId);
    int end = findFirstPart(partitionId + 1);
    header.writeCount = end - start;
    header.payloadBytes = 0;
    header.peerBytes = encodedWrites.getSize() + payloadBytes;
    for (int i = start; i < end; i++) {
      Part part = getSortedPart(i);
      header.payloadBytes += part.payloadBytes;
      header.peerBytes -= part.endIndex - part.startIndex + part.payloadBytes;
    }
    if (partitionId == coordinator) {
      startCoordinatorPrepare();
    } else {
      header.flags = isCoordinatorLast ? 0 : Prepare.VOTES_LAST_FLAG;
      header.writeHeader(encodedPrepare.clear());
      Prepare.writeRouting(encodedPrepare, senderHash, 0, routingHashes, 0);
    }
    for (int i = start; i < end; i++) {
      Part part = getSortedPart(i);
      encodedPrepare.writeRange(encodedWrites.getArray(), part.startIndex, part.endIndex);
    }
    Wire.writeVarint(output.writeLong(seenTimestamp), encodedPrepare.getSize());
    encodedPrepare.copyTo(output);
    Wire.reserveBytes(output, header.payloadBytes);
    for (int i = start; i < end; i++) {
      Part part = getSortedPart(i);
      for (int j = part.firstRecord; j < part.endRecord; j++) {
        records.writeStoredRecord(output, j);
      }
    }
  }

  private void startCoordinatorPrepare() {
    header.flags =
        Prepare.COORDINATOR_FLAG
            | (key == null ? 0 : Prepare.KEY_FLAG)
            | (isCoordinatorLast ? Prepare.VOTES_LAST_FLAG : 0);
    header.writeHeader(encodedPrepare.clear());
    Prepare.writeRouting(encodedPrepare, senderHash, previousDistance, routingHashes, streamCount);
    if (key != null) {
      key.write(encodedPrepare);
    }
  }

  private Part getSortedPart(int index) {
    return parts.get((int) sortedParts[index]);
  }

  private int getSortedPartition(int index) {
    return (int) (sortedParts[index] >> Integer.SIZE);
  }

  private boolean startsParticipant(int index) {
    int partitionId = getSortedPartition(index);
    return partitionId != coordinator
        && (index == 0 || partitionId != getSortedPartition(index - 1));
  }

  /** Returns the index of the first sorted part whose partition is at least {@code partitionId}. */
  private int findFirstPart(int partitionId) {
    int index =
        Arrays.binarySearch(sortedParts, 0, streamCount, (long) partitionId << Integer.SIZE);
    return index < 0 ? -1 - index : index;
  }

  private long readDistance(String field) throws InvalidRequestException {
    long distance = Wire.readVarint(body);
    if (distance < 0 || distance >= header.sequence) {
      throw new InvalidRequestException(
          field + " " + distance + " must be below the positive sequence " + header.sequence);
    }
    return distance;
  }

  private byte[] readStreamName() throws InvalidRequestException {
    byte[] name = Wire.readBytes(body);
    throwIfPresent(Names.checkStreamName(name));
    throwIfPresent(cluster.getPartitions().checkRoutable(name));
    return name;
  }

  /** Adds the name to the digest, and returns its routing hash. */
  private int addName(byte[] name, long hash) {
    int lowerHalf = (int) hash;
    addToDigest(lowerHalf);
    return Names.hasPlacementKey(name)
        ? cluster.getPartitions().getRoutingHash(name)
        : Names.getRoutingHash(hash);
  }

  private int getPartitionId(int routingHash) {
    return cluster.getPartitions().getPartitionIdOfHash(routingHash);
  }

  private void addToDigest(long value) {
    contentDigest = HashCommon.mix(contentDigest + value);
  }

  private void readParts(Access access) throws InvalidRequestException {
    streamCount = Wire.readLength(body);
    checkLimit("the transaction's stream count", streamCount, Limits.MAX_TRANSACTION_STREAMS);
    if (streamCount == 0) {
      throw new InvalidRequestException("the transaction has no append, cursor or other change");
    }
    cursorCount = 0;
    emptyPartCount = 0;
    for (int i = 0; i < streamCount; i++) {
      if (i == parts.size()) {
        parts.add(new Part());
      }
      parts.get(i).nameIndex = body.readerIndex();
      readPart(i, access);
      sortedParts[i] = (long) getPartitionId(routingHashes[i]) << Integer.SIZE | i;
    }
    Arrays.sort(sortedParts, 0, streamCount);
    checkDistinctStreams();
    participantCount = 0;
    for (int i = 0; i < streamCount; i++) {
      participantCount += startsParticipant(i) ? 1 : 0;
    }
  }

  private void readPart(int streamIndex, Access access) throws InvalidRequestException {
    byte[] name = readStreamName();
    long expectedOffset = Wire.readVarint(body) - 1;
    List<CursorChange> cursors = readCursors();
    int count = Wire.readLength(body);
    checkLimit(
        "the transaction's record count",
        (long) records.getCount() + count,
        Limits.MAX_TRANSACTION_RECORDS);
    if (expectedOffset < WriteConditions.ANY_OFFSET) {
      throw new InvalidRequestException(
          "the expected offset of stream \"" + new StreamName(name) + "\" is negative");
    }
    if (count == 0 && expectedOffset != WriteConditions.ANY_OFFSET) {
      throw new InvalidRequestException("stream \"" + new StreamName(name) + "\" needs a record");
    }
    emptyPartCount += count == 0 && cursors.isEmpty() ? 1 : 0;
    if (count > 0) {
      throwIfPresent(access.checkStream(Right.APPEND, name));
    }
    if (!cursors.isEmpty()) {
      throwIfPresent(access.checkStream(Right.SENDER, name));
    }
    long nameHash = Names.hashName(name);
    routingHashes[streamIndex] = addName(name, nameHash);
    addToDigest(expectedOffset);
    Part part = parts.get(streamIndex);
    part.name = name;
    part.isTrimOnly = false;
    part.nameHash = (int) nameHash;
    boolean hasConditions = expectedOffset != WriteConditions.ANY_OFFSET || !cursors.isEmpty();
    part.conditions = hasConditions ? new WriteConditions(expectedOffset, cursors) : null;
    part.firstRecord = records.getCount();
    part.endRecord = part.firstRecord + count;
    for (int i = 0; i < count; i++) {
      records.readRecord();
    }
  }

  private void readChanges(ByteBuf value, Access access) throws InvalidRequestException {
    int previousIndex = -1;
    for (int remaining = Wire.readLength(value); remaining > 0; remaining--) {
      int index = Wire.readVarintAsInt(value);
      if (index <= previousIndex || index >= streamCount) {
        throw new InvalidRequestException(
            "stream_index is %d; expected %d to %d"
                .formatted(index, previousIndex + 1, streamCount - 1));
      }
      previousIndex = index;
      Part part = parts.get(index);
      ByteBuf fields = value.readSlice(Wire.readLength(value));
      StreamChanges changes =
          StreamChanges.fromFields(
              InvalidRequestException.readTaggedFields(fields, StreamChanges.KNOWN_TAGS));
      if (changes.isEmpty()) {
        continue;
      }
      checkLimit(
          "the metadata's size in bytes", changes.getMetadataBytes(), Limits.MAX_METADATA_BYTES);
      if (changes.hasTrim()
          || !access.permits(Right.APPEND, part.name)
          || !access.permits(Right.SENDER, part.name)) {
        throwIfPresent(access.checkStream(Right.MANAGE, part.name));
      }
      WriteConditions conditions = part.conditions;
      boolean wasEmpty = conditions == null && part.firstRecord == part.endRecord;
      emptyPartCount -= wasEmpty ? 1 : 0;
      part.isTrimOnly = wasEmpty && changes.hasTrim() && changes.getMetadataBytes() == 0;
      part.conditions =
          conditions == null
              ? new WriteConditions(WriteConditions.ANY_OFFSET, List.of(), changes)
              : new WriteConditions(conditions.expectedOffset(), conditions.cursors(), changes);
      byte[] encoded = changes.encode();
      addToDigest(index);
      addToDigest(Names.hashName(encoded));
      if (keyFields != null) {
        keyFields.changes().put(index, encoded);
      }
    }
  }

  /** A stored record depends on its compression, which the end of the frame states. */
  private void encodeWrites() {
    encodedWrites.clear();
    payloadBytes = 0;
    for (int streamIndex = 0; streamIndex < streamCount; streamIndex++) {
      Part part = parts.get(streamIndex);
      WriteConditions conditions = part.conditions;
      int count = part.endRecord - part.firstRecord;
      part.startIndex = encodedWrites.getSize();
      StreamWrite.writeStart(
          encodedWrites, part.name, streamIndex, count, conditions, /* hasChecksums= */ true);
      addToDigest(count);
      part.payloadBytes = 0;
      for (int i = part.firstRecord; i < part.endRecord; i++) {
        part.payloadBytes += records.writeLocation(encodedWrites, i);
        addToDigest(records.getChecksum(i));
      }
      payloadBytes += part.payloadBytes;
      if (conditions != null) {
        conditions.write(encodedWrites);
        part.conditions = null;
      }
      part.endIndex = encodedWrites.getSize();
    }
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
      if (cursor.isRemoval()
          && ((cursor.flags() & CursorChange.SET_FLAG) != 0 || cursor.newValue() != 0)) {
        throw new InvalidRequestException("cursor \"" + name + "\" is both set and removed");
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

  private void checkDistinctStreams() throws InvalidRequestException {
    if (streamCount == 1
        || (streamCount == 2 && !Arrays.equals(parts.get(0).name, parts.get(1).name))) {
      return;
    }
    Set<StreamName> names = new HashSet<>();
    for (Part part : parts.subList(0, streamCount)) {
      StreamName name = new StreamName(part.name);
      if (!names.add(name)) {
        throw new InvalidRequestException("stream \"" + name + "\" appears twice");
      }
    }
  }

  private List<KeyParser.StreamRange> listStreamRanges() {
    List<KeyParser.StreamRange> ranges = new ArrayList<>(streamCount);
    for (int i = 0; i < streamCount; i++) {
      Part part = parts.get(i);
      int endIndex = i + 1 < streamCount ? parts.get(i + 1).nameIndex : body.readerIndex();
      ranges.add(
          new KeyParser.StreamRange(
              i,
              part.name,
              part.firstRecord,
              part.endRecord - part.firstRecord,
              part.nameIndex,
              endIndex));
    }
    return ranges;
  }
}
