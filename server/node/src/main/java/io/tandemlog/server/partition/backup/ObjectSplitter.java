package io.tandemlog.server.partition.backup;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.ImportRequest;
import io.tandemlog.archive.schema.KeyEntry;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.archive.schema.RestorePart;
import io.tandemlog.archive.schema.StreamEntry;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import java.util.Map;
import java.util.TreeMap;

/** Verifies an object of a backup, and divides its content among this cluster's partitions. */
final class ObjectSplitter {
  private final ImportRequest request;
  private final PartitionMap partitions;
  private final Map<Integer, RestorePart.Builder> parts = new TreeMap<>();

  ObjectSplitter(ImportRequest request, PartitionMap partitions) {
    this.request = request;
    this.partitions = partitions;
  }

  /** Returns the encoded {@link RestorePart} for each partition id that has one. */
  Map<Integer, byte[]> splitObject(long backupId, ByteString content) {
    for (Block block : ArchiveFormat.decodeObject(request.getObject(), content)) {
      if (block.hasRecords()) {
        checkRecords(block.getRecords());
        getPart(block.getRecords().getStream().toByteArray()).addRuns(block.getRecords());
      }
      for (StreamEntry stream : block.getStreamsList()) {
        StreamEntries.createInitialValue(stream);
        getPart(stream.getStream().toByteArray()).addStreams(stream);
      }
      for (KeyEntry key : block.getKeysList()) {
        if (key.getTimestamp() > request.getExpiredKeyTimestamp()) {
          getPart(IdempotencyKey.getSender(key.getScopedName().toByteArray())).addKeys(key);
        }
      }
    }
    Map<Integer, byte[]> encodedParts = new TreeMap<>();
    parts.forEach(
        (id, part) -> encodedParts.put(id, part.setBackupId(backupId).build().toByteArray()));
    return encodedParts;
  }

  private RestorePart.Builder getPart(byte[] stream) {
    return parts.computeIfAbsent(partitions.getPartitionId(stream), _ -> RestorePart.newBuilder());
  }

  private void checkRecords(RecordRun run) {
    ByteBuf content = Unpooled.wrappedBuffer(run.getContent().toByteArray());
    for (int index = 0; index < run.getLengthsCount(); index++) {
      if (!StoredRecord.isOneRecord(content.readSlice(run.getLengths(index)))) {
        throw new DamagedObjectException(
            request.getObject().getName(),
            "has an invalid record at offset %d of stream \"%s\""
                .formatted(run.getFirstOffset() + index, run.getStream().toStringUtf8()));
      }
    }
  }
}
