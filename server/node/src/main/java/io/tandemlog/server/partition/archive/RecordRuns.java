package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Divides and encodes runs of records. */
final class RecordRuns {
  private RecordRuns() {}

  /** An object's row, and its content. */
  @SuppressWarnings("ArrayRecordComponent")
  record EncodedUpload(ArchiveUpload upload, byte[] content) {}

  /** Returns the position of each record in the run's content, and then the content's size. */
  static int[] computePositions(RecordRun run) {
    int[] positions = new int[run.getLengthsCount() + 1];
    for (int index = 0; index < run.getLengthsCount(); index++) {
      positions[index + 1] = positions[index] + run.getLengths(index);
    }
    return positions;
  }

  /** Returns the runs that the records at {@code indexes} form. They share the content's memory. */
  static List<RecordRun> selectRecords(RecordRun run, BitSet indexes) {
    List<RecordRun> runs = new ArrayList<>();
    int[] positions = computePositions(run);
    for (int start = indexes.nextSetBit(0); start >= 0; ) {
      int end = indexes.nextClearBit(start);
      runs.add(
          RecordRun.newBuilder()
              .setStream(run.getStream())
              .setFirstOffset(run.getFirstOffset() + start)
              .addAllTimestamps(run.getTimestampsList().subList(start, end))
              .addAllLengths(run.getLengthsList().subList(start, end))
              .setContent(run.getContent().substring(positions[start], positions[end]))
              .build());
      start = indexes.nextSetBit(end);
    }
    return runs;
  }

  /** {@code object} has all fields but the size. */
  static EncodedUpload encodeUpload(
      List<RecordRun> runs, ObjectSummary summary, ArchivedObject object) {
    ArchiveUpload.Builder upload = ArchiveUpload.newBuilder();
    List<Block> blocks = new ArrayList<>();
    int position = 0;
    int recordBytes = 0;
    for (RecordRun run : runs) {
      blocks.add(Block.newBuilder().setRecords(run).build());
      // The content is the last field of a run, so the records end with their block.
      position += blocks.getLast().getSerializedSize();
      recordBytes += run.getContent().size();
      upload
          .addExtentsBuilder()
          .setStream(run.getStream())
          .setFirstOffset(run.getFirstOffset())
          .setEndOffset(run.getFirstOffset() + run.getLengthsCount())
          .setEndPosition(position);
    }
    ArchiveFormat.EncodedObject encoded = ArchiveFormat.encodeObject(summary, blocks);
    upload
        .setObject(object.toBuilder().setRecordBytes(recordBytes))
        .setObjectBytes(encoded.reference().getSize())
        .setFooterChecksum(encoded.reference().getChecksum());
    return new EncodedUpload(upload.build(), encoded.content());
  }
}
