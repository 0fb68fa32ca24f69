package io.tandemlog.checker.history;

import static java.util.Objects.requireNonNull;

import io.tandemlog.checker.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Checks that results and errors are true, and that keys, conditions and deletes took effect. */
final class OutcomeChecks {
  private final Model model;
  private final Map<ScopedKey, List<Commit>> commitsByKey = new LinkedHashMap<>();

  OutcomeChecks(Model model) {
    this.model = model;
    for (Commit commit : model.commits.values()) {
      if (commit.content.key() != null) {
        commitsByKey
            .computeIfAbsent(new ScopedKey(commit.content), _ -> new ArrayList<>())
            .add(commit);
      }
    }
  }

  void checkAll() {
    model.commits.values().forEach(this::checkCommit);
    model.streams.values().forEach(this::checkCursors);
    commitsByKey.values().forEach(this::checkKey);
    model.history.submissions.forEach(this::checkSubmission);
  }

  private void checkCommit(Commit commit) {
    List<Submission> candidates =
        commit.seenRecord == null ? commit.submissions : commit.getOwnSubmissions();
    if (candidates.stream().allMatch(Submission::isFailed)) {
      model.report(Kind.FAILED_BUT_VISIBLE, "%s is visible after %s", commit, candidates);
    }
    for (Submission submission : commit.submissions) {
      if (submission.outcome instanceof Outcome.Committed result
          && (result.isDuplicate()
              ? commit.submissions.size() == 1
              : !commit.getOwnSubmissions().contains(submission))) {
        model.report(
            Kind.WRONG_KEY_RESULT, "%s has the wrong duplicate mark: %s", submission, commit);
      }
    }
    for (int i = 0; i < commit.offsets.length; i++) {
      Content.Append append = commit.content.appends().get(i);
      Long expectedOffset = append.expectedOffset();
      if (expectedOffset != null
          && commit.offsets[i] != Commit.UNKNOWN_OFFSET
          && commit.offsets[i] != expectedOffset) {
        model.report(Kind.CONDITION_IGNORED, "%s has %s", commit, append);
      }
      if (model.getStream(append.stream()).isCertainlyDeleted(commit.getFirstSubmitTime())) {
        model.report(
            Kind.APPEND_AFTER_DELETE, "%s follows the delete of %s", commit, append.stream());
      }
    }
  }

  /** Replays the stream's cursor operations in commit order. */
  private void checkCursors(StreamModel stream) {
    Map<String, Set<Long>> possibleValues = new HashMap<>();
    Map<String, Commit> lastSetters = new HashMap<>();
    for (Commit commit : stream.commits) {
      for (Content.CursorOperation cursor : commit.content.cursors()) {
        if (!cursor.stream().equals(stream.name)) {
          continue;
        }
        Set<Long> values =
            possibleValues.computeIfAbsent(cursor.name(), _ -> new TreeSet<>(List.of(0L)));
        Long expectedValue = cursor.expectedValue();
        if (expectedValue != null && values.contains(expectedValue)) {
          values.retainAll(List.of(expectedValue));
        } else if (expectedValue != null
            && !stream.getUndeterminedValues(cursor.name()).contains(expectedValue)) {
          model.report(
              Kind.CONDITION_IGNORED, "%s has %s, but the value was %s", commit, cursor, values);
        }
        if (cursor.newValue() != null) {
          // A commit without records has no known id, so its order at an equal timestamp is open.
          Commit previous = lastSetters.put(cursor.name(), commit);
          if (previous == null || expectedValue != null || commit.isAfter(previous)) {
            values.clear();
          }
          values.add(cursor.newValue());
        }
      }
    }
  }

  /** Two commits with one key are a key window apart, by their timestamps and in elapsed time. */
  private void checkKey(List<Commit> commits) {
    History history = model.history;
    commits.sort(Comparator.comparingLong(commit -> commit.timestamp));
    for (int i = 1; i < commits.size(); i++) {
      Commit first = commits.get(i - 1);
      Commit second = commits.get(i);
      if (second.timestamp - first.timestamp < history.keyWindowTimestampMicros
          || history.getElapsedMicros(first.getFirstSubmitTime(), second.knownTime)
              < history.keyWindowMicros) {
        model.report(Kind.DUPLICATED, "%s and %s have one key", first, second);
      }
    }
  }

  private void checkSubmission(Submission submission) {
    switch (submission.outcome) {
      case Outcome.Committed result -> checkMinority(submission, result);
      case Outcome.KeyMismatch mismatch -> checkKeyMismatch(submission, mismatch);
      case Outcome.ConditionFailed failure -> {
        checkNoOriginal(submission);
        if (!isConditionFailurePossible(submission, failure)) {
          model.report(Kind.FALSE_ERROR, "the stream never had the value in %s", submission);
        }
      }
      case Outcome.StreamDeleted deleted -> {
        checkNoOriginal(submission);
        if (!model.getStream(deleted.stream()).isPossiblyDeleted(submission.endTime)) {
          model.report(Kind.FALSE_ERROR, "nothing deleted the stream in %s", submission);
        }
      }
      case Outcome.Refused _, Outcome.Unknown _ -> {}
    }
  }

  private void checkMinority(Submission submission, Outcome.Committed result) {
    for (History.MinorityPeriod period : model.history.minorityPeriods) {
      Commit commit = requireNonNull(model.commits.get(submission.content.id()));
      if (period.clientId() == submission.clientId
          && !result.isDuplicate()
          && period.startTime() < commit.getFirstSubmitTime()
          && submission.endTime < period.endTime()) {
        model.report(Kind.MINORITY_ACKNOWLEDGED, "%s lies within %s", submission, period);
      }
    }
  }

  private void checkKeyMismatch(Submission submission, Outcome.KeyMismatch mismatch) {
    ScopedKey key = new ScopedKey(submission.content);
    for (Commit commit : commitsByKey.getOrDefault(key, List.of())) {
      if (commit.content.id() != submission.content.id()
          && commit.timestamp == mismatch.originalTimestamp()) {
        return;
      }
    }
    if (model.undeterminedContents.stream().map(ScopedKey::new).noneMatch(key::equals)) {
      model.report(Kind.WRONG_KEY_RESULT, "no other content has the result in %s", submission);
    }
  }

  /** A repeat must return the original's result, and not fail on the state that it left. */
  private void checkNoOriginal(Submission submission) {
    Commit original = model.commits.get(submission.content.id());
    if (original != null && original.knownTime < model.findFirstStartTime(submission)) {
      model.report(Kind.WRONG_KEY_RESULT, "%s is a repeat of %s", submission, original);
    }
  }

  private boolean isConditionFailurePossible(
      Submission submission, Outcome.ConditionFailed failure) {
    StreamModel stream = model.getStream(failure.stream());
    Long actualValue = failure.actualValue();
    String cursorName = failure.cursorName();
    long startTime = model.findFirstStartTime(submission);
    if (cursorName == null) {
      return actualValue >= stream.getAcknowledgedOffset(startTime)
          && actualValue <= stream.getMaxNextOffset(submission.endTime)
          && submission.content.appends().stream()
              .filter(append -> append.stream().equals(stream.name))
              .anyMatch(append -> isUnmet(append.expectedOffset(), actualValue));
    }
    return stream
            .getCursorValues(
                cursorName, commit -> commit.acknowledgedTime < startTime, submission.endTime)
            .contains(actualValue)
        && submission.content.cursors().stream()
            .filter(
                cursor -> cursor.stream().equals(stream.name) && cursor.name().equals(cursorName))
            .anyMatch(cursor -> isUnmet(cursor.expectedValue(), actualValue));
  }

  private static boolean isUnmet(@Nullable Long expectedValue, long actualValue) {
    return expectedValue != null && expectedValue != actualValue;
  }

  private record ScopedKey(String sender, @Nullable String key) {
    ScopedKey(Content content) {
      this(content.sender(), content.key());
    }
  }
}
