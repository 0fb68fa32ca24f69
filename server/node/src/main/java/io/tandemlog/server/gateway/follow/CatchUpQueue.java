package io.tandemlog.server.gateway.follow;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.Budget;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One connection's follows that wait for a fetch. Their partitions take turns. Urgent follows go
 * first, but get only half of the bytes while others wait. See {@code
 * journal/decisions/catch-up-convergence.md}.
 */
final class CatchUpQueue {
  private static final int MAX_URGENT_SURPLUS_BYTES = FetchBudgets.CONNECTION_LIMIT_BYTES;

  /**
   * Up to this far above the limits, an urgent fetch or a large record may exceed a minimum share.
   */
  private static final int MAX_EXCESS_BYTES = FetchBudgets.CONNECTION_LIMIT_BYTES;

  final ConnectionFollows owner;

  /** Decides how many fetches fit the budget, and so the disk's queue depth. */
  int estimatedRecordBytes = CatchUpScheduler.MIN_FETCH_BYTES;

  boolean isActive;
  private final FetchBudgets budgets;
  private final Budget budget = FetchBudgets.createConnectionBudget();

  /** The partitions with waiting follows or outstanding fetches, in the order of their turns. */
  private final Int2ObjectLinkedOpenHashMap<PartitionQueue> partitions =
      new Int2ObjectLinkedOpenHashMap<>(2);

  private int urgentCount;
  private int otherCount;

  /** How many more bytes the urgent follows have fetched than the others, while those waited. */
  private int urgentSurplusBytes;

  /** The follow that is next in {@code partition}, and the most bytes that it may fetch. */
  record Turn(PartitionQueue partition, Follow follow, boolean isUrgent, int availableBytes) {}

  CatchUpQueue(ConnectionFollows owner, FetchBudgets budgets) {
    this.owner = owner;
    this.budgets = budgets;
  }

  void add(Follow follow, boolean isUrgent) {
    getOrCreatePartition(follow).addFollow(follow, isUrgent);
  }

  /** Returns whether follows wait, and the client can take their records. */
  boolean canFetch() {
    return urgentCount + otherCount > 0 && owner.getAvailableCatchUpBytes() > 0;
  }

  /** Returns the next follow that the fetch budgets admit, without removing it. */
  @Nullable Turn findTurn() {
    boolean isUrgentFirst = otherCount == 0 || urgentSurplusBytes < MAX_URGENT_SURPLUS_BYTES;
    Turn turn = findTurnAmong(isUrgentFirst);
    return turn != null ? turn : findTurnAmong(!isUrgentFirst);
  }

  /** Records that a waiting follow, which still has its subscription, has ended. */
  void onFollowEnded(Follow follow) {
    getOrCreatePartition(follow).onFollowEnded();
  }

  private @Nullable Turn findTurnAmong(boolean isUrgent) {
    if ((isUrgent ? urgentCount : otherCount) == 0) {
      return null;
    }
    int creditBytes = owner.getAvailableCatchUpBytes();
    for (PartitionQueue partition : partitions.values()) {
      Follow follow = partition.getFollows(isUrgent).peek();
      if (follow != null) {
        int availableBytes = partition.getAvailableBytes(follow, isUrgent, creditBytes);
        if (availableBytes > 0) {
          return new Turn(partition, follow, isUrgent, availableBytes);
        }
      }
    }
    return null;
  }

  private PartitionQueue getOrCreatePartition(Follow follow) {
    int partitionId = requireNonNull(follow.subscription).partitionId;
    return partitions.computeIfAbsent(partitionId, PartitionQueue::new);
  }

  /** The connection's waiting follows and outstanding bytes at one partition. */
  final class PartitionQueue {
    private final int partitionId;
    private final Budget connectionShare = budgets.createPartitionShare(budget);
    private final Budget loopShare;
    private ArrayDeque<Follow> urgentFollows = new ArrayDeque<>(0);
    private ArrayDeque<Follow> otherFollows = new ArrayDeque<>(0);
    private int endedCount;

    private PartitionQueue(int partitionId) {
      this.partitionId = partitionId;
      loopShare = budgets.getLoopShare(partitionId);
    }

    /** Moves the next follow behind all others. */
    void skipFollow(boolean isUrgent) {
      addFollow(removeFollow(isUrgent), /* isUrgent= */ false);
    }

    /** Removes the next follow, which may have ended, and charges its fetch of {@code maxBytes}. */
    void takeFollow(boolean isUrgent, int maxBytes) {
      endedCount -= removeFollow(isUrgent).getPhase() == Follow.Phase.ENDED ? 1 : 0;
      int surplusBytes = urgentSurplusBytes + (isUrgent ? maxBytes : -maxBytes);
      urgentSurplusBytes =
          otherCount == 0 ? 0 : Math.clamp(surplusBytes, 0, 3 * MAX_URGENT_SURPLUS_BYTES);
      chargeBytes(maxBytes);
    }

    void releaseBytes(int bytes) {
      chargeBytes(-bytes);
    }

    private void chargeBytes(int bytes) {
      connectionShare.chargeBytes(bytes);
      loopShare.chargeBytes(bytes);
      removeIfUnused();
    }

    private int getAvailableBytes(Follow follow, boolean isUrgent, int creditBytes) {
      long freeBytes =
          Math.min(
              Math.min(connectionShare.getFreeBytes(), loopShare.getFreeBytes()),
              creditBytes - budget.getUsedBytes());
      if (freeBytes > 0) {
        return Integer.MAX_VALUE;
      }
      long shareBytes =
          Math.min(connectionShare.getGuaranteedBytes(), loopShare.getGuaranteedBytes());
      if (shareBytes < CatchUpScheduler.MIN_FETCH_BYTES
          || connectionShare.getUsedBytes() > creditBytes / partitions.size()) {
        return 0;
      }
      boolean isLarge = follow.getLargeRecordBytes() > shareBytes;
      if ((isUrgent || isLarge) && freeBytes > -MAX_EXCESS_BYTES) {
        return Integer.MAX_VALUE;
      }
      return isLarge ? 0 : (int) shareBytes;
    }

    private ArrayDeque<Follow> getFollows(boolean isUrgent) {
      return isUrgent ? urgentFollows : otherFollows;
    }

    private void addFollow(Follow follow, boolean isUrgent) {
      getFollows(isUrgent).add(follow);
      urgentCount += isUrgent ? 1 : 0;
      otherCount += isUrgent ? 0 : 1;
    }

    private Follow removeFollow(boolean isUrgent) {
      partitions.getAndMoveToLast(partitionId);
      urgentCount -= isUrgent ? 1 : 0;
      otherCount -= isUrgent ? 0 : 1;
      return getFollows(isUrgent).remove();
    }

    /** Ended follows are removed once they are the majority. */
    private void onFollowEnded() {
      if (++endedCount > (urgentFollows.size() + otherFollows.size()) / 2) {
        urgentCount -= removeEndedFollows(urgentFollows);
        otherCount -= removeEndedFollows(otherFollows);
        endedCount = 0;
        // An ArrayDeque never shrinks by itself.
        urgentFollows = new ArrayDeque<>(urgentFollows);
        otherFollows = new ArrayDeque<>(otherFollows);
        removeIfUnused();
      }
    }

    private static int removeEndedFollows(ArrayDeque<Follow> follows) {
      int previousCount = follows.size();
      follows.removeIf(follow -> follow.getPhase() == Follow.Phase.ENDED);
      return previousCount - follows.size();
    }

    private void removeIfUnused() {
      if (urgentFollows.isEmpty()
          && otherFollows.isEmpty()
          && connectionShare.getUsedBytes() == 0) {
        partitions.remove(partitionId);
      }
    }
  }
}
