package io.tandemlog.server.replication.api;

import io.tandemlog.raft.EntryId;

/**
 * The state from which a halted replica can restart its group.
 *
 * @param lastEntry the last entry that the restart keeps
 * @param timestamp the restart keeps every commit at or below it
 */
public record RestartPoint(EntryId lastEntry, long timestamp) {
  public static final RestartPoint NONE = new RestartPoint(EntryId.NONE, 0);
}
