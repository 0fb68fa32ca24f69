package io.tandemlog.server.partition.archive;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.BlockEntry;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/** Finds the untrimmed records of {@code missingObjects} in another object. The methods block. */
record SubstituteMatcher(
    KeyValueReader store, int partitionId, Set<ArchivedObject> missingObjects) {
  /** Returns whether an object with this index is worth reading. */
  boolean matchesIndex(List<BlockEntry> index) {
    return index.stream()
        .anyMatch(
            block ->
                !listMissingChunks(
                        block.getStream(), block.getFirstOffset(), block.getRecordCount())
                    .isEmpty());
  }

  /** Returns the records whose timestamp, length and checksum equal those of the index. */
  List<RecordRun> selectRuns(List<Block> blocks) {
    List<RecordRun> selected = new ArrayList<>();
    for (Block block : blocks) {
      RecordRun run = block.getRecords();
      selected.addAll(RecordRuns.selectRecords(run, findMatches(run)));
    }
    return selected;
  }

  private BitSet findMatches(RecordRun run) {
    BitSet matches = new BitSet();
    int[] positions = RecordRuns.computePositions(run);
    long firstOffset = readFirstOffset(run.getStream());
    for (IndexChunk chunk :
        listMissingChunks(run.getStream(), run.getFirstOffset(), run.getLengthsCount())) {
      for (int index = 0; index < run.getLengthsCount(); index++) {
        long offset = run.getFirstOffset() + index;
        if (offset >= firstOffset
            && chunk.containsOffset(offset)
            && chunk.getTimestamp(offset) == run.getTimestamps(index)) {
          ByteString record = run.getContent().substring(positions[index], positions[index + 1]);
          matches.set(
              index,
              chunk
                  .getLocation(offset)
                  .matchesRecord(Unpooled.wrappedBuffer(record.toByteArray())));
        }
      }
    }
    return matches;
  }

  private List<IndexChunk> listMissingChunks(ByteString stream, long firstOffset, int recordCount) {
    List<IndexChunk> chunks = new ArrayList<>();
    long startOffset = Math.max(firstOffset, readFirstOffset(stream));
    long endOffset = firstOffset + recordCount;
    if (startOffset < endOffset) {
      PartitionKeys.scanChunks(
          store,
          partitionId,
          new StreamName(stream.toByteArray()),
          startOffset,
          chunk -> chunk.getFirstOffset() < endOffset && chunks.add(chunk));
    }
    chunks.removeIf(chunk -> !chunk.isArchived() || !missingObjects.contains(chunk.getObject()));
    return chunks;
  }

  private long readFirstOffset(ByteString stream) {
    return PartitionKeys.readFirstOffset(store, partitionId, new StreamName(stream.toByteArray()));
  }
}
