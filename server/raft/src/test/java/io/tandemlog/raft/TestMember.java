package io.tandemlog.raft;

import io.tandemlog.raft.RaftMessage.Append;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A member whose disk syncs only when told to, and which loses unsynced writes in a crash. */
final class TestMember implements RaftEnvironment {
  /** An entry. {@code value} is 0 in Raft's own entries. */
  record Entry(long term, int value, Configuration configuration, long previousHash) {
    long computeHash() {
      return Integer.toUnsignedLong(new SplittableRandom(hashCode()).nextInt());
    }
  }

  final int id;
  int suspectId = Raft.NO_MEMBER;
  final List<Entry> entries = new ArrayList<>();
  Raft raft;
  boolean isStorageFull;
  EntryLoss diskLoss = EntryLoss.NONE;
  private boolean isRebuildRequested;
  private boolean hasLostEntries;
  TestGroup group;
  private final List<Runnable> durableTasks = new ArrayList<>();
  HardState hardState = HardState.INITIAL;
  RaftLog log;
  Disk disk;

  /** The disk before its last change. */
  Disk previousDisk;

  private ReplicaProof claim = new ReplicaProof(0, EntryId.NONE);

  /** The synced state. */
  record Disk(HardState hardState, List<Entry> entries) {}

  TestMember(TestGroup group, int id, Configuration configuration) {
    this.group = group;
    this.id = id;
    if (configuration.isMember(id)) {
      entries.add(new Entry(1, 0, configuration, EntryDigest.NO_HASH));
      hardState = new HardState(1, Raft.NO_MEMBER, EntryId.NONE);
      saveProof(ReplicaProof.INITIAL_PROOF);
    }
    sync();
    restart();
  }

  void sync() {
    Disk synced = new Disk(hardState, List.copyOf(entries));
    if (!synced.equals(disk)) {
      previousDisk = disk;
      disk = synced;
    }
    List<Runnable> tasks = List.copyOf(durableTasks);
    durableTasks.clear();
    tasks.forEach(Runnable::run);
  }

  /** Starts without proof on {@code newDisk}. */
  void reboot(Disk newDisk) {
    disk = newDisk;
    saveProof(EntryId.NONE);
    restart();
  }

  void restart() {
    claim = new ReplicaProof(++group.startCount, claim.proof());
    hardState = disk.hardState();
    entries.clear();
    entries.addAll(disk.entries());
    durableTasks.clear();
    log = new RaftLog(RaftLog.Image.EMPTY);
    entries.forEach(
        entry ->
            log.putEntry(
                new EntryDigest(entry.term(), log.getLastIndex() + 1, entry.computeHash()),
                entry.configuration()));
    raft = new Raft(id, this, hardState, log, Math.min(1, entries.size()));
  }

  void discardLog() {
    reboot(new Disk(hardState.withDiscardedLog(log.getLastEntry()), List.of()));
  }

  /** Loses the log to damage, and keeps its last entry as the vote floor. */
  void loseLog() {
    discardLog();
    hasLostEntries = true;
  }

  boolean propose(int value) {
    if (!raft.canPropose()) {
      return false;
    }
    entries.add(new Entry(raft.getTerm(), value, null, entries.getLast().computeHash()));
    raft.onProposalStored(entries.getLast().computeHash());
    return true;
  }

  List<Integer> getCommittedValues() {
    return entries.stream()
        .limit(raft.getCommitIndex())
        .map(Entry::value)
        .filter(value -> value != 0)
        .toList();
  }

  /** Does what the caller of {@link Raft} must do after inputs. It sends one entry per append. */
  void flush() {
    if (isRebuildRequested) {
      isRebuildRequested = false;
      discardLog();
    }
    raft.flush();
    for (Progress follower : raft.getFollowers()) {
      while (follower.getMode() == Progress.Mode.REPLICATE
          && follower.getNextIndex() <= entries.size()) {
        Entry entry = entries.get((int) follower.getNextIndex() - 1);
        group.packets.add(
            new TestGroup.Packet(id, follower.getMemberId(), raft.createAppend(follower), entry));
        raft.onAppendSent(follower, 1);
      }
    }
  }

  void receive(TestGroup.Packet packet) {
    if (packet.entry() != null && packet.message() instanceof Append append) {
      raft.onAppend(
          packet.sourceId(),
          append,
          new SingleEntry(append.previousEntry().index() + 1, packet.entry()));
    } else {
      raft.onMessage(packet.sourceId(), packet.message());
    }
  }

  @Override
  public long getNanos() {
    return group.nowNanos;
  }

  @Override
  public RandomGenerator getRandom() {
    return group.random;
  }

  @Override
  public boolean isAlive(int memberId) {
    return group.isConnected(id, memberId);
  }

  @Override
  public boolean isSuspect(int memberId) {
    return memberId == suspectId;
  }

  @Override
  public void send(int memberId, RaftMessage message) {
    group.packets.add(new TestGroup.Packet(id, memberId, message, null));
  }

  @Override
  public void saveHardState(HardState state) {
    hardState = state;
  }

  @Override
  public EntryDigest storeInternalEntry(long index, long term, Configuration configuration) {
    Entry entry = new Entry(term, 0, configuration, log.getDigest(index - 1).hash());
    return storeEntry(index, entry) ? new EntryDigest(term, index, entry.computeHash()) : null;
  }

  @Override
  public void runWhenDurable(Runnable task) {
    durableTasks.add(task);
  }

  @Override
  public ReplicaProof getReplicaProof() {
    return claim;
  }

  @Override
  public void saveProof(EntryId proof) {
    claim = new ReplicaProof(claim.startId(), proof);
    hasLostEntries &= !claim.hasProof();
  }

  @Override
  public boolean hasLostEntries() {
    return hasLostEntries;
  }

  @Override
  public EntryLoss getDiskLoss() {
    return diskLoss;
  }

  @Override
  public void onForkDetected(int memberId, EntryDigest missingEntry) {
    if (!group.isForkExpected) {
      throw new AssertionError(
          "leader " + id + " lacks " + missingEntry + " of member " + memberId);
    }
    claim = new ReplicaProof(++group.startCount, EntryId.NONE);
    raft.onProofLost();
  }

  @Override
  public void requestRebuild(long sharedIndex) {
    isRebuildRequested = true;
  }

  @Override
  public void countEvent(String name) {}

  private boolean storeEntry(long index, Entry entry) {
    if (!isStorageFull) {
      entries.subList((int) index - 1, entries.size()).clear();
      entries.add(entry);
    }
    return !isStorageFull;
  }

  private final class SingleEntry implements EntryBatch {
    private final long index;
    private final Entry entry;
    private int advanceCount;

    SingleEntry(long index, Entry entry) {
      this.index = index;
      this.entry = entry;
    }

    @Override
    public boolean advance() {
      return advanceCount++ == 0;
    }

    @Override
    public EntryDigest getDigest() {
      return new EntryDigest(entry.term(), index, entry.computeHash());
    }

    @Override
    public long getPreviousHash() {
      return entry.previousHash();
    }

    @Override
    public Configuration getConfiguration() {
      return entry.configuration();
    }

    @Override
    public boolean store() {
      return storeEntry(index, entry);
    }
  }
}
