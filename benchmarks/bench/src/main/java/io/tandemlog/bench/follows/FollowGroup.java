package io.tandemlog.bench.follows;

import static java.util.Objects.requireNonNull;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One follow for each of the first {@code followCount} streams, on as few connections as allowed.
 */
final class FollowGroup implements FollowHandler, AutoCloseable {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);

  private final List<TandemClient> clients;
  private final AtomicReferenceArray<@Nullable Follow> follows;
  private final AtomicLong recordCount = new AtomicLong();
  private final AtomicLong cancelCount = new AtomicLong();
  private volatile boolean isCancellingOnRecord;
  private volatile @Nullable TandemException failure;

  FollowGroup(ClientBuilder builder, int followCount) {
    follows = new AtomicReferenceArray<>(followCount);
    clients =
        IntStream.range(0, Math.ceilDiv(followCount, Limits.MAX_FOLLOWS_PER_CONNECTION))
            .mapToObj(_ -> builder.connect())
            .toList();
  }

  int getFollowCount() {
    return follows.length();
  }

  /** Opens every follow, and returns the seconds until the gateway has confirmed them all. */
  double openAll(FollowOptions options) throws IOException, InterruptedException {
    recordCount.set(0);
    return measureOpens(
        () -> {
          for (int i = 0; i < follows.length(); i++) {
            follows.set(
                i,
                clients.get(i % clients.size()).follow(StreamData.getStreamName(i), options, this));
          }
        });
  }

  /** Drops the connections, and returns the seconds until every follow is confirmed again. */
  double resumeAll() throws IOException, InterruptedException {
    return measureOpens(() -> clients.forEach(TandemClient::reconnect));
  }

  /** Opens every follow, and closes each from its handler, while later records are in transit. */
  void cancelDuringDelivery(FollowOptions options) throws IOException, InterruptedException {
    cancelCount.set(0);
    isCancellingOnRecord = true;
    openAll(options.withManualDemand(0));
    for (int i = 0; i < follows.length(); i++) {
      requireNonNull(follows.get(i)).request(Integer.MAX_VALUE);
    }
    awaitCount("cancelled follows", cancelCount::get, follows.length());
    isCancellingOnRecord = false;
    closeAll();
  }

  void awaitRecords(long expectedCount) throws IOException, InterruptedException {
    awaitCount("delivered records", recordCount::get, expectedCount);
  }

  /** Closes the follows, and keeps the connections. */
  void closeAll() {
    IntStream.range(0, follows.length()).forEach(this::closeFollow);
    // The answer comes after the gateway has handled the frames that were sent before the request.
    clients.forEach(client -> client.stat(StreamData.getStreamName(0)).join());
  }

  @Override
  public void onRecord(StreamRecord record) {
    recordCount.incrementAndGet();
    if (isCancellingOnRecord && closeFollow(StreamData.getStreamIndex(record.getStream()))) {
      cancelCount.incrementAndGet();
    }
  }

  @Override
  public void onError(String stream, TandemException error) {
    failure = error;
  }

  @Override
  public void close() {
    clients.forEach(TandemClient::close);
  }

  private boolean closeFollow(int index) {
    Follow follow = follows.getAndSet(index, null);
    if (follow != null) {
      follow.close();
    }
    return follow != null;
  }

  private double measureOpens(Runnable action) throws IOException, InterruptedException {
    long earlierCount = getOpenCount();
    long startNanos = System.nanoTime();
    action.run();
    awaitCount("confirmed follows", () -> getOpenCount() - earlierCount, follows.length());
    return FollowBenchmark.getSecondsSince(startNanos);
  }

  private long getOpenCount() {
    return clients.stream()
        .mapToLong(client -> client.getStatistics().getCount(ClientStatistics.Counter.FOLLOW_OPENS))
        .sum();
  }

  private void awaitCount(String subject, LongSupplier counter, long expectedCount)
      throws IOException, InterruptedException {
    long lastCount = -1;
    long progressNanos = 0;
    for (long count = counter.getAsLong(); count < expectedCount; count = counter.getAsLong()) {
      if (count != lastCount) {
        lastCount = count;
        progressNanos = System.nanoTime();
      }
      if (failure != null) {
        throw new IOException("a follow ended: " + failure, failure);
      } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
        throw new IOException(
            "%s stayed at %d of %d for %d s"
                .formatted(subject, count, expectedCount, PROGRESS_TIMEOUT.toSeconds()));
      }
      Thread.sleep(1);
    }
  }
}
