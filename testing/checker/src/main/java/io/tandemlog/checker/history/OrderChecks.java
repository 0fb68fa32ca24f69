package io.tandemlog.checker.history;

import io.tandemlog.checker.history.Violation.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks P3. */
final class OrderChecks {
  private final Model model;

  OrderChecks(Model model) {
    this.model = model;
  }

  void checkAll() {
    for (StreamModel stream : model.streams.values()) {
      checkStreamOrder(stream);
      checkRealTimeOrder(stream);
    }
    model.commits.values().forEach(this::checkAppendOrder);
    checkClientOrder();
  }

  private void checkStreamOrder(StreamModel stream) {
    Commit previous = null;
    for (Commit commit : stream.commitsByOffset.values()) {
      if (previous != null && previous.isAfter(commit)) {
        model.report(Kind.UNSORTED_STREAM, "%s has %s before %s", stream.name, previous, commit);
      }
      previous = commit;
    }
  }

  /** A transaction's records on one stream are adjacent, in the order of its appends. */
  private void checkAppendOrder(Commit commit) {
    Map<String, Long> lastOffsets = new HashMap<>();
    for (int i = 0; i < commit.offsets.length; i++) {
      long offset = commit.offsets[i];
      Long lastOffset = lastOffsets.put(commit.content.appends().get(i).stream(), offset);
      if (lastOffset != null && lastOffset >= 0 && offset >= 0 && offset != lastOffset + 1) {
        model.report(Kind.UNSORTED_STREAM, "the records of %s are not adjacent", commit);
      }
    }
  }

  private void checkRealTimeOrder(StreamModel stream) {
    Commit lastSubmitted = null;
    for (Commit commit : stream.commits) {
      if (lastSubmitted != null
          && commit.acknowledgedTime < lastSubmitted.getFirstSubmitTime()
          && commit.isAfter(lastSubmitted)) {
        model.report(
            Kind.REAL_TIME_ORDER,
            "%s was acknowledged before %s was submitted, but sorts after it",
            commit,
            lastSubmitted);
      }
      if (lastSubmitted == null
          || commit.getFirstSubmitTime() > lastSubmitted.getFirstSubmitTime()) {
        lastSubmitted = commit;
      }
    }
  }

  /**
   * Replays each client's observations and submissions. Of a transaction's repeated submissions,
   * any may be the one that committed: so it follows what preceded the first, and precedes what
   * follows {@link #findPositionSubmission}.
   */
  private void checkClientOrder() {
    TreeMap<Long, Runnable> steps = new TreeMap<>();
    Map<Long, Commit> highestSeen = new HashMap<>();
    Map<ClientSender, Commit> highestSent = new HashMap<>();
    for (History.Observation observation : model.history.observations) {
      Commit commit = model.commits.get(observation.record().contentId());
      if (commit != null) {
        steps.put(
            observation.time(),
            () -> highestSeen.merge(observation.readerClientId(), commit, OrderChecks::pickLater));
      }
    }
    for (Commit commit : model.commits.values()) {
      for (Submission submission : commit.submissions) {
        if (submission.outcome instanceof Outcome.Committed) {
          steps.put(
              submission.endTime,
              () -> highestSeen.merge(submission.clientId, commit, OrderChecks::pickLater));
        }
      }
      List<Submission> own = commit.getOwnSubmissions();
      Submission position = own.isEmpty() ? null : findPositionSubmission(own);
      for (Submission submission : own) {
        ClientSender sender = new ClientSender(submission.clientId, commit.content.sender());
        steps.put(
            submission.startTime,
            () -> {
              if (submission.equals(own.getFirst())) {
                checkFollows(Kind.CAUSAL_ORDER, highestSeen.get(submission.clientId), commit);
                if (commit.content.isOrdered()) {
                  checkFollows(Kind.SENDER_ORDER, highestSent.get(sender), commit);
                }
              }
              if (submission.equals(position) && commit.content.isOrdered()) {
                highestSent.merge(sender, commit, OrderChecks::pickLater);
              }
            });
      }
    }
    steps.values().forEach(Runnable::run);
  }

  /**
   * Returns the latest of one client's {@code submissions} that can have given their content a new
   * position in its sender's order. An object keeps its position until a final error or a discard.
   */
  private Submission findPositionSubmission(List<Submission> submissions) {
    Submission last = submissions.getLast();
    Submission position = last;
    for (Submission earlier : submissions.reversed().subList(1, submissions.size())) {
      if (earlier.hasFinalError
          || hasFinalErrorBetween(submissions, earlier, last)
          || hasDiscardBetween(earlier, last)) {
        break;
      }
      position = earlier.isAccepted ? earlier : position;
    }
    return submissions.stream()
            .allMatch(other -> Objects.equals(other.transaction, last.transaction))
        ? position
        : last;
  }

  /** Calls of one object share its transaction, whose final error only a waiting call reports. */
  private static boolean hasFinalErrorBetween(
      List<Submission> submissions, Submission first, Submission second) {
    return submissions.stream()
        .anyMatch(
            each ->
                each.hasFinalError
                    && each.endTime > first.startTime
                    && each.endTime < second.startTime);
  }

  private boolean hasDiscardBetween(Submission first, Submission second) {
    return model.history.discards.stream()
        .anyMatch(
            discard ->
                discard.clientId() == first.clientId
                    && discard.sender().equals(first.content.sender())
                    && discard.time() > first.startTime
                    && discard.time() < second.startTime);
  }

  private void checkFollows(Kind kind, @Nullable Commit earlier, Commit later) {
    if (earlier != null && earlier.isAfter(later)) {
      model.report(kind, "%s must follow %s, but sorts before it", later, earlier);
    }
  }

  private static Commit pickLater(Commit first, Commit second) {
    return second.isAfter(first) ? second : first;
  }

  private record ClientSender(long clientId, String sender) {}
}
