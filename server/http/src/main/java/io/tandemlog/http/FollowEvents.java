package io.tandemlog.http;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Turns the callbacks of follows into the JSON events of a WebSocket or an event stream. */
abstract class FollowEvents implements FollowHandler {
  /** The interval of the messages that keep proxies from closing a quiet connection. */
  private static final long KEEPALIVE_SECONDS = 15;

  final HttpCall call;
  private @Nullable Future<?> keepalive;
  private boolean isStopped;

  FollowEvents(HttpCall call) {
    this.call = call;
  }

  abstract void writeEvent(String type, Consumer<JsonGenerator> fieldWriter);

  abstract void writeKeepalive();

  abstract Follow getFollow(String stream);

  /** Ends the response, because the gateway closed or dismissed the client. */
  abstract void endResponse(HttpError reason);

  @Override
  public void onOpened(String stream, long offset) {
    writeEvent(
        "opened",
        json ->
            json.writeStringProperty("stream", stream)
                .writeNumberProperty("offset", offset)
                .writeStringProperty("history", getFollow(stream).getHistory()));
  }

  @Override
  public void onHistoryUpdated(String stream) {
    onOpened(stream, getFollow(stream).getNextOffset());
  }

  @Override
  public void onRecord(StreamRecord record) {
    writeEvent("record", json -> JsonOutput.writeRecord(json, record));
  }

  @Override
  public void onCaughtUp(String stream) {
    writeEvent("caught_up", json -> json.writeStringProperty("stream", stream));
  }

  @Override
  public void onError(String stream, TandemException error) {
    writeEnded(stream, error);
  }

  final void writeEnded(String stream, TandemException error) {
    writeEvent(
        "ended",
        json -> {
          HttpError.fromClientFailure(error)
              .writeFields(json.writeStringProperty("stream", stream));
          if (error.getCode() == ErrorCode.OFFSET_TRIMMED) {
            json.writeNumberProperty("first_offset", error.getActualValue());
          }
        });
  }

  static FollowOptions createOptions(Position start, Parameters parameters) {
    return new FollowOptions(
        start,
        parameters.getBoolean("headers_only"),
        parameters.getLong("credit", Long.MAX_VALUE, 0, Long.MAX_VALUE));
  }

  final void startEvents() {
    Channel channel = call.channel;
    keepalive =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> {
                  if (channel.isWritable()) {
                    writeKeepalive();
                  }
                },
                KEEPALIVE_SECONDS,
                KEEPALIVE_SECONDS,
                TimeUnit.SECONDS);
    call.getBridgedClient()
        .whenClosed(
            reason -> {
              if (!isStopped && channel.isActive()) {
                endResponse(new HttpError(reason));
              }
              stopEvents();
            });
  }

  final boolean isStopped() {
    return isStopped;
  }

  final void stopEvents() {
    isStopped = true;
    requireNonNull(keepalive).cancel(false);
  }
}
