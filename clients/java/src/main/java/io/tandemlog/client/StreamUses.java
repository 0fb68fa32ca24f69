package io.tandemlog.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts the changes and checks of streams by one sender's transactions that have a sequence.
 *
 * <p>Only the sender's own partition sees them in order. Another partition could check a condition
 * before it has received an earlier change, so the two must not be in flight together.
 */
final class StreamUses {
  private final Map<String, Integer> changeCounts = new HashMap<>();
  private final Map<String, Integer> checkCounts = new HashMap<>();

  /** Adds {@code content} if {@code delta} is 1, and removes it if {@code delta} is -1. */
  void countTransaction(EncodedTransaction content, int delta) {
    addToCounts(changeCounts, content.changedStreams, delta);
    addToCounts(checkCounts, content.checkedStreams, delta);
  }

  boolean conflictsWith(EncodedTransaction content) {
    return content.checkedStreams.stream().anyMatch(changeCounts::containsKey)
        || content.changedStreams.stream().anyMatch(checkCounts::containsKey);
  }

  private static void addToCounts(Map<String, Integer> counts, List<String> streams, int delta) {
    for (String stream : streams) {
      if (counts.merge(stream, delta, Integer::sum) == 0) {
        counts.remove(stream);
      }
    }
  }
}
