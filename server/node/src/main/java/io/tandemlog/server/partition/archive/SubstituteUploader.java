package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.index.ArchiveNames;
import java.util.List;
import java.util.function.Consumer;

/**
 * Stores a follower's records of an upload whose object it cannot read, because the other replicas
 * may have given up theirs. No row refers to such a substitute. The leader's {@link ObjectSearch}
 * finds it by its {@linkplain SubstituteIds id}, and uploads its records again.
 */
final class SubstituteUploader implements ObjectDestination {
  private final ArchiveService service;
  private final LoopContext context;
  private final ReplicaArchive owner;

  /** The id of the first part of the last substitute that has been stored completely. */
  private long storedId;

  private ArchivedObject firstPart = ArchivedObject.getDefaultInstance();
  private int partIndex;
  private boolean isRunning;
  private boolean isClosed;

  SubstituteUploader(ArchiveService service, ReplicaArchive owner) {
    this.service = service;
    this.owner = owner;
    context = service.context;
  }

  /**
   * Stores the substitute unless it exists, so the caller repeats the call. A replica without a
   * leader may not know that its records are deleted.
   */
  void uploadSubstitute(ArchiveUpload upload) {
    int leaderId = context.cluster().getLeader(owner.partitionId);
    if (isRunning
        || !context.cluster().getPartitions().containsId(owner.partitionId)
        || leaderId == ClusterView.NO_NODE
        || leaderId == context.cluster().getLocalNodeId()) {
      return;
    }
    isRunning = true;
    firstPart =
        service.encoder.createObject(
            owner.partitionId, SubstituteIds.computeFirstPartId(upload.getObject().getId()));
    partIndex = 0;
    String name = getName(firstPart);
    boolean wasStored = storedId == firstPart.getId();
    service.callArchive(
        store -> wasStored && ObjectSample.hasObject(store, name),
        exists -> {
          if (exists) {
            isRunning = false;
          } else {
            startPass(upload);
          }
        },
        _ -> isRunning = false);
  }

  void close() {
    isClosed = true;
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public void uploadRuns(
      List<RecordRun> runs, Runnable releaseMemory, Consumer<Boolean> onFinished) {
    Consumer<Boolean> finisher =
        isStored -> {
          releaseMemory.run();
          onFinished.accept(isStored);
        };
    if (runs.isEmpty() || isClosed || partIndex == SubstituteIds.MAX_PART_COUNT) {
      finisher.accept(runs.isEmpty());
      return;
    }
    ArchivedObject object = firstPart.toBuilder().setId(firstPart.getId() + partIndex++).build();
    String name = getName(object);
    service.encoder.encodeObject(
        owner.partitionId,
        object,
        runs,
        encoded ->
            service.callArchive(
                store -> {
                  store.putObject(name, encoded.content());
                  return name;
                },
                _ -> {
                  context.counters().increment("archive.substitute_uploaded");
                  service.verifier.verifyObject(
                      encoded.upload(), () -> finisher.accept(true), _ -> finisher.accept(false));
                },
                _ -> finisher.accept(false)));
  }

  private void startPass(ArchiveUpload upload) {
    ArchivePass pass =
        ArchivePass.selectUploadedRecords(context.store(), owner.partitionId, upload);
    new PassRunner(
            service,
            owner,
            this,
            pass,
            isComplete -> {
              storedId = isComplete ? firstPart.getId() : 0;
              isRunning = false;
            })
        .continuePass();
  }

  private String getName(ArchivedObject object) {
    return ArchiveNames.getName(context.cluster().getCluster(), object);
  }
}
