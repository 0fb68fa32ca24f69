package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.PartitionMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the arguments of {@code init} that choose the partitions. */
final class PartitionArguments {
  private static final String HASH_RANGES = "hash_ranges";
  private static final int MAX_PARTITION_COUNT = 16_384;

  private static final Pattern RANGE_PATTERN =
      Pattern.compile("(\\d{1,9}):(\\d{1,10})-(\\d{1,10})");

  private PartitionArguments() {}

  /** Returns null if the arguments leave the choice to the default. */
  static @Nullable PartitionMap parsePartitions(JsonObject arguments) {
    int count = arguments.getInt("partitions", 0, 1, MAX_PARTITION_COUNT);
    if (arguments.get(HASH_RANGES) == null) {
      return count == 0 ? null : PartitionMap.createUniform(count);
    }
    List<String> texts = arguments.getStrings(HASH_RANGES);
    if (texts.size() != count) {
      throw CommandException.ofInvalid(
          "\"partitions\" must be the length of \"hash_ranges\", " + texts.size());
    }
    try {
      return parseRanges(texts);
    } catch (IllegalArgumentException e) {
      throw CommandException.ofInvalid("\"hash_ranges\" is invalid: " + e.getMessage());
    }
  }

  private static PartitionMap parseRanges(List<String> texts) {
    Map<Integer, HashRange> rangesById = new TreeMap<>();
    for (String text : texts) {
      Matcher matcher = RANGE_PATTERN.matcher(text);
      if (!matcher.matches()) {
        throw new IllegalArgumentException("element " + rangesById.size() + " is not ID:START-END");
      }
      int id = Integer.parseInt(matcher.group(1));
      HashRange range =
          new HashRange(Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)));
      if (id >= PartitionMap.MAX_ID_LIMIT || rangesById.put(id, range) != null) {
        throw new IllegalArgumentException(
            "id " + id + " is repeated, or not below " + PartitionMap.MAX_ID_LIMIT);
      }
    }
    return new PartitionMap(rangesById);
  }
}
