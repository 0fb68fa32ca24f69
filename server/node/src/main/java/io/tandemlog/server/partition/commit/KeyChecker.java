package io.tandemlog.server.partition.commit;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.WindowPolicy;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.keys.KeyTable;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a coordinator's idempotency keys. A key is new unless a prepared transaction claims it, a
 * recent row has it, or it is in the store. The store is read on a worker, and only if its filters
 * pass the key.
 */
final class KeyChecker {
  static final String KEY_CONDITION = "idempotency_key";

  private static final AbortReason KEY_IN_USE =
      new AbortReason.Refusal(
          new ErrorDetail(
              ErrorCode.CONFLICT,
              "a transaction with the same idempotency key is in progress",
              "",
              KEY_CONDITION,
              0));

  private static final AbortReason KEY_CHECK_TOO_LATE =
      new AbortReason.Refusal(
          ErrorDetail.of(
              ErrorCode.ABORTED, "the transaction arrived too late to check its idempotency key"));

  private final Overlay overlay;
  private final KeyTable keys;

  /**
   * By hash of the key, until the holder aborts or its KEY row is applied. A collision only causes
   * a retryable refusal.
   */
  private final Long2ObjectOpenHashMap<Attempt> claims = new Long2ObjectOpenHashMap<>();

  private List<Lookup> nextReads = new ArrayList<>();

  /** The search for one key's original. */
  static final class Lookup {
    private static final long NOT_READ = -1;

    private final Prepare prepare;
    private final IdempotencyKey key;
    private final long hash;
    private final Runnable onRead;

    /** The {@link KeyTable#getStoreVersion} when the last read of the store was requested. */
    private long storeVersion = NOT_READ;

    private boolean isReading;
    private @Nullable KeyResult storedResult;
    private @Nullable KeyResult result;

    Lookup(Prepare prepare, Runnable onRead) {
      this.prepare = prepare;
      key = requireNonNull(prepare.getKey());
      this.onRead = onRead;
      hash = KeyTable.hashKey(key.scopedName());
    }

    /** Returns the part of {@code original} that this transaction's result can contain. */
    private @Nullable KeyResult limitResult(@Nullable KeyResult original) {
      return original == null
          ? null
          : new KeyResult(
              original.timestamp(),
              original.contentDigest(),
              key.layout().limitStoredOffsets(original.offsets(), prepare.getStreamCount()),
              original.peerIds());
    }
  }

  KeyChecker(Overlay overlay) {
    this.overlay = overlay;
    keys = overlay.state.getKeys();
  }

  /**
   * Returns whether {@link #findRefusal} can follow at once. Otherwise {@code onRead} runs later.
   */
  boolean tryResolve(Lookup lookup) {
    boolean mayBeStored = keys.getStored().mayContain(lookup.hash);
    lookup.result = lookup.limitResult(keys.findRecent(lookup.key.scopedName(), lookup.hash));
    if (lookup.result != null || !mayBeStored) {
      return true;
    }
    // A checkpoint during the read may have moved the key from memory to the store.
    if (!lookup.isReading && lookup.storeVersion != keys.getStoreVersion()) {
      requestRead(lookup);
    }
    if (!lookup.isReading) {
      lookup.result = lookup.storedResult;
    }
    return !lookup.isReading;
  }

  /** Returns why the key cannot be claimed, or null. */
  @Nullable AbortReason findRefusal(Lookup lookup, long submitMicros) {
    // Cluster time can run at half speed, so twice its advance bounds the time in transit.
    long transitMicros =
        Math.max(0, overlay.context.cluster().getClusterMicros() - Math.max(0, submitMicros));
    long callAgeMicros = 1000 * lookup.key.pendingMillis() + 2 * transitMicros;
    WindowPolicy policy = overlay.context.cluster().getWindowPolicy();
    long graceMicros = policy.accepted().getKeyGraceMicros();
    // The window applies to the moment of the application's call, however late that arrives here.
    long windowMicros = policy.retained().keyMicros() + Math.min(callAgeMicros, graceMicros);
    KeyResult original = lookup.result;
    Attempt holder = claims.get(lookup.hash);
    if (holder != null) {
      IdempotencyKey heldKey = requireNonNull(holder.getPrepare().getKey());
      if (holder.needsKeyRow || !Arrays.equals(heldKey.scopedName(), lookup.key.scopedName())) {
        overlay.countEvent("commit.key_in_use");
        return KEY_IN_USE;
      }
      // The fence follows the KEY row in the log, and is reported only once it is committed.
      long[] offsets = heldKey.layout().toStoredOffsets(holder.getResultOffsets());
      original =
          new KeyResult(
              holder.outcome,
              heldKey.contentDigest(),
              lookup.key.layout().limitStoredOffsets(offsets, lookup.prepare.getStreamCount()),
              holder.votes.listPartitions());
    } else if (original == null
        || original.timestamp() <= overlay.replica.getExpiredTimestamp(windowMicros)) {
      return callAgeMicros > graceMicros ? KEY_CHECK_TOO_LATE : null;
    }
    overlay.countEvent("commit.duplicate_key");
    return lookup.key.createUsedKeyReason(
        original.contentDigest(),
        original.timestamp(),
        mayBePartlyLost(lookup.prepare, original) ? Vote.NO_OFFSETS : original.offsets());
  }

  /** Returns whether a recovery of another participant may have followed {@code original}. */
  private boolean mayBePartlyLost(Prepare prepare, KeyResult original) {
    int originalNumber = overlay.state.getRecoveryNumberAt(original.timestamp());
    if (overlay.entries.getRecoveryNumber() <= originalNumber) {
      return false;
    } else if (requireNonNull(prepare.getKey()).hasContentOf(original.contentDigest())) {
      // Unlike the stored peers, these include the partitions that have split from this one since.
      return overlay.isPeerRecoveredSince(prepare, originalNumber);
    }
    long[] peerIds = original.peerIds();
    IntList relatedIds =
        overlay.context.cluster().getPartitions().listRelatedIds(overlay.state.getPartitionId());
    return peerIds == null
        || overlay.isAnyRecoveredSince(
            IntStream.concat(
                Arrays.stream(peerIds).mapToInt(Math::toIntExact), relatedIds.intStream()),
            originalNumber);
  }

  /** Claims the key of a prepared attempt, if it has one. */
  void reserveKey(Attempt attempt) {
    IdempotencyKey key = attempt.getPrepare().getKey();
    if (key != null) {
      claims.put(KeyTable.hashKey(key.scopedName()), attempt);
    }
  }

  void releaseKey(Attempt attempt) {
    IdempotencyKey key = attempt.getPrepare().getKey();
    if (key != null) {
      claims.remove(KeyTable.hashKey(key.scopedName()));
    }
  }

  private void requestRead(Lookup lookup) {
    lookup.isReading = true;
    lookup.storeVersion = keys.getStoreVersion();
    if (nextReads.isEmpty()) {
      overlay.context.loop().deferWork(this::startReads);
    }
    nextReads.add(lookup);
  }

  private void startReads() {
    List<Lookup> batch = nextReads;
    nextReads = new ArrayList<>();
    overlay.context.loop().runBlocking(Priority.COMMIT, () -> readKeys(batch), this::finishReads);
  }

  private List<Lookup> readKeys(List<Lookup> batch) {
    for (Lookup lookup : batch) {
      lookup.storedResult =
          lookup.limitResult(
              keys.getStored()
                  .readResult(overlay.context.store(), lookup.key.scopedName(), lookup.hash));
    }
    return batch;
  }

  private void finishReads(List<Lookup> batch) {
    for (Lookup lookup : batch) {
      lookup.isReading = false;
      overlay.countEvent("commit.key_read_from_store");
      if (lookup.storedResult != null) {
        overlay.countEvent("commit.key_found_in_store");
      }
      lookup.onRead.run();
    }
  }
}
