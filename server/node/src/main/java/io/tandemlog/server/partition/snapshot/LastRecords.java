package io.tandemlog.server.partition.snapshot;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.LastRecord;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.replication.api.StateMachine.LastRecordPage;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Compares two replicas by the last record of each stream. That finds a fork after the entries
 * whose hashes would show it are gone. The methods block. See {@code
 * journal/decisions/majority-without-evidence.md}.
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
          if (stream.getNextOffset() > stream.getFirstOffset()) {
            StreamName name = new StreamName(PartitionKeys.getSuffix(key));
            records.add(readRecord(store, groupId, name, stream.getNextOffset() - 1));
          }
          keys.add(key);
          return keys.size() < PAGE_STREAM_COUNT;
        });
    return new LastRecordPage(
        records, keys.size() < PAGE_STREAM_COUNT ? null : StoreKeys.getSuccessor(keys.getLast()));
  }

  /** Returns whether the tables of {@code groupId} neither have nor have trimmed the record. */
  public static boolean lacksRecord(KeyValueReader store, int groupId, LastRecord expected) {
    StreamName name = new StreamName(expected.getStream().toByteArray());
    byte[] value = store.get(PartitionKeys.getStreamKey(groupId, name));
    StreamValue stream =
        value == null ? StreamValue.getDefaultInstance() : StreamValueCodec.decode(value);
    long offset = expected.getOffset();
    return offset >= stream.getFirstOffset()
        && (offset >= stream.getNextOffset()
            || !isSameRecord(expected, readRecord(store, groupId, name, offset)));
  }

  private static LastRecord readRecord(
      KeyValueReader store, int groupId, StreamName name, long offset) {
    LastRecord.Builder record =
        LastRecord.newBuilder().setStream(ByteString.copyFrom(name.getBytes())).setOffset(offset);
    IndexChunk chunk = readChunk(store, groupId, name, offset);
    if (chunk != null) {
      record
          .setTimestamp(chunk.getTimestamp(offset))
          .setChecksum(chunk.getLocation(offset).checksum());
    }
    return record.build();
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
