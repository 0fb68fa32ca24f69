package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Whether a partition's leader has verified its log against the other partitions, and may serve.
 */
public enum TimelineStatus {
  /** Also the status of every replica that does not lead. */
  VERIFIED,

  /** Another partition has not answered. */
  UNVERIFIED,

  /** This partition depends on an entry that another one lacks, or the reverse. */
  CONFLICTING,
  /** An operator has restored the disks, and the leader of another partition has not answered. */
  RESTORED;

  /** In the order of their codes, in the log and on the wire. */
  private static final List<TimelineStatus> BY_CODE =
      List.of(UNVERIFIED, VERIFIED, CONFLICTING, RESTORED);

  /** Returns whether the partition may serve only once the leaders of all others have answered. */
  public boolean requiresAllLeaders() {
    return this == CONFLICTING || this == RESTORED;
  }

  public static TimelineStatus read(ByteBuf input) {
    return BY_CODE.get(input.readUnsignedByte());
  }

  public void write(ByteBuf output) {
    output.writeByte(BY_CODE.indexOf(this));
  }
}
