package io.tandemlog.localcluster;

import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * A list of CPU numbers, written as for {@code taskset}: {@code 0-3,8}.
 *
 * @param cpus ascending and distinct
 */
public record CpuList(List<Integer> cpus) {
  /**
   * Parses a list such as {@code 0-3,8}.
   *
   * @throws IllegalArgumentException if {@code text} is not such a list
   */
  public static CpuList parse(String text) {
    TreeSet<Integer> cpus = new TreeSet<>();
    for (String range : text.split(",", -1)) {
      if (!range.strip().matches("[0-9]{1,4}(-[0-9]{1,4})?")) {
        throw new IllegalArgumentException("\"" + text + "\" is not a CPU list such as 0-3,8");
      }
      String[] bounds = range.strip().split("-", -1);
      int first = Integer.parseInt(bounds[0]);
      int last = Integer.parseInt(bounds[bounds.length - 1]);
      if (last < first) {
        throw new IllegalArgumentException("CPU range " + range + " is descending");
      }
      for (int cpu = first; cpu <= last; cpu++) {
        cpus.add(cpu);
      }
    }
    return new CpuList(List.copyOf(cpus));
  }

  /** Returns a node's contiguous share. With more nodes than CPUs, several nodes share one CPU. */
  public CpuList getShare(int nodeIndex, int nodeCount) {
    int start = nodeIndex * cpus.size() / nodeCount;
    int end = (nodeIndex + 1) * cpus.size() / nodeCount;
    return new CpuList(cpus.subList(start, Math.max(end, start + 1)));
  }

  @Override
  public String toString() {
    return cpus.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
