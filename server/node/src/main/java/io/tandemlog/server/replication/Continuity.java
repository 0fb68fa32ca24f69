package io.tandemlog.server.replication;

import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.ProofClaim;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.NodeLoop;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.IntStream;

/**
 * The proofs of a node's replicas, in {@link io.tandemlog.storage.ContinuityMemory}. A start keeps
 * them if it recovers everything that the previous start may have acknowledged. A method that takes
 * a group is called on its loop.
 *
 * <p>The memory is an array of longs: a header, and then one slot per group. The process can be
 * killed between any two stores, so their order never leaves a proof that does not hold.
 */
public final class Continuity {
  private static final int START_ID = 0;

  /** A start id that may or may not have reached the disk. */
  private static final int NEXT_START_ID = 1;

  /** 1 if continuity is unbroken since the disk was empty. */
  private static final int IS_UNBROKEN = 2;

  /** One log position per loop. The highest counts. */
  private static final int SYNCED_POSITIONS = 3;

  private static final int HEADER_LENGTH = SYNCED_POSITIONS + NodeLoop.MAX_LOOP_COUNT;

  private static final int PROOF_TERM = 0;
  private static final int PROOF_INDEX = 1;

  /** An entry that only the store holds durably, as after a snapshot. */
  private static final int STORED_INDEX = 2;

  /** 1 if the node has ever had a replica of the group. */
  private static final int IS_USED = 3;

  private static final int SLOT_LENGTH = 4;

  private final LongBuffer memory;
  private final AtomicReferenceArray<ProofClaim> claims;
  private final List<Runnable> withdrawalListeners = new CopyOnWriteArrayList<>();
  private final Set<Integer> openSlots = ConcurrentHashMap.newKeySet();
  private final boolean isDiskOld;
  private final AtomicLong lastStartId;

  /**
   * What a start has found on its disk.
   *
   * @param startId the id of the last start that the disk has stored, or 0
   * @param logPosition the end of the recovered log
   * @param wasEmpty whether this start has created the disk's id
   */
  public record DiskState(long startId, long logPosition, boolean wasEmpty) {}

  /** Begins the start {@code startId}, which the caller then stores on the disk. */
  public Continuity(ByteBuffer bytes, DiskState disk, long startId) {
    memory = bytes.asLongBuffer();
    claims = new AtomicReferenceArray<>((memory.capacity() - HEADER_LENGTH) / SLOT_LENGTH);
    lastStartId = new AtomicLong(startId);
    isDiskOld =
        IntStream.range(SYNCED_POSITIONS, HEADER_LENGTH)
            .anyMatch(index -> memory.get(index) > disk.logPosition());
    if (isDiskOld
        || (disk.startId() != memory.get(START_ID)
            && disk.startId() != memory.get(NEXT_START_ID))) {
      withdrawAllProofs();
    }
    for (int slot = 0; slot < claims.length(); slot++) {
      long term = memory.get(getIndex(slot, PROOF_TERM));
      EntryId proof =
          term == 0 ? EntryId.NONE : new EntryId(term, memory.get(getIndex(slot, PROOF_INDEX)));
      claims.set(slot, new ProofClaim(startId, proof));
    }
    storeValue(START_ID, disk.startId());
    storeValue(NEXT_START_ID, startId);

    if (disk.wasEmpty()) {
      storeValue(IS_UNBROKEN, 1);
    }
  }

  public static int getByteCount(int partitionCount) {
    return Long.BYTES * getIndex(partitionCount + 1, 0);
  }

  /** Returns whether the recovered log lacks something that an earlier start had synced. */
  public boolean isDiskOld() {
    return isDiskOld;
  }

  /**
   * The disk has stored this start's id, and whether it is old. No replica is open before this
   * call.
   */
  public void onStartStored(long logPosition) {
    storeValue(START_ID, memory.get(NEXT_START_ID));
    for (int index = SYNCED_POSITIONS; index < HEADER_LENGTH; index++) {
      storeValue(index, logPosition);
    }
  }

  /** Ends the proof of every replica, because any of them may have lost a vote or an entry. */
  public void withdrawAllProofs() {
    storeValue(IS_UNBROKEN, 0);
    for (int slot = 0; slot < claims.length(); slot++) {
      setClaim(slot, new ProofClaim(lastStartId.incrementAndGet(), EntryId.NONE));
    }
    withdrawalListeners.forEach(Runnable::run);
  }

  /** Returns whether every open replica has proof. */
  public boolean hasAllProofs() {
    return openSlots.stream().allMatch(slot -> claims.get(slot).hasProof());
  }

  /** Adds a listener that runs, on any thread, after {@link #withdrawAllProofs}. */
  void addWithdrawalListener(Runnable listener) {
    withdrawalListeners.add(listener);
  }

  /** Called before that loop acknowledges anything below {@code position}. */
  void recordSync(int loopIndex, long position) {
    storeValue(SYNCED_POSITIONS + loopIndex, position);
  }

  ProofClaim getClaim(int groupId) {
    return claims.get(getSlot(groupId));
  }

  void saveProof(int groupId, EntryId proof) {
    setClaim(getSlot(groupId), new ProofClaim(getClaim(groupId).startId(), proof));
  }

  void withdrawProof(int groupId) {
    setClaim(getSlot(groupId), new ProofClaim(lastStartId.incrementAndGet(), EntryId.NONE));
  }

  /** A new group's replica has proof if this node cannot have had an earlier one. */
  void onGroupCreated(int groupId) {
    boolean isFirst =
        memory.get(IS_UNBROKEN) == 1 && memory.get(getIndex(getSlot(groupId), IS_USED)) == 0;
    saveProof(groupId, isFirst ? ProofClaim.INITIAL_PROOF : EntryId.NONE);
  }

  /**
   * Checks the proof of a replica that is being opened.
   *
   * @param storedIndex the last entry of its durable checkpoint
   */
  void onReplicaOpened(int groupId, long storedIndex, long lastIndex) {
    int slot = getSlot(groupId);
    if (lastIndex == 0 || lastIndex < memory.get(getIndex(slot, STORED_INDEX))) {
      withdrawProof(groupId);
    }
    storeValue(getIndex(slot, STORED_INDEX), storedIndex);
    storeValue(getIndex(slot, IS_USED), 1);
    openSlots.add(slot);
  }

  void onReplicaClosed(int groupId) {
    openSlots.remove(getSlot(groupId));
  }

  private void setClaim(int slot, ProofClaim claim) {
    storeValue(getIndex(slot, PROOF_TERM), 0);
    storeValue(getIndex(slot, PROOF_INDEX), claim.proof().index());
    storeValue(getIndex(slot, PROOF_TERM), claim.proof().term());
    claims.set(slot, claim);
  }

  private void storeValue(int index, long value) {
    memory.put(index, value);
    VarHandle.storeStoreFence();
  }

  private static int getSlot(int groupId) {
    return groupId == MessageTargets.CONTROLLER_GROUP ? 0 : groupId + 1;
  }

  private static int getIndex(int slot, int field) {
    return HEADER_LENGTH + slot * SLOT_LENGTH + field;
  }
}
