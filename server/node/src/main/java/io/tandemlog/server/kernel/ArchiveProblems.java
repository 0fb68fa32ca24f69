package io.tandemlog.server.kernel;

/**
 * The three kinds of texts about the archive in a status report: the message of a failed request, a
 * sentence about one partition's objects, and one about the deletion lock. They share one list, as
 * in release 0.3.0.
 */
public final class ArchiveProblems {
  private static final String PARTITION_PREFIX = "partition ";
  private static final String LOCK_PREFIX = "deleted records stay in the archive";

  private ArchiveProblems() {}

  /** {@code predicate} is the rest of the sentence, such as "has damaged records". */
  public static String describePartition(int partitionId, String predicate) {
    return PARTITION_PREFIX + partitionId + " " + predicate;
  }

  public static String describeDeletionLock(String objectName) {
    return LOCK_PREFIX
        + ", because after a restore, a move or a recovery another cluster with this cluster's id"
        + " may need its objects; if no such cluster will run again, delete the object "
        + objectName;
  }

  public static boolean concernsDeletionLock(String problem) {
    return problem.startsWith(LOCK_PREFIX);
  }

  public static boolean concernsPartition(String problem) {
    return problem.startsWith(PARTITION_PREFIX);
  }
}
