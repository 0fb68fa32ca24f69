package io.tandemlog.server.kernel;

import io.tandemlog.protocol.Names;

/**
 * What part of a stream's name decides its partition. A cluster's rule never changes once it is
 * decided. See {@code journal/decisions/placement-keys.md}.
 */
public enum HashRule {
  /**
   * The cluster is from a release without placement keys, and may store names that have one.
   * Gateways and leaders refuse those names.
   */
  UNDECIDED,

  /** The placement key, or the whole name if it has none. */
  PLACEMENT_KEY,

  /** The whole name, because an earlier release has placed names with a key that way. */
  WHOLE_NAME;

  public int getRoutingHash(byte[] streamName) {
    return Names.getRoutingHash(
        this == WHOLE_NAME ? Names.hashName(streamName) : Names.hashPlacement(streamName));
  }
}
