package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.messages.operation.Entry;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.RecentIndex;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.keys.KeyTable;
import io.tandemlog.server.partition.retention.RetentionIndex;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies a partition's log. This is the replicated half of the commit protocol, which {@code
 * docs/architecture.md} describes; the leader's half is in the {@code transaction} package.
 */
public final class PartitionState {
  private static final ErrorDetail PREDECESSOR_ABORTED =
      ErrorDetail.of(
          ErrorCode.ABORTED, "the sender's preceding transaction did not commit in time");

  final int partitionId;
  final StreamCache streams;
  final TransactionTable transactions = new TransactionTable();
  final Conditions conditions = new Conditions();
  final RecentIndex recentIndex;
  final RetentionIndex retentionIndex;
  final KeyTable keys;

  /**
   * The hybrid logical clock: at or above every proposal given and commit timestamp logged here.
   */
  long clock;

  /** A sum over all published records, by which replicas can be compared. */
  long historyHash;

  // The rules that release 0.1.0 logged here. They are read once, to migrate them to the
  // controller.
  final NavigableMap<String, RetentionRule> retentionRules = new TreeMap<>();
  long retentionVersion;

  boolean hasUnstoredTrims;

  private final ArrayDeque<Transaction> releasedSuccessors = new ArrayDeque<>();
  private PartitionObserver observer = PartitionObserver.NONE;
  private long publishedCount;

  public PartitionState(int partitionId, StreamCache streams, BlockPool blocks) {
    this.partitionId = partitionId;
    recentIndex = new RecentIndex(blocks);
    retentionIndex = new RetentionIndex(partitionId);
    keys = new KeyTable(partitionId, blocks);
    this.streams = streams;
  }

  public int getPartitionId() {
    return partitionId;
  }

  public StreamCache getStreams() {
    return streams;
  }

  public TransactionTable getTransactions() {
    return transactions;
  }

  public long getClock() {
    return clock;
  }

  public long getPublishedCount() {
    return publishedCount;
  }

  public RetentionIndex getRetentionIndex() {
    return retentionIndex;
  }

  public List<RetentionRule> getLegacyRetentionRules() {
    return List.copyOf(retentionRules.values());
  }

  public KeyTable getKeys() {
    return keys;
  }

  /** Returns the heap that only checkpoints release, including the running one. */
  public long getUnstoredBytes() {
    return recentIndex.getEntryCount() * RecentIndex.ENTRY_BYTES
        + keys.getHeapBytes()
        + streams.getChangedBytes();
  }

  /** Returns the upper part of the range that is not in the store yet. */
  public IndexChunk findRecent(Stream stream, long fromOffset, long toOffset) {
    return recentIndex.find(stream.getLastEntry(), stream.nextOffset, fromOffset, toOffset);
  }

  PartitionObserver getObserver() {
    return observer;
  }

  public void setObserver(PartitionObserver observer) {
    this.observer = observer;
  }

  /** Applies an entry. {@code resolved} has the loaded stream of each name in it, in order. */
  void apply(Entry entry, Iterator<Stream> resolved, long payloadPosition) {
    clock = Math.max(clock, entry.clockFloor());
    conditions.expireIntents(entry.clusterMicros());
    for (Operation operation : entry.operations()) {
      switch (operation) {
        case Prepare prepare -> {
          applyPrepare(prepare, resolved, payloadPosition, entry.clusterMicros());
          payloadPosition += prepare.getPayloadBytes();
        }
        case Operation.Decide decide -> applyDecide(decide);
        case Operation.Settle settle -> applySettle(settle);
        case Operation.Fence fence -> applyFence(fence);
        case Operation.Release release -> applyRelease(release);
        case Operation.Finish finish -> transactions.applyFinish(finish);
        case Operation.AdvanceHorizon advance ->
            transactions.advanceHorizon(advance.horizonMicros());
        case Operation.AdvanceClock advance -> clock = Math.max(clock, advance.timestamp());
        case Operation.Trim trim -> trimStream(resolved.next(), trim.firstOffset());
        case Operation.Delete _ -> sealStream(resolved.next());
        case Operation.SetRetention change -> applySetRetention(change);
      }
    }
  }

  public boolean hasUnstoredRecordsOrTrims() {
    return recentIndex.getEntryCount() > 0 || hasUnstoredTrims;
  }

  private boolean isNewId(TransactionId id, long submitMicros) {
    boolean isNew = transactions.find(id) == null && !transactions.isObsolete(id, submitMicros);
    if (!isNew) {
      observer.onIgnored(id);
    }
    return isNew;
  }

  private void applyPrepare(
      Prepare prepare, Iterator<Stream> resolved, long payloadPosition, long clusterMicros) {
    if (!isNewId(prepare.id(), prepare.submitMicros())) {
      for (int i = 0; i < prepare.writes().length; i++) {
        resolved.next();
      }
      return;
    }
    Transaction predecessor = findPredecessor(prepare);
    Transaction transaction =
        transactions.create(prepare.id(), prepare.submitMicros(), prepare.watermark());
    transaction.proposal = ++clock;
    transaction.payloadPosition = payloadPosition;
    createWrites(transaction, prepare, resolved);

    boolean isChainBroken =
        prepare.previousSequence() != 0 && (predecessor == null || predecessor.isAborted());
    ErrorDetail error = isChainBroken ? PREDECESSOR_ABORTED : null;
    for (int i = 0; error == null && i < transaction.writes.length; i++) {
      PendingWrite write = transaction.writes[i];
      error = conditions.check(write.write, write.stream, clusterMicros);
    }
    if (error != null) {
      transaction.setAbortReason(error);
      transaction.writes = Transaction.NO_WRITES;
      decide(transaction, Operation.ABORT);
      return;
    }

    for (PendingWrite write : transaction.writes) {
      conditions.clearIntents(write.write);
      enqueueWrite(write);
    }
    if (predecessor != null && !predecessor.isDecided()) {
      transaction.waitFor(predecessor);
    }
    if (prepare.peers().length == 0) {
      recordRemoteVote(transaction, transaction.proposal);
    } else {
      observer.onProgress(transaction);
    }
  }

  private @Nullable Transaction findPredecessor(Prepare prepare) {
    return prepare.previousSequence() == 0 ? null : transactions.find(prepare.getPreviousId());
  }

  static void createWrites(Transaction transaction, Prepare prepare, Iterator<Stream> resolved) {
    transaction.prepare = prepare;
    transaction.writes = new PendingWrite[prepare.writes().length];
    int payloadIndex = 0;
    for (int i = 0; i < transaction.writes.length; i++) {
      StreamWrite write = prepare.writes()[i];
      transaction.writes[i] = new PendingWrite(transaction, write, resolved.next(), payloadIndex);
      payloadIndex += write.getPayloadBytes();
    }
  }

  static void enqueueWrite(PendingWrite write) {
    Stream stream = write.stream;
    if (stream.pending == null) {
      stream.pending = new PendingWrites(write);
    } else {
      stream.pending.add(write);
    }
    write.transaction.unpublishedCount++;
  }

  private void applyFence(Operation.Fence fence) {
    if (isNewId(fence.id(), fence.submitMicros())) {
      decide(transactions.create(fence.id(), fence.submitMicros(), 0), Operation.ABORT);
    }
  }

  private void applyDecide(Operation.Decide decide) {
    Transaction transaction = transactions.unfinished.get(decide.ordinal());
    if (transaction != null && !transaction.isDecided()) {
      recordRemoteVote(transaction, decide.remoteVote());
    }
  }

  private void recordRemoteVote(Transaction transaction, long remoteVote) {
    if (remoteVote == Operation.ABORT) {
      decide(transaction, Operation.ABORT);
    } else if (transaction.isWaiting) {
      // It commits with its predecessor, so a whole chain is decided without a further round.
      transaction.remoteVote = remoteVote;
      observer.onProgress(transaction);
    } else {
      decide(transaction, Math.max(transaction.proposal, remoteVote));
    }
  }

  private void applyRelease(Operation.Release release) {
    Transaction transaction = transactions.unfinished.get(release.ordinal());
    if (transaction == null || transaction.isDecided()) {
      return;
    }
    // Once it has stopped waiting its vote may have left, and a participant may have committed.
    if (transaction.isWaiting) {
      transaction.setAbortReason(PREDECESSOR_ABORTED);
      decide(transaction, Operation.ABORT);
    }
  }

  /** Decides a transaction, and then every successor whose outcome follows from that. */
  private void decide(Transaction transaction, long outcome) {
    setOutcome(transaction, outcome);
    while (!releasedSuccessors.isEmpty()) {
      Transaction successor = releasedSuccessors.remove();
      if (successor.remoteVote == Operation.ABORT) {
        setOutcome(successor, Operation.ABORT);
      } else if (successor.remoteVote != Transaction.UNDECIDED) {
        setOutcome(successor, Math.max(successor.proposal, successor.remoteVote));
      } else {
        publishStreams(successor.writes);
        observer.onProgress(successor);
      }
    }
  }

  private void setOutcome(Transaction transaction, long outcome) {
    transaction.outcome = outcome;
    transaction.isWaiting = false;
    clock = Math.max(clock, outcome);
    PendingWrite[] writes = transaction.writes;
    if (transaction.isAborted()) {
      for (PendingWrite write : writes) {
        dequeueWrite(write);
      }
      transactions.finish(transaction);
    } else {
      reorderWrites(transaction);
    }
    releaseSuccessors(transaction);
    if (transaction.isPublished()) {
      onPublished(transaction);
    } else {
      observer.onProgress(transaction);
    }
    publishStreams(writes);
  }

  private void releaseSuccessors(Transaction predecessor) {
    Transaction successor = predecessor.firstSuccessor;
    predecessor.firstSuccessor = null;
    while (successor != null) {
      if (successor.isWaiting) {
        releasedSuccessors.add(successor);
        if (predecessor.isAborted()) {
          successor.remoteVote = Operation.ABORT;
          successor.setAbortReason(PREDECESSOR_ABORTED);
        } else {
          successor.isWaiting = false;
          successor.proposal = Math.max(successor.proposal, predecessor.outcome + 1);
          reorderWrites(successor);
        }
      }
      Transaction sibling = successor.nextSibling;
      successor.nextSibling = null;
      successor = sibling;
    }
  }

  private static void reorderWrites(Transaction transaction) {
    for (PendingWrite write : transaction.writes) {
      requireNonNull(write.stream.pending).reorder(write);
    }
  }

  private void dequeueWrite(PendingWrite write) {
    Stream stream = write.stream;
    PendingWrites pending = requireNonNull(stream.pending);
    pending.remove(write);
    stream.pending = pending.size() == 0 ? null : pending;
    write.transaction.unpublishedCount--;
    observer.onWriteResolved(stream, write.transaction);
  }

  /** Publishes, in each stream, the committed writes that no undecided write can precede. */
  private void publishStreams(PendingWrite[] changedWrites) {
    for (PendingWrite changed : changedWrites) {
      Stream stream = changed.stream;
      while (stream.pending != null && stream.pending.peek().transaction.isDecided()) {
        publishWrite(stream.pending.peek());
      }
      completeChange(stream);
    }
  }

  private void publishWrite(PendingWrite write) {
    Stream stream = write.stream;
    Transaction transaction = write.transaction;
    long position = transaction.payloadPosition + write.payloadIndex;
    write.offset = stream.nextOffset;
    int slot = streams.prepareAppend(stream);
    for (int length : write.write.recordLengths()) {
      long offset = stream.nextOffset;
      stream.appendRecord(recentIndex, slot, position, length, transaction.outcome);
      historyHash +=
          (31L * stream.hashCode() + offset) * (transaction.outcome + transaction.hashCode());
      publishedCount++;
      observer.onRecord(stream, offset, transaction.outcome, position, length);
      position += length;
    }
    if (write.write.hasConditionsOrCursors()) {
      observer.beforeCursorChanges(stream, transaction.outcome, write.write.cursors());
      streams.setCursors(stream, write.write.cursors());
    }
    dequeueWrite(write);
    if (transaction.isPublished()) {
      onPublished(transaction);
    }
  }

  private void onPublished(Transaction transaction) {
    if (transaction.getPrepare().peers().length > 0) {
      observer.onProgress(transaction);
      return;
    }
    long[] offsets = new long[transaction.writes.length];
    for (PendingWrite write : transaction.writes) {
      offsets[write.getStreamIndex()] = write.offset;
    }
    settle(transaction, offsets);
  }

  private void applySettle(Operation.Settle settle) {
    Transaction transaction = transactions.unfinished.get(settle.ordinal());
    if (transaction != null && transaction.isPublished()) {
      settle(transaction, settle.offsets());
    }
  }

  private void settle(Transaction transaction, long[] offsets) {
    IdempotencyKey key = transaction.getPrepare().key();
    if (key != null) {
      keys.add(key.scopedName(), new KeyResult(transaction.outcome, key.contentDigest(), offsets));
    }
    transaction.settledOffsets = offsets;
    transactions.finish(transaction);
    observer.onProgress(transaction);
  }

  private void applySetRetention(Operation.SetRetention change) {
    if (change.version() > retentionVersion || change.version() == 0) {
      retentionVersion = change.version();
      RetentionRule rule = change.rule();
      retentionRules.compute(rule.prefix(), (_, _) -> rule.isRemoval() ? null : rule);
    }
  }

  private void trimStream(Stream stream, long firstOffset) {
    long newFirstOffset = Math.min(firstOffset, stream.nextOffset);
    if (newFirstOffset > stream.firstOffset) {
      observer.beforeTrim(stream);
      retentionIndex.recordTrim(stream, stream.firstOffset, newFirstOffset);
      stream.firstOffset = newFirstOffset;
      hasUnstoredTrims = true;
      streams.markDirty(stream);
    }
  }

  private void sealStream(Stream stream) {
    stream.isSealed = true;
    streams.markDirty(stream);
    completeChange(stream);
  }

  private void completeChange(Stream stream) {
    if (stream.isDeleted()) {
      trimStream(stream, stream.nextOffset);
    }
    observer.onStreamAdvanced(stream);
  }
}
