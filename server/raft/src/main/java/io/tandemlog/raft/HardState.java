package io.tandemlog.raft;

import java.util.Collections;
import java.util.List;

/**
 * What a member must remember besides its log.
 *
 * @param votedFor the member that got this member's vote in {@code term}, or 0
 * @param voteFloor the last entry of a log that this member discarded. It may have acknowledged
 *     that entry, so it votes for no candidate with an older log, itself included.
 */
public record HardState(long term, int votedFor, EntryId voteFloor) {
  public static final HardState INITIAL = new HardState(0, 0, EntryId.NONE);

  /**
   * Returns the highest entry that the member may have acknowledged, even if it now lacks it.
   *
   * @param requiredEntry the last entry of its log before damage shortened it
   */
  public EntryId getLastKnownEntry(RaftLog log, EntryId requiredEntry) {
    return Collections.max(List.of(log.getLastEntry(), requiredEntry, voteFloor));
  }

  /** Returns the state to persist before a log that ends at {@code lastEntry} is discarded. */
  public HardState withDiscardedLog(EntryId lastEntry) {
    return lastEntry.compareTo(voteFloor) > 0 ? new HardState(term, votedFor, lastEntry) : this;
  }
}
