package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.BackupRoute;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;

/** The application threads' side of requests: checks arguments, and defines the frames' fields. */
final class RequestSubmitter {
  private final ClientContext context;
  private final RequestTable table;

  RequestSubmitter(ClientContext context, RequestTable table) {
    this.context = context;
    this.table = table;
  }

  private record StatResult(
      long timestamp, List<StreamState> states, List<byte[]> branches, List<Long> timeOffsets) {}

  /**
   * {@code branches} has the branch of a {@link HistoryToken} for each state, in their order.
   * {@code timeOffsets} has for each state the offset of each requested time.
   */
  record SnapshotResult(Snapshot snapshot, List<byte[]> branches, List<Long> timeOffsets) {}

  record StatPage(long timestamp, List<StreamState> states) {}

  CompletableFuture<Void> statInPages(
      List<String> streams, ObjIntConsumer<List<StreamState>> pageConsumer) {
    if (streams.isEmpty()) {
      return CompletableFuture.allOf();
    }
    return streams.size() > PagedStat.PAGE_STREAMS
        ? new PagedStat(this, streams, pageConsumer).start()
        : submitStat(streams, false, new long[0])
            .thenAccept(result -> pageConsumer.accept(result.states, 0));
  }

  /**
   * The result has no states if {@code timestamp} is 0 or too old. For 0 it has a new timestamp.
   */
  CompletableFuture<StatPage> submitStatPage(List<String> streams, long timestamp) {
    return submitStat(
        streams,
        false,
        TaggedFields.NONE.withField(
            FieldTag.SNAPSHOT_TIMESTAMP, value -> value.writeLong(timestamp)),
        input -> readStatPage(input, streams.size(), /* mayBeEmpty= */ true));
  }

  /** Returns the states of the distinct {@code streams} at one timestamp, with no record count. */
  CompletableFuture<SnapshotResult> takeSnapshot(List<String> streams, long[] times) {
    List<String> names = List.copyOf(new LinkedHashSet<>(streams));
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(
          new SnapshotResult(new Snapshot(0, Map.of(), 0), List.of(), List.of()));
    } else if (names.size() > Limits.MAX_STAT_STREAMS) {
      return refuse(
          ErrorDetail.ofLimit("stream count of a read", names.size(), Limits.MAX_STAT_STREAMS));
    }
    return submitStat(names, true, times)
        .thenApply(
            result -> {
              Map<String, StreamState> states = new LinkedHashMap<>();
              for (int i = 0; i < names.size(); i++) {
                states.put(names.get(i), result.states.get(i));
              }
              return new SnapshotResult(
                  new Snapshot(result.timestamp, Collections.unmodifiableMap(states), 0),
                  result.branches,
                  result.timeOffsets);
            });
  }

  CompletableFuture<StreamPage> listPage(
      String prefix, String after, int limit, ListingSnapshot snapshot) {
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
    TaggedFields.writeField(body, FieldTag.SNAPSHOT_TIMESTAMP, snapshot::write);
    return submit(FrameType.LIST_STREAMS, body, RequestSubmitter::readStreamPage);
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

  CompletableFuture<byte[]> sendBackupRequest(BackupRoute route, byte[] request) {
    ByteBuf header = Unpooled.buffer();
    route.write(header);
    Wire.writeVarint(header, request.length);
    ByteBuf body = Unpooled.wrappedBuffer(header, Unpooled.wrappedBuffer(request));
    return submit(FrameType.BACKUP, body, Wire::readBytes);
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

  private CompletableFuture<StatResult> submitStat(
      List<String> streams, boolean isRead, long[] times) {
    int streamCount = streams.size();
    return submitStat(
        streams,
        isRead,
        times.length == 0
            ? TaggedFields.NONE
            : TaggedFields.NONE.withField(
                FieldTag.STAT_TIMES, value -> Wire.writeVarints(value, times)),
        input -> readStatResult(input, streamCount, isRead, times.length));
  }

  private <T> CompletableFuture<T> submitStat(
      List<String> streams, boolean isRead, TaggedFields fields, Function<ByteBuf, T> decoder) {
    ByteBuf body = Unpooled.buffer().writeBoolean(isRead);
    Wire.writeVarint(body, streams.size());
    for (String stream : streams) {
      ErrorDetail error = NameChecks.checkStreamName(stream);
      if (error != null) {
        return refuse(error);
      }
      Wire.writeString(body, stream);
    }
    fields.write(body);
    return submit(FrameType.STAT, body, decoder);
  }

  /** Runs on the loop. */
  private StatPage readStatPage(ByteBuf input, int streamCount, boolean mayBeEmpty) {
    long timestamp = Wire.readLong(input);
    int stateCount = Wire.readLength(input);
    if (stateCount != streamCount && !(mayBeEmpty && stateCount == 0)) {
      throw new MalformedFrameException(
          "STAT result has " + stateCount + " states for " + streamCount + " streams");
    }
    List<StreamState> states = new ArrayList<>(stateCount);
    for (int i = 0; i < stateCount; i++) {
      states.add(StreamState.readCompact(input));
    }
    context.observeTimestamp(timestamp);
    return new StatPage(timestamp, states);
  }

  private StatResult readStatResult(ByteBuf input, int streamCount, boolean isRead, int timeCount) {
    StatPage page = readStatPage(input, streamCount, /* mayBeEmpty= */ false);
    List<byte[]> branches = new ArrayList<>();
    for (int i = 0; isRead && i < streamCount; i++) {
      branches.add(Wire.readBytes(input));
    }
    List<Long> timeOffsets = new ArrayList<>();
    while (timeOffsets.size() < streamCount * timeCount) {
      timeOffsets.add(Wire.readVarint(input));
    }
    return new StatResult(page.timestamp, page.states, branches, timeOffsets);
  }

  private static StreamPage readStreamPage(ByteBuf input) {
    ListingSnapshot snapshot = ListingSnapshot.read(input);
    List<StreamSummary> summaries = new ArrayList<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      summaries.add(
          new StreamSummary(
              Wire.readString(input), Wire.readVarint(input), Wire.readVarint(input)));
    }
    return new StreamPage(snapshot, summaries);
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
