package io.tandemlog.server.partition.commit;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.partition.state.PendingWrite;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One transaction in a leader's overlay, from its first message until the leader forgets it. */
final class Attempt extends TransactionId {
  static final PendingWrite[] NO_WRITES = {};

  /** An entry number that is never applied. */
  static final long UNKNOWN_ENTRY = Long.MAX_VALUE;

  enum Stage {
    /** A vote has overtaken the PREPARE. */
    AWAITING_PREPARE,
    /** The PREPARE is only in memory. */
    HELD,
    /** A row votes yes. The transaction can still abort. */
    PREPARED,
    /** A row votes no. */
    FENCED,
    REMOVED
  }

  Stage stage = Stage.AWAITING_PREPARE;

  /** Null until it arrives, and after {@link #releaseWrites} unless it has a key. */
  @Nullable Prepare prepare;

  // Copies of the PREPARE's fields, so that later steps read one object less.
  long submitMicros;
  int contentDigest;
  private int prepareFlags;
  PeerVotes votes = PeerVotes.NONE;
  PendingWrite[] writes = NO_WRITES;
  int unpublishedCount;

  long ordinal;
  long proposal;

  /** The clock at its PREPARE row. It is at most {@code proposal}, and grows with the ordinal. */
  long prepareMicros;

  /** The number under which the PREPARE was logged, or {@link Vote#MIXED}. */
  int recoveryNumber;

  private int completionNumber = Integer.MAX_VALUE;

  /** Whether an earlier leader logged the PREPARE. */
  boolean isInherited;

  /** The commit timestamp, {@link Vote#ABORT} or {@link Vote#UNDECIDED}. */
  long outcome = Vote.UNDECIDED;

  AbortReason abortReason = AbortReason.UNKNOWN;

  /** Whether the outcome is in a row, which need not be committed. */
  boolean hasLoggedOutcome;

  /**
   * Whether the outcome has taken effect, because the PREPARE and {@code outcomeEntry} are
   * committed.
   */
  boolean isEffective;

  /** Whether it has an idempotency key that no KEY row has stored. */
  boolean needsKeyRow;

  // Numbers of entries. Those of earlier leaders count as 0.
  long prepareEntry;
  long outcomeEntry;
  long lastRowEntry;

  /** The first entry with its timestamp, or 0 if its PREPARE determines that. */
  long timestampEntry;

  /** For the coordinator, the offsets in all streams, as far as they are known. */
  long[] offsets = Vote.NO_OFFSETS;

  /** For a published participant, the {@link Vote#offsets} of its writes. */
  private long[] offsetPairs = Vote.NO_OFFSETS;

  /** The node that sent the PREPARE, until a coordinator has answered it. */
  int gatewayNodeId = ClusterView.NO_NODE;

  int gatewayLoopIndex;
  boolean isPrepareRepeated;
  boolean isVoteSent;

  /** Whether the peers were sent the abort, or a participant's offsets. */
  boolean isEndReported;

  /** Whether the peers must be asked as soon as the PREPARE is committed. */
  boolean needsQuery;

  /** Each runs once: when the PREPARE arrives, the outcome is known, or the fence is committed. */
  private @Nullable List<Runnable> listeners;

  /** What {@link Admission} keeps while the attempt is held. */
  Admission.@Nullable Candidate candidate;

  /** What {@link LeaderMemory} has charged for it. */
  int chargedBytes;

  long startNanos;
  long nextQueryNanos;

  /** Until when its successors wait for its outcome. It covers its undecided predecessors. */
  long outcomeDueNanos;

  /** Whether it has advanced since its PREPARE was committed, which sets the next two fields. */
  boolean isCommitHandled;

  long prepareCommitNanos;
  long payloadPosition;

  /** Whether {@link Overlay} has it in the map of the attempts that are not recent. */
  boolean isInMap;

  /** Whether the low-water mark has passed it, so that only a MARK row keeps it live. */
  boolean isKept;

  Timeouts.@Nullable Timeout timeout;

  Attempt(TransactionId id, long nowNanos) {
    super(id);
    startNanos = nowNanos;
    outcomeDueNanos = nowNanos;
  }

  void setPrepare(Prepare newPrepare, int[] peers) {
    prepare = newPrepare;
    submitMicros = newPrepare.submitMicros;
    contentDigest = newPrepare.contentDigest;
    prepareFlags = newPrepare.flags;
    needsKeyRow = newPrepare.getKey() != null;
    votes = peers.length == 0 ? PeerVotes.NONE : new PeerVotes(peers);
    offsets = newPrepare.isCoordinator() ? new long[newPrepare.getStreamCount()] : Vote.NO_OFFSETS;
  }

  Prepare getPrepare() {
    return requireNonNull(prepare);
  }

  boolean isCoordinator() {
    return (prepareFlags & Prepare.COORDINATOR_FLAG) != 0;
  }

  /** Returns whether no vote has left while it is undecided, so that this leader may abort it. */
  boolean isLastVoter() {
    return !isInherited && (prepareFlags & Prepare.VOTES_LAST_FLAG) != 0;
  }

  /** It must have sent no vote. */
  void setLastVoter() {
    prepareFlags |= Prepare.VOTES_LAST_FLAG;
  }

  void clearLastVoter() {
    prepareFlags &= ~Prepare.VOTES_LAST_FLAG;
  }

  /** A participant's only peer is the coordinator, and only voting last rules out other ones. */
  boolean mayHaveThirdPartition() {
    return isCoordinator() ? votes.getCount() > 1 : (prepareFlags & Prepare.VOTES_LAST_FLAG) == 0;
  }

  boolean isDecided() {
    return outcome != Vote.UNDECIDED;
  }

  boolean isAborted() {
    return outcome == Vote.ABORT;
  }

  /** Returns whether it is committed and visible in all its streams in this partition. */
  boolean isPublished() {
    return isEffective && !isAborted() && unpublishedCount == 0;
  }

  /** For the coordinator, returns whether it is published, and no peer will send more offsets. */
  boolean isComplete() {
    return isPublished() && votes.allHaveAnyFlag(PeerVotes.SENT_OFFSETS | PeerVotes.VOTED_NO);
  }

  /**
   * Discards what the peers sent before a recovery with data loss. Their offsets may name lost
   * records, so those stay only in a result that is complete already.
   */
  void discardVotes(int previousRecoveryNumber) {
    if (!isComplete()) {
      votes.discardOffsets();
    } else {
      completionNumber = getCompletionNumber(previousRecoveryNumber);
    }
    votes.discardVotes();
  }

  /** Returns the recovery number under which a complete attempt has received its offsets. */
  int getCompletionNumber(int currentRecoveryNumber) {
    return Math.min(completionNumber, currentRecoveryNumber);
  }

  /** Returns the offsets of a complete commit, or none if a peer has lost or forgotten its own. */
  long[] getResultOffsets() {
    return !isAborted() && votes.allHaveAnyFlag(PeerVotes.SENT_OFFSETS) ? offsets : Vote.NO_OFFSETS;
  }

  /** Returns whether no further row will name it. */
  boolean hasAllRows() {
    return hasLoggedOutcome
        && isEffective
        && (isAborted() || (unpublishedCount == 0 && !needsKeyRow));
  }

  /** Returns the number of the entry with its last row, or {@link #UNKNOWN_ENTRY}. */
  long getFinalEntry() {
    return hasAllRows() ? lastRowEntry : UNKNOWN_ENTRY;
  }

  /** Reads a field in each cache line of this object. */
  long prefetchFields() {
    return getClientId() + outcomeEntry + gatewayNodeId + (listeners == null ? 0 : 1);
  }

  /** Records the offset of one of its writes. */
  void onWritePublished(PendingWrite write) {
    unpublishedCount--;
    if (write.streamIndex < offsets.length) {
      offsets[write.streamIndex] = write.offset;
    }
  }

  /**
   * Drops what it does not need once all its writes are published. In an overload it is forgotten
   * only after seconds, and each collection copies what it retains.
   */
  void releaseWrites() {
    if (!isCoordinator()) {
      offsetPairs = new long[2 * writes.length];
      for (int i = 0; i < writes.length; i++) {
        offsetPairs[2 * i] = writes[i].streamIndex;
        offsetPairs[2 * i + 1] = writes[i].offset;
      }
    }
    writes = NO_WRITES;
    prepare = (prepareFlags & Prepare.KEY_FLAG) == 0 ? null : prepare;
  }

  /** Returns what the peers may know, once the PREPARE or the fence is committed. */
  Vote createVote() {
    if (isEffective && isAborted()) {
      return Vote.ofAbort(recoveryNumber, contentDigest, abortReason);
    }
    // Each of several participants needs all other votes, and so waits for the outcome.
    boolean sendsProposal = !isDecided() && votes.getCount() == 1 && !isLastVoter();
    long value = isEffective ? outcome : sendsProposal ? proposal : Vote.UNDECIDED;
    return new Vote(value, recoveryNumber, contentDigest, offsetPairs, AbortReason.UNKNOWN);
  }

  void addListener(Runnable listener) {
    listeners = listeners != null ? listeners : new ArrayList<>(2);
    listeners.add(listener);
  }

  void runListeners() {
    List<Runnable> current = listeners;
    if (current != null) {
      listeners = null;
      current.forEach(Runnable::run);
    }
  }
}
