package io.tandemlog.server.control.status;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.kernel.ArchiveProblems;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/** Turns the nodes' {@link ArchiveProblems} into warnings. */
final class ArchiveWarnings {
  private static final int MAX_PARTITION_WARNING_COUNT = 3;

  private ArchiveWarnings() {}

  static void addWarnings(ClusterStatus status, ProblemList problems) {
    List<Integer> failingNodeIds = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    SortedSet<String> partitionProblems = new TreeSet<>();
    SortedSet<String> lockProblems = new TreeSet<>();
    for (int nodeId : status.findNodes(report -> !report.loops().archiveFailures().isEmpty())) {
      for (String problem : requireNonNull(status.getReport(nodeId)).loops().archiveFailures()) {
        if (ArchiveProblems.concernsPartition(problem)) {
          partitionProblems.add(problem);
        } else if (ArchiveProblems.concernsDeletionLock(problem)) {
          lockProblems.add(problem);
        } else if (!failingNodeIds.contains(nodeId)) {
          failingNodeIds.add(nodeId);
          failures.add(problem);
        }
      }
    }
    if (!failures.isEmpty()) {
      problems.addWarning(
          "requests to the archive fail, so old records stay on the disks: %s; check archive-url and its store (%s)"
              .formatted(ProblemList.formatIds("node", failingNodeIds), failures.getFirst()));
    }
    lockProblems.forEach(problems::addWarning);
    partitionProblems.stream().limit(MAX_PARTITION_WARNING_COUNT).forEach(problems::addWarning);
    if (partitionProblems.size() > MAX_PARTITION_WARNING_COUNT) {
      problems.addWarning("further partitions have problems with the archive");
    }
  }
}
