package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.store.MissingObjectException;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.archive.store.TruncatedObjectException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.ArchiveProblems;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchiveUsage;
import io.tandemlog.server.kernel.schema.ArchiveUsageQuery;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequests;
import io.tandemlog.server.partition.index.ArchivedRecordBatch;
import io.tandemlog.server.partition.index.DamageListener;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.replication.api.DiscardCheck;
import io.tandemlog.server.replication.api.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the {@link ReplicaArchive}s of one loop share. */
public final class ArchiveService {
  public static final RequestType<ArchiveUsageQuery, ArchiveUsage> USAGE_REQUEST =
      RequestType.of(
          MessageId.ARCHIVE_USAGE,
          input -> Protos.parse(ArchiveUsageQuery.parser(), Wire.readBytes(input), 0),
          (query, output) -> Wire.writeBytes(output, query.toByteArray()),
          input -> Protos.parse(ArchiveUsage.parser(), Wire.readBytes(input), 0),
          (usage, output) -> Wire.writeBytes(output, usage.toByteArray()));

  public static final RequestType<ArchiveUpload, Integer> VERIFICATION_REQUEST =
      PeerVerification.REQUEST;

  static final int MAX_BACKOFF_LEVEL = 6;

  /** By default a minute, which exceeds the time for which running reads get trimmed records. */
  private static final int INTERVALS_PER_SWEEP = 30;

  private static final int MAX_REPORTED_PROBLEM_COUNT = 4;

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveService.class);

  final LoopContext context;
  final UpstreamRequests upstream;
  final long intervalNanos;
  final Duration eraseDeadline;

  final ObjectEncoder encoder;
  final ObjectVerifier verifier;

  private final Map<Integer, ReplicaArchive> replicas = new TreeMap<>();
  private final LastCopyChecks lastCopyChecks;
  private @Nullable IdentityKeeper identityKeeper;
  private long nextWarningNanos;
  private ObjectSample sample = ObjectSample.EMPTY;
  private long nextSampleNanos;

  /** The last failed request, until {@link #callStore} succeeds. */
  private @Nullable Failure lastFailure;

  /** A request for another object does not show that this failure is over. */
  private @Nullable Failure lastReadFailure;

  private record Failure(String message, long nanos) {}

  public ArchiveService(
      LoopContext context, UpstreamRequests upstream, Duration interval, Duration eraseDeadline) {
    this.context = context;
    this.upstream = upstream;
    this.eraseDeadline = eraseDeadline;
    intervalNanos = interval.toNanos();
    BudgetQueue uploads = new BudgetQueue(context.memory(), context.largeReads().getLimitBytes());
    encoder = new ObjectEncoder(context, uploads);
    long verifiedBytes = uploads.getLimitBytes() / ObjectEncoder.OBJECT_COPY_COUNT;
    verifier = new ObjectVerifier(this, new BudgetQueue(context.memory(), verifiedBytes));
    nextWarningNanos = context.loop().getNanos();
    nextSampleNanos = nextWarningNanos;
    context.messenger().register(VERIFICATION_REQUEST.messageType(), this::onVerificationRequest);
    context.messenger().register(USAGE_REQUEST.messageType(), this::onUsageRequest);
    lastCopyChecks = new LastCopyChecks(this);
  }

  /** Called once, on loop 0. */
  public void startIdentityChecks(PolicyStore policies) {
    if (context.loop().getArchive() != null) {
      identityKeeper = new IdentityKeeper(this, policies);
    }
  }

  /** {@code damageListener} is called on a worker. */
  public ReplicaArchive addReplica(
      Replica replica, PartitionState state, DamageListener damageListener) {
    ExportReader reader =
        new ExportReader(state.getPartitionId(), context.store(), context.log(), damageListener);
    ReplicaArchive added = new ReplicaArchive(this, replica, state, reader);
    replicas.put(added.partitionId, added);
    added.writeStoredUploads();
    return added;
  }

  /** A node without an archive can neither verify an object nor store a substitute. */
  public DiscardCheck createDiscardCheck(
      DiscardCheck.Subject replica, DamageListener damageListener) {
    return context.loop().getArchive() == null
        ? DiscardCheck.NONE
        : lastCopyChecks.createCheck(
            replica,
            new ExportReader(replica.getGroupId(), context.store(), context.log(), damageListener));
  }

  @Nullable ReplicaArchive findReplica(int partitionId) {
    return replicas.get(partitionId);
  }

  void removeReplica(ReplicaArchive removed) {
    replicas.remove(removed.partitionId, removed);
  }

  /** Returns whether the store has answered that an object is missing or damaged. */
  static boolean concernsObject(RuntimeException failure) {
    return failure instanceof MissingObjectException
        || failure instanceof TruncatedObjectException
        || failure instanceof DamagedObjectException;
  }

  /**
   * Like {@link #callStore}, but fails unless the store is the cluster's archive. Whatever writes,
   * confirms or deletes an object must use this.
   */
  <T> void callArchive(
      Function<ObjectStore, T> work, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
    loadIdentity(
        identity ->
            callStore(
                store -> {
                  identity.checkStore(store);
                  return work.apply(store);
                },
                onSuccess,
                onFailure));
  }

  /** Its sample may be outdated, so it can only repeat the check of {@link #callArchive}. */
  ArchiveIdentity getIdentity() {
    return ArchiveIdentity.fromView(context.cluster(), sample);
  }

  /** Until the archive's id is committed, the identity has a sample of at most one sweep's age. */
  void loadIdentity(Consumer<ArchiveIdentity> onLoaded) {
    ArchiveIdentity identity = getIdentity();
    if (identity.isCommitted() || context.loop().getNanos() - nextSampleNanos < 0) {
      onLoaded.accept(identity);
      return;
    }
    int[] partitionIds = context.cluster().getPartitions().getIds().toIntArray();
    context
        .loop()
        .runBlocking(
            Priority.MAINTENANCE,
            () -> ObjectSample.readFrom(context.store(), partitionIds),
            newSample -> {
              sample = newSample;
              nextSampleNanos = context.loop().getNanos() + getSweepIntervalNanos();
              onLoaded.accept(getIdentity());
            });
  }

  /** Like {@link #runTransfer}, and records the outcome for {@link #listProblems}. */
  <T> void callStore(
      Function<ObjectStore, T> work, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
    runTransfer(
        work,
        result -> {
          lastFailure = null;
          onSuccess.accept(result);
        },
        failure -> {
          reportFailure(failure);
          onFailure.accept(failure);
        });
  }

  /** Runs {@code work} with this node's store, and then one of the two callbacks. */
  <T> void runTransfer(
      Function<ObjectStore, T> work, Consumer<T> onSuccess, Consumer<RuntimeException> onFailure) {
    context
        .loop()
        .<Runnable>runTransfer(
            _ -> {
              try {
                T result =
                    work.apply(ArchivedRecordBatch.requireStore(context.loop().getArchive()));
                return () -> onSuccess.accept(result);
              } catch (ObjectStoreException | DamagedObjectException e) {
                return () -> onFailure.accept(e);
              }
            },
            Runnable::run);
  }

  long getSweepIntervalNanos() {
    return INTERVALS_PER_SWEEP * intervalNanos;
  }

  /** The delay starts at an eighth of the interval, and doubles with {@code failureCount}. */
  long getRetryDelayNanos(int failureCount) {
    return (intervalNanos / 8) << Math.min(failureCount, MAX_BACKOFF_LEVEL);
  }

  void scheduleRetry(int failureCount, Runnable task) {
    context.loop().schedule(getRetryDelayNanos(failureCount), task);
  }

  /** Reports that a read has found an archived record damaged. */
  public void reportDamagedRecord(int partitionId, StreamName name, long offset) {
    ReplicaArchive replica = replicas.get(partitionId);
    if (replica != null) {
      replica.damagedRecords.addRecord(name, offset);
    }
  }

  /** Reports that a read of the partition's records has failed. */
  public void reportReadFailure(int partitionId, RuntimeException failure) {
    reportFailure(failure);
    lastReadFailure = lastFailure;
    ReplicaArchive replica = replicas.get(partitionId);
    if (replica != null && failure instanceof MissingObjectException) {
      replica.reportMissingObject();
    }
  }

  /** Counts a failure of the store, and logs one in each minute. */
  void reportFailure(RuntimeException failure) {
    context.counters().increment("archive.store_failed");
    lastFailure = new Failure(String.valueOf(failure.getMessage()), context.loop().getNanos());
    if (context.loop().getNanos() - nextWarningNanos >= 0) {
      nextWarningNanos = context.loop().getNanos() + WARNING_INTERVAL_NANOS;
      LOGGER.warn("A request to the archive has failed: {}", failure.getMessage());
    }
  }

  /** Returns texts for {@code status}, in the form that {@link ArchiveProblems} defines. */
  public List<String> listProblems() {
    Optional<String> failure =
        Optional.ofNullable(identityKeeper)
            .flatMap(IdentityKeeper::findFailure)
            .or(this::findMissingSetting)
            .or(() -> findRecentMessage(lastFailure))
            .or(() -> findRecentMessage(lastReadFailure))
            .or(
                () ->
                    replicas.values().stream()
                        .flatMap(replica -> replica.findLastingFailure().stream())
                        .findFirst());
    return Stream.of(
            failure.stream(),
            Optional.ofNullable(identityKeeper).flatMap(IdentityKeeper::findLockProblem).stream(),
            replicas.values().stream()
                .flatMap(ReplicaArchive::streamProblems)
                .limit(MAX_REPORTED_PROBLEM_COUNT))
        .flatMap(Function.identity())
        .toList();
  }

  /** A node without the setting makes no request that could fail. */
  private Optional<String> findMissingSetting() {
    return context.loop().getArchive() == null
            && context.cluster().getRetentionPolicy().hasArchiveRule()
        ? Optional.of(ArchivedRecordBatch.MISSING_SETTING_MESSAGE)
        : Optional.empty();
  }

  /** A failure expires, because a loop that has lost its leaderships makes no further request. */
  private Optional<String> findRecentMessage(@Nullable Failure failure) {
    return Optional.ofNullable(failure)
        .filter(recent -> context.loop().getNanos() - recent.nanos < WARNING_INTERVAL_NANOS)
        .map(Failure::message);
  }

  private void onVerificationRequest(
      int sourceNodeId, int partitionId, RequestType.Request<ArchiveUpload> request) {
    PeerVerification.answerRequest(
        this,
        VERIFICATION_REQUEST.createResponder(
            context.messenger(), sourceNodeId, partitionId, request, () -> 0),
        request.body());
  }

  private void onUsageRequest(
      int sourceNodeId, int partitionId, RequestType.Request<ArchiveUsageQuery> request) {
    ReplicaArchive replica = replicas.get(partitionId);
    UsageReporter reporter = replica == null ? null : replica.getReporter();
    if (reporter == null) {
      context.cluster().reportMisrouted(sourceNodeId, partitionId);
    } else {
      reporter.onQuery(
          USAGE_REQUEST.createResponder(
              context.messenger(), sourceNodeId, partitionId, request, () -> 0),
          request.body());
    }
  }
}
