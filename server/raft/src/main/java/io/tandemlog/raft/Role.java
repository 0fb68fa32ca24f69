package io.tandemlog.raft;

/** A member's role in its current term. A learner is a follower that is not a voter. */
public enum Role {
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
