package io.tandemlog.server.kernel;

/**
 * Whether a partition's leader has verified its log against the other partitions, and may serve.
 */
public enum TimelineStatus {
  /** Also the status of every replica that does not lead. */
  VERIFIED,

  /** Another partition has not answered. */
  UNVERIFIED,

  /** This partition depends on an entry that another one lacks, or the reverse. */
  CONFLICTING
}
