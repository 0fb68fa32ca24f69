package io.tandemlog.server.kernel;

/**
 * An inclusive range of versions of the messages between nodes. Each format level of a cluster
 * stands for one version. See {@code docs/internals/formats.md}.
 */
public record MessageVersions(int min, int max) {
  /** The version of format level 1. No release with a range had an earlier one. */
  public static final int FIRST_VERSION = 10;

  /** The versions that this build implements. */
  public static final MessageVersions BUILD = new MessageVersions(10, 11);

  public int getMaxFormatLevel() {
    return max - FIRST_VERSION + 1;
  }

  /** Returns this range without the versions that a cluster at {@code formatLevel} has left. */
  public MessageVersions restrictToFormatLevel(int formatLevel) {
    return new MessageVersions(Math.max(min, FIRST_VERSION + formatLevel - 1), max);
  }

  public boolean overlaps(MessageVersions other) {
    return Math.max(min, other.min) <= Math.min(max, other.max);
  }
}
