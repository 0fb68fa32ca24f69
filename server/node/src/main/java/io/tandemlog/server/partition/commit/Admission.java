package io.tandemlog.server.partition.commit;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.keys.KeyTable;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.replication.Replica;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a leader logs a new transaction's PREPARE, or a FENCE that refuses it.
 *
 * <p>An idempotency key is new unless an unfinished transaction claims it, it settled recently, or
 * it is in the store. The store is read on a worker, and only if its filters pass the key. A
 * coordinator's transactions are logged in order of arrival, or a successor would not find its
 * predecessor.
 */
final class Admission {
  private static final long NO_LOOKUP = -1;

  private final LoopContext context;
  private final Replica replica;
  private final PartitionState state;
  private final EntryWriter entries;
  private final LeaderSettings settings;

  /**
   * By hash of the key. A collision only causes a retryable refusal while the holder is unfinished.
   */
  private final Long2ObjectOpenHashMap<CommitAttempt> claims = new Long2ObjectOpenHashMap<>();

  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private List<Waiter> nextLookup = new ArrayList<>();
  private long waitingBytes;
  private long diskCheckNanos;
  private boolean isDiskFull;
  private boolean isClosed;

  private static final class Waiter {
    final CommitAttempt attempt;
    final Prepare prepare;
    final long seenTimestamp;
    final long keyHash;
    ByteBuf payload;

    /** The {@link KeyTable#getStoreVersion} when the last lookup in the store was requested. */
    long storeVersion = NO_LOOKUP;

    boolean isLookupRunning;
    boolean isKeyClaimed;
    @Nullable KeyResult storedResult;

    Waiter(CommitAttempt attempt, Prepare prepare, long seenTimestamp, ByteBuf payload) {
      this.attempt = attempt;
      this.prepare = prepare;
      this.seenTimestamp = seenTimestamp;
      this.payload = payload;
      keyHash = prepare.key() == null ? 0 : KeyTable.hashKey(prepare.key().scopedName());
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
  void admit(CommitAttempt attempt, Prepare prepare, long seenTimestamp, ByteBuf payload) {
    attempt.localRefusal = findRefusal(seenTimestamp);
    if (attempt.localRefusal != null) {
      context.counters().increment("commit.refused_by_leader." + attempt.localRefusal.code());
      entries.append(new Operation.Fence(prepare.id(), prepare.submitMicros()));
    } else if (prepare.key() == null && (waiters.isEmpty() || !prepare.isCoordinator())) {
      entries.appendPrepare(prepare, seenTimestamp, payload);
    } else {
      Waiter waiter = new Waiter(attempt, prepare, seenTimestamp, payload);
      if (!waiters.isEmpty() || !tryLog(waiter)) {
        enqueue(waiter);
      }
    }
  }

  void claimKey(CommitAttempt attempt, IdempotencyKey key) {
    claimKey(attempt, KeyTable.hashKey(key.scopedName()));
  }

  private void claimKey(CommitAttempt attempt, long keyHash) {
    attempt.hasClaimedKey = true;
    attempt.claimedKeyHash = keyHash;
    claims.put(keyHash, attempt);
  }

  void releaseKey(CommitAttempt attempt) {
    if (attempt.hasClaimedKey) {
      claims.remove(attempt.claimedKeyHash);
    }
  }

  void close() {
    isClosed = true;
    waiters.forEach(waiter -> waiter.payload.release());
    waiters.clear();
  }

  private @Nullable ErrorDetail findRefusal(long seenTimestamp) {
    ClusterView cluster = context.cluster();
    if (!cluster.isAcceptingWrites()) {
      return createRefusal(ErrorCode.UNAVAILABLE, "its leader is cut off or stopping");
    }
    if (entries.getQueuedBytes() + waitingBytes > settings.maxQueuedBytes()) {
      return createRefusal(ErrorCode.OVERLOADED, "its leader's queue is full");
    }
    if (isAnyDiskFull()) {
      return createRefusal(ErrorCode.DISK_FULL, "a replica's disk is nearly full");
    }
    if (seenTimestamp > state.getClock()
        && seenTimestamp > cluster.getClusterMicros() + ClusterTime.MAX_TIMESTAMP_LEAD_MICROS) {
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
    ByteBuf payload = waiter.payload;
    waiter.payload =
        context.loop().getAllocator().buffer(payload.readableBytes()).writeBytes(payload);
    waiters.add(waiter);
    waitingBytes += waiter.payload.readableBytes() + Limits.COMMIT_OVERHEAD_BYTES;
    // It would otherwise start only at the head of the queue, after the lookups before it.
    if (waiter.prepare.key() != null && state.getKeys().getStored().mayContain(waiter.keyHash)) {
      requestLookup(waiter);
    }
  }

  private void requestLookup(Waiter waiter) {
    if (waiter.isLookupRunning) {
      return;
    }
    waiter.isLookupRunning = true;
    waiter.storeVersion = state.getKeys().getStoreVersion();
    if (nextLookup.isEmpty()) {
      context.loop().deferWork(this::startLookup);
    }
    nextLookup.add(waiter);
  }

  private void startLookup() {
    List<Waiter> batch = nextLookup;
    nextLookup = new ArrayList<>();
    context.loop().runBlocking(Priority.COMMIT, () -> readKeys(batch), this::finishLookup);
  }

  private List<Waiter> readKeys(List<Waiter> batch) {
    for (Waiter waiter : batch) {
      byte[] scopedName = requireNonNull(waiter.prepare.key()).scopedName();
      waiter.storedResult =
          state.getKeys().getStored().readResult(context.store(), scopedName, waiter.keyHash);
    }
    return batch;
  }

  private void finishLookup(List<Waiter> batch) {
    for (Waiter waiter : batch) {
      waiter.isLookupRunning = false;
      context.counters().increment("commit.key_read_from_store");
    }
    while (!isClosed && !waiters.isEmpty()) {
      Waiter waiter = waiters.remove();
      int payloadBytes = waiter.payload.readableBytes();
      if (!tryLog(waiter)) {
        waiters.addFirst(waiter);
        return;
      }
      waitingBytes -= payloadBytes + Limits.COMMIT_OVERHEAD_BYTES;
      waiter.payload.release();
    }
  }

  /** Logs a PREPARE or a FENCE, or returns false if that has to wait for a lookup in the store. */
  private boolean tryLog(Waiter waiter) {
    Prepare prepare = waiter.prepare;
    IdempotencyKey key = prepare.key();
    if (key != null && !tryCheckKey(waiter, key)) {
      requestLookup(waiter);
      return false;
    }
    if (key == null || waiter.isKeyClaimed) {
      entries.appendPrepare(prepare, waiter.seenTimestamp, waiter.payload);
    } else {
      entries.append(new Operation.Fence(prepare.id(), prepare.submitMicros()));
    }
    return true;
  }

  /** Claims the key or records why that fails. Returns false if only the store can tell. */
  private boolean tryCheckKey(Waiter waiter, IdempotencyKey key) {
    CommitAttempt holder = claims.get(waiter.keyHash);
    if (holder != null) {
      refuseKey(waiter.attempt, key, null);
      return true;
    }
    KeyTable keys = state.getKeys();
    boolean mayBeStored = keys.getStored().mayContain(waiter.keyHash);
    KeyResult result = keys.findRecent(key.scopedName(), waiter.keyHash);
    if (result == null && mayBeStored) {
      // A checkpoint during the lookup may have moved the key from memory to the store.
      if (waiter.isLookupRunning || waiter.storeVersion != keys.getStoreVersion()) {
        return false;
      }
      result = waiter.storedResult;
      if (result != null) {
        context.counters().increment("commit.key_found_in_store");
      }
    }
    if (result != null
        && result.timestamp() > replica.getExpiredTimestamp(settings.keyWindowMicros())) {
      refuseKey(waiter.attempt, key, result);
    } else {
      claimKey(waiter.attempt, waiter.keyHash);
      waiter.isKeyClaimed = true;
    }
    return true;
  }

  private void refuseKey(CommitAttempt attempt, IdempotencyKey key, @Nullable KeyResult original) {
    if (original != null) {
      context.counters().increment("commit.duplicate_key");
      attempt.original = original;
      attempt.isKeyMismatch = original.contentDigest() != key.contentDigest();
    } else {
      context.counters().increment("commit.key_in_use");
      String message = "a transaction with the same idempotency key is in progress";
      attempt.localRefusal = new ErrorDetail(ErrorCode.CONFLICT, message, "", "idempotency_key", 0);
    }
  }
}
