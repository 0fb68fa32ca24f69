package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.format.DamagedObjectException;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.Protos;
import io.tandemlog.server.kernel.schema.ArchiveUsage;
import io.tandemlog.server.kernel.schema.ArchiveUsageQuery;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.UpstreamRequests;
import io.tandemlog.server.partition.index.DamageListener;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.replication.api.Replica;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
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

  static final int MAX_BACKOFF_LEVEL = 6;

  private static final long WARNING_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveService.class);

  final LoopContext context;
  final UpstreamRequests upstream;
  final long intervalNanos;
  final Duration eraseDeadline;

  /** The memory of the objects that leaders are building or uploading. */
  final BudgetQueue uploads;

  private final Map<Integer, ReplicaArchive> replicas = new HashMap<>();
  private long nextWarningNanos;

  /** The message of the last failed request, until {@link #callStore} succeeds. */
  private @Nullable String lastFailure;

  private long lastFailureNanos;

  public ArchiveService(
      LoopContext context, UpstreamRequests upstream, Duration interval, Duration eraseDeadline) {
    this.context = context;
    this.upstream = upstream;
    this.eraseDeadline = eraseDeadline;
    intervalNanos = interval.toNanos();
    uploads = new BudgetQueue(context.memory(), context.largeReads().getLimitBytes());
    nextWarningNanos = context.loop().getNanos();
    context.messenger().register(USAGE_REQUEST.messageType(), this::onUsageRequest);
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

  void removeReplica(ReplicaArchive removed) {
    replicas.remove(removed.partitionId, removed);
  }

  /** Runs {@code work}, which uses the object store, and then one of the two callbacks. */
  <T> void callStore(Supplier<T> work, Consumer<T> onSuccess, Runnable onFailure) {
    context
        .loop()
        .<Runnable>runTransfer(
            _ -> {
              try {
                T result = work.get();
                return () -> {
                  lastFailure = null;
                  onSuccess.accept(result);
                };
              } catch (ObjectStoreException | DamagedObjectException e) {
                return () -> {
                  reportFailure(e);
                  onFailure.run();
                };
              }
            },
            Runnable::run);
  }

  /** The delay starts at an eighth of the interval, and doubles with {@code failureCount}. */
  void scheduleRetry(int failureCount, Runnable task) {
    context.loop().schedule((intervalNanos / 8) << Math.min(failureCount, MAX_BACKOFF_LEVEL), task);
  }

  /** Counts a failure of the store, and logs one in each minute. */
  public void reportFailure(RuntimeException failure) {
    context.counters().increment("archive.store_failed");
    lastFailure = String.valueOf(failure.getMessage());
    lastFailureNanos = context.loop().getNanos();
    if (context.loop().getNanos() - nextWarningNanos >= 0) {
      nextWarningNanos = context.loop().getNanos() + WARNING_INTERVAL_NANOS;
      LOGGER.warn("A request to the archive has failed: {}", failure.getMessage());
    }
  }

  /** A failure expires, because a loop that has lost its leaderships makes no further request. */
  public Optional<String> findRecentFailure() {
    return Optional.ofNullable(lastFailure)
        .filter(_ -> context.loop().getNanos() - lastFailureNanos < WARNING_INTERVAL_NANOS);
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
