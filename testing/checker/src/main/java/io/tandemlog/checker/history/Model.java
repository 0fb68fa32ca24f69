package io.tandemlog.checker.history;

import static java.util.Objects.requireNonNull;

import io.tandemlog.checker.history.Violation.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The streams and commits that a history implies. Building it finds the contradictions between
 * observations: lost, corrupted, duplicated and half-visible records.
 */
final class Model {
  final History history;
  final Map<String, StreamModel> streams = new TreeMap<>();
  final Map<Integer, Commit> commits = new TreeMap<>();
  final List<Content> undeterminedContents = new ArrayList<>();
  final List<Violation> violations = new ArrayList<>();
  private final Map<Integer, List<Submission>> submissionsByContent = new TreeMap<>();

  Model(History history, List<SeenState> finalStates) {
    this.history = history;
    for (SeenState state : finalStates) {
      streams.put(state.stream(), new StreamModel(state, history.retentionStartTime));
    }
    for (Submission submission : history.submissions) {
      submissionsByContent
          .computeIfAbsent(submission.content.id(), _ -> new ArrayList<>())
          .add(submission);
    }
    history.observations.forEach(this::addObservation);
    history.submissions.forEach(this::addResult);
    history.truncations.forEach(entry -> getStream(entry.stream()).truncations.add(entry));
    history.requests.forEach(this::addStates);
    commits.values().forEach(this::addToStreams);
    for (StreamModel stream : streams.values()) {
      stream.commits.sort(Model::compareCommits);
    }
    submissionsByContent.values().forEach(this::addIfUndetermined);
  }

  StreamModel getStream(String name) {
    return requireNonNull(streams.get(name), () -> "finalStates lacks stream " + name);
  }

  /** A retry may report what became of the client's earlier call, so it counts from that call. */
  long findFirstStartTime(Submission submission) {
    return requireNonNull(submissionsByContent.get(submission.content.id())).stream()
        .filter(other -> other.clientId == submission.clientId)
        .findFirst()
        .orElseThrow()
        .startTime;
  }

  @SuppressWarnings("AnnotateFormatMethod")
  void report(Kind kind, String format, Object... arguments) {
    violations.add(new Violation(kind, format.formatted(arguments)));
  }

  private static int compareCommits(Commit first, Commit second) {
    if (first.timestamp != second.timestamp) {
      return Long.compare(first.timestamp, second.timestamp);
    }
    return first.isAfter(second) ? 1 : second.isAfter(first) ? -1 : 0;
  }

  private void addObservation(History.Observation observation) {
    SeenRecord record = observation.record();
    List<Submission> submissions = submissionsByContent.get(record.contentId());
    if (submissions == null || !isIntact(record, submissions.getFirst().content)) {
      report(Kind.CORRUPTED, "%s matches nothing that was submitted", record);
      return;
    }
    Commit commit =
        commits.computeIfAbsent(
            record.contentId(), _ -> new Commit(submissions, record.timestamp()));
    SeenRecord earlier = commit.seenRecord;
    if (earlier != null
        && (earlier.clientId() != record.clientId() || earlier.sequence() != record.sequence())) {
      report(Kind.DUPLICATED, "%s has the content of %s", record, commit);
      return;
    }
    commit.seenRecord = record;
    commit.knownTime = Math.min(commit.knownTime, observation.time());
    if (commit.timestamp != record.timestamp()) {
      report(Kind.TIMESTAMP_MISMATCH, "%s belongs to %s", record, commit);
    }
    if (!assignOffset(commit, record.appendIndex(), record.offset())) {
      report(Kind.DUPLICATED, "%s was also seen at another offset: %s", record, commit);
    }
  }

  private static boolean isIntact(SeenRecord record, Content content) {
    if (record.appendIndex() < 0 || record.appendIndex() >= content.appends().size()) {
      return false;
    }
    Content.Append append = content.appends().get(record.appendIndex());
    return append.stream().equals(record.stream())
        && content.sender().equals(record.sender())
        && append.dataLength() == record.dataLength()
        && (record.dataHash() == null || record.dataHash() == append.dataHash());
  }

  private void addResult(Submission submission) {
    if (!(submission.outcome instanceof Outcome.Committed result)) {
      return;
    }
    Commit commit =
        commits.computeIfAbsent(
            submission.content.id(),
            id -> new Commit(requireNonNull(submissionsByContent.get(id)), result.timestamp()));
    commit.knownTime = Math.min(commit.knownTime, submission.endTime);
    commit.acknowledgedTime = Math.min(commit.acknowledgedTime, submission.endTime);
    if (commit.timestamp != result.timestamp()) {
      report(Kind.TIMESTAMP_MISMATCH, "%s contradicts %s", submission, commit);
    }
    boolean areOffsetsEqual = result.offsets().size() == commit.offsets.length;
    for (int i = 0; areOffsetsEqual && i < commit.offsets.length; i++) {
      areOffsetsEqual = assignOffset(commit, i, result.offsets().get(i));
    }
    if (!areOffsetsEqual) {
      report(Kind.LOST, "the offsets of %s contradict %s", submission, commit);
    }
  }

  /** Returns false if the append is already known to have another offset. */
  private boolean assignOffset(Commit commit, int appendIndex, long offset) {
    if (commit.offsets[appendIndex] != Commit.UNKNOWN_OFFSET) {
      return commit.offsets[appendIndex] == offset;
    }
    commit.offsets[appendIndex] = offset;
    StreamModel stream = getStream(commit.content.appends().get(appendIndex).stream());
    Commit owner = stream.commitsByOffset.putIfAbsent(offset, commit);
    if (owner != null) {
      report(Kind.LOST, "offset %d of %s holds both %s and %s", offset, stream.name, owner, commit);
    } else if (offset >= stream.finalState.nextOffset()) {
      report(Kind.LOST, "offset %d of %s is missing from %s", offset, commit, stream.finalState);
    }
    return true;
  }

  private void addStates(Request request) {
    for (SeenState state : request.states) {
      StreamModel stream = getStream(state.stream());
      stream.seenStates.add(new StreamModel.TimedState(request.endTime, state));
      for (Commit commit : stream.commitsByOffset.headMap(state.nextOffset()).values()) {
        commit.knownTime = Math.min(commit.knownTime, request.endTime);
      }
    }
  }

  private void addToStreams(Commit commit) {
    commit.content.getStreams().forEach(name -> getStream(name).commits.add(commit));
    for (int i = 0; i < commit.offsets.length; i++) {
      StreamModel stream = getStream(commit.content.appends().get(i).stream());
      if (commit.offsets[i] == Commit.UNKNOWN_OFFSET && !stream.hasUnseenOffsetFor(commit)) {
        report(Kind.HALF_VISIBLE, "%s is missing from %s", commit, stream.name);
      }
    }
  }

  private void addIfUndetermined(List<Submission> submissions) {
    Content content = submissions.getFirst().content;
    if (!commits.containsKey(content.id())
        && !submissions.stream().allMatch(Submission::isFailed)
        && content.appends().stream()
            .allMatch(append -> getStream(append.stream()).hasUnseenOffsets())) {
      undeterminedContents.add(content);
      content.getStreams().forEach(name -> getStream(name).undeterminedContents.add(content));
    }
  }
}
