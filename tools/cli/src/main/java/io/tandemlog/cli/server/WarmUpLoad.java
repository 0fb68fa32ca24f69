package io.tandemlog.cli.server;

import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;

/** Exchanges between followed streams, in a closed loop. */
final class WarmUpLoad {
  /**
   * Enough for the first compiler. More would optimize the code for this load, not the real one.
   */
  static final int EXCHANGES_PER_PHASE = 2000;

  private static final int STREAM_COUNT = 2000;
  private static final int WINDOW_SIZE = 100;
  private static final byte[] RECORD = new byte[128];

  private final List<TandemClient> clients;
  private final long deadlineNanos;
  private final Semaphore window = new Semaphore(WINDOW_SIZE);
  private final SplittableRandom random = new SplittableRandom(1);
  private final AtomicInteger committedCount = new AtomicInteger();

  /** Opens the follows. Every wait ends at {@code deadlineNanos}. */
  WarmUpLoad(List<TandemClient> clients, long deadlineNanos) {
    this.clients = clients;
    this.deadlineNanos = deadlineNanos;
    for (int index = 0; index < STREAM_COUNT; index++) {
      var _ = getOwner(index).follow(getName(index), FollowOptions.from(Position.tail()), _ -> {});
    }
  }

  int getCommittedCount() {
    return committedCount.get();
  }

  /** Runs {@code event} on another thread, and commits at least until that has returned. */
  void runPhase(Runnable event) throws InterruptedException, TimeoutException {
    for (int count = 0; count < WINDOW_SIZE; count++) {
      submitExchange();
    }
    Thread eventThread = Thread.ofPlatform().name("tandem-warm-up-event").start(event);
    for (int count = WINDOW_SIZE; count < EXCHANGES_PER_PHASE || eventThread.isAlive(); count++) {
      submitExchange();
    }
    acquirePermits(WINDOW_SIZE);
    window.release(WINDOW_SIZE);
  }

  private void submitExchange() throws InterruptedException, TimeoutException {
    acquirePermits(1);
    int senderIndex = random.nextInt(STREAM_COUNT);
    int receiverIndex = (senderIndex + random.nextInt(1, STREAM_COUNT)) % STREAM_COUNT;
    Transaction exchange =
        Transaction.builder()
            .append(getName(senderIndex), RECORD)
            .append(getName(receiverIndex), RECORD)
            .build();
    var _ =
        getOwner(senderIndex)
            .commit(exchange)
            .thenRun(committedCount::incrementAndGet)
            .whenComplete((_, _) -> window.release());
  }

  private void acquirePermits(int permitCount) throws InterruptedException, TimeoutException {
    long remainingNanos = deadlineNanos - System.nanoTime();
    if (remainingNanos <= 0
        || !window.tryAcquire(permitCount, remainingNanos, TimeUnit.NANOSECONDS)) {
      throw new TimeoutException("timeout after " + committedCount + " exchanges");
    }
  }

  private TandemClient getOwner(int streamIndex) {
    return clients.get(streamIndex % clients.size());
  }

  private static String getName(int streamIndex) {
    return "agent-" + streamIndex;
  }
}
