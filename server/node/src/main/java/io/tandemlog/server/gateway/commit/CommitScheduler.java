package io.tandemlog.server.gateway.commit;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.DeferredTask;
import io.tandemlog.server.kernel.LoopContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one loop sends each transaction to its partitions. A transaction passes one
 * <em>stage</em> for the whole loop, and then one for each of its partitions. A stage has an {@link
 * InFlightLimit} and a {@link FairQueue}. A transaction is charged to its stages only once it is
 * sent, so one that waits for a slow partition takes nothing from the others.
 */
public final class CommitScheduler {
  /** The id of the loop's stage, as in an error that names no partition. */
  static final int WHOLE_GATEWAY = -1;

  /** The result of {@link #findFullStage} for a transaction that may be sent. */
  static final int NO_STAGE = -1;

  /** After this, the transactions for a stalled partition no longer fill the clients' windows. */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A successor enters a queue only after its predecessor was sent, but keeps its turn. */
  private static final Comparator<Ticket> TICKET_ORDER =
      Comparator.comparingLong(ticket -> ticket.commit.sequence());

  private final LoopContext context;
  private final Stage loopStage;
  private final DeferredTask sendTask;
  private @Nullable Stage[] stagesByPartition = new Stage[0];

  /** The stages whose queues were not empty at the last tick, or since. */
  private final SequencedSet<Stage> waitingStages = new LinkedHashSet<>();

  private final SequencedSet<Stage> readyStages = new LinkedHashSet<>();

  private static final class Stage {
    final int partitionId;
    final InFlightLimit limit;
    final FairQueue<Ticket> queue =
        new FairQueue<>(TICKET_ORDER, ticket -> ticket.commit.chargedBytes());

    /** Whether it is in {@code waitingStages}. */
    boolean isWaiting;

    Stage(int partitionId, InFlightLimit limit) {
      this.partitionId = partitionId;
      this.limit = limit;
    }
  }

  /** Gets each ticket's transaction once, unless the ticket is cancelled. */
  interface Sender {
    /** It has passed all stages. */
    void sendCommit(GatewayCommit commit);

    void refuseCommit(GatewayCommit commit, int stalledPartition);
  }

  /** A held transaction's position in the stages. */
  static final class Ticket {
    final GatewayCommit commit;
    private final Object flow;
    private final Sender sender;
    private int stageIndex;
    private boolean isQueued;

    Ticket(GatewayCommit commit, Object flow, Sender sender) {
      this.commit = commit;
      this.flow = flow;
      this.sender = sender;
    }

    boolean waitsForPartition() {
      return isQueued && stageIndex > 0;
    }
  }

  public CommitScheduler(LoopContext context, long maxLimitBytes) {
    this.context = context;
    loopStage =
        new Stage(
            WHOLE_GATEWAY,
            new InFlightLimit(
                maxLimitBytes, context.cluster()::getClusterMicros, context.loop().getNanos()));
    sendTask = new DeferredTask(context.loop(), this::serveReadyStages);
  }

  /**
   * Lets each stage pass one transaction, whatever its limit. The bytes in flight may all wait for
   * another partition, and only a commit shows that.
   */
  public void onTick() {
    ClusterView cluster = context.cluster();
    for (Stage stage : List.copyOf(waitingStages)) {
      boolean hasNoRoute =
          !cluster.isAcceptingWrites()
              || (stage.partitionId != WHOLE_GATEWAY
                  && cluster.getLeader(stage.partitionId) == ClusterView.NO_NODE);
      if (!stage.queue.isEmpty()) {
        serveFirst(stage);
        markReady(stage);
      }
      while (!stage.queue.isEmpty()
          && (hasNoRoute
              || stage.limit.getStallNanos(context.loop().getNanos()) > MAX_STALL_NANOS)) {
        Ticket ticket = takeTicket(stage);
        if (hasNoRoute) {
          // The sender checks the routes, and so refuses it with the cause.
          ticket.sender.sendCommit(ticket.commit);
        } else {
          ticket.sender.refuseCommit(ticket.commit, stage.partitionId);
        }
      }
      if (stage.queue.isEmpty()) {
        stage.isWaiting = false;
        waitingStages.remove(stage);
      }
    }
  }

  /** Records that the partition has a new leader or a new session. */
  public void onRouteReset(int partitionId) {
    for (Stage stage : List.of(loopStage, getPartitionStage(partitionId))) {
      stage.limit.clearStall();
      markReady(stage);
    }
  }

  static int getPartitionId(GatewayCommit commit, int stageIndex) {
    return stageIndex <= 0 ? WHOLE_GATEWAY : commit.partitions()[stageIndex - 1];
  }

  /** Returns the first stage from {@code startIndex} at which {@code commit} has to wait. */
  int findFullStage(GatewayCommit commit, int startIndex, long nowNanos) {
    for (int index = startIndex; index <= commit.partitions().length; index++) {
      Stage stage = getStage(commit, index);
      if (!stage.limit.hasCapacity(nowNanos) || (stage.isWaiting && !stage.queue.isEmpty())) {
        return index;
      }
    }
    return NO_STAGE;
  }

  /**
   * Returns a positive value if the coordinator is more overdue than the first participant, and a
   * negative one in the opposite case. A silent failure shows here long before its route is lost.
   *
   * @param hasBusySide asks for more evidence, because a busy stream would then vote first
   */
  int compareOverdue(GatewayCommit commit, boolean hasBusySide) {
    int[] partitions = commit.partitions();
    if (partitions.length < 2) {
      return 0;
    }
    boolean isCoordinatorOverdue = isOverdue(partitions[0], /* isEager= */ true);
    boolean isParticipantOverdue = isOverdue(partitions[1], /* isEager= */ true);
    if (isCoordinatorOverdue && isParticipantOverdue) {
      InFlightLimit participant = getPartitionStage(partitions[1]).limit;
      return hasBusySide ? 0 : getPartitionStage(partitions[0]).limit.compareSilence(participant);
    }
    int order = Boolean.compare(isCoordinatorOverdue, isParticipantOverdue);
    return order == 0
            || !hasBusySide
            || isOverdue(partitions[order > 0 ? 0 : 1], /* isEager= */ false)
        ? order
        : 0;
  }

  /** Returns whether this loop has too little traffic to know if a partition has failed. */
  boolean hasUntestedPartition(GatewayCommit commit) {
    for (int partitionId : commit.partitions()) {
      if (getPartitionStage(partitionId).limit.isUntested(context.loop().getNanos())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a partition of {@code commit} has committed nothing for unusually long. */
  boolean hasOverduePartition(GatewayCommit commit) {
    for (int partitionId : commit.partitions()) {
      if (isOverdue(partitionId, /* isEager= */ true)) {
        return true;
      }
    }
    return false;
  }

  private boolean isOverdue(int partitionId, boolean isEager) {
    return getPartitionStage(partitionId)
        .limit
        .isOverdue(context.loop().getNanos(), isEager && context.cluster().canHavePartialOutage());
  }

  /** Reports a transaction that has waited for an outage, and that many more will follow. */
  void onBacklog(GatewayCommit commit) {
    for (int index = 0; index <= commit.partitions().length; index++) {
      getStage(commit, index).limit.limitGrowth();
    }
  }

  /** Queues the ticket at a stage. Its sender is not called before this returns. */
  void addTicket(Ticket ticket, int stageIndex) {
    Stage stage = getStage(ticket.commit, stageIndex);
    ticket.stageIndex = stageIndex;
    ticket.isQueued = true;
    stage.queue.addItem(ticket.flow, ticket);
    if (!stage.isWaiting) {
      stage.isWaiting = true;
      waitingStages.add(stage);
    }
    markReady(stage);
  }

  void cancelTicket(Ticket ticket) {
    if (ticket.isQueued) {
      ticket.isQueued = false;
      getStage(ticket.commit, ticket.stageIndex).queue.removeItem(ticket.flow, ticket);
    }
  }

  void chargeCommit(GatewayCommit commit) {
    for (int index = 0; index <= commit.partitions().length; index++) {
      getStage(commit, index).limit.chargeBytes(commit.chargedBytes(), commit.sentNanos());
    }
  }

  /** Releases a sent transaction that got no result. */
  void releaseCommit(GatewayCommit commit) {
    for (int index = 0; index <= commit.partitions().length; index++) {
      releaseStage(getStage(commit, index), commit);
    }
  }

  /** Releases a sent transaction that got a result. Only a commit has crossed all its paths. */
  void completeCommit(GatewayCommit commit, boolean isCommitted, long nowNanos) {
    for (int index = 0; index <= commit.partitions().length; index++) {
      Stage stage = getStage(commit, index);
      stage.limit.clearStall();
      if (isCommitted) {
        stage.limit.recordCommit(commit.sentNanos(), nowNanos);
      }
      releaseStage(stage, commit);
    }
  }

  /** Records a duplicate or a final failure, after which no commit is due on its path. */
  void recordFinalResult(GatewayCommit commit, long nowNanos) {
    for (int index = 0; index <= commit.partitions().length; index++) {
      getStage(commit, index).limit.recordFinalResult(commit.sentNanos(), nowNanos);
    }
  }

  void recordAbort(GatewayCommit commit, ErrorDetail reason, long nowNanos) {
    for (int partitionId : commit.partitions()) {
      if (reason.code() == ErrorCode.OVERLOADED && reason.actualValue() == partitionId) {
        getPartitionStage(partitionId).limit.recordOverload(commit.sentNanos(), nowNanos);
      }
    }
  }

  private void releaseStage(Stage stage, GatewayCommit commit) {
    stage.limit.releaseBytes(commit.chargedBytes());
    markReady(stage);
  }

  private void markReady(Stage stage) {
    if (stage.isWaiting) {
      readyStages.add(stage);
      sendTask.markReady();
    }
  }

  private void serveReadyStages() {
    long nowNanos = context.loop().getNanos();
    while (!readyStages.isEmpty()) {
      Stage stage = readyStages.removeFirst();
      while (!stage.queue.isEmpty() && stage.limit.hasCapacity(nowNanos) && !isSuspect(stage)) {
        serveFirst(stage);
      }
    }
  }

  /** The results that release a ticket can arrive just before their node stops being suspect. */
  private boolean isSuspect(Stage stage) {
    ClusterView cluster = context.cluster();
    int nodeId =
        stage.partitionId == WHOLE_GATEWAY
            ? ClusterView.NO_NODE
            : cluster.getLeader(stage.partitionId);
    return nodeId != ClusterView.NO_NODE && cluster.isPeerSuspect(nodeId);
  }

  private static Ticket takeTicket(Stage stage) {
    Ticket ticket = stage.queue.takeItem();
    ticket.isQueued = false;
    return ticket;
  }

  private void serveFirst(Stage stage) {
    Ticket ticket = takeTicket(stage);
    int stageIndex = findFullStage(ticket.commit, ticket.stageIndex + 1, context.loop().getNanos());
    for (int index = ticket.stageIndex + 1;
        stageIndex == NO_STAGE && index <= ticket.commit.partitions().length;
        index++) {
      stageIndex = isSuspect(getStage(ticket.commit, index)) ? index : NO_STAGE;
    }
    if (stageIndex == NO_STAGE) {
      ticket.sender.sendCommit(ticket.commit);
    } else {
      addTicket(ticket, stageIndex);
    }
  }

  private Stage getStage(GatewayCommit commit, int stageIndex) {
    return stageIndex == 0 ? loopStage : getPartitionStage(commit.partitions()[stageIndex - 1]);
  }

  private Stage getPartitionStage(int partitionId) {
    if (partitionId >= stagesByPartition.length) {
      stagesByPartition = Arrays.copyOf(stagesByPartition, 2 * partitionId + 1);
    }
    if (stagesByPartition[partitionId] == null) {
      stagesByPartition[partitionId] = createStage(partitionId);
    }
    return requireNonNull(stagesByPartition[partitionId]);
  }

  private Stage createStage(int partitionId) {
    return new Stage(partitionId, loopStage.limit.createChild(context.loop().getNanos()));
  }
}
