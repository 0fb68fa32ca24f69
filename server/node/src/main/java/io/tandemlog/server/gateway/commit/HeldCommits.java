package io.tandemlog.server.gateway.commit;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.gateway.commit.CommitScheduler.Ticket;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection's transactions that wait in the {@link CommitScheduler}.
 *
 * <p>A coordinator aborts a transaction whose predecessor it does not know. So a successor waits
 * while its predecessor is held, and is refused here if that gets no final result.
 *
 * <p>A participant that votes first is blocked for as long as the coordinator waits or is
 * unavailable. So a successor waits for its predecessor's result if that has an overdue partition.
 */
final class HeldCommits implements CommitScheduler.Sender {
  static final ErrorDetail PREDECESSOR_REFUSED =
      ErrorDetail.of(ErrorCode.ABORTED, "the sender's preceding transaction has not committed");

  /** A held transaction keeps its client's watermark back, and so the leaders' memory. */
  private static final long LONG_HOLD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** For this long after a retransmission, an untested partition counts as overdue. */
  private static final long FAULT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MAX_REFUSED_SEQUENCES = 1024;

  private final CommitServices services;
  private final CommitScheduler scheduler;
  private final Owner owner;

  private final Long2ObjectOpenHashMap<Held> heldByPredecessor = new Long2ObjectOpenHashMap<>(0);

  /** Each refuses one successor, so a retransmission is not refused twice for one cause. */
  private final LongLinkedOpenHashSet refusedSequences = new LongLinkedOpenHashSet(0);

  private final Flow newFlow = new Flow();

  /** The transactions that have waited for an outage take turns with the connection's others. */
  private final Flow backlogFlow = new Flow();

  /** The transactions that wait only for a result. They have the turns of {@code newFlow}. */
  private final Flow resultFlow = new Flow();

  private final List<Flow> flows = List.of(newFlow, backlogFlow, resultFlow);
  private boolean hasRefusalSinceTick;

  /** A client that has just moved here can have long chains for a partition that has failed. */
  private long faultEndNanos;

  /** The transactions that share one turn in each queue. */
  private static final class Flow {
    /** In the order of arrival. */
    final Long2ObjectLinkedOpenHashMap<Held> heldBySequence = new Long2ObjectLinkedOpenHashMap<>(0);

    long heldBytes;

    // The arrivals that found a transaction held, by whether they had to wait too. Both decay.
    long passedCount;
    long blockedCount;

    /**
     * Returns whether more transactions for a slow partition should wait in the client. If few
     * others would pass them, a full window is the cheaper way to slow the client down.
     */
    boolean delaysOthers(long maxHeldBytes, long nowNanos) {
      if (heldBySequence.isEmpty() || passedCount <= blockedCount / 2) {
        return false;
      }
      Held oldest = requireNonNull(heldBySequence.get(heldBySequence.firstLongKey()));
      return heldBytes > maxHeldBytes
          || nowNanos - oldest.ticket.commit.arrivalNanos() > LONG_HOLD_NANOS;
    }

    void decayCounts() {
      passedCount -= (passedCount + 3) / 4;
      blockedCount -= (blockedCount + 3) / 4;
    }
  }

  /** The connection, which has the transactions in flight and answers the client. */
  interface Owner {
    @Nullable GatewayCommit findInFlight(long sequence);

    /** {@code body} starts after the frame's sequence, and is valid during the call. */
    void sendHeld(GatewayCommit commit, ByteBuf body) throws InvalidRequestException;

    void refuseHeld(GatewayCommit commit, ErrorDetail error);
  }

  /** A held transaction. */
  private static final class Held {
    final Ticket ticket;
    final Flow flow;
    final long previousSequence;
    final ByteBuf body;

    /** What it, or its first held predecessor, waited for at its arrival. */
    int awaitedPartition;

    boolean isBacklog;

    /**
     * Whether its ticket is queued only once its predecessor, which is in flight, has its result.
     */
    boolean awaitsResult;

    Held(Ticket ticket, Flow flow, long previousSequence, ByteBuf body) {
      this.ticket = ticket;
      this.flow = flow;
      this.previousSequence = previousSequence;
      this.body = body;
    }
  }

  HeldCommits(CommitServices services, Owner owner) {
    this.services = services;
    this.owner = owner;
    scheduler = services.scheduler();
    faultEndNanos = services.context().loop().getNanos();
  }

  boolean containsSequence(long sequence) {
    return hasHeld() && findHeld(sequence) != null;
  }

  /**
   * Returns false if the transaction in the shared frame may be sent now. Otherwise it copies
   * {@code body} from {@code startIndex}, which is after the sequence.
   *
   * @param mayBeInDoubt exempts it from the limits, because the bytes in flight may wait for it
   */
  boolean tryHold(GatewayCommit commit, ByteBuf body, int startIndex, boolean mayBeInDoubt)
      throws InvalidRequestException {
    CommitFrame frame = services.frame();
    long previousSequence = frame.getPreviousSequence();
    checkPredecessor(commit.sequence(), previousSequence);
    if (frame.isBacklog()) {
      scheduler.onBacklog(commit);
    }
    if (mayBeInDoubt) {
      faultEndNanos = commit.arrivalNanos() + FAULT_NANOS;
    }
    int stageIndex =
        mayBeInDoubt
            ? CommitScheduler.NO_STAGE
            : scheduler.findFullStage(commit, 0, commit.arrivalNanos());
    Held predecessor = previousSequence != 0 && hasHeld() ? findHeld(previousSequence) : null;
    // Once a predecessor's result has reached the client, its coordinator may forget it.
    boolean isPredecessorAnswered =
        previousSequence != 0
            && predecessor == null
            && owner.findInFlight(previousSequence) == null;
    boolean isChained =
        predecessor != null || (!frame.isBacklog() && shouldAwaitResult(previousSequence));
    boolean isPredecessorLimited = predecessor != null && !predecessor.flow.equals(resultFlow);
    boolean isLimited =
        isPredecessorLimited || (stageIndex != CommitScheduler.NO_STAGE && !isPredecessorAnswered);
    Flow turnFlow = frame.isBacklog() ? backlogFlow : newFlow;
    if (!isLimited && !isChained) {
      boolean hasLimited = newFlow.heldBytes + backlogFlow.heldBytes > 0;
      turnFlow.passedCount += hasLimited || stageIndex != CommitScheduler.NO_STAGE ? 1 : 0;
      return false;
    }
    int awaitedPartition =
        isPredecessorLimited
            ? requireNonNull(predecessor).awaitedPartition
            : CommitScheduler.getPartitionId(commit, stageIndex);
    if (isLimited) {
      checkDelayOfOthers(turnFlow, awaitedPartition, commit.arrivalNanos());
    }
    int length = body.writerIndex() - startIndex;
    ByteBuf copy = services.context().loop().getAllocator().buffer(length, length);
    Held held =
        new Held(
            new Ticket(commit, turnFlow, this),
            isLimited ? turnFlow : resultFlow,
            previousSequence,
            copy.writeBytes(body, startIndex, length));
    held.awaitedPartition = awaitedPartition;
    held.isBacklog = frame.isBacklog();
    addHeld(held);
    if (predecessor == null) {
      queueOrAwaitResult(held, stageIndex);
    }
    return true;
  }

  /**
   * Records that {@code sequence} has left the transactions in flight. Its held successors go on
   * after a final result, such as a duplicate or a failed condition, and are refused otherwise.
   */
  void onResult(long sequence, boolean isFinal) {
    Held first = hasHeld() ? heldByPredecessor.get(sequence) : null;
    if (first != null && !isFinal) {
      onRefused(sequence);
    } else if (first != null && first.awaitsResult) {
      first.awaitsResult = false;
      scheduler.addTicket(first.ticket, /* stageIndex= */ 0);
    }
  }

  /** Refuses a transaction that has to wait for a limit, if it should wait in the client. */
  private void checkDelayOfOthers(Flow flow, int awaitedPartition, long nowNanos)
      throws InvalidRequestException {
    flow.blockedCount++;
    // A backlog gets half of the window, so each flow keeps half of its part for other partitions.
    long maxHeldBytes = services.budget().getMaxWindowBytes() / 4;
    if (awaitedPartition != CommitScheduler.WHOLE_GATEWAY
        && flow.delaysOthers(maxHeldBytes, nowNanos)) {
      throw new InvalidRequestException(services.createOverloadError(awaitedPartition));
    }
  }

  /** Continues with {@code held}, whose predecessor is not held. */
  private void queueOrAwaitResult(Held held, int stageIndex) {
    held.awaitsResult = shouldAwaitResult(held);
    if (held.awaitsResult) {
      services.context().counters().increment("commit.held_for_predecessor");
    } else {
      scheduler.addTicket(held.ticket, Math.max(0, stageIndex));
    }
  }

  private boolean shouldAwaitResult(Held held) {
    // A client sizes its backlog's window by the latency, and would take the wait for a queue.
    return !held.isBacklog && shouldAwaitResult(held.previousSequence);
  }

  private boolean shouldAwaitResult(long previousSequence) {
    GatewayCommit predecessor = owner.findInFlight(previousSequence);
    if (predecessor == null || !services.context().cluster().canHavePartialOutage()) {
      return false;
    }
    return scheduler.hasOverduePartition(predecessor)
        || (services.context().loop().getNanos() - faultEndNanos < 0
            && scheduler.hasUntestedPartition(predecessor));
  }

  @Override
  public void sendCommit(GatewayCommit commit) {
    ByteBuf body = removeHeld(commit.sequence());
    try {
      owner.sendHeld(commit, body);
      Held successor = heldByPredecessor.get(commit.sequence());
      if (successor != null) {
        queueOrAwaitResult(successor, /* stageIndex= */ 0);
      }
    } catch (InvalidRequestException e) {
      owner.refuseHeld(commit, e.getError());
      onRefused(commit.sequence());
    } finally {
      body.release();
    }
  }

  @Override
  public void refuseCommit(GatewayCommit commit, int stalledPartition) {
    removeHeld(commit.sequence()).release();
    owner.refuseHeld(commit, services.createOverloadError(stalledPartition));
    onRefused(commit.sequence());
  }

  /** Records that {@code sequence} was refused, so that its successors are too. */
  void onRefused(long sequence) {
    hasRefusalSinceTick = true;
    refusedSequences.add(refuseSuccessors(sequence));
    if (refusedSequences.size() > MAX_REFUSED_SEQUENCES) {
      refusedSequences.removeFirstLong();
    }
  }

  /** Returns the bytes that wait for a partition, and not only for the whole loop. */
  long countBytesForPartitions() {
    long bytes = 0;
    for (Flow flow : flows) {
      for (Held held : flow.heldBySequence.values()) {
        boolean waitsForPartition =
            held.awaitedPartition != CommitScheduler.WHOLE_GATEWAY
                || held.ticket.waitsForPartition();
        bytes += waitsForPartition ? held.ticket.commit.chargedBytes() : 0;
      }
    }
    return bytes;
  }

  void onTick() {
    if (!hasRefusalSinceTick && !refusedSequences.isEmpty()) {
      refusedSequences.clear();
      refusedSequences.trim();
    }
    hasRefusalSinceTick = false;
    for (Held held : resultFlow.heldBySequence.values()) {
      if (held.awaitsResult && !shouldAwaitResult(held)) {
        queueOrAwaitResult(held, /* stageIndex= */ 0);
      }
    }
    newFlow.decayCounts();
    backlogFlow.decayCounts();
  }

  void close() {
    for (Flow flow : flows) {
      while (!flow.heldBySequence.isEmpty()) {
        removeHeld(flow.heldBySequence.firstLongKey()).release();
      }
    }
  }

  private boolean hasHeld() {
    return newFlow.heldBytes + backlogFlow.heldBytes + resultFlow.heldBytes > 0;
  }

  private @Nullable Held findHeld(long sequence) {
    Held held = newFlow.heldBySequence.get(sequence);
    held = held != null ? held : backlogFlow.heldBySequence.get(sequence);
    return held != null ? held : resultFlow.heldBySequence.get(sequence);
  }

  private void checkPredecessor(long sequence, long previousSequence)
      throws InvalidRequestException {
    if (!refusedSequences.isEmpty()) {
      refusedSequences.remove(sequence);
      if (refusedSequences.remove(previousSequence)) {
        throw new InvalidRequestException(PREDECESSOR_REFUSED);
      }
    }
    if (hasHeld() && heldByPredecessor.containsKey(previousSequence)) {
      String message = "another held transaction follows sequence " + previousSequence;
      throw new InvalidRequestException(ErrorDetail.of(ErrorCode.ABORTED, message));
    }
  }

  /** Refuses the held successors of {@code sequence}, and returns the chain's last sequence. */
  private long refuseSuccessors(long sequence) {
    long lastSequence = sequence;
    for (Held successor = heldByPredecessor.get(sequence);
        successor != null;
        successor = heldByPredecessor.get(lastSequence)) {
      lastSequence = successor.ticket.commit.sequence();
      removeHeld(lastSequence).release();
      owner.refuseHeld(successor.ticket.commit, PREDECESSOR_REFUSED);
    }
    return lastSequence;
  }

  private void addHeld(Held held) {
    services.context().counters().increment("commit.held_by_gateway");
    held.flow.heldBySequence.put(held.ticket.commit.sequence(), held);
    if (held.previousSequence != 0) {
      heldByPredecessor.put(held.previousSequence, held);
    }
    held.flow.heldBytes += held.ticket.commit.chargedBytes();
  }

  /** Returns the frame's copy, which the caller releases. */
  private ByteBuf removeHeld(long sequence) {
    Held held = requireNonNull(findHeld(sequence));
    held.flow.heldBySequence.remove(sequence);
    scheduler.cancelTicket(held.ticket);
    heldByPredecessor.remove(held.previousSequence);
    held.flow.heldBytes -= held.ticket.commit.chargedBytes();
    return held.body;
  }
}
