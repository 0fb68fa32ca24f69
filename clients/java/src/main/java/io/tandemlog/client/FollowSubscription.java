package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import java.util.Objects;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/** Adapts one follow to one {@link Flow.Subscriber}, whose demand becomes the follow's credit. */
final class FollowSubscription implements Flow.Subscription, FollowHandler {
  private final Flow.Subscriber<? super StreamRecord> subscriber;
  private final HandlerFollow follow;
  private volatile @Nullable IllegalArgumentException demandError;

  private FollowSubscription(
      FollowTable table,
      String stream,
      FollowOptions options,
      Flow.Subscriber<? super StreamRecord> subscriber) {
    this.subscriber = requireNonNull(subscriber, "subscriber");
    this.follow = new HandlerFollow(table, stream, options.withManualDemand(0), this);
  }

  static Flow.Publisher<StreamRecord> createPublisher(
      FollowTable table, String stream, FollowOptions options) {
    return subscriber -> {
      FollowSubscription subscription = new FollowSubscription(table, stream, options, subscriber);
      // No other signal may overlap with onSubscribe, so the follow starts after it.
      subscriber.onSubscribe(subscription);
      subscription.follow.start();
    };
  }

  @Override
  public void request(long recordCount) {
    if (recordCount > 0) {
      follow.request(recordCount);
    } else {
      String message = "recordCount is " + recordCount + "; expected a positive demand";
      demandError = new IllegalArgumentException(message);
      follow.abort(TandemException.ofFailure(ErrorCode.INVALID_REQUEST, message));
    }
  }

  @Override
  public void cancel() {
    follow.close();
  }

  @Override
  public void onRecord(StreamRecord record) {
    subscriber.onNext(record);
  }

  @Override
  public void onClosed(String stream, TandemException reason) {
    subscriber.onComplete();
  }

  @Override
  public void onDeleted(String stream, TandemException error) {
    subscriber.onComplete();
  }

  @Override
  public void onError(String stream, TandemException error) {
    subscriber.onError(Objects.requireNonNullElse(demandError, error));
  }
}
