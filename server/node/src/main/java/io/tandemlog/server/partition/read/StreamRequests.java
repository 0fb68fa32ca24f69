package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.ArrayWriter;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StreamMessages.ConfirmSnapshot;
import io.tandemlog.server.messages.StreamMessages.Delete;
import io.tandemlog.server.messages.StreamMessages.DeleteListed;
import io.tandemlog.server.messages.StreamMessages.PastState;
import io.tandemlog.server.messages.StreamMessages.SelectedStatAt;
import io.tandemlog.server.messages.StreamMessages.SnapshotStart;
import io.tandemlog.server.messages.StreamMessages.StatAt;
import io.tandemlog.server.messages.StreamMessages.StatResult;
import io.tandemlog.server.messages.StreamMessages.Trim;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.commit.EntryWriter;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Rows;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.replication.api.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Serves a leader's linearizable requests on single streams: stat, snapshot, trim and delete. */
public final class StreamRequests {
  private final LoopContext context;
  private final Replica replica;
  private final PartitionState state;
  private final CommitDriver commits;
  private final EntryWriter entries;
  private final StreamBarriers barriers;
  private final StreamHistory history;
  private final StampFinder stampFinder;

  public StreamRequests(
      LoopContext context,
      Replica replica,
      PartitionState state,
      CommitDriver commits,
      StreamBarriers barriers,
      StreamHistory history,
      StampFinder stampFinder) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.commits = commits;
    this.entries = commits.getEntries();
    this.barriers = barriers;
    this.history = history;
    this.stampFinder = stampFinder;
  }

  public void onStat(RequestResponder<StatResult> responder, StreamName name) {
    serveStat(responder, name, /* needsCursors= */ true);
  }

  public void onStatOffsets(RequestResponder<StatResult> responder, StreamName name) {
    serveStat(responder, name, /* needsCursors= */ false);
  }

  private void serveStat(
      RequestResponder<StatResult> responder, StreamName name, boolean needsCursors) {
    readLinearizably(
        responder,
        name,
        needsCursors,
        stream -> {
          history.recordRead();
          StreamState current = getState(stream, needsCursors);
          sendState(responder, current, new StatResult(commits.getDurableTimestamp(), current));
        });
  }

  /**
   * Serves the first phase of a snapshot. It answers once every stream has waited, or one fails.
   */
  public void onStartSnapshot(RequestResponder<SnapshotStart> responder, List<StreamName> names) {
    int[] remainingCount = {names.size()};
    Runnable refusalHandler =
        () -> {
          if (remainingCount[0] > 0) {
            remainingCount[0] = 0;
            refuseToWait(responder);
          }
        };
    Consumer<Stream> callback =
        _ -> {
          if (--remainingCount[0] == 0) {
            history.recordRead();
            history.expectSnapshot();
            // At the clock, the second phase would wait again, for the proposals since this
            // request.
            long timestamp = Math.min(history.getNewestTimestamp(), commits.getDurableTimestamp());
            responder.sendResult(
                Lane.DELIVERY, new SnapshotStart(timestamp, state.getTimelines().id()));
          }
        };
    replica.confirmLeadership(
        () ->
            names.forEach(
                name ->
                    barriers.awaitPending(
                        name, /* needsCursors= */ false, refusalHandler, callback)));
  }

  /** Serves the second phase of a snapshot. The first has confirmed leadership and waited once. */
  public void onStatAt(RequestResponder<Optional<PastState>> responder, StatAt request) {
    serveStatAt(responder, request, /* needsCursors= */ true, UnaryOperator.identity());
  }

  public void onSelectedStatAt(
      RequestResponder<Optional<PastState>> responder, SelectedStatAt request) {
    List<String> names = request.cursorNames();
    serveStatAt(
        responder,
        request.stat(),
        /* needsCursors= */ !names.isEmpty(),
        past -> SelectedStatAt.selectCursors(past, names));
  }

  private void serveStatAt(
      RequestResponder<Optional<PastState>> responder,
      StatAt request,
      boolean needsCursors,
      UnaryOperator<StreamState> valueSelector) {
    if (request.timelineId() != StatAt.ANY_TIMELINE
        && request.timelineId() != state.getTimelines().id()) {
      requestNewSnapshot(responder);
      return;
    }
    StreamName name = request.name();
    long timestamp = request.timestamp();
    history.recordTimestamp(timestamp);
    history.recordRead();
    history.expectSnapshot();
    commits.closeTimestamp(
        timestamp,
        () ->
            barriers.awaitTimestamp(
                name,
                timestamp,
                needsCursors,
                () -> refuseToWait(responder),
                stream -> {
                  StreamState past =
                      history.undoChangesAfter(stream, getState(stream, needsCursors), timestamp);
                  if (past == null) {
                    requestNewSnapshot(responder);
                  } else {
                    sendStateAt(responder, stream, request, valueSelector.apply(past));
                  }
                }));
  }

  /**
   * Replaces the ceiling of a snapshot whose states are all collected. If the term has lasted until
   * now, no other leader has prepared a transaction that any of those states includes.
   */
  public void onConfirmSnapshot(RequestResponder<Boolean> responder, ConfirmSnapshot request) {
    // The confirmation carries cluster time to a majority, and their votes carry it to the next
    // leader, which then proposes above the timestamp. Each session loses at most half the lead.
    if (context.cluster().getClusterMicros() - ClusterTime.MAX_TIMESTAMP_LEAD_MICROS
        < request.timestamp()) {
      responder.sendError(
          ErrorCode.UNAVAILABLE,
          "cluster time is too close to the snapshot's timestamp " + request.timestamp());
    } else {
      replica.confirmLeadership(
          () -> responder.sendResult(Lane.DELIVERY, replica.getTerm() == request.term()));
    }
  }

  public void onTrim(RequestResponder<StreamState> responder, Trim request) {
    StreamName name = request.name();
    long offset = request.offset();
    readLinearizably(
        responder,
        name,
        /* needsCursors= */ true,
        stream -> {
          if (offset > stream.getNextOffset()) {
            responder.sendError(
                ErrorCode.INVALID_REQUEST,
                String.format(
                    "cannot trim stream \"%s\" to offset %d: its next offset is %d",
                    name, offset, stream.getNextOffset()));
            return;
          }
          if (offset > stream.getFirstOffset()) {
            stampFinder.findStamp(
                stream, offset, stamp -> logTrim(responder, request, stream, stamp));
          } else if (!refuseIfWriteForbidden(
              responder, request.tokenVersion(), request.seenTimestamp())) {
            sendCurrentState(responder, name, /* needsCursors= */ true);
          }
        });
  }

  private void logTrim(
      RequestResponder<StreamState> responder, Trim request, Stream stream, RecordStamp stamp) {
    if (!refuseIfWriteForbidden(responder, request.tokenVersion(), request.seenTimestamp())) {
      StreamName name = request.name();
      entries.reserveStreamState(name, stream.getCheckpointBytes());
      Rows.writeTrim(addRemovalRow(request.seenTimestamp()), name, request.offset(), stamp);
      entries.commitRows(() -> sendCurrentState(responder, name, /* needsCursors= */ true));
    }
  }

  public void onDelete(RequestResponder<StreamState> responder, Delete request) {
    onDeleteListed(responder, new DeleteListed(request, Long.MAX_VALUE));
  }

  /** Logs the delete after the stream's last publication, so a deleted stream never changes. */
  public void onDeleteListed(RequestResponder<StreamState> responder, DeleteListed request) {
    StreamName name = request.delete().name();
    commits.startDeletion(name);
    barriers.awaitPending(
        name,
        request.returnsCursors(),
        () -> {
          commits.finishDeletion(name);
          refuseToWait(responder);
        },
        stream ->
            stampFinder.findStamp(
                stream,
                stream.getNextOffset(),
                stamp -> logDelete(responder, request, stream, stamp)));
  }

  private void logDelete(
      RequestResponder<StreamState> responder,
      DeleteListed listed,
      Stream stream,
      RecordStamp stamp) {
    Delete request = listed.delete();
    StreamName name = request.name();
    if (stream.getStartOffset() >= listed.listedOffset()) {
      commits.finishDeletion(name);
      responder.sendError(ErrorDetail.ofNotFound(name.toString()));
      return;
    }
    if (refuseIfWriteForbidden(responder, request.tokenVersion(), request.seenTimestamp())) {
      commits.finishDeletion(name);
      return;
    }
    if (!stream.isDeleted()) {
      entries.reserveStreamState(name, stream.getCheckpointBytes());
      Rows.writeDelete(addRemovalRow(request.seenTimestamp()), name, stamp);
    }
    entries.commitRows(
        () -> {
          commits.finishDeletion(name);
          sendCurrentState(responder, name, listed.returnsCursors());
        });
  }

  private ArrayWriter addRemovalRow(long seenTimestamp) {
    ArrayWriter output = entries.addRemovalRow(seenTimestamp);
    state.onClientRemoval(commits.getClock().getMicros());
    return output;
  }

  private boolean refuseIfWriteForbidden(
      RequestResponder<?> responder, long tokenVersion, long seenTimestamp) {
    String refusal = replica.findWriteRefusal(tokenVersion);
    refusal = refusal != null ? refusal : commits.getClock().checkSeenTimestamp(seenTimestamp);
    if (refusal == null && state.areRemovalsPaused(context.loop().getNanos())) {
      refusal = "a backup is fixing its timestamp";
    }
    if (refusal != null) {
      responder.sendError(ErrorCode.UNAVAILABLE, refusal);
    }
    return refusal != null;
  }

  void readLinearizably(
      RequestResponder<?> responder,
      StreamName name,
      boolean needsCursors,
      Consumer<Stream> reader) {
    replica.confirmLeadership(
        () -> barriers.awaitPending(name, needsCursors, () -> refuseToWait(responder), reader));
  }

  private static void refuseToWait(RequestResponder<?> responder) {
    responder.sendError(ErrorCode.UNAVAILABLE, "a transaction on the stream is in doubt");
  }

  private void sendStateAt(
      RequestResponder<Optional<PastState>> responder,
      Stream stream,
      StatAt request,
      StreamState past) {
    long timestamp = request.timestamp();
    var untilTail =
        new PastState(
            commits.getUnconfirmedTerm(timestamp), past, state.getBranch(stream), request.times());
    List<EndOffsetSearch> searches = new ArrayList<>();
    searches.add(EndOffsetSearch.searchMemory(state, stream, timestamp, past.firstOffset()));
    for (long time : request.times()) {
      searches.add(EndOffsetSearch.searchMemory(state, stream, time - 1, past.firstOffset()));
    }
    EndOffsetSearch.completeSearches(
        context,
        state.getPartitionId(),
        searches,
        () -> sendPastState(responder, untilTail, searches));
  }

  private void requestNewSnapshot(RequestResponder<Optional<PastState>> responder) {
    context.counters().increment("read.snapshot_too_old");
    responder.sendResult(Lane.DELIVERY, Optional.empty());
  }

  private void sendCurrentState(
      RequestResponder<StreamState> responder, StreamName name, boolean needsCursors) {
    barriers.whenLoaded(
        name,
        needsCursors,
        stream -> {
          StreamState current = getState(stream, needsCursors);
          sendState(responder, current, current);
        });
  }

  private static StreamState getState(Stream stream, boolean needsCursors) {
    return needsCursors ? stream.getState() : stream.getStateWithoutCursors();
  }

  /** Replaces the next offset and the offsets of times by the results of {@code searches}. */
  private void sendPastState(
      RequestResponder<Optional<PastState>> responder,
      PastState untilTail,
      List<EndOffsetSearch> searches) {
    EndOffsetSearch search = searches.getFirst();
    StreamState past = untilTail.state();
    if (searches.stream().allMatch(each -> each.isExact(past.firstOffset()))) {
      long[] timeOffsets =
          searches.stream()
              .skip(1)
              .mapToLong(
                  each ->
                      Math.max(
                          past.firstOffset(), Math.min(each.getEndOffset(), search.getEndOffset())))
              .toArray();
      var result = past.withOffsets(past.firstOffset(), search.getEndOffset());
      sendState(
          responder,
          result,
          Optional.of(
              new PastState(untilTail.unconfirmedTerm(), result, untilTail.branch(), timeOffsets)));
    } else {
      requestNewSnapshot(responder);
    }
  }

  private static <R> void sendState(RequestResponder<R> responder, StreamState state, R result) {
    if (state.cursors().isEmpty() && state.metadata().isEmpty()) {
      responder.sendResult(Lane.DELIVERY, result);
    } else {
      responder.sendLargeResult(Lane.DELIVERY, result);
    }
  }
}
