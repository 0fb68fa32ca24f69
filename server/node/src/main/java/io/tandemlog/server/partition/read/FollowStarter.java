package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StartKind;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.FollowMessages.Tail;
import io.tandemlog.server.messages.HistoryBranch;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.StartFollow;
import io.tandemlog.server.messages.StartFollow.Result;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Resolves the starts of follows at a leader, and checks their positions. */
public final class FollowStarter {
  private final LoopContext context;
  private final PartitionState state;
  private final StreamRequests requests;
  private final StreamBarriers barriers;
  private final StreamHistory history;
  private final StampFinder stampFinder;

  public FollowStarter(
      LoopContext context,
      PartitionState state,
      StreamRequests requests,
      StreamBarriers barriers,
      StreamHistory history,
      StampFinder stampFinder) {
    this.context = context;
    this.state = state;
    this.requests = requests;
    this.barriers = barriers;
    this.history = history;
    this.stampFinder = stampFinder;
  }

  /**
   * A follow that resumes in this leader's branch, after a record that it has published, waits for
   * neither a majority nor a transaction in doubt. Every refusal is linearizable, because a new
   * leader has yet to publish some records that its predecessor has delivered.
   */
  public void onStart(RequestResponder<Result> responder, StartFollow request) {
    HistoryToken token = request.history();
    if (request.needsTail() || token == null) {
      startLinearizably(responder, request);
      return;
    }
    barriers.whenLoaded(
        request.name(),
        /* needsCursors= */ false,
        stream -> {
          HistoryBranch branch = state.getBranch(stream);
          if (branch.equals(HistoryBranch.decode(token, branch))
              && request.startValue() <= stream.getNextOffset()) {
            resolveStart(responder, request, stream, _ -> startLinearizably(responder, request));
          } else {
            startLinearizably(responder, request);
          }
        });
  }

  /**
   * Returns whether {@link #onStart} would resume a follow at the end of {@code position}, and
   * answer with that same history. It reads only memory, so false decides nothing.
   */
  public boolean isPositionCurrent(Stream stream, HistoryToken position) {
    long offset = position.getEndOffset();
    HistoryBranch branch = state.getBranch(stream);
    if (stream.isDeleted()
        || offset < stream.getFirstOffset()
        || offset > stream.getNextOffset()
        || position.getClusterId() != context.cluster().getCluster().clusterId()
        || !branch.equals(HistoryBranch.decode(position, branch))) {
      return false;
    }
    StampScan scan = new StampScan(state, stream, offset);
    return scan.isComplete() && scan.getStamp().equals(position.getStamp());
  }

  private void startLinearizably(RequestResponder<Result> responder, StartFollow request) {
    requests.readLinearizably(
        responder,
        request.name(),
        /* needsCursors= */ request.startKind() == StartKind.CURSOR,
        stream -> {
          if (request.startKind() == StartKind.TIME) {
            startAtTime(responder, request, stream);
          } else {
            resolveStart(responder, request, stream, responder::sendError);
          }
        });
  }

  /** Starts with the last records, from the first whose timestamp is at least the start value. */
  private void startAtTime(RequestResponder<Result> responder, StartFollow request, Stream stream) {
    var search =
        EndOffsetSearch.searchMemory(
            state, stream, request.startValue() - 1, stream.getFirstOffset());
    EndOffsetSearch.completeSearches(
        context,
        state.getPartitionId(),
        List.of(search),
        () ->
            barriers.whenLoaded(
                request.name(),
                /* needsCursors= */ false,
                current ->
                    resolveStart(
                        responder,
                        request.withLastRecords(current.getNextOffset() - search.getEndOffset()),
                        current,
                        responder::sendError)));
  }

  private void resolveStart(
      RequestResponder<Result> responder,
      StartFollow request,
      Stream stream,
      Consumer<ErrorDetail> errorHandler) {
    if (request.acceptsTrimmed()) {
      history.recordRead();
    }
    Start start = new Start(request, stream);
    stampFinder.findStamps(
        stream,
        start.listStampOffsets(),
        stamps -> {
          ErrorDetail error = start.findError(stamps);
          if (error == null) {
            responder.sendResult(Lane.DELIVERY, start.createResult(stamps));
          } else {
            errorHandler.accept(error);
          }
        });
  }

  /** A request, and the stream's state when its start was resolved. */
  private final class Start {
    private final StartFollow request;
    private final Stream stream;
    private final StreamState streamState;
    private final HistoryBranch branch;
    private final int closeVersion;
    private final boolean isExpired;
    private final long offset;

    Start(StartFollow request, Stream stream) {
      this.request = request;
      this.stream = stream;
      streamState = stream.getStateWithoutCursors();
      closeVersion = stream.getCloseVersion();
      isExpired = stream.isExpired();
      branch = state.getBranch(stream);
      offset =
          (request.startKind() == StartKind.CURSOR ? stream.getState() : streamState)
              .resolveStart(request.startKind(), request.startValue(), request.cursorName());
    }

    List<Long> listStampOffsets() {
      HistoryToken token = request.history();
      return List.of(offset, getHistoryEndOffset(), token == null ? offset : token.getEndOffset());
    }

    /**
     * A first opening names the tail, so that its history identifies the records that an
     * application is about to receive.
     */
    private long getHistoryEndOffset() {
      return request.isResumed() ? offset : streamState.nextOffset();
    }

    @Nullable ErrorDetail findError(LongFunction<RecordStamp> stamps) {
      HistoryToken token = request.history();
      if (token != null) {
        ErrorDetail error =
            new PositionChecker(
                    context.cluster().getCluster().clusterId(),
                    branch,
                    state.getTimelines(),
                    stream,
                    streamState.nextOffset(),
                    stamps)
                .checkPosition(request.isResumed() ? token.getEndOffset() : offset, token);
        if (error != null) {
          return error;
        }
      }
      // The first fetch finds out whether the leader still has the trimmed records.
      boolean mayBeTrimmed =
          request.startKind() == StartKind.OFFSET
              && request.acceptsTrimmed()
              && !streamState.isDeleted();
      return mayBeTrimmed
          ? null
          : streamState.checkStart(stream.toString(), offset, request.cursorName());
    }

    Result createResult(LongFunction<RecordStamp> stamps) {
      boolean isPastTail = offset > streamState.nextOffset();
      HistoryToken token =
          new HistoryToken(
              context.cluster().getCluster().clusterId(),
              branch.encodeForClient(),
              isPastTail ? 0 : getHistoryEndOffset(),
              isPastTail ? RecordStamp.UNKNOWN : stamps.apply(getHistoryEndOffset()));
      Tail tail =
          new Tail(
              streamState.nextOffset(),
              streamState.isDeleted(),
              closeVersion,
              isExpired,
              branch.historyVersion(),
              branch.timelineId());
      return new Result(offset, stamps.apply(offset), token, tail);
    }
  }
}
