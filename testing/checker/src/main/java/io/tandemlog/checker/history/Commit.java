package io.tandemlog.checker.history;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction that is known to have committed, assembled from results and records. */
final class Commit {
  static final long UNKNOWN_OFFSET = -1;

  final Content content;
  final List<Submission> submissions;
  final long timestamp;

  /** The offset of each append. */
  final long[] offsets;

  /** One of its records, which gives its id; null if it was only acknowledged. */
  @Nullable SeenRecord seenRecord;

  /** When any client first learned of it, by a result, a record or a stream's next offset. */
  long knownTime = History.NEVER;

  long acknowledgedTime = History.NEVER;

  Commit(List<Submission> submissions, long timestamp) {
    this.submissions = submissions;
    this.timestamp = timestamp;
    content = submissions.getFirst().content;
    offsets = new long[content.appends().size()];
    Arrays.fill(offsets, UNKNOWN_OFFSET);
  }

  long getFirstSubmitTime() {
    return submissions.getFirst().startTime;
  }

  /** Returns whether it certainly sorts after {@code other} by (timestamp, transaction id). */
  boolean isAfter(Commit other) {
    if (timestamp != other.timestamp || seenRecord == null || other.seenRecord == null) {
      return timestamp > other.timestamp;
    }
    return seenRecord.clientId() != other.seenRecord.clientId()
        ? seenRecord.clientId() > other.seenRecord.clientId()
        : seenRecord.sequence() > other.seenRecord.sequence();
  }

  /** Returns the submissions of the client whose id it has; empty if that client is not known. */
  List<Submission> getOwnSubmissions() {
    for (Submission submission : submissions) {
      if (seenRecord != null
          ? submission.clientId == seenRecord.clientId()
          : submission.outcome instanceof Outcome.Committed result && !result.isDuplicate()) {
        return submissions.stream().filter(other -> other.clientId == submission.clientId).toList();
      }
    }
    return List.of();
  }

  @Override
  public String toString() {
    String id =
        seenRecord == null ? "?" : "%x-%d".formatted(seenRecord.clientId(), seenRecord.sequence());
    return "transaction %s (content %d, sender %s, timestamp %d, streams %s, offsets %s)"
        .formatted(
            id,
            content.id(),
            content.sender(),
            timestamp,
            content.getStreams(),
            Arrays.toString(offsets));
  }
}
