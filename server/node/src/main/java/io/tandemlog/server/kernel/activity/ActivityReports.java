package io.tandemlog.server.kernel.activity;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.schema.ActivityReport;
import io.tandemlog.server.kernel.schema.BackupActivity;
import io.tandemlog.server.kernel.schema.FollowLag;
import io.tandemlog.server.kernel.schema.StreamRate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Adds the activity reports of loops or nodes. */
public final class ActivityReports {
  private ActivityReports() {}

  /** The sum keeps {@code streamCount} streams and follows, and the median of the clocks. */
  public static ActivityReport.Builder sumReports(
      Collection<ActivityReport> reports, int streamCount) {
    ActivityReport.Builder sum = ActivityReport.newBuilder();
    Map<Long, IntervalCounts> intervals = new TreeMap<>();
    Map<ByteString, StreamRate> rates =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    List<FollowLag> follows = new ArrayList<>();
    Map<Long, BackupActivity> backups = new TreeMap<>();
    BinaryOperator<BackupActivity> selectLatest =
        BinaryOperator.minBy(Comparator.comparingLong(BackupActivity::getIdleMillis));
    for (ActivityReport report : reports) {
      sum.setElapsedIntervalCount(
              Math.max(sum.getElapsedIntervalCount(), report.getElapsedIntervalCount()))
          .setIsIncomplete(sum.getIsIncomplete() || report.getIsIncomplete())
          .setRecordsPerSecond(sum.getRecordsPerSecond() + report.getRecordsPerSecond())
          .setConnectionCount(sum.getConnectionCount() + report.getConnectionCount())
          .setFollowCount(sum.getFollowCount() + report.getFollowCount())
          .setStalledFollowCount(sum.getStalledFollowCount() + report.getStalledFollowCount())
          .setBehindFollowCount(sum.getBehindFollowCount() + report.getBehindFollowCount());
      report
          .getIntervalsList()
          .forEach(
              each ->
                  intervals
                      .computeIfAbsent(each.getNumber(), IntervalCounts::new)
                      .addInterval(each));
      // A stream whose leader has changed has a part of its rate at each of two nodes.
      report
          .getBusiestStreamsList()
          .forEach(rate -> rates.merge(rate.getName(), rate, ActivityReports::addRates));
      follows.addAll(report.getSlowestFollowsList());
      report
          .getBackupsList()
          .forEach(each -> backups.merge(each.getBackupId(), each, selectLatest));
    }
    intervals.values().forEach(interval -> sum.addIntervals(interval.toProto()));
    rates.values().stream()
        .sorted(Comparator.comparingDouble(StreamRate::getRecordsPerSecond).reversed())
        .limit(streamCount)
        .forEach(sum::addBusiestStreams);
    follows.stream()
        .sorted(Comparator.comparingLong(FollowLag::getLag).reversed())
        .limit(streamCount)
        .forEach(sum::addSlowestFollows);
    reports.stream()
        .mapToLong(ActivityReport::getCurrentInterval)
        .sorted()
        .skip(reports.size() / 2)
        .findFirst()
        .ifPresent(sum::setCurrentInterval);
    return sum.addAllBackups(backups.values());
  }

  private static StreamRate addRates(StreamRate first, StreamRate second) {
    return first.toBuilder()
        .setRecordsPerSecond(first.getRecordsPerSecond() + second.getRecordsPerSecond())
        .setBytesPerSecond(first.getBytesPerSecond() + second.getBytesPerSecond())
        .build();
  }
}
