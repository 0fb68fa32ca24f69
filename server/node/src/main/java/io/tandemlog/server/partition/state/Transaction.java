package io.tandemlog.server.partition.state;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.CacheWarmer;
import io.tandemlog.server.messages.operation.Operation;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionId;
import org.jspecify.annotations.Nullable;

/** What one partition knows of a transaction, from its PREPARE or FENCE until it is forgotten. */
public final class Transaction extends TransactionId implements CacheWarmer.Source {
  /** The outcome, or the remote vote, while it is unknown. */
  public static final long UNDECIDED = 0;

  static final PendingWrite[] NO_WRITES = {};
  static final long[] NO_OFFSETS = {};

  final long ordinal;
  final long submitMicros;

  /** Null once the transaction is finished: aborted or settled. */
  @Nullable Prepare prepare;

  long proposal;
  long outcome = UNDECIDED;
  PendingWrite[] writes = NO_WRITES;
  int unpublishedCount;
  long[] settledOffsets = NO_OFFSETS;

  /**
   * Whether the sender's preceding transaction is undecided. The vote must not leave until then.
   */
  boolean isWaiting;

  /** The other partitions' combined vote, if it was logged while this transaction was waiting. */
  long remoteVote = UNDECIDED;

  @Nullable Transaction firstSuccessor;
  @Nullable Transaction nextSibling;

  // The remaining fields are local to this replica.
  long payloadPosition;
  private @Nullable ErrorDetail abortReason;
  private @Nullable Object leaderState;

  Transaction(TransactionId id, long ordinal, long submitMicros) {
    super(id);
    this.ordinal = ordinal;
    this.submitMicros = submitMicros;
  }

  public long getOrdinal() {
    return ordinal;
  }

  public long getSubmitMicros() {
    return submitMicros;
  }

  /** Returns the PREPARE of a transaction that is not finished. */
  public Prepare getPrepare() {
    return requireNonNull(prepare);
  }

  /** Returns the commit timestamp, {@link Operation#ABORT} or {@link #UNDECIDED}. */
  public long getOutcome() {
    return outcome;
  }

  /** Returns the commit timestamp, or a lower bound of it while undecided. */
  public long getOrderTimestamp() {
    return Math.max(outcome, proposal);
  }

  public boolean isDecided() {
    return outcome != UNDECIDED;
  }

  public boolean isAborted() {
    return outcome == Operation.ABORT;
  }

  public boolean isWaiting() {
    return isWaiting;
  }

  /** Returns whether it is committed and visible in all its streams in this partition. */
  public boolean isPublished() {
    return outcome > 0 && unpublishedCount == 0;
  }

  public boolean isFinished() {
    return prepare == null;
  }

  public PendingWrite[] getWrites() {
    return writes;
  }

  /** Returns the offsets in all streams, if this is the coordinator and has settled. */
  public long[] getSettledOffsets() {
    return settledOffsets;
  }

  /** Returns why it aborted, if this replica still knows. Any abort may be retried instead. */
  public @Nullable ErrorDetail getAbortReason() {
    return abortReason;
  }

  public void setAbortReason(@Nullable ErrorDetail abortReason) {
    this.abortReason = abortReason;
  }

  /** Returns what this replica has attached while it leads, which saves it a lookup by id. */
  public @Nullable Object getLeaderState() {
    return leaderState;
  }

  public void setLeaderState(@Nullable Object leaderState) {
    this.leaderState = leaderState;
  }

  void waitFor(Transaction predecessor) {
    isWaiting = true;
    nextSibling = predecessor.firstSuccessor;
    predecessor.firstSuccessor = this;
  }

  @Override
  public void addReferences(CacheWarmer warmer) {
    warmer.addLeaf(prepare);
    warmer.add(leaderState);
    if (unpublishedCount > 0) {
      warmer.add(writes[0]);
    }
  }
}
