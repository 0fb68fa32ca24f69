package io.tandemlog.server.partition.commit;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Runs callbacks once all the prepared attempts below an ordinal are published or aborted. */
final class ResolutionBarriers {
  private final TreeMap<Long, Barrier> barriersByEndOrdinal = new TreeMap<>();

  /** The unresolved attempts after the last barrier. */
  private int trailingCount;

  private static final class Barrier {
    final List<Runnable> callbacks = new ArrayList<>();

    /** The unresolved attempts between the preceding barrier and this one. */
    int unresolvedCount;
  }

  void countPrepared() {
    trailingCount++;
  }

  void countResolved(long ordinal) {
    var next = barriersByEndOrdinal.isEmpty() ? null : barriersByEndOrdinal.higherEntry(ordinal);
    if (next == null) {
      trailingCount--;
    } else {
      next.getValue().unresolvedCount--;
      runPassedBarriers();
    }
  }

  /** {@code nextOrdinal} is the ordinal that the next prepared attempt will get. */
  void addBarrier(long nextOrdinal, Runnable callback) {
    Barrier barrier = barriersByEndOrdinal.computeIfAbsent(nextOrdinal, _ -> new Barrier());
    barrier.callbacks.add(callback);
    barrier.unresolvedCount += trailingCount;
    trailingCount = 0;
    runPassedBarriers();
  }

  private void runPassedBarriers() {
    for (var first = barriersByEndOrdinal.firstEntry();
        first != null && first.getValue().unresolvedCount == 0;
        first = barriersByEndOrdinal.firstEntry()) {
      barriersByEndOrdinal.remove(first.getKey());
      first.getValue().callbacks.forEach(Runnable::run);
    }
  }
}
