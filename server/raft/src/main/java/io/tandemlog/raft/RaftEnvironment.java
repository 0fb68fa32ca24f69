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

  /** Returns what to add to the timeout of a member's answer. It is 0 without congestion. */
  default long getTimeoutExtensionNanos() {
    return 0;
  }

  /**
   * Returns when an answer is overdue that takes at most {@code timeoutNanos} without congestion.
   */
  default long computeDeadlineNanos(long timeoutNanos) {
    return getNanos() + timeoutNanos + getTimeoutExtensionNanos();
  }

  /** Returns whether the member's node is alive, but its heartbeat is overdue. */
  default boolean isSuspect(int memberId) {
    return false;
  }

  /** Returns false once this member cannot apply entries. It then votes, but never campaigns. */
  default boolean canLead() {
    return true;
  }

  /** Sends a message. Its loss must be followed by {@link Raft#onPeerReset} on both members. */
  void send(int memberId, RaftMessage message);

  /** Starts to persist {@code state}, ahead of any entry that is stored later. */
  void saveHardState(HardState state);

  /**
   * Stores one of Raft's own entries: a configuration, or with null a no-op. Returns its digest, or
   * null if storage is full; {@link Raft#onStorageReady} must then follow.
   */
  @Nullable EntryDigest storeInternalEntry(
      long index, long term, @Nullable Configuration configuration);

  /**
   * Runs {@code task} once everything that this member has stored so far is durable. Tasks run in
   * order, and never before this call returns.
   */
  void runWhenDurable(Runnable task);

  /** Returns this member's claim. The loss of its proof is followed by {@link Raft#onProofLost}. */
  ReplicaProof getReplicaProof();

  /** Sets the proof in the claim. A restart may keep it only if no durable state was lost. */
  void saveProof(EntryId proof);

  /** Returns whether this member's vote floor stands for entries that it has lost to damage. */
  boolean hasLostEntries();

  /**
   * Returns {@link EntryLoss#OLD_DISK}, {@link EntryLoss#LOST_WRITES} or {@link
   * EntryLoss#OLD_CONFIGURATION} if the disk has lost synced data, and otherwise {@link
   * EntryLoss#SKIPPED_DAMAGE} if it may have.
   */
  EntryLoss getDiskLoss();

  /**
   * This member led without {@code missingEntry}, which {@code memberId} holds and which may be
   * committed. The caller withdraws its proof before it returns.
   */
  void onForkDetected(int memberId, EntryDigest missingEntry);

  /**
   * This member has applied entries that a later history has given up. The caller replaces it by an
   * empty member, after this call has returned. The call is repeated until then.
   *
   * @param sharedIndex the leader has the entries up to here; 0 if that is unknown
   */
  void requestRebuild(long sharedIndex);

  /** Counts an event on a recovery path. */
  void countEvent(String name);
}
