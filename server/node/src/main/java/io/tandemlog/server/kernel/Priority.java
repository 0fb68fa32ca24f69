package io.tandemlog.server.kernel;

/** The classes of a node's work, from the highest priority to the lowest. */
public enum Priority {
  /** The control plane's state: metadata, the incarnation and the disk's identity. */
  CONTROL,
  /** Whatever a commit waits for: lookups, entries to apply, and catch-up that a quorum needs. */
  COMMIT,
  /** Reads at a stream's tail, and fetches of follows that would otherwise never reach it. */
  DELIVERY,
  /** Replays, listings, and catch-up and snapshots of replicas that no quorum needs. */
  CATCH_UP,
  /** Work that no client waits for: retention and the verification of stored data. */
  MAINTENANCE
}
