package io.tandemlog.server.kernel;

/**
 * Numbers a group's histories. A recovery with data loss raises the <em>recovery number</em>, which
 * is the upper half of the Raft term. So it outranks every leader of the lost history, and every
 * node learns it with the route. See {@code journal/decisions/recovery.md}.
 */
public final class RecoveryNumbers {
  private RecoveryNumbers() {}

  public static int getNumber(long term) {
    return (int) (term >>> Integer.SIZE);
  }

  public static long getFirstTerm(int recoveryNumber) {
    return (long) recoveryNumber << Integer.SIZE;
  }
}
