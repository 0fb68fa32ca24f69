package io.tandemlog.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamPage;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.json.StreamFormat;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.Names;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads, describes and lists streams. A response has the JSON lines of the matching command. */
final class StreamEndpoints {
  private static final int DEFAULT_PAGE_STREAMS = 1000;

  static final String SNAPSHOT_HEADER = "Tandem-Snapshot";
  static final String NEXT_PAGE_HEADER = "Tandem-Next-Page";

  /** What a typical stream's name, state and response line take. Any excess is charged later. */
  private static final long BYTES_PER_STREAM = 256;

  /** The heap that the read of a page takes, in units of the page's encoded size. */
  private static final long PAGE_EXPANSION = 16;

  private StreamEndpoints() {}

  static void readStreams(HttpCall call) {
    Parameters parameters =
        call.getParameters().checkNames("streams", "prefix", "from", "to", "limit");
    boolean hasPrefix = parameters.hasValue("prefix");
    if (hasPrefix && parameters.hasValue("streams")) {
      throw HttpError.ofInvalidRequest("prefix cannot be combined with stream or streams");
    }
    List<String> streams = hasPrefix ? List.of() : reserveStreams(call, parameters);
    Position start = parameters.getStart();
    Position endPosition = parameters.getPosition("to", "tail");
    long limit = parameters.getLong("limit", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    BatchedOutput output = new BatchedOutput(call, DefaultHttpContent::new);
    CompletableFuture<@Nullable HttpError> end = new CompletableFuture<>();
    call.getBridgedClient().whenClosed(reason -> end.complete(new HttpError(reason)));
    long[] reservedBytes = {streams.size() * BYTES_PER_STREAM};
    long[] receivedBytes = {0};
    long pageBufferBytes = call.getBridgedClient().getPageBufferBytes();
    // The read holds its streams' states until it ends. With a prefix it holds those of one page,
    // and later pages in their encoding.
    call.getBridgedClient()
        .setResponseListener(
            stateBytes -> {
              try {
                long neededBytes =
                    hasPrefix
                        ? PAGE_EXPANSION * stateBytes + Math.min(receivedBytes[0], pageBufferBytes)
                        : stateBytes;
                receivedBytes[0] += stateBytes;
                call.reserveMemory(Math.max(0, neededBytes - reservedBytes[0]));
                reservedBytes[0] = Math.max(reservedBytes[0], neededBytes);
              } catch (HttpError e) {
                end.complete(e);
              }
            });
    Consumer<StreamRecord> consumer =
        record -> {
          try {
            if (!end.isDone()) {
              writeRecord(call, output, record);
            }
          } catch (HttpError e) {
            end.complete(e);
          }
        };
    CompletableFuture<?> read =
        hasPrefix
            ? call.getClient()
                .readPrefix(parameters.getString("prefix", ""), start, endPosition, limit, consumer)
            : call.getClient().readRecords(streams, start, endPosition, limit, consumer);
    var _ =
        read.whenComplete(
            (_, failure) ->
                end.complete(failure == null ? null : HttpError.fromClientFailure(failure)));
    call.respondWhenDone(
        end,
        error -> {
          if (error != null) {
            if (call.isResponseStarted()) {
              output.writeItem(buffer -> JsonOutput.writeLine(buffer, error::writeFields));
              output.flush();
            }
            throw error;
          } else if (call.isResponseStarted()) {
            output.flush();
            call.finishRead();
          } else {
            call.sendBody(HttpResponseStatus.OK, HttpCall.JSON_LINES, Unpooled.EMPTY_BUFFER);
          }
        });
  }

  /** The response starts with the first record, so that an early error gets its own status. */
  private static void writeRecord(HttpCall call, BatchedOutput output, StreamRecord record) {
    if (!call.isResponseStarted()) {
      // Until now any other read could have replaced this one.
      call.countCall(
          call.services.startedReads(), RequestChecks.findCredential(call.request.headers()));
      call.beginJsonLines();
    }
    output.writeItem(
        buffer -> JsonOutput.writeLine(buffer, json -> JsonOutput.writeRecord(json, record)));
  }

  static void statStreams(HttpCall call) {
    List<String> streams = reserveStreams(call, call.getParameters().checkNames("streams"));
    ResponseLines lines = new ResponseLines(call, streams.size() * BYTES_PER_STREAM);
    // Each page is charged before the next is requested. The client runs on the call's thread.
    CompletableFuture<Void> stat =
        call.getClient()
            .statInPages(
                streams,
                (states, startIndex) -> {
                  if (startIndex == 0) {
                    lines.clearLines();
                  }
                  Iterator<String> names = streams.listIterator(startIndex);
                  states.forEach(
                      state ->
                          lines.addLine(
                              json -> StreamFormat.writeState(json, names.next(), state)));
                });
    call.respondWhenDone(stat, _ -> lines.sendResponse());
  }

  static void listStreams(HttpCall call) {
    Parameters parameters =
        call.getQuery().checkNames("prefix", "after", "limit", "snapshot", "page");
    int limit =
        (int) parameters.getLong("limit", DEFAULT_PAGE_STREAMS, 1, Limits.MAX_LIST_PAGE_STREAMS);
    call.reserveMemory(limit * BYTES_PER_STREAM);
    call.respondWhenDone(
        requestPage(call, parameters, limit),
        page -> {
          ResponseLines lines = new ResponseLines(call, limit * BYTES_PER_STREAM);
          call.setResponseHeader(SNAPSHOT_HEADER, page.snapshot());
          if (page.nextPageToken() != null) {
            call.setResponseHeader(NEXT_PAGE_HEADER, page.nextPageToken());
          }
          for (StreamSummary stream : page.streams()) {
            lines.addLine(
                json ->
                    StreamFormat.writeOffsets(
                        json, stream.name(), stream.firstOffset(), stream.nextOffset()));
          }
          lines.sendResponse();
        });
  }

  static void listLags(HttpCall call) {
    Parameters parameters = call.getQuery().checkNames("prefix", "cursor", "limit");
    int limit =
        (int) parameters.getLong("limit", DEFAULT_PAGE_STREAMS, 1, Limits.MAX_LIST_PAGE_STREAMS);
    String cursorName = parameters.getString("cursor", "");
    ErrorDetail error = Names.checkName("cursor", cursorName.getBytes(UTF_8));
    if (error != null) {
      throw new HttpError(error);
    }
    call.reserveMemory((limit + Limits.MAX_LIST_PAGE_STREAMS) * BYTES_PER_STREAM);
    call.respondWhenDone(
        call.getClient().listLags(parameters.getString("prefix", ""), cursorName, limit),
        lags -> {
          ResponseLines lines = new ResponseLines(call, limit * BYTES_PER_STREAM);
          lags.forEach(lag -> lines.addLine(json -> StreamFormat.writeLag(json, lag)));
          lines.sendResponse();
        });
  }

  private static CompletableFuture<StreamPage> requestPage(
      HttpCall call, Parameters parameters, int limit) {
    String prefix = parameters.getString("prefix", "");
    boolean hasToken = parameters.hasValue("page");
    if (hasToken && (parameters.hasValue("after") || parameters.hasValue("snapshot"))) {
      throw HttpError.ofInvalidRequest("page cannot be combined with after or snapshot");
    }
    try {
      if (hasToken) {
        return call.getClient().listPage(prefix, parameters.getString("page", ""), limit);
      }
      ListingSnapshot snapshot =
          ListingSnapshot.parse(parameters.getString("snapshot", ListingSnapshot.NEW.toString()));
      return call.getClient().listPage(prefix, parameters.getString("after", ""), limit, snapshot);
    } catch (IllegalArgumentException e) {
      throw HttpError.ofInvalidRequest(String.valueOf(e.getMessage()));
    }
  }

  static void explainStream(HttpCall call) {
    call.sendJsonWhenDone(
        call.getClient().explain(call.getQuery().checkNames("streams").getSingleStream()));
  }

  private static List<String> reserveStreams(HttpCall call, Parameters parameters) {
    List<String> streams = parameters.getStreams();
    call.reserveMemory(streams.size() * BYTES_PER_STREAM);
    return streams;
  }
}
