package io.tandemlog.server.replication.store;

import io.tandemlog.server.replication.api.ReplicationSettings;
import java.util.Arrays;

/**
 * Decides which groups to checkpoint, and when to flush the store. Groups are divided into slices
 * that take turns, so the work is spread evenly instead of coming in one burst per interval. See
 * {@code journal/decisions/checkpoints.md}.
 */
public final class CheckpointSchedule {
  static final int SLICE_COUNT = 48;

  /**
   * Coprime with {@link #SLICE_COUNT}. It spreads a few consecutive group ids over all slices, so
   * that the partitions of a small cluster are not checkpointed in one burst.
   */
  private static final int SLICE_STRIDE = 11;

  /** More frequent flushes would shorten a replay, but leave more small files to compact. */
  private static final int SLICES_PER_FLUSH = 16;

  /** The most turns from a change until a flush has made it durable. */
  private static final int MAX_TURNS = SLICE_COUNT + SLICES_PER_FLUSH;

  private final long turnBytes;
  private final long turnNanos;

  /** Per slice, the log position below which its groups' checkpoints cover every record. */
  private final long[] coveredPositions = new long[SLICE_COUNT];

  /** Per slice, the lowest position that its groups' checkpoints refer to. */
  private final long[] neededPositions = new long[SLICE_COUNT];

  private int nextSlice;
  private int changedSliceCount;
  private int unflushedSliceCount;
  private long lastRoundPosition;
  private long lastRoundNanos;

  /** The fraction of a turn that was due when the last round started. */
  private double carriedTurns;

  /**
   * Consecutive slices that are checkpointed together.
   *
   * @param position the end of the log when the round started
   */
  public record Round(int firstSlice, int sliceCount, long position, boolean endsWithFlush) {
    public boolean containsGroup(int groupId) {
      return Math.floorMod((long) groupId * SLICE_STRIDE - firstSlice, SLICE_COUNT) < sliceCount;
    }
  }

  public CheckpointSchedule(
      ReplicationSettings settings, long replayPosition, long neededPosition) {
    turnBytes = Math.max(1, settings.checkpointBytes() / MAX_TURNS);
    turnNanos = Math.max(1, settings.checkpointInterval().toNanos() / MAX_TURNS);
    lastRoundPosition = replayPosition;
    Arrays.fill(coveredPositions, replayPosition);
    Arrays.fill(neededPositions, neededPosition);
  }

  /** Notes that any slice may have changed. */
  public void noteChange(long nowNanos) {
    if (changedSliceCount == 0) {
      lastRoundNanos = nowNanos;
    }
    changedSliceCount = SLICE_COUNT;
  }

  /** Returns whether some slice has not had its turn since the last change. */
  public boolean hasChanges() {
    return changedSliceCount > 0;
  }

  /**
   * Returns the log position at which the next round is due. Without changes every round ends with
   * a flush, so it waits for as many turns as a flush covers.
   */
  public long getDuePosition() {
    return lastRoundPosition + (hasChanges() ? 1 : SLICES_PER_FLUSH) * turnBytes;
  }

  /** Returns the time at which the next round is due, if {@link #hasChanges}. */
  public long getDueNanos() {
    return lastRoundNanos + turnNanos;
  }

  /** Starts a round of the slices that are due, or with {@code isFull} of all and a flush. */
  public Round startRound(long endPosition, long nowNanos, boolean isFull) {
    double dueTurns =
        carriedTurns
            + Math.max(
                (double) (endPosition - lastRoundPosition) / turnBytes,
                hasChanges() ? (double) (nowNanos - lastRoundNanos) / turnNanos : 0);
    int sliceCount = isFull ? SLICE_COUNT : Math.clamp((long) dueTurns, 1, SLICE_COUNT);
    carriedTurns = Math.clamp(dueTurns - sliceCount, 0.0, 1.0);
    lastRoundPosition = endPosition;
    lastRoundNanos = nowNanos;
    changedSliceCount = Math.max(0, changedSliceCount - sliceCount);
    unflushedSliceCount += sliceCount;
    boolean endsWithFlush = unflushedSliceCount >= SLICES_PER_FLUSH || !hasChanges();
    if (endsWithFlush) {
      unflushedSliceCount = 0;
    }
    Round round = new Round(nextSlice, sliceCount, endPosition, endsWithFlush);
    nextSlice = (nextSlice + sliceCount) % SLICE_COUNT;
    return round;
  }

  /** Notes that the round's checkpoints are written, and refer to nothing below the position. */
  public void finishRound(Round round, long neededPosition) {
    for (int i = 0; i < round.sliceCount; i++) {
      int slice = (round.firstSlice + i) % SLICE_COUNT;
      coveredPositions[slice] = round.position;
      neededPositions[slice] = neededPosition;
    }
  }

  /** Returns the position from which a recovery must replay, once the store is flushed. */
  public long getReplayPosition() {
    return Arrays.stream(coveredPositions).min().orElseThrow();
  }

  /** Returns the lowest position that a recovery reads, once the store is flushed. */
  public long getNeededPosition() {
    return Arrays.stream(neededPositions).min().orElseThrow();
  }
}
