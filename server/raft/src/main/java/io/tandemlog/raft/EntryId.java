package io.tandemlog.raft;

/** Identifies a log entry. A greater id is more up to date in the sense of an election. */
public record EntryId(long term, long index) implements Comparable<EntryId> {
  /** The id that precedes the first entry. */
  public static final EntryId NONE = new EntryId(0, 0);

  /** The id of every group's first entry, which holds its initial configuration. */
  static final EntryId FIRST = new EntryId(1, 1);

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
