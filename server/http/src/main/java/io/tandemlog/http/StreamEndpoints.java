package io.tandemlog.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.json.StreamFormat;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.ListingSnapshot;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads, describes and lists streams. A response has the JSON lines of the matching command. */
final class StreamEndpoints {
  private static final int DEFAULT_PAGE_STREAMS = 1000;

  static final String SNAPSHOT_HEADER = "Tandem-Snapshot";

  /** What a typical stream's name, state and response line take. Any excess is charged later. */
  private static final long BYTES_PER_STREAM = 256;

  private StreamEndpoints() {}

  static void readStreams(HttpCall call) {
    Parameters parameters = call.getParameters().checkNames("streams", "from", "limit");
    List<String> streams = reserveStreams(call, parameters);
    BatchedOutput output = new BatchedOutput(call, DefaultHttpContent::new);
    CompletableFuture<@Nullable HttpError> end = new CompletableFuture<>();
    call.getBridgedClient().whenClosed(reason -> end.complete(new HttpError(reason)));
    // The read holds its streams' cursors until it ends.
    call.getBridgedClient()
        .setResponseListener(
            stateBytes -> {
              try {
                call.reserveMemory(Math.max(0, stateBytes - streams.size() * BYTES_PER_STREAM));
              } catch (HttpError e) {
                end.complete(e);
              }
            });
    var _ =
        call.getClient()
            .read(
                streams,
                parameters.getStart(),
                parameters.getLong("limit", Long.MAX_VALUE, 0, Long.MAX_VALUE),
                record -> {
                  if (!end.isDone()) {
                    writeRecord(call, output, record);
                  }
                })
            .whenComplete(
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
    call.beginJsonLines();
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
    Parameters parameters = call.getQuery().checkNames("prefix", "after", "limit", "snapshot");
    int limit =
        (int) parameters.getLong("limit", DEFAULT_PAGE_STREAMS, 1, Limits.MAX_LIST_PAGE_STREAMS);
    call.reserveMemory(limit * BYTES_PER_STREAM);
    call.respondWhenDone(
        call.getClient()
            .listPage(
                parameters.getString("prefix", ""),
                parameters.getString("after", ""),
                limit,
                parseSnapshot(parameters)),
        page -> {
          ResponseLines lines = new ResponseLines(call, limit * BYTES_PER_STREAM);
          call.setResponseHeader(SNAPSHOT_HEADER, page.snapshot());
          for (StreamSummary stream : page.streams()) {
            lines.addLine(
                json ->
                    StreamFormat.writeOffsets(
                        json, stream.name(), stream.firstOffset(), stream.nextOffset()));
          }
          lines.sendResponse();
        });
  }

  private static ListingSnapshot parseSnapshot(Parameters parameters) {
    try {
      return ListingSnapshot.parse(
          parameters.getString("snapshot", ListingSnapshot.NEW.toString()));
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
