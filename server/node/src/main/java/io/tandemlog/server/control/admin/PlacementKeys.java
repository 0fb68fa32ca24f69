package io.tandemlog.server.control.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.StatusEvaluator;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.PartitionMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/** The command that chooses placement keys. It changes nothing. */
final class PlacementKeys {
  static final String COMMAND = "placement-keys";

  private static final int MAX_COUNT = 100_000;

  /** A range that is this many times below the mean gets no key, which bounds the search. */
  private static final int MAX_RANGE_RATIO = 16;

  private PlacementKeys() {}

  static StatusEvaluator createEvaluator(JsonObject arguments) {
    int count = arguments.getInt("count", 1, 1, MAX_COUNT);
    return status -> {
      PartitionMap partitions = status.getMetadata().partitions();
      if (partitions.getHashRule() == HashRule.UNDECIDED) {
        throw CommandException.ofUnavailable(
            "the upgraded cluster has not yet checked its stream names for placement keys");
      } else if (partitions.getHashRule() == HashRule.WHOLE_NAME) {
        throw CommandException.ofInvalid(
            "this cluster ignores placement keys, because it had stream names with {KEY} before its"
                + " upgrade; restore a backup into a new cluster to use them");
      }
      List<String> keys = chooseKeys(partitions, id -> getLeader(status, id), count);
      return StatusEvaluator.Action.ofResult(new JsonObject().put("keys", keys));
    };
  }

  /**
   * Returns {@code count} keys, for the leaders in turn and for each leader's partitions in turn. A
   * larger {@code count} only adds keys.
   */
  static List<String> chooseKeys(
      PartitionMap partitions, IntUnaryOperator leaderFinder, int count) {
    long minRangeSize = HashRange.HASH_COUNT / partitions.getCount() / MAX_RANGE_RATIO;
    Map<Integer, List<Integer>> partitionsByLeader = new TreeMap<>();
    for (int id : partitions.getIds()) {
      HashRange range = partitions.getRange(id);
      if (range.end() - range.start() >= minRangeSize) {
        partitionsByLeader
            .computeIfAbsent(leaderFinder.applyAsInt(id), _ -> new ArrayList<>())
            .add(id);
      }
    }

    List<List<Integer>> groups = List.copyOf(partitionsByLeader.values());
    Map<Integer, Queue<Integer>> keyIndexesByPartition = new HashMap<>();
    for (int index = 0; index < count; index++) {
      List<Integer> group = groups.get(index % groups.size());
      keyIndexesByPartition
          .computeIfAbsent(group.get(index / groups.size() % group.size()), _ -> new ArrayDeque<>())
          .add(index);
    }

    String[] keys = new String[count];
    long candidateNumber = 0;
    for (int remainingCount = count; remainingCount > 0; ) {
      String key = "k" + candidateNumber++;
      Queue<Integer> indexes =
          keyIndexesByPartition.get(partitions.getPartitionId(key.getBytes(UTF_8)));
      if (indexes != null && !indexes.isEmpty()) {
        keys[indexes.remove()] = key;
        remainingCount--;
      }
    }
    return Arrays.asList(keys);
  }

  /** A partition without a leader counts for its preferred one. */
  private static int getLeader(ClusterStatus status, int partitionId) {
    int leaderId = status.getLeader(partitionId);
    return leaderId == ClusterView.NO_NODE
        ? status.getMetadata().getPlacement(partitionId).target().getInt(0)
        : leaderId;
  }
}
