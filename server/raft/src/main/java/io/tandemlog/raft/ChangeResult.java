package io.tandemlog.raft;

/** The answer to a request to change a group's members or its leader. */
public enum ChangeResult {
  /** The change has started. A change of leader may still undo it. */
  STARTED,
  /** The committed state is already as requested. */
  UNCHANGED,
  NOT_LEADER,
  /** Another change is in progress, the leader is new, or its log is full: retry later. */
  BUSY,
  /** The member is too far behind, or too few of the remaining voters are up: retry later. */
  NOT_CAUGHT_UP,
  /** The member does not have the required role, or it is the only voter. */
  INVALID
}
