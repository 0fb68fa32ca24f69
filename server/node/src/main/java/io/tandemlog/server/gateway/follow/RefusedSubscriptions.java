package io.tandemlog.server.gateway.follow;

import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.Timer;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * One loop's subscriptions for which their leaders have no memory. They are sent again in turn, at
 * a fixed rate. Each refusal has the stream's tail, so their follows still fetch every record.
 */
final class RefusedSubscriptions {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int RETRIES_PER_INTERVAL = 128;

  private final Consumer<Subscription> sender;
  private final ObjectLinkedOpenHashSet<Subscription> subscriptions =
      new ObjectLinkedOpenHashSet<>();
  private final Timer retryTimer;

  RefusedSubscriptions(EventLoop loop, Consumer<Subscription> sender) {
    this.retryTimer = new Timer(loop, this::retrySubscriptions);
    this.sender = sender;
  }

  /** Adds a subscription that has not ended. It must be removed when it ends. */
  void add(Subscription subscription) {
    subscriptions.add(subscription);
    scheduleRetry();
  }

  /** Returns whether the subscription was waiting. */
  boolean remove(Subscription subscription) {
    return subscriptions.remove(subscription);
  }

  private void scheduleRetry() {
    if (!subscriptions.isEmpty()) {
      retryTimer.scheduleWithin(RETRY_INTERVAL_NANOS);
    }
  }

  private void retrySubscriptions() {

    for (int i = 0; i < RETRIES_PER_INTERVAL && !subscriptions.isEmpty(); i++) {
      sender.accept(subscriptions.removeFirst());
    }
    scheduleRetry();
  }
}
