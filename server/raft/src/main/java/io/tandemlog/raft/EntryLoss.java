package io.tandemlog.raft;

/** What a member knows about entries that it has lost, and that a candidate may lack. */
public enum EntryLoss {
  /** It knows of none. That is certain only if it has proof. */
  NONE,
  /** It has neither a log nor a vote floor. If it is a voter, it may have held any entry. */
  EMPTY_LOG,
  /** Another node has seen a later state of its disk, so it may have held any entry. */
  OLD_DISK,
  /** The same, but its own machine, which has not rebooted since, remembers the later state. */
  LOST_WRITES,

  /** Its disk is old, and its log makes it the only voter of a group that has other replicas. */
  OLD_CONFIGURATION,
  /**
   * Its start has skipped damage, or discarded a sealed tail, after its last entry. Either may hide
   * entries of any group.
   */
  SKIPPED_DAMAGE,
  /**
   * Damage has taken entries beyond the candidate's log, or every record of where its log ended.
   */
  DAMAGE;

  public boolean isDiskOld() {
    return this == OLD_DISK || this == LOST_WRITES;
  }
}
