package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The application threads' side of requests: checks arguments, and defines the frames' fields. */
final class RequestSubmitter {
  private static final int STREAMS_PER_STAT = 10_000;

  private final ClientContext context;
  private final RequestTable table;

  RequestSubmitter(ClientContext context, RequestTable table) {
    this.context = context;
    this.table = table;
  }

  private record StatResult(long timestamp, List<StreamState> states, List<byte[]> branches) {}

  /** {@code branches} has the branch of a {@link HistoryToken} for each state, in their order. */
  record SnapshotResult(Snapshot snapshot, List<byte[]> branches) {}

  CompletableFuture<List<StreamState>> stat(List<String> streams) {
    List<CompletableFuture<StatResult>> pages = new ArrayList<>();
    for (int index = 0; index < streams.size(); index += STREAMS_PER_STAT) {
      int endIndex = Math.min(streams.size(), index + STREAMS_PER_STAT);
      pages.add(submitStat(streams.subList(index, endIndex), false));
    }
    return CompletableFuture.allOf(pages.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> pages.stream().flatMap(page -> page.join().states.stream()).toList());
  }

  /** Returns the states of the distinct {@code streams} at one timestamp, with no record count. */
  CompletableFuture<SnapshotResult> takeSnapshot(List<String> streams) {
    List<String> names = List.copyOf(new LinkedHashSet<>(streams));
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(
          new SnapshotResult(new Snapshot(0, Map.of(), 0), List.of()));
    } else if (names.size() > Limits.MAX_STAT_STREAMS) {
      return refuse(
          ErrorDetail.ofLimit("stream count of a read", names.size(), Limits.MAX_STAT_STREAMS));
    }
    return submitStat(names, true)
        .thenApply(
            result -> {
              Map<String, StreamState> states = new LinkedHashMap<>();
              for (int i = 0; i < names.size(); i++) {
                states.put(names.get(i), result.states.get(i));
              }
              return new SnapshotResult(
                  new Snapshot(result.timestamp, Collections.unmodifiableMap(states), 0),
                  result.branches);
            });
  }

  CompletableFuture<List<StreamSummary>> listStreams(String prefix, String after, int limit) {
    ClientBuilder.checkAtLeast("limit", limit, 1);
    if (limit > Limits.MAX_LIST_PAGE_STREAMS) {
      return refuse(ErrorDetail.ofLimit("page size", limit, Limits.MAX_LIST_PAGE_STREAMS));
    }
    ErrorDetail error = NameChecks.checkText("prefix", prefix);
    error = error != null ? error : NameChecks.checkText("after", after);
    if (error != null) {
      return refuse(error);
    }
    ByteBuf body = encodeStrings(prefix, after);
    Wire.writeVarint(body, limit);
    return submit(FrameType.LIST_STREAMS, body, RequestSubmitter::readSummaries);
  }

  CompletableFuture<StreamState> trim(String stream, long offset) {
    ClientBuilder.checkAtLeast("offset", offset, 0);
    ByteBuf body = encodeStrings(stream);
    Wire.writeVarint(body, offset);
    return submitForStream(FrameType.TRIM, stream, body, StreamState::read);
  }

  CompletableFuture<StreamState> delete(String stream) {
    return submitForStream(FrameType.DELETE, stream, encodeStrings(stream), StreamState::read);
  }

  CompletableFuture<String> explain(String stream) {
    return submitForStream(FrameType.EXPLAIN, stream, encodeStrings(stream), Wire::readString);
  }

  CompletableFuture<String> admin(String command, String argumentsJson) {
    ErrorDetail error = NameChecks.checkText("command", command);
    error = error != null ? error : NameChecks.checkText("argumentsJson", argumentsJson);
    if (error != null) {
      return refuse(error);
    }
    return submit(FrameType.ADMIN, encodeStrings(command, argumentsJson), AdminResult::read)
        .thenCompose(
            result ->
                result.mustRepeat
                    ? admin(command, result.json)
                    : CompletableFuture.completedFuture(result.json));
  }

  /** A command's result or, if {@code mustRepeat}, the arguments with which to send it again. */
  private record AdminResult(String json, boolean mustRepeat) {
    static AdminResult read(ByteBuf input) {
      return new AdminResult(Wire.readString(input), Wire.readBoolean(input));
    }
  }

  private CompletableFuture<StatResult> submitStat(List<String> streams, boolean isSnapshot) {
    int streamCount = streams.size();
    ByteBuf body = Unpooled.buffer().writeBoolean(isSnapshot);
    Wire.writeVarint(body, streamCount);
    for (String stream : streams) {
      ErrorDetail error = NameChecks.checkStreamName(stream);
      if (error != null) {
        return refuse(error);
      }
      Wire.writeString(body, stream);
    }
    return submit(FrameType.STAT, body, input -> readStatResult(input, streamCount, isSnapshot));
  }

  /** Runs on the loop. */
  private StatResult readStatResult(ByteBuf input, int streamCount, boolean isSnapshot) {
    long timestamp = Wire.readLong(input);
    int stateCount = Wire.readLength(input);
    if (stateCount != streamCount) {
      throw new MalformedFrameException(
          "STAT result has " + stateCount + " states for " + streamCount + " streams");
    }
    List<StreamState> states = new ArrayList<>(stateCount);
    for (int i = 0; i < stateCount; i++) {
      states.add(StreamState.readCompact(input));
    }
    List<byte[]> branches = new ArrayList<>();
    for (int i = 0; isSnapshot && i < stateCount; i++) {
      branches.add(Wire.readBytes(input));
    }
    context.observeTimestamp(timestamp);
    return new StatResult(timestamp, states, branches);
  }

  private static List<StreamSummary> readSummaries(ByteBuf input) {
    List<StreamSummary> summaries = new ArrayList<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      summaries.add(
          new StreamSummary(
              Wire.readString(input), Wire.readVarint(input), Wire.readVarint(input)));
    }
    return summaries;
  }

  private static ByteBuf encodeStrings(String... values) {
    ByteBuf body = Unpooled.buffer();
    for (String value : values) {
      Wire.writeString(body, value);
    }
    return body;
  }

  private <T> CompletableFuture<T> submitForStream(
      int frameType, String stream, ByteBuf body, Function<ByteBuf, T> decoder) {
    ErrorDetail error = NameChecks.checkStreamName(stream);
    return error != null ? refuse(error) : submit(frameType, body, decoder);
  }

  private <T> CompletableFuture<T> submit(
      int frameType, ByteBuf body, Function<ByteBuf, T> decoder) {
    int frameBytes = 1 + Wire.getVarintSize(Long.MAX_VALUE) + body.readableBytes();
    if (frameBytes > Limits.MAX_FRAME_BYTES) {
      return refuse(
          ErrorDetail.ofLimit("request size in bytes", frameBytes, Limits.MAX_FRAME_BYTES));
    }
    var request = new RequestTable.Request<>(frameType, ByteBufUtil.getBytes(body), decoder);
    return context.postOrFail(request.future, () -> table.submit(request));
  }

  private static <T> CompletableFuture<T> refuse(ErrorDetail error) {
    return CompletableFuture.failedFuture(TandemException.ofFailure(error));
  }
}
