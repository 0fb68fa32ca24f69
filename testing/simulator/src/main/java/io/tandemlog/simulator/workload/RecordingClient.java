package io.tandemlog.simulator.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tandemlog.checker.history.Content;
import io.tandemlog.checker.history.FollowLog;
import io.tandemlog.checker.history.History;
import io.tandemlog.checker.history.Outcome;
import io.tandemlog.checker.history.Request;
import io.tandemlog.checker.history.SeenRecord;
import io.tandemlog.checker.history.SeenState;
import io.tandemlog.checker.history.Start;
import io.tandemlog.checker.history.Submission;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Makes calls on one client, and records each with its result in the history. */
public final class RecordingClient {
  private static final String CURSOR_CONDITION_PREFIX = "cursor:";

  /** The errors that valid calls may get in a faulty cluster, besides the retryable ones. */
  private static final Set<ErrorCode> EXPECTED_ERRORS =
      EnumSet.of(
          ErrorCode.CONDITION_FAILED,
          ErrorCode.KEY_MISMATCH,
          ErrorCode.STREAM_DELETED,
          ErrorCode.STREAM_NOT_FOUND,
          ErrorCode.OFFSET_TRIMMED,
          ErrorCode.EXPIRED,
          ErrorCode.CLIENT_CLOSED);

  final TandemClient client;
  final boolean failsFast;
  final List<OpenFollow> follows = new ArrayList<>();
  private final Map<String, SenderBacklog> backlogs = new TreeMap<>();
  private boolean isClosed;
  private final SimulatedProcess process;
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final History history;
  private final ContentGenerator generator;
  private final Map<String, Long> counts;
  private final Map<Long, Object> pendingCalls = new TreeMap<>();
  private long nextCallNumber;

  /**
   * The history epochs of each content's partitions at any client's first commit of it, by
   * partition id.
   */
  private final Map<Content, Map<Integer, Integer>> initialEpochs;

  RecordingClient(
      SimulatedClient simulatedClient,
      boolean failsFast,
      SimulatedCluster cluster,
      History history,
      ContentGenerator generator,
      Map<String, Long> counts,
      Map<Content, Map<Integer, Integer>> initialEpochs) {
    this.failsFast = failsFast;
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    this.history = history;
    this.generator = generator;
    this.counts = counts;
    this.initialEpochs = initialEpochs;
    client = simulatedClient.client();
    process = simulatedClient.process();
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  public long getClientId() {
    return client.getClientId();
  }

  Collection<Object> getPendingCalls() {
    return pendingCalls.values();
  }

  void commit(
      Content content, Transaction transaction, Duration timeout, Consumer<Outcome> callback) {
    Submission submission = history.startCommit(getClientId(), content);
    initialEpochs.computeIfAbsent(content, this::getServedEpochs);
    Consumer<Outcome> finisher =
        outcome -> {
          submission.finish(outcome);
          noteOutcome(content, outcome);
          callback.accept(outcome);
        };
    CompletableFuture<CommitResult> future = client.commit(transaction, timeout);
    submission.setTransaction(transaction, transaction.isPending());
    SenderBacklog backlog = getBacklog(content.sender());
    if (transaction.isPending() && content.isOrdered()) {
      backlog.transactions.putIfAbsent(transaction, content);
    }
    track(
        content,
        future,
        result -> {
          backlog.transactions.remove(transaction);
          finisher.accept(toOutcome(result));
        },
        error -> {
          boolean hasFailedFast = failsFast && hasFailedFast(error) && !transaction.isPending();
          if (hasFailedFast) {
            counts.merge("client.failed_fast", 1L, Long::sum);
          }
          if (!error.isRetryable() || hasFailedFast) {
            backlog.transactions.remove(transaction);
            submission.markFinalError();
          } else if (error.getCondition().equals(TandemException.STOPPED_SENDER_CONDITION)) {
            counts.merge("client.stopped_sender", 1L, Long::sum);
          }
          finisher.accept(toOutcome(error));
        });
  }

  /** Only such an error passes a node's refusal on. A drop's error has the client's message. */
  private static boolean hasFailedFast(TandemException error) {
    return error.getCondition().equals(ErrorDetail.OUTAGE_CONDITION)
        || (error.getCode() == ErrorCode.QUOTA_EXCEEDED && error.getMessage().startsWith("prefix "))
        || (error.getCode() == ErrorCode.DISK_FULL && error.getMessage().startsWith("partition "));
  }

  SenderBacklog getBacklog(String sender) {
    return backlogs.computeIfAbsent(sender, _ -> new SenderBacklog());
  }

  void discardFailed(String sender) {
    trace(() -> "discards the dropped transactions of " + sender);
    history.addDiscard(getClientId(), sender);
    client.discardFailed(sender);
    getBacklog(sender).transactions.keySet().removeIf(transaction -> !transaction.isPending());
  }

  /** {@code repeatCount} further copies of the first name can move the others to a second page. */
  void stat(List<String> streams, int repeatCount) {
    List<String> names = new ArrayList<>(Collections.nCopies(repeatCount, streams.getFirst()));
    names.addAll(streams);
    Request request = history.startRequest(getClientId());
    track(
        "stat " + streams,
        client.stat(names),
        states -> request.finish(toSeenStates(streams, states.subList(repeatCount, names.size()))),
        _ -> {});
  }

  /**
   * Lists the first {@code pageCount} pages of {@code prefix}, with {@code pauseNanos} between
   * them.
   */
  void listStreams(String prefix, int pageSize, int pageCount, long pauseNanos) {
    var listing =
        new Listing(
            history.startRequest(getClientId()),
            prefix,
            pageSize,
            pageCount,
            pauseNanos,
            new ArrayList<>(),
            countHistoryChanges());
    listPage(listing, "", ListingSnapshot.NEW);
  }

  private record Listing(
      Request request,
      String prefix,
      int pageSize,
      int pageCount,
      long pauseNanos,
      List<SeenState> states,
      long initialHistoryCount) {}

  private record PageCall(Listing listing, String after, ListingSnapshot snapshot) {
    @Override
    public String toString() {
      return "list %d streams after \"%s\" at %s".formatted(listing.pageSize, after, snapshot);
    }
  }

  private void listPage(Listing listing, String after, ListingSnapshot snapshot) {
    List<SeenState> states = listing.states;
    track(
        new PageCall(listing, after, snapshot),
        client.listPage(listing.prefix, after, listing.pageSize, snapshot),
        page -> {
          for (StreamSummary stream : page.streams()) {
            states.add(
                new SeenState(
                    stream.name(), stream.firstOffset(), stream.nextOffset(), false, Map.of()));
          }
          boolean isComplete = page.streams().size() < listing.pageSize;
          if (isComplete || states.size() == listing.pageSize * listing.pageCount) {
            listing.request.finishListing(page.snapshot().timestamp(), isComplete, states);
          } else {
            scheduler.schedule(
                listing.pauseNanos,
                () -> listPage(listing, states.getLast().stream(), page.snapshot()));
          }
        },
        _ -> {});
  }

  Request read(List<String> streams, Start start, long limit, Consumer<List<SeenState>> callback) {
    Request request = history.startRequest(getClientId());
    track(
        "read " + streams + " from " + start,
        client.read(
            streams,
            toPosition(start),
            limit,
            record -> request.addRecord(noteRecord(record, false))),
        snapshot -> {
          List<SeenState> states =
              toSeenStates(streams, streams.stream().map(snapshot.states()::get).toList());
          request.finishRead(start, limit, snapshot.timestamp(), states);
          callback.accept(states);
        },
        _ -> {});
    return request;
  }

  void trim(String stream, long offset) {
    Request request = history.startTrim(getClientId(), stream, offset);
    trackTruncation(
        "trim " + stream + " to " + offset, request, stream, client.trim(stream, offset));
  }

  void delete(String stream) {
    Request request = history.startDelete(getClientId(), stream);
    trackTruncation("delete " + stream, request, stream, client.delete(stream));
  }

  /**
   * Makes a call whose result the history does not model. It must still finish without an error.
   */
  void trackUnchecked(String description, CompletableFuture<?> future) {
    track(description, future, _ -> {}, _ -> {});
  }

  /** Runs {@code onInterrupted} if a trim or a new history ends the follow. */
  void follow(
      String stream, Start start, long demand, boolean isHeadersOnly, Runnable onInterrupted) {
    FollowLog log = history.startFollow(getClientId(), stream, start, demand);
    trace(() -> "starts " + log + " with demand " + demand);
    FollowOptions options = new FollowOptions(toPosition(start), isHeadersOnly, demand);
    Follow follow =
        client.follow(stream, options, new RecordingHandler(log, isHeadersOnly, onInterrupted));
    follows.add(new OpenFollow(follow, log, demand != Long.MAX_VALUE));
  }

  void closeFollow(OpenFollow follow) {
    if (follows.remove(follow)) {
      trace(() -> "closes " + follow.log());
      follow.log().markClosed();
      follow.follow().close();
    }
  }

  /** Ends the client's process without any message, or closes the client first. */
  void end(boolean isClosing) {
    trace(() -> isClosing ? "closes" : "crashes");
    follows.forEach(follow -> follow.log.markClosed());
    if (isClosing) {
      isClosed = true;
      client.close();
    } else if (scheduler.getRandom().nextBoolean()) {
      process.crash();
    } else {
      process.powerOff();
    }
  }

  void trace(Supplier<String> event) {
    scheduler.trace(() -> "%s (%x) %s".formatted(process.getHost(), getClientId(), event.get()));
  }

  private void trackTruncation(
      String description, Request request, String stream, CompletableFuture<StreamState> future) {
    track(
        description,
        future,
        state -> request.finish(toSeenStates(List.of(stream), List.of(state))),
        error -> {
          if (error.getCode() == ErrorCode.STREAM_NOT_FOUND) {
            request.finishNotFound(stream, error.isOutcomeKnown());
          }
        });
  }

  private <T> void track(
      Object call,
      CompletableFuture<T> future,
      Consumer<T> onResult,
      Consumer<TandemException> onError) {
    long callNumber = nextCallNumber++;
    pendingCalls.put(callNumber, call);
    trace(() -> "call " + callNumber + ": " + call);
    var _ =
        future.whenComplete(
            (result, failure) -> {
              try {
                pendingCalls.remove(callNumber);
                if (failure == null) {
                  trace(() -> "call " + callNumber + " returns " + result);
                  onResult.accept(result);
                } else {
                  TandemException error = TandemException.unwrap(failure);
                  trace(() -> "call " + callNumber + " fails: " + error);
                  checkError(call, error);
                  onError.accept(error);
                }
              } catch (RuntimeException e) {
                failRun(e);
              }
            });
  }

  private void checkError(Object call, TandemException error) {
    counts.merge("client.error." + error.getCode(), 1L, Long::sum);
    if (!error.isRetryable()
        && !EXPECTED_ERRORS.contains(error.getCode())
        && !isExpiredLaterPage(call, error)
        && !isAllowedHistoryChange(call, error)) {
      failRun(new IllegalStateException("unexpected error for " + call + ": " + error, error));
    }
  }

  private static boolean isExpiredLaterPage(Object call, TandemException error) {
    return error.getCode() == ErrorCode.SNAPSHOT_EXPIRED
        && call instanceof PageCall page
        && !page.snapshot.equals(ListingSnapshot.NEW);
  }

  private Map<Integer, Integer> getServedEpochs(Content content) {
    Map<Integer, Integer> epochs = new TreeMap<>();
    for (String stream : content.getStreams()) {
      epochs.computeIfAbsent(cluster.getPartitionId(stream), cluster::getServedEpoch);
    }
    // The sender's partition stores the key. If it loses its vote, two others can disagree.
    if (content.key() != null || epochs.size() > 1) {
      epochs.computeIfAbsent(cluster.getPartitionId(content.sender()), cluster::getServedEpoch);
    }
    return epochs;
  }

  /**
   * Only a read names a stream. A commit must have several partitions, counting its sender's. An
   * operator must have recovered one of {@link #getServedEpochs} since its first call. A later page
   * of a listing needs a new timeline or a recovery in any partition.
   */
  private boolean isAllowedHistoryChange(Object call, TandemException error) {
    if (error.getCode() != ErrorCode.HISTORY_CHANGED) {
      return false;
    } else if (call instanceof PageCall page) {
      return !page.snapshot.equals(ListingSnapshot.NEW)
          && countHistoryChanges() != page.listing.initialHistoryCount;
    } else if (call instanceof Content content) {
      Map<Integer, Integer> epochs = requireNonNull(initialEpochs.get(content));
      return !error.isOutcomeKnown()
          && hasSeveralPartitions(content)
          && epochs.entrySet().stream()
              .anyMatch(entry -> cluster.isRecoveredSince(entry.getKey(), entry.getValue()));
    }
    return !error.getStream().isEmpty() && cluster.isHistoryChangeAllowed(error.getStream());
  }

  /** The children of a pending split serve before the committed map has them. */
  private boolean hasSeveralPartitions(Content content) {
    PartitionMap committed = cluster.getPartitions();
    PartitionMap active = committed.withFinishedSplits(committed.listPendingSplits());
    int senderId = active.getPartitionId(content.sender().getBytes(UTF_8));
    return content.getStreams().stream()
        .anyMatch(stream -> active.getPartitionId(stream.getBytes(UTF_8)) != senderId);
  }

  private long countHistoryChanges() {
    return cluster.getCounts().getOrDefault("partition.timeline_started", 0L);
  }

  /** Throws outside the client, which would swallow an exception of a handler or a future. */
  private void failRun(RuntimeException failure) {
    scheduler.schedule(
        0,
        () -> {
          throw failure;
        });
  }

  private void noteOutcome(Content content, Outcome outcome) {
    if (outcome instanceof Outcome.Committed result) {
      counts.merge(result.isDuplicate() ? "client.duplicate" : "client.committed", 1L, Long::sum);
      for (int i = 0; i < Math.min(content.appends().size(), result.offsets().size()); i++) {
        generator.noteNextOffset(content.appends().get(i).stream(), result.offsets().get(i) + 1);
      }
      for (Content.CursorOperation cursor : content.cursors()) {
        if (cursor.newValue() != null && !result.isDuplicate()) {
          generator.noteCursorValue(cursor.stream(), cursor.name(), cursor.newValue());
        }
      }
    } else if (outcome instanceof Outcome.ConditionFailed failure && failure.cursorName() != null) {
      generator.noteCursorValue(failure.stream(), failure.cursorName(), failure.actualValue());
    }
  }

  private SeenRecord noteRecord(StreamRecord record, boolean isHeadersOnly) {
    generator.noteNextOffset(record.getStream(), record.getOffset() + 1);
    return Payloads.toSeenRecord(record, isHeadersOnly);
  }

  private static Outcome toOutcome(CommitResult result) {
    List<Long> offsets = Arrays.stream(result.getOffsets()).boxed().toList();
    return new Outcome.Committed(result.getTimestamp(), offsets, result.isDuplicate());
  }

  private static Outcome toOutcome(TandemException error) {
    if (!error.isOutcomeKnown()) {
      return new Outcome.Unknown(error.toString());
    }
    String condition = error.getCondition();
    return switch (error.getCode()) {
      case KEY_MISMATCH ->
          new Outcome.KeyMismatch(requireNonNull(error.getOriginalResult()).getTimestamp());
      case STREAM_DELETED -> new Outcome.StreamDeleted(error.getStream());
      case CONDITION_FAILED ->
          new Outcome.ConditionFailed(
              error.getStream(),
              condition.startsWith(CURSOR_CONDITION_PREFIX)
                  ? condition.substring(CURSOR_CONDITION_PREFIX.length())
                  : null,
              error.getActualValue());
      default -> new Outcome.Refused(error.toString());
    };
  }

  private static List<SeenState> toSeenStates(List<String> streams, List<StreamState> states) {
    List<SeenState> seenStates = new ArrayList<>();
    for (int i = 0; i < streams.size(); i++) {
      StreamState state = states.get(i);
      seenStates.add(
          new SeenState(
              streams.get(i),
              state.firstOffset(),
              state.nextOffset(),
              state.isDeleted(),
              state.cursors()));
    }
    return seenStates;
  }

  private static Position toPosition(Start start) {
    return switch (start) {
      case Start.Offset offset -> Position.offset(offset.offset());
      case Start.Earliest _ -> Position.earliest();
      case Start.Last last ->
          last.recordCount() == 0 ? Position.tail() : Position.last(last.recordCount());
      case Start.Cursor cursor -> Position.cursor(cursor.name());
    };
  }

  record OpenFollow(Follow follow, FollowLog log, boolean isDemandManual) {}

  private final class RecordingHandler implements FollowHandler {
    private final FollowLog log;
    private final boolean isHeadersOnly;
    private final Runnable onInterrupted;

    RecordingHandler(FollowLog log, boolean isHeadersOnly, Runnable onInterrupted) {
      this.log = log;
      this.isHeadersOnly = isHeadersOnly;
      this.onInterrupted = onInterrupted;
    }

    @Override
    public void onRecord(StreamRecord record) {
      trace(() -> "receives " + record + " of " + record.getTransactionId());
      log.addRecord(noteRecord(record, isHeadersOnly));
    }

    @Override
    public void onOpened(String stream, long offset) {
      log.markOpened(offset);
      trace(() -> "opened " + log);
    }

    @Override
    public void onCaughtUp(String stream) {
      log.markCaughtUp();
    }

    @Override
    public void onTrimmed(String stream, long firstOffset, TandemException error) {
      trace(() -> "trimmed to " + firstOffset + ": " + log);
      log.markTrimmed(firstOffset);
      checkError(log, error);
      onInterrupted.run();
    }

    @Override
    public void onDeleted(String stream, TandemException error) {
      trace(() -> "deleted: " + log);
      log.markDeleted();
      checkError(log, error);
    }

    @Override
    public void onError(String stream, TandemException error) {
      if (error.getCode() == ErrorCode.HISTORY_CHANGED && cluster.hasNewHistory(stream)) {
        log.markClosed();
        onInterrupted.run();
      } else if (error.getCode() != ErrorCode.CLIENT_CLOSED) {
        failRun(new IllegalStateException("unexpected end of " + log + ": " + error, error));
      } else if (isClosed) {
        // A handler has opened this follow while its client was being closed.
        log.markClosed();
      }
    }
  }
}
