package io.tandemlog.server.control.balancing;

import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.kernel.activity.ActivityScope;
import io.tandemlog.server.kernel.schema.ActivityReport;
import java.util.List;

/**
 * The figures of one loop's partitions that the control plane reports and balances by. Called on
 * that loop. Each figure is 0 for a partition that has no replica there.
 */
public interface PartitionMetrics {
  /** Returns the number of undecided transactions. */
  int getInDoubtCount(int partitionId);

  /** Returns how many records the partition has published since its replica here was opened. */
  long getPublishedCount(int partitionId);

  /** Returns the partition's clock at the last entry that its replica here has applied. */
  long getClockMicros(int partitionId);

  TimelineStatus getTimelineStatus(int partitionId);

  /** Returns whether a restore of a backup has started in the partition, and not finished. */
  boolean isRestoring(int partitionId);

  /** Returns the recent traffic of the loop's leaders and of its gateway. */
  ActivityReport createActivityReport(ActivityScope scope);

  /** See {@link io.tandemlog.server.kernel.ArchiveProblems}. */
  List<String> listArchiveProblems();
}
