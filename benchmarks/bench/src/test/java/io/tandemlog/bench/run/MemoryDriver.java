package io.tandemlog.bench.run;

import io.tandemlog.bench.driver.Driver;
import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.driver.DriverClient.Acknowledgement;
import io.tandemlog.bench.driver.DriverClient.Append;
import io.tandemlog.bench.driver.DriverClient.FollowListener;
import io.tandemlog.checker.digest.DeliveredRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** A stream log in memory, on one thread, with an optional defect. */
final class MemoryDriver implements Driver {
  private static final long DEFECTIVE_TIMESTAMP = 50;

  enum Defect {
    NONE,
    /** Acknowledges one transaction, but stores only its receipt. */
    HALF_VISIBLE,
    /** Stores one transaction twice. */
    DUPLICATE,
    /** Commits a repeated key again. */
    FORGOTTEN_KEY,
    /** Delivers a record intact to live follows, and damaged to later ones. */
    DAMAGED_ON_DISK,
    /** Commits one transaction, but never answers. */
    NO_ANSWER
  }

  private final Defect defect;
  private final int maxPendingCount;
  private final ExecutorService executor = Executors.newSingleThreadExecutor();
  private final Map<String, List<DeliveredRecord>> recordsByStream = new HashMap<>();
  private final Map<String, List<Subscription>> subscriptionsByStream = new HashMap<>();
  private final Map<String, Acknowledgement> resultsByKey = new HashMap<>();
  private long lastTimestamp;
  private final List<Runnable> heldCommits = new ArrayList<>();
  private final Set<String> blockedSenders = new HashSet<>();
  private Predicate<String> unavailableStreams = _ -> false;

  /** A client refuses submissions while {@code maxPendingCount} have no result. */
  MemoryDriver(Defect defect, int maxPendingCount) {
    this.defect = defect;
    this.maxPendingCount = maxPendingCount;
  }

  /** Holds the commits to {@code streams}, and their senders' later ones, until the next call. */
  void setUnavailableStreams(Predicate<String> streams) {
    executor.execute(
        () -> {
          unavailableStreams = streams;
          blockedSenders.clear();
          heldCommits.forEach(Runnable::run);
          heldCommits.clear();
        });
  }

  private void runWhenAvailable(List<Append> appends, Runnable commit) {
    executor.execute(
        () -> {
          String sender = appends.getFirst().stream();
          if (blockedSenders.contains(sender)
              || appends.stream().map(Append::stream).anyMatch(unavailableStreams)) {
            blockedSenders.add(sender);
            heldCommits.add(commit);
          } else {
            commit.run();
          }
        });
  }

  private Acknowledgement storeRecords(List<Append> appends) {
    long timestamp = ++lastTimestamp;
    long[] offsets = new long[appends.size()];
    for (int i = 0; i < offsets.length; i++) {
      Append append = appends.get(i);
      List<DeliveredRecord> records = getRecords(append.stream());
      offsets[i] = records.size();
      if (i == 0 || !isDefective(Defect.HALF_VISIBLE)) {
        records.add(new DeliveredRecord(offsets[i], timestamp, 0, timestamp, append.data()));
        List.copyOf(getSubscriptions(append.stream())).forEach(Subscription::deliverRecords);
      }
      if (isDefective(Defect.DAMAGED_ON_DISK)) {
        append.data()[append.data().length - 1]++;
      }
    }
    return new Acknowledgement(timestamp, offsets, false);
  }

  private Acknowledgement commitTransaction(List<Append> appends, String key) {
    Acknowledgement original = resultsByKey.get(key);
    if (original != null && defect != Defect.FORGOTTEN_KEY) {
      return new Acknowledgement(original.timestamp(), original.offsets(), true);
    }
    Acknowledgement result = storeRecords(appends);
    if (isDefective(Defect.DUPLICATE)) {
      storeRecords(appends);
    }
    if (key != null) {
      resultsByKey.put(key, result);
    }
    return result;
  }

  private boolean isDefective(Defect candidate) {
    return defect == candidate && lastTimestamp == DEFECTIVE_TIMESTAMP;
  }

  private List<DeliveredRecord> getRecords(String stream) {
    return recordsByStream.computeIfAbsent(stream, _ -> new ArrayList<>());
  }

  private List<Subscription> getSubscriptions(String stream) {
    return subscriptionsByStream.computeIfAbsent(stream, _ -> new ArrayList<>());
  }

  @Override
  public DriverClient createClient(boolean hasSlowListeners) {
    return new Client();
  }

  @Override
  public int getOpenClientCount() {
    return 1;
  }

  @Override
  public long getRefusalCount() {
    return 0;
  }

  @Override
  public Map<String, Long> getRetryCounts() {
    return Map.of();
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private final class Subscription {
    final String stream;
    final FollowListener listener;
    long nextOffset;
    long credit;

    Subscription(String stream, FollowListener listener, long credit) {
      this.stream = stream;
      this.listener = listener;
      this.credit = credit;
    }

    void deliverRecords() {
      for (; credit > 0 && nextOffset < getRecords(stream).size(); credit--) {
        listener.onRecord(getRecords(stream).get((int) nextOffset++));
      }
    }
  }

  private final class Client implements DriverClient {
    private final AtomicInteger pendingCount = new AtomicInteger();
    private volatile boolean isCrashed;

    @Override
    public CompletableFuture<Void> whenConnected() {
      return CompletableFuture.completedFuture(null);
    }

    @Override
    public boolean isWritable() {
      return pendingCount.get() < maxPendingCount;
    }

    @Override
    public boolean isMostlyEmpty() {
      return pendingCount.get() < maxPendingCount / 2;
    }

    @Override
    public boolean trySubmit(List<Append> appends, String idempotencyKey, CommitListener listener) {
      pendingCount.incrementAndGet();
      runWhenAvailable(
          appends,
          () -> {
            Acknowledgement result = commitTransaction(appends, idempotencyKey);
            pendingCount.decrementAndGet();
            if (isCrashed) {
              listener.onFailed(false, "the client has crashed");
            } else if (!isDefective(Defect.NO_ANSWER)) {
              listener.onCommitted(result);
            }
          });
      return true;
    }

    @Override
    public FollowHandle follow(
        String stream, long start, long recordLimit, FollowListener listener) {
      Subscription subscription = new Subscription(stream, listener, recordLimit);
      executor.execute(
          () -> {
            subscription.nextOffset =
                start == TAIL ? getRecords(stream).size() : Math.max(0, start);
            getSubscriptions(stream).add(subscription);
            listener.onOpened(subscription.nextOffset);
            subscription.deliverRecords();
          });
      return () -> executor.execute(() -> getSubscriptions(stream).remove(subscription));
    }

    @Override
    public CompletableFuture<List<OffsetRange>> stat(List<String> streams) {
      return CompletableFuture.supplyAsync(
          () -> streams.stream().map(name -> new OffsetRange(0, getRecords(name).size())).toList(),
          executor);
    }

    @Override
    public void setReading(boolean isReading) {}

    @Override
    public void reconnect() {}

    @Override
    public void crash() {
      isCrashed = true;
    }

    @Override
    public void close() {}
  }
}
