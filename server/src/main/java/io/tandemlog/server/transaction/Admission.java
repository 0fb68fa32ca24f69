package io.tandemlog.server.transaction;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.core.ClusterView;
import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.server.core.SafetyRule;
import io.tandemlog.server.operation.IdempotencyKey;
import io.tandemlog.server.operation.Operation;
import io.tandemlog.server.operation.Prepare;
import io.tandemlog.server.partition.KeyResult;
import io.tandemlog.server.partition.PartitionState;
import io.tandemlog.server.partition.RecentKeys;
import io.tandemlog.server.partition.Transaction;
import io.tandemlog.server.replication.Replica;
import io.tandemlog.server.stream.PartitionKeys;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a leader logs a new transaction's PREPARE, or a FENCE that refuses it.
 *
 * <p>An idempotency key is looked up in the store on a worker. The verdict combines that with the
 * keys that settled meanwhile and those that unfinished transactions claim. A coordinator's
 * transactions are logged in order of arrival, or a successor would not find its predecessor.
 */
final class Admission {
  /** How far ahead of cluster time a client may move this partition's clock. */
  private static final long MAX_TIMESTAMP_LEAD_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final LoopContext context;
  private final Replica replica;
  private final PartitionState state;
  private final EntryWriter entries;
  private final LeaderSettings settings;
  private final Map<ByteBuffer, Attempt> claims = new HashMap<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private List<Waiter> nextLookup = new ArrayList<>();
  private long waitingBytes;
  private long diskCheckNanos;
  private boolean isDiskFull;
  private boolean isClosed;

  private static final class Waiter {
    final Attempt attempt;
    final Prepare prepare;
    final long seenTimestamp;
    final ByteBuf payload;
    @Nullable RecentKeys unstoredKeys;
    byte @Nullable [] storedResult;
    boolean isReady;

    Waiter(Attempt attempt, Prepare prepare, long seenTimestamp, ByteBuf payload) {
      this.attempt = attempt;
      this.prepare = prepare;
      this.seenTimestamp = seenTimestamp;
      this.payload = payload;
    }
  }

  Admission(
      LoopContext context,
      Replica replica,
      PartitionState state,
      EntryWriter entries,
      LeaderSettings settings) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.entries = entries;
    this.settings = settings;
    diskCheckNanos = context.loop().getNanos();
  }

  /** Logs a PREPARE or a FENCE for the transaction, now or after its key's lookup. */
  void admit(Attempt attempt, Prepare prepare, long seenTimestamp, ByteBuf payload) {
    attempt.localRefusal = findRefusal(seenTimestamp, payload.isReadable());
    if (attempt.localRefusal != null) {
      context.counters().increment("commit.refused_by_leader." + attempt.localRefusal.code());
      entries.append(new Operation.Fence(prepare.id(), prepare.submitMicros()));
    } else if (prepare.key() == null && (waiters.isEmpty() || !prepare.isCoordinator())) {
      entries.appendPrepare(prepare, seenTimestamp, payload);
    } else {
      ByteBuf copy =
          context.loop().getAllocator().buffer(payload.readableBytes()).writeBytes(payload);
      enqueue(new Waiter(attempt, prepare, seenTimestamp, copy));
    }
  }

  void claimKey(Attempt attempt, IdempotencyKey key) {
    attempt.claimedKey = ByteBuffer.wrap(key.scopedName());
    claims.put(attempt.claimedKey, attempt);
  }

  void releaseKey(Attempt attempt) {
    if (attempt.claimedKey != null) {
      claims.remove(attempt.claimedKey);
    }
  }

  void close() {
    isClosed = true;
    waiters.forEach(waiter -> waiter.payload.release());
    waiters.clear();
  }

  private @Nullable ErrorDetail findRefusal(long seenTimestamp, boolean hasPayload) {
    ClusterView cluster = context.cluster();
    if (!cluster.isAcceptingWrites()) {
      return createRefusal(ErrorCode.UNAVAILABLE, "its leader is cut off or stopping");
    }
    if (entries.getQueuedBytes() + waitingBytes > settings.maxQueuedBytes()) {
      return createRefusal(ErrorCode.OVERLOADED, "its leader's queue is full");
    }
    if (hasPayload && isAnyDiskFull()) {
      return createRefusal(ErrorCode.DISK_FULL, "a replica's disk is nearly full");
    }
    if (seenTimestamp > state.getClock()
        && seenTimestamp > cluster.getClusterMicros() + MAX_TIMESTAMP_LEAD_MICROS) {
      String problem = "the client's timestamp " + seenTimestamp + " is far ahead of cluster time";
      return createRefusal(ErrorCode.UNAVAILABLE, problem);
    }
    return null;
  }

  boolean isAnyDiskFull() {
    long nowNanos = context.loop().getNanos();
    if (nowNanos - diskCheckNanos >= 0) {
      diskCheckNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(20);
      isDiskFull =
          context.log().isNearlyFull()
              || Arrays.stream(replica.getPeerVoters())
                  .anyMatch(context.cluster()::isPeerDiskNearlyFull);
    }
    return isDiskFull;
  }

  private ErrorDetail createRefusal(ErrorCode code, String problem) {
    int partitionId = state.getPartitionId();
    return new ErrorDetail(
        code, "partition " + partitionId + " refuses writes: " + problem, "", "", partitionId);
  }

  private void enqueue(Waiter waiter) {
    waiters.add(waiter);
    waitingBytes += waiter.payload.readableBytes() + Limits.COMMIT_OVERHEAD_BYTES;
    if (waiter.prepare.key() == null) {
      waiter.isReady = true;
      return;
    }
    waiter.unstoredKeys = state.getUnstoredKeys();
    if (nextLookup.isEmpty()) {
      context.loop().deferWork(this::startLookup);
    }
    nextLookup.add(waiter);
  }

  private void startLookup() {
    List<Waiter> batch = nextLookup;
    nextLookup = new ArrayList<>();
    context
        .loop()
        .runBlocking(NodeLoop.WorkClass.LOOKUP, () -> readKeys(batch), this::finishLookup);
  }

  private List<Waiter> readKeys(List<Waiter> batch) {
    for (Waiter waiter : batch) {
      byte[] scopedName = requireNonNull(waiter.prepare.key()).scopedName();
      byte[] key =
          PartitionKeys.getKey(state.getPartitionId(), PartitionKeys.KEY_TABLE, scopedName);
      waiter.storedResult = context.store().get(key);
    }
    return batch;
  }

  private void finishLookup(List<Waiter> batch) {
    batch.forEach(waiter -> waiter.isReady = true);
    while (!isClosed && !waiters.isEmpty() && waiters.element().isReady) {
      Waiter waiter = waiters.remove();
      Prepare prepare = waiter.prepare;
      waitingBytes -= waiter.payload.readableBytes() + Limits.COMMIT_OVERHEAD_BYTES;
      if (prepare.key() == null || tryClaimKey(waiter, prepare.key())) {
        entries.appendPrepare(prepare, waiter.seenTimestamp, waiter.payload);
      } else {
        entries.append(new Operation.Fence(prepare.id(), prepare.submitMicros()));
      }
      waiter.payload.release();
    }
  }

  private boolean tryClaimKey(Waiter waiter, IdempotencyKey key) {
    Attempt attempt = waiter.attempt;
    Attempt holder = claims.get(ByteBuffer.wrap(key.scopedName()));
    KeyResult original = holder != null ? findUnsettledResult(holder) : findResult(waiter, key);
    if (original != null) {
      context.counters().increment("commit.duplicate_key");
      attempt.original = original;
      attempt.isKeyMismatch = original.contentDigest() != key.contentDigest();
    } else if (holder != null) {
      context.counters().increment("commit.key_in_use");
      String message = "a transaction with the same idempotency key is in progress";
      attempt.localRefusal = new ErrorDetail(ErrorCode.CONFLICT, message, "", "idempotency_key", 0);
    } else {
      claimKey(attempt, key);
    }
    return original == null && holder == null;
  }

  private @Nullable KeyResult findResult(Waiter waiter, IdempotencyKey key) {
    KeyResult result = requireNonNull(waiter.unstoredKeys).find(key.scopedName());
    if (result == null && waiter.storedResult != null) {
      context.counters().increment("commit.key_found_in_store");
      result = KeyResult.read(Unpooled.wrappedBuffer(waiter.storedResult));
    }
    long oldestMicros = context.cluster().getClusterMicros() - settings.keyWindowMicros();
    return result != null && result.timestamp() >= oldestMicros ? result : null;
  }

  /** Until the original settles its other offsets may be unknown or unpublished, so it is null. */
  private static @Nullable KeyResult findUnsettledResult(Attempt holder) {
    Transaction transaction = holder.transaction;
    if (!SafetyRule.DUPLICATE_ONLY_AFTER_SETTLE.isRemoved()
        || transaction == null
        || !transaction.isPublished()) {
      return null;
    }
    long digest = requireNonNull(transaction.getPrepare().key()).contentDigest();
    return new KeyResult(transaction.getOutcome(), digest, holder.collectOffsets(transaction));
  }
}
