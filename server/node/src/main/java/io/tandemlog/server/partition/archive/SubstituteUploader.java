package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import java.util.List;

/**
 * Keeps a {@linkplain SubstituteWriter substitute} in the archive while a follower cannot read the
 * object of an upload, because the other replicas may have given up its records.
 */
final class SubstituteUploader {
  private final ArchiveService service;
  private final LoopContext context;
  private final ReplicaArchive owner;

  // The last object whose substitute has been stored completely, and the names of its parts.
  private long substitutedId;
  private List<String> storedNames = List.of();

  private boolean isRunning;
  private boolean isClosed;

  SubstituteUploader(ArchiveService service, ReplicaArchive owner) {
    this.service = service;
    this.owner = owner;
    context = service.context;
  }

  /**
   * Stores the substitute unless all its parts exist, so the caller repeats the call. A replica
   * without a leader may not know that its records are deleted.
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
    List<String> names = substitutedId == upload.getObject().getId() ? storedNames : List.of();
    service.callArchive(
        store ->
            !names.isEmpty()
                && names.stream().allMatch(name -> ObjectSample.hasObject(store, name)),
        exists -> {
          if (exists) {
            isRunning = false;
          } else {
            storeRecords(upload);
          }
        },
        _ -> isRunning = false);
  }

  void close() {
    isClosed = true;
  }

  private void storeRecords(ArchiveUpload upload) {
    SubstituteWriter writer =
        new SubstituteWriter(service, owner.partitionId, upload, () -> isClosed);
    writer.storeRecords(
        owner.reader,
        isComplete -> {
          substitutedId = upload.getObject().getId();
          storedNames = isComplete ? writer.listStoredNames() : List.of();
          isRunning = false;
        });
  }
}
