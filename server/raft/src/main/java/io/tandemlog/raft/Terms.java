package io.tandemlog.raft;

/**
 * The upper half of a term is its history epoch, which rises when committed entries may be lost.
 */
public final class Terms {
  private Terms() {}

  public static int getHistoryEpoch(long term) {
    return (int) (term >>> Integer.SIZE);
  }

  /** Returns whether a leader of {@code term} may lack committed entries of {@code entryTerm}. */
  public static boolean isInLaterHistory(long term, long entryTerm) {
    return getHistoryEpoch(term) > getHistoryEpoch(entryTerm);
  }
}
