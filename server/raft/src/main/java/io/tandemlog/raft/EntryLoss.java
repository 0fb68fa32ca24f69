package io.tandemlog.raft;

/** What a member knows about entries that it has lost, and that a candidate may lack. */
public enum EntryLoss {
  /** It knows of none. That is certain only if it has proof. */
  NONE,
  /** It has neither a log nor a vote floor. If it is a voter, it may have held any entry. */
  EMPTY_LOG,
  /**
   * Damage has taken entries beyond the candidate's log, or every record of where its log ended.
   */
  DAMAGE
}
