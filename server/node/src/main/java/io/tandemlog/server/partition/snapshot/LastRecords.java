package io.tandemlog.server.partition.snapshot;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tandemlog.protocol.Names;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.LastRecord;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.replication.api.StateMachine.LastRecordPage;
import io.tandemlog.storage.KeyValueReader;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares two replicas by the last record and the last other changes of each stream. That finds a
 * fork after the entries whose hashes would show it are gone. The methods block. See {@code
 * journal/bugs/recovery/split-hides-fork.md}.
 */
public final class LastRecords {
  private static final int PAGE_STREAM_COUNT = 512;

  private LastRecords() {}

  /** A null {@code startKey} selects the first page. */
  public static LastRecordPage readPage(
      KeyValueReader store, int groupId, byte @Nullable [] startKey) {
    List<LastRecord> records = new ArrayList<>();
    List<byte[]> keys = new ArrayList<>();
    store.scan(
        startKey != null ? startKey : StoreKeys.getTableStart(groupId, PartitionKeys.STREAM_TABLE),
        StoreKeys.getTableStart(groupId, PartitionKeys.STREAM_TABLE + 1),
        (key, value) -> {
          StreamValue stream = StreamValueCodec.decode(value);
          StreamName name = new StreamName(PartitionKeys.getSuffix(key));
          LastRecord.Builder record =
              stream.getNextOffset() > stream.getFirstOffset()
                  ? readRecord(store, groupId, name, stream.getNextOffset() - 1)
                  : LastRecord.newBuilder();
          records.add(
              record
                  .setStream(ByteString.copyFrom(name.getBytes()))
                  .setFirstOffset(stream.getFirstOffset())
                  .setNextOffset(stream.getNextOffset())
                  .setIsDeleted(stream.getIsDeleted())
                  .setActivityTimestamp(stream.getLastActivityTimestamp())
                  .setCursorDigest(computeCursorDigest(stream))
                  .build());
          keys.add(key);
          return keys.size() < PAGE_STREAM_COUNT;
        });
    return new LastRecordPage(
        records, keys.size() < PAGE_STREAM_COUNT ? null : StoreKeys.getSuccessor(keys.getLast()));
  }

  /** Returns whether the tables of {@code groupId} cannot have evolved from {@code expected}. */
  public static boolean lacksChange(KeyValueReader store, int groupId, LastRecord expected) {
    StreamName name = new StreamName(expected.getStream().toByteArray());
    byte[] value = store.get(PartitionKeys.getStreamKey(groupId, name));
    StreamValue stream =
        value == null ? StreamValue.getDefaultInstance() : StreamValueCodec.decode(value);
    long offset = expected.getOffset();
    boolean lacksRecord =
        expected.hasOffset()
            && offset >= stream.getFirstOffset()
            && (offset >= stream.getNextOffset()
                || !isSameRecord(expected, readRecord(store, groupId, name, offset).build()));
    boolean lacksRemoval =
        stream.getFirstOffset() < expected.getFirstOffset()
            || (expected.getIsDeleted() && !stream.getIsDeleted());
    return (lacksRecord
            || lacksRemoval
            || (lacksActivity(stream, expected)
                && (value == null || !mayHaveExpired(stream, expected))))
        && !isUnpublished(store, groupId, expected);
  }

  /** A later change of the stream's cursors or metadata hides the lack of an earlier one. */
  private static boolean lacksActivity(StreamValue stream, LastRecord expected) {
    long timestamp = stream.getLastActivityTimestamp();
    return timestamp < expected.getActivityTimestamp()
        || (timestamp == expected.getActivityTimestamp()
            && timestamp > 0
            && expected.hasCursorDigest()
            && expected.getCursorDigest() != computeCursorDigest(stream));
  }

  /** An expiry keeps the stream's row, but leaves no other trace if it has never had a record. */
  private static boolean mayHaveExpired(StreamValue stream, LastRecord expected) {
    return stream.getLastActivityTimestamp() == 0
        && stream.getStartOffset() >= expected.getNextOffset();
  }

  private static boolean isUnpublished(KeyValueReader store, int groupId, LastRecord expected) {
    return expected.hasTransactionOrdinal()
        && PayloadLocation.load(store, groupId).stream()
            .anyMatch(payload -> payload.ordinal() == expected.getTransactionOrdinal());
  }

  /** The digest does not depend on the order of the cursors. */
  private static long computeCursorDigest(StreamValue stream) {
    return StreamValueCodec.decodeCursors(stream).entrySet().stream()
        .filter(cursor -> cursor.getValue() != 0)
        .mapToLong(
            cursor ->
                HashCommon.murmurHash3(
                    Names.hashName(cursor.getKey().getBytes(UTF_8)) ^ cursor.getValue()))
        .sum();
  }

  private static LastRecord.Builder readRecord(
      KeyValueReader store, int groupId, StreamName name, long offset) {
    LastRecord.Builder record = LastRecord.newBuilder().setOffset(offset);
    IndexChunk chunk = readChunk(store, groupId, name, offset);
    if (chunk != null) {
      record
          .setTimestamp(chunk.getTimestamp(offset))
          .setChecksum(chunk.getLocation(offset).checksum());
    }
    return record;
  }

  /** Two leaders that inherit the same ceiling can propose the same timestamp. */
  private static boolean isSameRecord(LastRecord first, LastRecord second) {
    return first.hasTimestamp()
        && second.hasTimestamp()
        && first.getTimestamp() == second.getTimestamp()
        && (first.getChecksum() == second.getChecksum()
            || first.getChecksum() == StoredRecord.UNKNOWN_CHECKSUM
            || second.getChecksum() == StoredRecord.UNKNOWN_CHECKSUM);
  }

  /** Returns the chunk that contains {@code offset}, or null. */
  private static @Nullable IndexChunk readChunk(
      KeyValueReader store, int groupId, StreamName name, long offset) {
    List<IndexChunk> chunks = new ArrayList<>();
    PartitionKeys.scanChunks(
        store,
        groupId,
        name,
        offset,
        chunk -> {
          chunks.add(chunk);
          return false;
        });
    return chunks.isEmpty() || offset < chunks.getFirst().getFirstOffset()
        ? null
        : chunks.getFirst();
  }
}
