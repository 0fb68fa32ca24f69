package io.tandemlog.raft;

/**
 * The upper half of a term is its recovery number, which rises when committed entries may be lost.
 */
public final class Terms {
  private Terms() {}

  public static int getRecoveryNumber(long term) {
    return (int) (term >>> Integer.SIZE);
  }

  /** Returns whether a leader of {@code term} may lack committed entries of {@code entryTerm}. */
  public static boolean isInLaterHistory(long term, long entryTerm) {
    return getRecoveryNumber(term) > getRecoveryNumber(entryTerm);
  }
}
