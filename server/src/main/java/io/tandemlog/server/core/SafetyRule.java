package io.tandemlog.server.core;

/**
 * The rules that the simulator can remove, one at a time, to show that its checks detect the
 * resulting violation. A rule is removed by the system property {@code tandem.unsafe.removedRule},
 * which is read once. Never set it outside the simulator: every removal loses or corrupts data. See
 * {@code journal/simulator.md}.
 */
public enum SafetyRule {
  DECIDE_ADVANCES_CLOCK,
  PUBLISH_WAITS_FOR_LOWER_PROPOSALS,
  ACKNOWLEDGE_AFTER_ALL_PUBLISHED,
  REPORT_ONLY_LOGGED_ABORT,
  SUCCESSOR_ABOVE_PREDECESSOR,
  RELEASE_ONLY_WAITING_SUCCESSOR,
  FORGET_ONLY_SETTLED,
  NEVER_LOG_OBSOLETE_ID,
  DUPLICATE_ONLY_AFTER_SETTLE,
  EXPECTED_OFFSET_RESERVES_STREAM,
  SYNC_BEFORE_ACKNOWLEDGE,
  EMPTY_DISK_IS_NEW_MEMBER;

  private final boolean isRemoved = name().equals(System.getProperty("tandem.unsafe.removedRule"));

  public boolean isRemoved() {
    return isRemoved;
  }
}
