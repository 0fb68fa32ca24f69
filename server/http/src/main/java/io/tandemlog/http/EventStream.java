package io.tandemlog.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.LastHttpContent;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * One follow as server-sent events. An event's id is {@code OFFSET@HISTORY}, with the offset of the
 * last record so far. No id can hold the positions of a prefix follow, which has a constant one.
 */
final class EventStream extends FollowEvents {
  static final String PATH = "/v1/follow";
  static final String CONTENT_TYPE = "text/event-stream";

  private static final String PREFIX_EVENT_ID = "prefix";

  /** How soon an EventSource reconnects after a lost connection, and after a refusal. */
  private static final String RETRY_FIELD = "retry: 100\n";

  private static final String REFUSAL_RETRY_FIELD = "retry: 1000\n";

  private final BatchedOutput output;
  private @Nullable PrefixEvents prefixFollow;
  private @Nullable Follow follow;

  private EventStream(HttpCall call) {
    super(call);
    output = new BatchedOutput(call, DefaultHttpContent::new);
  }

  static void start(HttpCall call) {
    Parameters parameters = call.getParameters();
    String lastEventId = call.request.headers().get("last-event-id", "");
    if (parameters.hasValue("prefix")) {
      openPrefixFollow(
          call, parameters.checkNames("prefix", "from", "offsets", "headers_only"), lastEventId);
      return;
    }
    parameters.checkNames("streams", "prefix", "from", "headers_only");
    Position start = lastEventId.isEmpty() ? parameters.getStart() : parseEventId(lastEventId);
    String stream = parameters.getSingleStream();
    openFollow(call, stream, createOptions(start, parameters));
  }

  /** Returns whether {@code request} is from an EventSource, and may succeed later. */
  static boolean shouldReconnect(HttpRequest request, HttpError error) {
    return error.getCode().isRetryable()
        && request.headers().containsValue(HttpHeaderNames.ACCEPT, CONTENT_TYPE, true);
  }

  /**
   * Refuses a follow with status 200, because an EventSource never reconnects after another status.
   * The event repeats the caller's id, which some implementations would otherwise reset.
   */
  static void sendClosedEvent(HttpCall call, HttpError error) {
    String id = call.request.headers().get("last-event-id", "");
    ByteBuf event = call.channel.alloc().buffer();
    formatEvent(event, "closed", id, REFUSAL_RETRY_FIELD, error::writeFields);
    call.sendBody(HttpResponseStatus.OK, CONTENT_TYPE, event);
  }

  private static void formatEvent(
      ByteBuf buffer,
      String type,
      String id,
      String retryField,
      Consumer<JsonGenerator> fieldWriter) {
    ByteBufUtil.writeAscii(buffer, "event: " + type + "\nid: " + id + "\n" + retryField + "data: ");
    JsonOutput.writeLine(buffer, fieldWriter);
    buffer.writeByte('\n');
  }

  private static void openFollow(HttpCall call, String stream, FollowOptions options) {
    TandemClient client = call.getClient();
    EventStream events = new EventStream(call);
    events.startEvents();
    // Releasing the call's client closes the follow.
    events.follow = client.follow(stream, options, events);
  }

  /** A reconnecting EventSource repeats its URL, and would get repeated records or a gap. */
  private static void openPrefixFollow(HttpCall call, Parameters parameters, String lastEventId) {
    if (!lastEventId.isEmpty() && !parameters.hasValue("offsets")) {
      throw HttpError.ofInvalidRequest(
          "Last-Event-ID cannot resume a prefix follow; POST its prefix and offsets, or use the WebSocket");
    }
    EventStream events = new EventStream(call);
    PrefixEvents follow =
        new PrefixEvents(parameters.getString("prefix", ""), events, events::endPrefixFollow);
    events.prefixFollow = follow;
    call.addEndListener(follow::close);
    events.startEvents();
    follow.open(parameters);
  }

  private void endPrefixFollow(HttpError error) {
    if (!isStopped()) {
      if (call.isResponseStarted()) {
        requireNonNull(prefixFollow).writeEnded(error);
      }
      finishResponse(error);
    }
  }

  /** An event before the first record has an id too, so a follow from the tail misses none. */
  private String formatEventId() {
    if (prefixFollow != null) {
      return PREFIX_EVENT_ID;
    }
    Follow opened = requireNonNull(follow);
    String position = requireNonNull(opened.getNextPosition()).toString();
    return (opened.getNextOffset() - 1) + position.substring(position.indexOf('@'));
  }

  /** Returns the position after the event {@code id}, whose history is optional. */
  private static Position parseEventId(String id) {
    return Parameters.parseOffset("Last-Event-ID", id, 1);
  }

  @Override
  Follow getFollow(String stream) {
    return requireNonNull(prefixFollow == null ? follow : prefixFollow.findFollow(stream));
  }

  @Override
  public void onError(String stream, TandemException error) {
    if (!isStopped()) {
      if (call.isResponseStarted()) {
        super.onError(stream, error);
      }
      finishResponse(HttpError.fromClientFailure(error));
    }
  }

  @Override
  void writeEvent(String type, Consumer<JsonGenerator> fieldWriter) {
    if (!isStopped()) {
      String retryField = call.isResponseStarted() ? "" : RETRY_FIELD;
      if (!call.isResponseStarted()) {
        call.beginChunkedResponse(CONTENT_TYPE);
      }
      output.writeItem(
          buffer -> formatEvent(buffer, type, formatEventId(), retryField, fieldWriter));
    }
  }

  @Override
  void writeKeepalive() {
    if (call.isResponseStarted()) {
      output.writeItem(buffer -> ByteBufUtil.writeAscii(buffer, ":\n\n"));
    } else {
      finishResponse(
          new HttpError(ErrorCode.UNAVAILABLE, "the stream's partition has no reachable leader"));
    }
  }

  @Override
  void endResponse(HttpError reason) {
    if (call.isResponseStarted()) {
      writeEvent("closed", reason::writeFields);
    }
    finishResponse(reason);
  }

  private void finishResponse(HttpError reason) {
    stopEvents();
    if (call.isResponseStarted()) {
      output.flush();
      call.finishResponse(LastHttpContent.EMPTY_LAST_CONTENT);
    } else {
      call.sendError(reason);
    }
  }
}
