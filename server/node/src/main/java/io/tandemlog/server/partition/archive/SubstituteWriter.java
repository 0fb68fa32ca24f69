package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.archive.store.TruncatedObjectException;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.server.partition.snapshot.ExportReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Stores a replica's records of one unreadable object as the parts of a substitute. No row refers
 * to them. The leader's {@link ObjectSearch} finds them by their {@linkplain SubstituteIds ids},
 * and uploads their records again.
 *
 * <p>Replicas can have different records of one object, so no part replaces one with other records.
 * The same records get the same name, so repeats do not fill the archive.
 */
final class SubstituteWriter implements ObjectDestination {
  private static final int MAX_PROBE_COUNT = 16;

  private final ArchiveService service;
  private final LoopContext context;
  private final ClusterIdentity cluster;
  private final int ownerId;
  private final ArchiveUpload unreadable;
  private final BooleanSupplier isClosed;

  /** Has the unreadable object's time, so that a part's bytes depend only on its records. */
  private final ArchivedObject firstPart;

  private final List<String> storedNames = new ArrayList<>();

  /**
   * The parts go beside the unreadable object, whose directory's sweeps ask every partition that
   * refers to it. A copy stores those for its original's objects in the directory of {@code
   * ownerId}.
   */
  SubstituteWriter(
      ArchiveService service, int ownerId, ArchiveUpload unreadable, BooleanSupplier isClosed) {
    this.service = service;
    this.ownerId = ownerId;
    this.unreadable = unreadable;
    this.isClosed = isClosed;
    context = service.context;
    cluster = context.cluster().getCluster();
    ArchivedObject object = unreadable.getObject();
    boolean isForeign = object.getIncarnationId() != cluster.incarnationId();
    firstPart =
        (isForeign ? service.encoder.createObject(ownerId, object.getId()) : object)
            .toBuilder()
                .setId(SubstituteIds.computeFirstPartId(object.getId()))
                .setCreatedMicros(object.getCreatedMicros())
                .build();
  }

  /** {@code onFinished} learns whether every part is verified, unless this writer closes first. */
  void storeRecords(ExportReader reader, Consumer<Boolean> onFinished) {
    ArchivePass pass =
        ArchivePass.selectUploadedRecords(context.store(), reader.partitionId(), unreadable);
    new PassRunner(service, reader, /* onMissingObject= */ () -> {}, this, pass, onFinished)
        .continuePass();
  }

  List<String> listStoredNames() {
    return List.copyOf(storedNames);
  }

  @Override
  public boolean isClosed() {
    return isClosed.getAsBoolean();
  }

  @Override
  public boolean allowsGaps() {
    return true;
  }

  @Override
  public void uploadRuns(
      List<RecordRun> runs, Runnable releaseMemory, Consumer<Boolean> onFinished) {
    Consumer<Boolean> finisher =
        isStored -> {
          releaseMemory.run();
          onFinished.accept(isStored);
        };
    if (runs.isEmpty() || isClosed()) {
      finisher.accept(runs.isEmpty());
      return;
    }
    service.encoder.encodeObject(
        ownerId,
        firstPart,
        runs,
        encoded ->
            service.callArchive(
                store -> storePart(store, encoded),
                part -> {
                  context.counters().increment("archive.substitute_uploaded");
                  storedNames.add(ArchiveNames.getName(cluster, part.getObject()));
                  service.verifier.verifyObject(
                      part, () -> finisher.accept(true), _ -> finisher.accept(false));
                },
                _ -> finisher.accept(false)));
  }

  /** Returns the part with the id under which it is stored. Blocks. */
  private ArchiveUpload storePart(ObjectStore store, RecordRuns.EncodedUpload encoded) {
    ArchiveUpload.Builder part = encoded.upload().toBuilder();
    for (int probeCount = 0; probeCount < MAX_PROBE_COUNT; probeCount++) {
      part.getObjectBuilder()
          .setId(SubstituteIds.getPartId(firstPart.getId(), part.getFooterChecksum() + probeCount));
      String name = ArchiveNames.getName(cluster, part.getObject());
      if (!hasOtherContent(store, name, encoded.upload())) {
        store.putObject(name, encoded.content());
        return part.build();
      }
    }
    throw new ObjectStoreException(
        "%d names for a substitute of %s are in use"
            .formatted(MAX_PROBE_COUNT, ArchiveNames.getName(cluster, unreadable.getObject())));
  }

  /** A node whose reads fail can still save its records, because a name is rarely in use. */
  private static boolean hasOtherContent(ObjectStore store, String name, ArchiveUpload expected) {
    try {
      return ArchiveFormat.readReference(store, name, expected.getObjectBytes()).getChecksum()
          != expected.getFooterChecksum();
    } catch (TruncatedObjectException | DamagedObjectException _) {
      return true;
    } catch (ObjectStoreException _) {
      return false;
    }
  }
}
