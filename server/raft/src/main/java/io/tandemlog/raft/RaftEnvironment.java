package io.tandemlog.raft;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The time, randomness, network, storage and failure detector of one {@link Raft} member. */
public interface RaftEnvironment {
  long getNanos();

  RandomGenerator getRandom();

  /**
   * Returns whether the member's node seems to work; for this member, whether its disk works. Each
   * change is followed by {@link Raft#onLivenessChanged}. Safety does not depend on it.
   */
  boolean isAlive(int memberId);

  /** Sends a message. Its loss must be followed by {@link Raft#onPeerReset} on both members. */
  void send(int memberId, RaftMessage message);

  /** Starts to persist {@code state}, ahead of any entry that is stored later. */
  void saveHardState(HardState state);

  /**
   * Stores one of Raft's own entries: a configuration, or with null a no-op. Returns false if
   * storage is full; {@link Raft#onStorageReady} must then follow.
   */
  boolean storeInternalEntry(long index, long term, @Nullable Configuration configuration);

  /**
   * Runs {@code task} once everything that this member has stored so far is durable. Tasks run in
   * order, and never before this call returns.
   */
  void runWhenDurable(Runnable task);

  /** Returns this member's claim. The loss of its proof is followed by {@link Raft#onProofLost}. */
  ProofClaim getProofClaim();

  /** Sets the proof in the claim. A restart may keep it only if no durable state was lost. */
  void saveProof(EntryId proof);

  /** Returns whether this member's vote floor stands for entries that it has lost to damage. */
  boolean hasLostEntries();

  /** Counts an event on a recovery path. */
  void countEvent(String name);
}
