package io.tandemlog.server.partition.maintenance;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The records that each step of a run has to move, in order of partition, stream and offset. One
 * scan of the index serves all steps. Only each step's last page is in memory, and the others are
 * temporary values in the store. One worker at a time calls its methods, which block.
 */
final class MovePlan {
  private final KeyValueStore store;
  private final SpaceCharge charge;
  private final int pageBytes;
  private final long maxStoredBytes;
  private final List<StepMoves> steps = new ArrayList<>();
  private final NavigableMap<Long, StepRange> rangesByStart = new TreeMap<>();
  private long storedBytes;
  private int completeStepCount;

  private record StepRange(long end, StepMoves moves) {}

  /**
   * A move can be larger than its record, if the stream's name is long. So the plan gives up all
   * steps but the first at half of {@code maxStoredBytes}, and that one at the limit.
   */
  MovePlan(
      KeyValueStore store,
      SpaceCharge charge,
      List<CleaningStep> cleaningSteps,
      int pageBytes,
      long maxStoredBytes) {
    this.maxStoredBytes = maxStoredBytes;
    completeStepCount = cleaningSteps.size();
    this.store = store;
    this.charge = charge;
    this.pageBytes = pageBytes;
    for (CleaningStep step : cleaningSteps) {
      StepMoves moves = new StepMoves(steps.size());
      steps.add(moves);
      step.ranges()
          .forEach(range -> rangesByStart.put(range.start(), new StepRange(range.end(), moves)));
    }
  }

  /** Deletes the pages of the last plan, which may be from before a restart. */
  static void deletePages(KeyValueStore store) {
    StoreKeys.deleteNodeTable(store, StoreKeys.MOVE_PLAN_TABLE);
  }

  /** Adds those records of {@code chunk}, from {@code startOffset} on, that lie in a step. */
  void addRecords(int partitionId, StreamName name, IndexChunk chunk, long startOffset) {
    for (long offset = startOffset; offset < chunk.getEndOffset(); offset++) {
      long position = chunk.getPosition(offset);
      Map.Entry<Long, StepRange> range = rangesByStart.floorEntry(position);
      if (range != null && position < range.getValue().end) {
        range
            .getValue()
            .moves
            .addMove(
                new RecordMove(partitionId, name, chunk.getEndOffset(), chunk.getLocation(offset)));
      }
    }
  }

  /** Returns the number of leading steps that have all their records. No other one may run. */
  int getCompleteStepCount() {
    return completeStepCount;
  }

  StepMoves getMoves(int stepIndex) {
    return steps.get(stepIndex);
  }

  /** One step's records. It is read once, after the last record has been added. */
  final class StepMoves {
    private final int stepIndex;
    private final MovePage lastPage = new MovePage();
    private int storedPageCount;
    private int readPageCount;

    private StepMoves(int stepIndex) {
      this.stepIndex = stepIndex;
    }

    /** Appends the next page to {@code moves}, and returns false if there is none. */
    boolean readPage(Collection<RecordMove> moves) {
      byte[] page =
          readPageCount < storedPageCount
              ? requireNonNull(store.get(getPageKey(readPageCount++)))
              : lastPage.takeBytes();
      MovePage.decodeMoves(page, moves::add);
      return page.length > 0;
    }

    private void addMove(RecordMove move) {
      if (stepIndex >= completeStepCount) {
        return;
      }
      lastPage.addMove(move);
      if (lastPage.getByteCount() >= pageBytes) {
        byte[] key = getPageKey(storedPageCount++);
        byte[] page = lastPage.takeBytes();
        storedBytes += key.length + page.length;
        if (storedBytes > maxStoredBytes / 2) {
          completeStepCount = storedBytes > maxStoredBytes ? 0 : 1;
        }
        if (stepIndex < completeStepCount) {
          store.write(charge, batch -> batch.put(key, page));
        }
      }
    }

    private byte[] getPageKey(int pageIndex) {
      return StoreKeys.allocateKey(
              StoreKeys.NODE_GROUP, StoreKeys.MOVE_PLAN_TABLE, 2 * Integer.BYTES)
          .putInt(stepIndex)
          .putInt(pageIndex)
          .array();
    }
  }
}
