package io.tandemlog.server.replication.log;

import io.tandemlog.server.replication.state.SnapshotHeader;

/**
 * The first byte of a record in the shared log. In a group's record, the group id follows as a
 * varint.
 */
public final class RecordType {
  /** A state machine's entry. See {@link EntryRecord} for the layout of all types of entry. */
  public static final int COMMAND = 1;

  public static final int NO_OP = 2;
  public static final int CONFIGURATION = 3;

  /** A hard state. */
  public static final int VOTE = 4;

  /** A hard state; the replica is empty from here on. */
  public static final int RESET = 5;

  /** A hard state; the replica does not exist from here on. */
  public static final int REMOVAL = 6;

  /** The log data of a part of a snapshot. Recovery skips it: only the store refers to it. */
  public static final int SNAPSHOT_DATA = 7;

  /** An import position and a {@link SnapshotHeader}; the staged snapshot replaces the replica. */
  public static final int SNAPSHOT = 8;

  /** Like {@link #SNAPSHOT_DATA}, but its sender has put placeholders for damaged records in it. */
  public static final int DAMAGED_SNAPSHOT_DATA = 9;

  /** An entry whose operations are an {@link AgeMark}. */
  public static final int AGE_MARK = 16;

  /** Records of streams that were moved or repaired. Only the index refers to them. */
  public static final int RECORD_COPY = 128;

  /** Has no content, and only advances the log's position. */
  public static final int FILLER = 129;

  private RecordType() {}

  /** Also returns true for an unknown type, which the replay of a group then refuses. */
  public static boolean hasGroup(int type) {
    return type != RECORD_COPY && type != FILLER;
  }

  public static boolean isEntry(int type) {
    return (type >= COMMAND && type <= CONFIGURATION) || type == AGE_MARK;
  }
}
