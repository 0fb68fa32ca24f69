package io.tandemlog.bench.report;

/** The totals of a run, warmup included. Each is a field of the report's {@code counts}. */
public enum Counter {
  OFFERED,
  ACKNOWLEDGED,
  NEVER_SUBMITTED,
  FAILED,
  UNKNOWN,
  RESUBMISSIONS,
  UNDELIVERED_RECORDS,
  CHECKED_RECORDS,
  FOLLOWS_REQUESTED,
  FOLLOWS_OPENED,
  FOLLOWS_TRIMMED,
  OBSERVER_FOLLOWS_BEHIND,
  STREAMS_WITH_RECORDS,
  STREAMS_TRIMMED,
  STREAMS_REREAD,
  RECORDS_STORED,
  RECORDS_REREAD
}
