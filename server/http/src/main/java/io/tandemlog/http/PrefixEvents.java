package io.tandemlog.http;

import static java.util.Objects.requireNonNull;

import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.PrefixFollow;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.http.bridge.Quota;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A prefix follow whose events go to a WebSocket or an event stream. Each stream that it remembers
 * counts against the node's limit on HTTP follows.
 */
final class PrefixEvents implements FollowHandler {
  final String prefix;
  private final FollowEvents events;
  private final Consumer<HttpError> errorListener;
  private final Quota quota;
  private @Nullable PrefixFollow follow;
  private long chargedCount;

  /** {@code errorListener} gets the error that has ended the prefix follow. */
  PrefixEvents(String prefix, FollowEvents events, Consumer<HttpError> errorListener) {
    this.prefix = prefix;
    this.events = events;
    this.errorListener = errorListener;
    quota = events.call.services.follows();
  }

  /** Opens it with the parameters {@code from}, {@code offsets}, {@code credit} and so on. */
  void open(Parameters parameters) {
    FollowOptions options = FollowEvents.createOptions(parameters.getStart(), parameters);
    Map<String, Position> positions = parameters.getOffsets();
    if (!tryCharge(positions.size() + 1L)) {
      throw new HttpError(quota.createError());
    }
    TandemClient client = events.call.getClient();
    PrefixFollow opened =
        parameters.hasValue("offsets")
            ? client.followPrefix(prefix, options, positions, this)
            : client.followPrefix(prefix, options, this);
    follow = opened;
    var _ =
        opened
            .whenOpened()
            .thenRun(
                () ->
                    events.writeEvent(
                        "prefix_opened",
                        json ->
                            json.writeStringProperty("prefix", prefix)
                                .writeNumberProperty("stream_count", opened.size())));
  }

  @Nullable Follow findFollow(String stream) {
    return follow == null ? null : follow.getFollow(stream);
  }

  void writeEnded(HttpError error) {
    events.writeEvent(
        "prefix_ended", json -> error.writeFields(json.writeStringProperty("prefix", prefix)));
  }

  void close() {
    if (follow != null) {
      follow.close();
    }
    quota.release(chargedCount);
    chargedCount = 0;
  }

  @Override
  public boolean acceptsStream(String stream) {
    boolean isAccepted = tryCharge(requireNonNull(follow).getKnownStreamCount() + 1L);
    if (!isAccepted) {
      fail(new HttpError(quota.createError()));
    }
    return isAccepted;
  }

  @Override
  public void onOpened(String stream, long offset) {
    events.onOpened(stream, offset);
  }

  @Override
  public void onHistoryUpdated(String stream) {
    events.onHistoryUpdated(stream);
  }

  @Override
  public void onRecord(StreamRecord record) {
    events.onRecord(record);
  }

  @Override
  public void onCaughtUp(String stream) {
    events.onCaughtUp(stream);
  }

  @Override
  public void onError(String stream, TandemException error) {
    events.writeEnded(stream, error);
  }

  @Override
  public void onPrefixError(String failedPrefix, TandemException error) {
    fail(HttpError.fromClientFailure(error));
  }

  private void fail(HttpError error) {
    close();
    errorListener.accept(error);
  }

  private boolean tryCharge(long count) {
    if (count <= chargedCount) {
      quota.release(chargedCount - count);
    } else if (!quota.tryAcquire(count - chargedCount)) {
      return false;
    }
    chargedCount = count;
    return true;
  }
}
