package io.tandemlog.server.replication.log;

import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.raft.ReplicaProof;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.PartitionMap;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The proofs of a node's replicas, in {@link io.tandemlog.storage.ContinuityMemory}. A start keeps
 * them if it recovers everything that the previous start may have acknowledged. A method that takes
 * a group is called on its loop.
 *
 * <p>The memory is an array of longs: a header, and then one slot per group. The process can be
 * killed between any two stores, so their order never leaves a proof that does not hold.
 */
public final class Continuity {
  private static final Logger LOGGER = LoggerFactory.getLogger(Continuity.class);

  private static final int START_ID = 0;

  /** A start id that may or may not have reached the disk. */
  private static final int NEXT_START_ID = 1;

  /** 1 if continuity is unbroken since the disk was empty. */
  private static final int IS_UNBROKEN = 2;

  /** One log position per loop. The highest counts. */
  private static final int SYNCED_POSITIONS = 3;

  private static final int HEADER_LENGTH = SYNCED_POSITIONS + NodeLoop.MAX_LOOP_COUNT;

  /** A term, and then an index. */
  private static final int PROOF = 0;

  /** An entry that only the store holds durably, as after a snapshot. */
  private static final int STORED_INDEX = 2;

  /** 1 if the node has ever had a replica of the group. */
  private static final int IS_USED = 3;

  /** The term and then the index of the last entry that the replica may have acknowledged. */
  private static final int DURABLE_ENTRY = 4;

  /**
   * The index and hash of the last committed entry. The log shows a commit only in later entries.
   */
  private static final int COMMIT_INDEX = 6;

  private static final int COMMIT_HASH = 7;

  /** 1 if the group has had other members since this replica last led it alone. */
  private static final int HAS_PEERS = 8;

  private static final int SLOT_LENGTH = 9;
  private static final int NO_GROUP = -1;

  private final IntFunction<ByteBuffer> memoryMapper;
  private final AtomicReference<LongBuffer> memory;

  /** The slots that {@link #memory} has. The ids of splits add more. */
  private final AtomicInteger slotCount;

  private final AtomicReferenceArray<ReplicaProof> claims =
      new AtomicReferenceArray<>(PartitionMap.MAX_ID_LIMIT + 1);
  private final List<Runnable> withdrawalListeners = new CopyOnWriteArrayList<>();
  private final Set<Integer> openSlots = ConcurrentHashMap.newKeySet();
  private final AtomicLong lastStartId;
  private volatile EntryLoss diskLoss;

  /** The group for which the last attempt to extend the memory has failed. */
  private volatile int refusedGroupId = NO_GROUP;

  /**
   * What a start has found on its disk.
   *
   * @param startId the id of the last start that the disk has stored, or 0
   * @param logPosition the end of the recovered log
   * @param wasEmpty whether this start has created the disk's id
   */
  public record DiskState(long startId, long logPosition, boolean wasEmpty) {}

  /** Begins a start whose {@code bytes} have room for every id. */
  public Continuity(ByteBuffer bytes, DiskState disk, long startId) {
    this(bytes, _ -> bytes, disk, startId);
  }

  /**
   * Begins the start {@code startId}, which the caller then stores on the disk.
   *
   * @param memoryMapper extends {@code bytes} to a byte count. Both views must show the same
   *     memory. It must be thread-safe, and may throw an {@link UncheckedIOException}.
   */
  public Continuity(
      ByteBuffer bytes, IntFunction<ByteBuffer> memoryMapper, DiskState disk, long startId) {
    this.memoryMapper = memoryMapper;
    memory = new AtomicReference<>(bytes.asLongBuffer());
    slotCount = new AtomicInteger((memory.get().capacity() - HEADER_LENGTH) / SLOT_LENGTH);
    lastStartId = new AtomicLong(startId);
    boolean isDiskOld =
        IntStream.range(SYNCED_POSITIONS, HEADER_LENGTH)
            .anyMatch(index -> loadValue(index) > disk.logPosition());
    diskLoss = isDiskOld ? EntryLoss.LOST_WRITES : EntryLoss.NONE;
    if (isDiskOld
        || (disk.startId() != loadValue(START_ID) && disk.startId() != loadValue(NEXT_START_ID))) {
      withdrawAllProofs();
      IntStream.range(0, slotCount.get()).forEach(this::forgetEntries);
    }
    for (int slot = 0; slot < slotCount.get(); slot++) {
      claims.set(slot, new ReplicaProof(startId, loadEntryId(slot, PROOF)));
    }
    storeValue(START_ID, disk.startId());
    storeValue(NEXT_START_ID, startId);

    if (disk.wasEmpty()) {
      storeValue(IS_UNBROKEN, 1);
    }
  }

  public static int getByteCount(int partitionIdLimit) {
    return Long.BYTES * getIndex(partitionIdLimit + 1, 0);
  }

  /**
   * Returns whether the disk lacks something that it had synced. Until {@link #setDiskLoss}, only
   * this memory is evidence of that.
   */
  public boolean isDiskOld() {
    return diskLoss != EntryLoss.NONE;
  }

  /** See {@link io.tandemlog.raft.RaftEnvironment#getDiskLoss}. */
  public EntryLoss getDiskLoss() {
    return diskLoss;
  }

  /** Called before {@link #withdrawAllProofs}, so that no vote without proof omits the loss. */
  public void setDiskLoss(EntryLoss loss) {
    diskLoss = loss;
  }

  /**
   * The disk has stored this start's id, and whether it is old. No replica is open before this
   * call.
   */
  public void onStartStored(long logPosition) {
    storeValue(START_ID, loadValue(NEXT_START_ID));
    for (int index = SYNCED_POSITIONS; index < HEADER_LENGTH; index++) {
      storeValue(index, logPosition);
    }
  }

  /** Ends the proof of every replica, because any of them may have lost a vote or an entry. */
  public void withdrawAllProofs() {
    storeValue(IS_UNBROKEN, 0);
    for (int slot = 0; slot < slotCount.get(); slot++) {
      setReplicaProof(slot, new ReplicaProof(lastStartId.incrementAndGet(), EntryId.NONE));
    }
    withdrawalListeners.forEach(Runnable::run);
  }

  /** Returns whether every open replica has proof. */
  public boolean hasAllProofs() {
    return openSlots.stream().allMatch(slot -> claims.get(slot).hasProof());
  }

  /** Returns whether any replica, open or not, has proof. */
  public boolean hasAnyProof() {
    return IntStream.range(0, slotCount.get()).anyMatch(slot -> claims.get(slot).hasProof());
  }

  /** Adds a listener that runs, on any thread, after {@link #withdrawAllProofs}. */
  public void addWithdrawalListener(Runnable listener) {
    withdrawalListeners.add(listener);
  }

  /** Called before that loop acknowledges anything below {@code position}. */
  void recordSync(int loopIndex, long position) {
    storeValue(SYNCED_POSITIONS + loopIndex, position);
  }

  /** Called before the replica acknowledges {@code lastEntry}, at which its durable log ends. */
  public void recordDurableEntry(int groupId, EntryId lastEntry) {
    storeEntryId(getSlot(groupId), DURABLE_ENTRY, lastEntry);
  }

  /** Returns the argument of the last {@link #recordDurableEntry}, or {@link EntryId#NONE}. */
  public EntryId getDurableEntry(int groupId) {
    return loadEntryId(getSlot(groupId), DURABLE_ENTRY);
  }

  /** Called before the replica applies {@code entry}. */
  public void recordCommit(int groupId, EntryDigest entry) {
    storeValue(getIndex(getSlot(groupId), COMMIT_HASH), entry.hash());
    storeValue(getIndex(getSlot(groupId), COMMIT_INDEX), entry.index());
  }

  /** Returns the index of the last {@link #recordCommit} if {@code log} has that entry, or 0. */
  public long findCommitIndex(int groupId, RaftLog log) {
    long index = loadValue(getIndex(getSlot(groupId), COMMIT_INDEX));
    long hash = loadValue(getIndex(getSlot(groupId), COMMIT_HASH));
    boolean isInLog = index > log.getBaseIndex() && index <= log.getLastIndex();
    return isInLog && hash != EntryDigest.NO_HASH && log.getDigest(index).hash() == hash
        ? index
        : 0;
  }

  /** Stores a value that outlasts a rollback of the disk. */
  public void setHasPeers(int groupId, boolean hasPeers) {
    storeValue(getIndex(getSlot(groupId), HAS_PEERS), hasPeers ? 1 : 0);
  }

  public boolean hasPeers(int groupId) {
    return loadValue(getIndex(getSlot(groupId), HAS_PEERS)) == 1;
  }

  public ReplicaProof getReplicaProof(int groupId) {
    return claims.get(getSlot(groupId));
  }

  public void saveProof(int groupId, EntryId proof) {
    setReplicaProof(getSlot(groupId), new ReplicaProof(getReplicaProof(groupId).startId(), proof));
  }

  public void withdrawProof(int groupId) {
    setReplicaProof(
        getSlot(groupId), new ReplicaProof(lastStartId.incrementAndGet(), EntryId.NONE));
  }

  /** A new group's replica has proof if this node cannot have had an earlier one. */
  public void onGroupCreated(int groupId) {
    boolean isFirst =
        loadValue(IS_UNBROKEN) == 1 && loadValue(getIndex(getSlot(groupId), IS_USED)) == 0;
    saveProof(groupId, isFirst ? ReplicaProof.INITIAL_PROOF : EntryId.NONE);
  }

  /**
   * Gives a child its parent's proof, if that is from before {@code splitEntry}, and so covers the
   * whole life of the child. With a later proof, this node may have voted in the child and lost
   * that.
   */
  public void inheritProof(int childId, int parentId, EntryId splitEntry) {
    ReplicaProof parent = getReplicaProof(parentId);
    int usedIndex = getIndex(getSlot(childId), IS_USED);
    boolean isFirst = loadValue(usedIndex) == 0 && parent.proof().compareTo(splitEntry) < 0;
    saveProof(childId, isFirst ? parent.proof() : EntryId.NONE);
    // A concurrent withdrawal of all proofs reaches the parent's slot first.
    if (getReplicaProof(parentId).startId() != parent.startId()) {
      withdrawProof(childId);
    }
  }

  /**
   * Checks the proof of a replica that is being opened.
   *
   * @param storedIndex the last entry of its durable checkpoint
   */
  public void onReplicaOpened(int groupId, long storedIndex, long lastIndex) {
    int slot = getSlot(groupId);
    if (lastIndex == 0 || lastIndex < loadValue(getIndex(slot, STORED_INDEX))) {
      withdrawProof(groupId);
    }
    storeValue(getIndex(slot, STORED_INDEX), storedIndex);
    storeValue(getIndex(slot, IS_USED), 1);
    openSlots.add(slot);
  }

  public void onReplicaClosed(int groupId) {
    openSlots.remove(getSlot(groupId));
    forgetEntries(getSlot(groupId));
  }

  private void forgetEntries(int slot) {
    storeEntryId(slot, DURABLE_ENTRY, EntryId.NONE);
    storeValue(getIndex(slot, COMMIT_INDEX), 0);
  }

  private void setReplicaProof(int slot, ReplicaProof claim) {
    storeEntryId(slot, PROOF, claim.proof());
    claims.set(slot, claim);
  }

  private void storeEntryId(int slot, int field, EntryId id) {
    storeValue(getIndex(slot, field), 0);
    storeValue(getIndex(slot, field + 1), id.index());
    storeValue(getIndex(slot, field), id.term());
  }

  private EntryId loadEntryId(int slot, int field) {
    long term = loadValue(getIndex(slot, field));
    return term == 0 ? EntryId.NONE : new EntryId(term, loadValue(getIndex(slot, field + 1)));
  }

  private long loadValue(int index) {
    return memory.get().get(index);
  }

  private void storeValue(int index, long value) {
    memory.get().put(index, value);
    VarHandle.storeStoreFence();
  }

  private int getSlot(int groupId) {
    int slot = groupId == MessageTargets.CONTROLLER_GROUP ? 0 : groupId + 1;
    if (slot >= slotCount.get()) {
      addSlots(groupId + 1);
    }
    return slot;
  }

  /**
   * Returns whether the memory has a slot for the group, which a new replica needs. It tries to
   * extend the memory.
   */
  public boolean reserveSlot(int groupId) {
    try {
      getSlot(groupId);
      return true;
    } catch (UncheckedIOException e) {
      if (refusedGroupId == NO_GROUP) {
        LOGGER.warn("Group {} waits for continuity-dir: {}", groupId, String.valueOf(e.getCause()));
      }
      refusedGroupId = groupId;
      return false;
    }
  }

  /**
   * Returns whether the memory cannot be extended. It repeats a failed attempt, because nothing
   * else does if that group has moved to another node.
   */
  public boolean isMemoryFull() {
    int groupId = refusedGroupId;
    return groupId != NO_GROUP && !reserveSlot(groupId);
  }

  /** Several loops can call this at once. {@code slotCount} rises last. */
  private void addSlots(int partitionIdLimit) {
    memory.accumulateAndGet(
        memoryMapper.apply(getByteCount(partitionIdLimit)).asLongBuffer(),
        BinaryOperator.maxBy(Comparator.comparingInt(LongBuffer::capacity)));
    for (int slot = slotCount.get(); slot <= partitionIdLimit; slot++) {
      claims.compareAndSet(
          slot, null, new ReplicaProof(lastStartId.incrementAndGet(), EntryId.NONE));
    }
    slotCount.accumulateAndGet(partitionIdLimit + 1, Math::max);
    refusedGroupId = NO_GROUP;
  }

  private static int getIndex(int slot, int field) {
    return HEADER_LENGTH + slot * SLOT_LENGTH + field;
  }
}
