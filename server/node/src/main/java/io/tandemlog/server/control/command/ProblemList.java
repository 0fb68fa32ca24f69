package io.tandemlog.server.control.command;

import io.tandemlog.server.kernel.MessageTargets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Collects problems, merges those that differ only in their node or partition, and derives {@code
 * state} and {@code summary}. The summary names the first problem of the highest severity, so add a
 * cause before its effects.
 */
public final class ProblemList {
  private static final int MAX_SHOWN_ID_COUNT = 8;

  /** Matches the results of {@link #formatIds} for nodes. */
  private static final Pattern NODE_IDS = Pattern.compile("\\bnodes? (\\d{1,9}(?:, \\d{1,9})*)");

  private final Map<Key, List<Integer>> idsByKey = new LinkedHashMap<>();
  private final List<String> warnings = new ArrayList<>();
  private boolean areAllWritesRefused;

  private record Key(Problem problem, String noun) {}

  public void add(Problem problem) {
    getIds(problem, "");
  }

  public void addForNode(int nodeId, Problem problem) {
    getIds(problem, "node").add(nodeId);
  }

  /** The cause must complete "the controller has ...". No read or write needs the controller. */
  public void addForGroup(int groupId, Problem problem) {
    if (groupId == MessageTargets.CONTROLLER_GROUP) {
      add(Problem.ofDegraded("the controller has " + problem.cause(), problem.nextStep()));
    } else {
      getIds(problem, "partition").add(groupId);
    }
  }

  /** Notes that the problems leave no partition that accepts writes. */
  public void markAllWritesRefused() {
    areAllWritesRefused = true;
  }

  /** Adds a risk that no restart or wait ends, and so leaves the cluster healthy. */
  public void addWarning(String warning) {
    warnings.add(warning);
  }

  /**
   * Sets {@code healthy}, {@code state}, {@code summary}, {@code problems} and {@code warnings}.
   */
  public JsonObject writeTo(JsonObject document) {
    return writeTo(document, Map.of());
  }

  /**
   * The summary ends with the address of each node that it names, because ids follow no host name.
   */
  public JsonObject writeTo(JsonObject document, Map<Integer, String> addressesByNode) {
    List<Problem> problems = new ArrayList<>();
    idsByKey.forEach((key, ids) -> problems.add(mergeIds(key, ids)));
    problems.sort(Comparator.comparing(Problem::severity).reversed());
    boolean isHealthy = problems.isEmpty();
    String summary = isHealthy ? formatHealthySummary() : formatSummary(problems.getFirst());
    return document
        .put("healthy", isHealthy)
        .put(
            "state",
            isHealthy ? "healthy" : problems.getFirst().severity().name().toLowerCase(Locale.ROOT))
        .put("summary", summary + formatAddresses(summary, addressesByNode))
        .put("problems", problems.stream().map(Problem::cause).toList())
        .put("warnings", warnings);
  }

  /** Returns a text such as "node 2" or "partitions 0, 1, 2". */
  public static String formatIds(String noun, Collection<Integer> ids) {
    List<String> shown = ids.stream().limit(MAX_SHOWN_ID_COUNT).map(String::valueOf).toList();
    return "%s%s %s%s"
        .formatted(
            noun,
            ids.size() == 1 ? "" : "s",
            String.join(", ", shown),
            ids.size() > shown.size() ? " and " + (ids.size() - shown.size()) + " more" : "");
  }

  private static String formatAddresses(String text, Map<Integer, String> addressesByNode) {
    return NODE_IDS
        .matcher(text)
        .results()
        .flatMap(match -> Stream.of(match.group(1).split(", ", -1)))
        .map(Integer::valueOf)
        .distinct()
        .filter(addressesByNode::containsKey)
        .map(id -> " Node %d is at %s.".formatted(id, addressesByNode.get(id)))
        .collect(Collectors.joining());
  }

  private List<Integer> getIds(Problem problem, String noun) {
    return idsByKey.computeIfAbsent(new Key(problem, noun), _ -> new ArrayList<>());
  }

  private static Problem mergeIds(Key key, List<Integer> ids) {
    Problem problem = key.problem();
    return ids.isEmpty()
        ? problem
        : new Problem(
            problem.severity(),
            problem.cause() + ": " + formatIds(key.noun(), ids),
            problem.nextStep());
  }

  private String formatHealthySummary() {
    return "Every partition has a leader and all its replicas%s."
        .formatted(warnings.isEmpty() ? "; no action is needed" : ", but " + warnings.getFirst());
  }

  private String formatSummary(Problem problem) {
    String effect =
        switch (problem.severity()) {
          case DEGRADED -> "Reads and writes go on despite a problem";
          case UNAVAILABLE ->
              areAllWritesRefused ? "All writes are refused" : "Some reads or writes are refused";
        };
    return "%s (%s); %s.".formatted(effect, problem.cause(), problem.nextStep());
  }
}
