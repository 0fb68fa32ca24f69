package io.tandemlog.raft;

/**
 * Identifies a log up to and including one entry. An {@link EntryId} does so only while no member
 * is rolled back, because a leader that has forgotten its entries uses their ids again. See {@code
 * journal/decisions/log-forks.md}.
 *
 * @param hash 32 bits that cover the entry and all earlier ones, {@link #NO_HASH} or {@link
 *     #UNKNOWN_HASH}
 */
public record EntryDigest(long term, long index, long hash) {
  /** The hash of a group's first entry, and of the entries of data formats 4 and earlier. */
  public static final long NO_HASH = 0;

  /** Stands for a hash that is no longer in memory. It compares equal to any hash. */
  public static final long UNKNOWN_HASH = -1;

  /** The digest of an empty log. */
  public static final EntryDigest NONE = new EntryDigest(0, 0, NO_HASH);

  public boolean isHashKnown() {
    return hash != UNKNOWN_HASH;
  }
}
