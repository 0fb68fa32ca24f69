package io.tandemlog.checker.digest;

import java.util.List;

/**
 * Checks a second read of a stream, and compares it with the range that each earlier follow
 * received. This covers follows that started late or stopped early. Not thread-safe.
 */
public final class RereadCheck {
  private final FollowCheck reread;
  private final List<FollowCheck> follows;
  private final long[] rangeSums;

  /**
   * Creates the check of a read that starts at {@code firstOffset}.
   *
   * @param follows the earlier follows of {@code stream}, which receive no further record
   */
  public RereadCheck(
      int stream,
      long firstOffset,
      List<FollowCheck> follows,
      Payloads payloads,
      Violations violations) {
    this.reread = new FollowCheck(stream, payloads, violations);
    this.follows = follows;
    this.rangeSums = new long[follows.size()];
    reread.checkOpened(firstOffset, firstOffset, firstOffset);
  }

  public void checkRecord(DeliveredRecord record) {
    reread.checkRecord(record);
    long offset = record.offset();
    for (int i = 0; i < rangeSums.length; i++) {
      FollowCheck follow = follows.get(i);
      if (offset >= follow.getStartOffset() && offset < follow.getNextOffset()) {
        rangeSums[i] += reread.getLastHash();
        if (offset == follow.getNextOffset() - 1) {
          compareRange(follow, rangeSums[i]);
        }
      }
    }
  }

  private void compareRange(FollowCheck follow, long rangeSum) {
    // If retention removed the start of the range, only its last record can be compared.
    boolean isEqual =
        follow.getStartOffset() >= reread.getStartOffset()
            ? follow.getHashSum() == rangeSum
            : follow.getLastHash() == reread.getLastHash();
    if (!isEqual) {
      reread.addViolation(
          Violations.Kind.MISMATCH,
          follow.getNextOffset() - 1,
          "a follow from offset " + follow.getStartOffset() + " to here differs from the re-read");
    }
  }

  /** Returns the re-read as a follow of its own. */
  public FollowCheck getFollowCheck() {
    return reread;
  }
}
