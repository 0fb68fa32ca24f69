package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.schema.ArchivedChunks;
import io.tandemlog.server.kernel.schema.ArchivedChunksQuery;
import io.tandemlog.server.kernel.schema.RecordRange;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.server.replication.api.DiscardCheck;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica until this node has read from the archive each of its local records that its
 * successor has given up, or has stored a substitute for it. The successor is the snapshot that
 * replaces it, or a replica of the partition that owns the stream now.
 *
 * <p>Only {@link #allowsDiscard} repeats a failed step, so a check that nobody needs stops.
 */
final class LastCopyCheck implements DiscardCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(LastCopyCheck.class);

  /** Erasure ends the pins of lagging replicas too. A removed replica gets no further deletion. */
  private static final int TIMEOUTS_PER_ERASE_DEADLINE = 4;

  /** After one timeout of a {@link StoreStall}, each further check only probes the store. */
  private static final int STALLED_TIMEOUT_DIVISOR = 30;

  private enum State {
    /** The replica has not applied its entries yet. */
    NEW,
    /** A job is running. */
    BUSY,
    /** A query is due at {@link #nextQueryNanos}, unless the last one is answered first. */
    QUERYING,
    /** At format level 1 no other node can be asked, and there is no complete snapshot. */
    WITHOUT_SUCCESSOR,
    FINISHED
  }

  private final ArchiveService service;
  private final LoopContext context;
  private final ClusterView cluster;
  private final StoreStall stall;
  private final Subject replica;
  private final ExportReader reader;
  private final IntConsumer onClosed;

  /** The ranges of the current page that are not proven yet. */
  private final List<RecordRange> ranges = new ArrayList<>();

  private State state = State.NEW;
  private byte @Nullable [] nextKey;
  private @Nullable Query query;
  private int failureCount;
  private long nextQueryNanos;
  private long lastProgressNanos;
  private boolean isWaitingForStore;
  private boolean hasHadSnapshot;
  private boolean hasReportedTimeout;

  /** The ranges belong to the partition {@code ownerId}. */
  private record Query(long id, int ownerId, List<RecordRange> ranges) {}

  /** {@code onClosed} gets the group's id. */
  LastCopyCheck(
      ArchiveService service,
      StoreStall stall,
      Subject replica,
      ExportReader reader,
      IntConsumer onClosed) {
    this.service = service;
    this.stall = stall;
    this.replica = replica;
    this.reader = reader;
    this.onClosed = onClosed;
    context = service.context;
    cluster = context.cluster();
    lastProgressNanos = context.loop().getNanos();
  }

  @Override
  public boolean allowsDiscard(Urgency urgency) {
    long nowNanos = context.loop().getNanos();
    if (!hasHadSnapshot && replica.getSnapshotTablesId() != Subject.NO_TABLES) {
      hasHadSnapshot = true;
      // The snapshot answers the queries that the leader has not.
      if (failureCount == 0 && state != State.BUSY) {
        recordProgress();
        nextQueryNanos = nowNanos;
      }
    }
    if (state == State.NEW && (hasHadSnapshot || replica.isApplied())) {
      state = State.BUSY;
      replica.writeCheckpoint(this::readPage);
    } else if (state == State.WITHOUT_SUCCESSOR) {
      recordProgress();
      sendQuery();
    } else if (state == State.QUERYING && nowNanos - nextQueryNanos >= 0) {
      sendQuery();
    }
    if (state == State.WITHOUT_SUCCESSOR || isFinished()) {
      return true;
    }
    // The check goes on after a timeout, because the transfer of a snapshot can take longer.
    long timeoutNanos = getTimeoutNanos(urgency);
    if (isWaitingForStore && stall.recordWait(nowNanos) >= timeoutNanos) {
      timeoutNanos /= STALLED_TIMEOUT_DIVISOR;
    }
    boolean isTimedOut = nowNanos - lastProgressNanos >= timeoutNanos;
    if (isTimedOut && !hasReportedTimeout) {
      hasReportedTimeout = true;
      context.counters().increment("archive.last_copy_check_timed_out");
      LOGGER.warn(
          "The old replica of partition {} may be discarded, although this node could not verify that the archive has its records",
          replica.getGroupId());
    }
    return isTimedOut;
  }

  @Override
  public void close() {
    state = State.FINISHED;
    onClosed.accept(replica.getGroupId());
  }

  void acceptResult(ArchivedChunks result) {
    Query answered = query;
    if (state != State.QUERYING || answered == null || answered.id != result.getQueryId()) {
      return;
    }
    query = null;
    state = State.BUSY;
    isWaitingForStore = result.getChunksCount() > 0;
    new ChunkVerifier(service, reader, answered.ownerId, this::isFinished)
        .verifyChunks(
            answered.ranges,
            result.getChunksList(),
            failureCount,
            isProven -> {
              if (isProven && isWaitingForStore) {
                isWaitingForStore = false;
                stall.recordProgress();
              }
              if (isFinished()) {
                return;
              } else if (isProven) {
                dropProvenRanges(answered, result);
                continuePage();
              } else {
                postponeQuery(service.getRetryDelayNanos(failureCount++));
              }
            });
  }

  private boolean isFinished() {
    return state == State.FINISHED;
  }

  private long getTimeoutNanos(Urgency urgency) {
    long sweepNanos = service.getSweepIntervalNanos();
    return switch (urgency) {
      case QUORUM -> MAX_QUORUM_WAIT_NANOS;
      case NODE -> sweepNanos;
      case NOTHING ->
          Math.max(sweepNanos, service.eraseDeadline.toNanos() / TIMEOUTS_PER_ERASE_DEADLINE);
    };
  }

  private void recordProgress() {
    lastProgressNanos = context.loop().getNanos();
    failureCount = 0;
  }

  private void readPage() {
    if (isFinished()) {
      return;
    }
    state = State.BUSY;
    byte[] startKey = nextKey;
    RecordRanges index = new RecordRanges(context.store(), replica.getGroupId());
    context
        .loop()
        .runBlocking(
            Priority.CATCH_UP,
            () -> index.readLocalRanges(startKey),
            page -> {
              if (!isFinished()) {
                ranges.addAll(page.ranges());
                nextKey = page.nextKey();
                continuePage();
              }
            });
  }

  private void continuePage() {
    recordProgress();
    if (!ranges.isEmpty()) {
      sendQuery();
    } else if (nextKey != null) {
      readPage();
    } else {
      state = State.FINISHED;
    }
  }

  private void sendQuery() {
    int tablesId = replica.getSnapshotTablesId();
    int ownerId = getOwnerId(ranges.getFirst());
    // A repeat keeps its id, so a late answer to an earlier attempt counts.
    if (query == null || query.ownerId != ownerId) {
      List<RecordRange> owned =
          ranges.stream().filter(each -> getOwnerId(each) == ownerId).toList();
      query = new Query(context.loop().getRandom().nextLong(), ownerId, owned);
    }
    postponeQuery(service.intervalNanos);
    boolean isSplit = ownerId != replica.getGroupId();
    if (tablesId != Subject.NO_TABLES) {
      readSnapshot(tablesId, query);
    } else if (isSplit
        && Arrays.stream(cluster.getReplicaNodes(ownerId))
            .anyMatch(id -> id == cluster.getLocalNodeId())) {
      sendQuery(cluster.getLocalNodeId(), query);
    } else if (cluster.getFormatLevel() >= FormatLevel.RELEASE_0_3_1) {
      sendQuery(cluster.getLeader(ownerId), query);
    } else if (isSplit) {
      dropProvenRanges(query, ArchivedChunks.getDefaultInstance());
      query = null;
      continuePage();
    } else {
      state = State.WITHOUT_SUCCESSOR;
    }
  }

  private void sendQuery(int nodeId, Query sent) {
    if (nodeId != ClusterView.NO_NODE && !context.messenger().isCongested(nodeId, Lane.BULK)) {
      context
          .messenger()
          .send(
              nodeId,
              sent.ownerId,
              LastCopyChecks.QUERY,
              ArchivedChunksQuery.newBuilder()
                  .setSourceGroupId(replica.getGroupId())
                  .setQueryId(sent.id)
                  .addAllRanges(sent.ranges)
                  .build());
    }
  }

  private void readSnapshot(int tablesId, Query sent) {
    int endedImportCount = replica.getEndedImportCount();
    RecordRanges index = new RecordRanges(context.store(), tablesId);
    context
        .loop()
        .runBlocking(
            Priority.CATCH_UP,
            () -> index.readArchivedChunks(sent.ranges).setQueryId(sent.id),
            result -> {
              if (endedImportCount == replica.getEndedImportCount()) {
                acceptResult(result.build());
              }
            });
  }

  private void postponeQuery(long delayNanos) {
    state = State.QUERYING;
    nextQueryNanos = context.loop().getNanos() + delayNanos;
  }

  private void dropProvenRanges(Query answered, ArchivedChunks result) {
    List<RecordRange> proven = answered.ranges;
    if (result.getIsPartial()) {
      ArchivedChunks.Chunk last = result.getChunksList().getLast();
      RecordRange range = proven.get(last.getRangeIndex());
      ranges.set(
          ranges.indexOf(range), range.toBuilder().setFirstOffset(last.getEndOffset()).build());
      proven = proven.subList(0, last.getRangeIndex());
    }
    ranges.removeAll(new HashSet<>(proven));
  }

  private int getOwnerId(RecordRange range) {
    return cluster.getPartitions().getPartitionId(range.getStream().toByteArray());
  }
}
