package io.tandemlog.server.control.metadata;

/** What the controller has recorded about a member's disk. Its schema has the same names. */
public enum Presence {
  /** The node runs, or is expected to run again soon. */
  PRESENT,
  /** The node has been down for the rebuild delay. */
  LONG_DOWN,
  /** Another disk has started at the node's address. This one may only be unmounted. */
  DISPLACED
}
