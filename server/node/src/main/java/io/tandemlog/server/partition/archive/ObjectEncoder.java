package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import java.util.List;
import java.util.function.Consumer;

/** Names and encodes one loop's new objects, within the memory of {@code budget}. */
record ObjectEncoder(LoopContext context, BudgetQueue budget) {
  /** The runs, their encoding, and a buffer of the store's client. */
  static final int OBJECT_COPY_COUNT = 3;

  private static final int MAX_OBJECT_BYTES = 8 << 20;

  int getMaxObjectBytes() {
    return Math.clamp(budget.getLimitBytes() / OBJECT_COPY_COUNT, 1, MAX_OBJECT_BYTES);
  }

  /** Calls {@code starter} with the task that releases the memory of one object. */
  void reserveMemory(Consumer<Runnable> starter) {
    budget.submitJob(
        (long) OBJECT_COPY_COUNT * getMaxObjectBytes(),
        release -> starter.accept(() -> context.loop().execute(release)));
  }

  /** Returns an object in the partition's directory, without its size. */
  ArchivedObject createObject(int partitionId, long id) {
    HashRange range = context.cluster().getPartitions().getRange(partitionId);
    return ArchivedObject.newBuilder()
        .setIncarnationId(context.cluster().getCluster().incarnationId())
        .setHashStart(range.start())
        .setHashEnd(range.end())
        .setId(id)
        .setCreatedMicros(context.cluster().getClusterMicros())
        .build();
  }

  void encodeObject(
      int partitionId,
      ArchivedObject object,
      List<RecordRun> runs,
      Consumer<RecordRuns.EncodedUpload> onEncoded) {
    ObjectSummary summary =
        ObjectSummary.newBuilder()
            .setClusterId(context.cluster().getCluster().toString())
            .setPartitionId(partitionId)
            .setTimestamp(object.getCreatedMicros())
            .build();
    context.loop().runTransfer(_ -> RecordRuns.encodeUpload(runs, summary, object), onEncoded);
  }
}
