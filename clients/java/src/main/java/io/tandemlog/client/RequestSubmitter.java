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
import org.jspecify.annotations.Nullable;

/** The application threads' side of requests: checks arguments, and defines the frames' fields. */
final class RequestSubmitter {
  /** A {@link PageQueue} that holds this much requests no further page. */
  final long pageBufferBytes;

  private final ClientContext context;
  private final RequestTable table;

  RequestSubmitter(ClientContext context, RequestTable table, long pageBufferBytes) {
    this.pageBufferBytes = pageBufferBytes;
    this.context = context;
    this.table = table;
  }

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
        : submitStat(
                streams,
                false,
                TaggedFields.NONE,
                input -> readStatPage(input, streams.size(), /* mayBeEmpty= */ false))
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
  CompletableFuture<SnapshotResult> takeSnapshot(List<String> streams, StateQuery query) {
    List<String> names = List.copyOf(new LinkedHashSet<>(streams));
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(
          new SnapshotResult(new Snapshot(0, Map.of(), 0), List.of(), List.of()));
    } else if (names.size() > Limits.MAX_STAT_STREAMS) {
      return refuse(
          ErrorDetail.ofLimit("stream count of a read", names.size(), Limits.MAX_STAT_STREAMS));
    }
    return submitStat(
        names,
        true,
        query.appendFields(TaggedFields.NONE),
        input -> readSnapshotResult(input, names, query));
  }

  CompletableFuture<StreamPage> listPage(
      String prefix, String after, int limit, ListingSnapshot snapshot) {
    return submitListing(
        prefix, after, limit, snapshot, null, input -> readStreamPage(input, limit));
  }

  /**
   * Lists the streams whose last expiry is above {@code afterTimestamp}, and has ended records that
   * the cursor {@code cursorName} had not passed.
   */
  CompletableFuture<StreamPage> listExpired(
      String prefix, String afterName, int limit, String cursorName, long afterTimestamp) {
    ByteBuf body = encodeStrings(prefix, afterName);
    Wire.writeVarint(body, limit);
    TaggedFields.writeField(
        body,
        FieldTag.LIST_STREAMS_EXPIRED,
        value -> value.writeBytes(encodeStrings(cursorName)).writeLong(afterTimestamp));
    return submit(FrameType.LIST_STREAMS, body, input -> readStreamPage(input, limit));
  }

  /** Sends a LIST_STREAMS, whose result also has {@code states} unless that is null. */
  <T> CompletableFuture<T> submitListing(
      String prefix,
      String after,
      int limit,
      ListingSnapshot snapshot,
      @Nullable StateQuery states,
      Function<ByteBuf, T> decoder) {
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
    if (states != null) {
      states.appendFields(TaggedFields.NONE).write(body);
    }
    return submit(FrameType.LIST_STREAMS, body, decoder);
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

  /** Fails with {@code STREAM_NOT_FOUND} if {@code stream} has expired since its listing. */
  CompletableFuture<StreamState> deleteListed(StreamSummary stream) {
    ClientBuilder.checkAtLeast("nextOffset", stream.nextOffset(), 0);
    ErrorDetail error = NameChecks.checkStreamName(stream.name());
    if (error != null) {
      return refuse(error);
    }
    TaggedFields fields =
        TaggedFields.NONE.withField(
            FieldTag.DELETE_LISTED_OFFSET, value -> Wire.writeVarint(value, stream.nextOffset()));
    return submit(FrameType.DELETE, encodeStrings(stream.name()), fields, StreamState::read);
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
    return submit(
        FrameType.STAT,
        body,
        input -> {
          context.observeTimestamp(Wire.readLong(input.duplicate()));
          return decoder.apply(input);
        });
  }

  private static StatPage readStatPage(ByteBuf input, int streamCount, boolean mayBeEmpty) {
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
    return new StatPage(timestamp, states);
  }

  private static SnapshotResult readSnapshotResult(
      ByteBuf input, List<String> names, StateQuery query) {
    StatPage page = readStatPage(input, names.size(), /* mayBeEmpty= */ false);
    Map<String, StreamState> states = new LinkedHashMap<>();
    List<byte[]> branches = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      states.put(names.get(i), page.states.get(i));
      branches.add(Wire.readBytes(input));
    }
    List<Long> timeOffsets = new ArrayList<>();
    for (int count = names.size() * query.listTimes().length; count > 0; count--) {
      timeOffsets.add(Wire.readVarint(input));
    }
    return new SnapshotResult(
        new Snapshot(page.timestamp, Collections.unmodifiableMap(states), 0),
        branches,
        timeOffsets);
  }

  /** Decodes the result of a LIST_STREAMS with {@code states}. */
  static SnapshotResult readStatePage(ByteBuf input, StateQuery states) {
    return readSnapshotResult(
        input, readListedStreams(input).stream().map(StreamSummary::name).toList(), states);
  }

  /** Decodes the streams in the result of a LIST_STREAMS. */
  static List<StreamSummary> readListedStreams(ByteBuf input) {
    return readStreamPage(input, Integer.MAX_VALUE).streams();
  }

  private static StreamPage readStreamPage(ByteBuf input, int limit) {
    ListingSnapshot snapshot = ListingSnapshot.read(input);
    List<StreamSummary> summaries = new ArrayList<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      summaries.add(
          new StreamSummary(
              Wire.readString(input), Wire.readVarint(input), Wire.readVarint(input)));
    }
    String nextPageToken =
        summaries.size() < limit
            ? null
            : new PageToken(snapshot, summaries.get(summaries.size() - 1).name()).toString();
    return new StreamPage(snapshot, summaries, nextPageToken);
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
    return submit(frameType, body, TaggedFields.NONE, decoder);
  }

  /** {@code lastFields} follow the {@code seen_timestamp} that each transmission adds. */
  private <T> CompletableFuture<T> submit(
      int frameType, ByteBuf body, TaggedFields lastFields, Function<ByteBuf, T> decoder) {
    int frameBytes = 1 + Wire.getVarintSize(Long.MAX_VALUE) + body.readableBytes();
    if (frameBytes > Limits.MAX_FRAME_BYTES) {
      return refuse(
          ErrorDetail.ofLimit("request size in bytes", frameBytes, Limits.MAX_FRAME_BYTES));
    }
    var request =
        new RequestTable.Request<>(frameType, ByteBufUtil.getBytes(body), lastFields, decoder);
    return context.postOrFail(request.future, () -> table.submit(request));
  }

  private static <T> CompletableFuture<T> refuse(ErrorDetail error) {
    return CompletableFuture.failedFuture(TandemException.ofFailure(error));
  }
}
