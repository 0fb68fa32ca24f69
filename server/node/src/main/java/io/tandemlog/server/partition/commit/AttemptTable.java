package io.tandemlog.server.partition.commit;

import io.tandemlog.server.messages.operation.TransactionId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Attempts by id. The keys are hashes in an array, so that a lookup reads no other attempt. */
final class AttemptTable {
  private final SlotMap<Attempt> attemptsByHash = new SlotMap<>();

  /** Those whose hash was taken. A client chooses its sequences, and so can cause that. */
  private final Map<TransactionId, Attempt> collisions = new TreeMap<>();

  /** Exposes the slots, so that a prefetch needs no branch on their contents. */
  @SuppressWarnings("serial")
  private static final class SlotMap<V> extends Long2ObjectOpenHashMap<V> {
    SlotMap() {
      super(16, FAST_LOAD_FACTOR);
    }

    int getFirstSlot(long hash) {
      return (int) HashCommon.mix(hash) & mask;
    }

    long getKey(int slot) {
      return key[slot];
    }

    @Nullable V getValue(int slot) {
      return value[slot];
    }
  }

  int getFirstSlot(long clientId, long sequence) {
    return attemptsByHash.getFirstSlot(hashId(clientId, sequence));
  }

  long getKey(int slot) {
    return attemptsByHash.getKey(slot);
  }

  @Nullable Attempt getAttempt(int slot) {
    return attemptsByHash.getValue(slot);
  }

  @Nullable Attempt find(TransactionId id) {
    Attempt attempt = attemptsByHash.get(hashId(id));
    if (id.equals(attempt)) {
      return attempt;
    }
    return collisions.isEmpty() ? null : collisions.get(id);
  }

  /** Adds an attempt whose id is absent. */
  void add(Attempt attempt) {
    if (attemptsByHash.putIfAbsent(hashId(attempt), attempt) != null) {
      collisions.put(attempt, attempt);
    }
  }

  /** Removes an attempt that is present. */
  void remove(Attempt attempt) {
    if (collisions.isEmpty() || collisions.remove(attempt) == null) {
      attemptsByHash.remove(hashId(attempt));
    }
  }

  boolean isEmpty() {
    return attemptsByHash.isEmpty() && collisions.isEmpty();
  }

  List<Attempt> toList() {
    List<Attempt> attempts = new ArrayList<>(attemptsByHash.values());
    attempts.addAll(collisions.values());
    return attempts;
  }

  private static long hashId(TransactionId id) {
    return hashId(id.getClientId(), id.getSequence());
  }

  private static long hashId(long clientId, long sequence) {
    return clientId + sequence;
  }
}
