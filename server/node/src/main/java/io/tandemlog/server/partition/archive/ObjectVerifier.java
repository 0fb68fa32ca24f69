package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.partition.index.ArchiveNames;
import java.util.LinkedHashSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Proves for one loop that the cluster's archive has every byte of an upload. */
final class ObjectVerifier {
  /** Covers the uploads between two checkpoints. A forgotten object is read again. */
  private static final int MAX_REMEMBERED_COUNT = 1024;

  private final ArchiveService service;
  private final BudgetQueue reads;

  /** The objects that this process has read whole, oldest first. */
  private final LinkedHashSet<Long> verifiedIds = new LinkedHashSet<>();

  /** A request for an object has failed right after the check of the archive's identity. */
  private static final class ObjectRequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ObjectRequestException(RuntimeException cause) {
      super(cause.getMessage(), cause);
    }
  }

  ObjectVerifier(ArchiveService service, BudgetQueue reads) {
    this.service = service;
    this.reads = reads;
  }

  /**
   * Returns whether the archive answers, but has failed the requests for one object for so long
   * that the object counts as unreadable.
   */
  static boolean hasFailedRepeatedly(RuntimeException failure, int failureCount) {
    return failure instanceof ObjectRequestException
        && failureCount >= ArchiveService.MAX_BACKOFF_LEVEL;
  }

  /** Reads the object whole, or only its footer if this loop has read the rest before. */
  void verifyObject(
      ArchiveUpload upload, Runnable onVerified, Consumer<RuntimeException> onFailure) {
    ArchiveIdentity identity = service.getIdentity();
    ObjectReference expected =
        ObjectReference.newBuilder()
            .setName(ArchiveNames.getName(identity.cluster(), upload.getObject()))
            .setSize(upload.getObjectBytes())
            .setChecksum(upload.getFooterChecksum())
            .build();
    long id = upload.getObject().getId();
    AtomicBoolean hasArchiveAnswered = new AtomicBoolean();
    Consumer<RuntimeException> failureReporter =
        failure ->
            onFailure.accept(
                hasArchiveAnswered.get() && !ArchiveService.concernsObject(failure)
                    ? new ObjectRequestException(failure)
                    : failure);
    if (verifiedIds.contains(id)) {
      service.callArchive(
          store -> {
            hasArchiveAnswered.set(true);
            return checkFooter(store, expected);
          },
          _ -> onVerified.run(),
          failureReporter);
      return;
    }
    reads.submitJob(
        expected.getSize(),
        release ->
            service.callArchive(
                store -> {
                  hasArchiveAnswered.set(true);
                  ArchiveFormat.decodeObject(
                      expected,
                      ArchiveFormat.readBytes(store, expected.getName(), 0, expected.getSize()));
                  // A shared directory may have been unmounted since the first check.
                  identity.checkStore(store);
                  return id;
                },
                _ -> {
                  release.run();
                  rememberObject(id);
                  onVerified.run();
                },
                failure -> {
                  release.run();
                  failureReporter.accept(failure);
                }));
  }

  private void rememberObject(long id) {
    verifiedIds.add(id);
    if (verifiedIds.size() > MAX_REMEMBERED_COUNT) {
      verifiedIds.removeFirst();
    }
  }

  private static ObjectReference checkFooter(ObjectStore store, ObjectReference expected) {
    ObjectReference found =
        ArchiveFormat.readReference(store, expected.getName(), expected.getSize());
    if (found.getChecksum() != expected.getChecksum()) {
      throw new DamagedObjectException(
          expected.getName(), "has another checksum than its row states");
    }
    return found;
  }
}
