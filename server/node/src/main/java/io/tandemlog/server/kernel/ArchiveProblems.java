package io.tandemlog.server.kernel;

/**
 * The two kinds of texts about the archive in a status report: the message of a failed request, and
 * a sentence about one partition's objects. They share one list, as in release 0.3.0.
 */
public final class ArchiveProblems {
  private static final String PARTITION_PREFIX = "partition ";

  private ArchiveProblems() {}

  /** {@code predicate} is the rest of the sentence, such as "has damaged records". */
  public static String describePartition(int partitionId, String predicate) {
    return PARTITION_PREFIX + partitionId + " " + predicate;
  }

  public static boolean concernsPartition(String problem) {
    return problem.startsWith(PARTITION_PREFIX);
  }
}
