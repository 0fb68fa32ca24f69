package io.tandemlog.bench.load;

import static java.util.Objects.requireNonNull;

import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.workload.Fault;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The threads that submit the exchanges of a shard's hosts at their intended times. */
final class Generator {
  private static final int CORES_PER_THREAD = 4;

  /** A commit call compresses its text, which takes twice as long as the rest of a submission. */
  private static final int CORES_PER_THREAD_WITH_TEXTS = 2;

  // A wake-up for each exchange would cost more than the exchange. The delay counts as latency.
  private static final long MIN_ROUND_MICROS = 250;
  private static final long MAX_SLEEP_MICROS = 10_000;

  private final RunContext context;
  private final List<AgentHost> hosts;
  private final List<DriverClient> resubmissionClients = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isStopped;

  Generator(RunContext context, List<AgentHost> hosts) {
    this.context = context;
    this.hosts = hosts;
    boolean needsOwnClient =
        context.workload.transactions().duplicateShare() > 0
            && (hosts.size() == 1 || context.workload.hasFault(Fault.Action.CRASH_CLIENT));
    DriverClient ownClient = needsOwnClient ? context.driver.createClient(false) : null;
    for (int i = 0; i < hosts.size(); i++) {
      DriverClient neighbor = requireNonNull(hosts.get((i + 1) % hosts.size()).getClient());
      resubmissionClients.add(ownClient == null ? neighbor : ownClient);
    }
  }

  void start() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int coresPerThread =
        context.workload.transactions().payloads().hasTexts()
            ? CORES_PER_THREAD_WITH_TEXTS
            : CORES_PER_THREAD;
    int threadCount = Math.min(Math.ceilDiv(coreCount, coresPerThread), hosts.size());
    for (int index = 0; index < threadCount; index++) {
      int firstHostIndex = index;
      threads.add(
          Thread.ofPlatform()
              .name("bench-generator-" + index)
              .daemon()
              .uncaughtExceptionHandler(
                  (_, error) -> context.metrics.addError("the generator failed: " + error))
              .start(() -> submitUntilStopped(firstHostIndex, threadCount)));
    }
  }

  private void submitUntilStopped(int firstHostIndex, int hostStride) {
    long giveUpMicros =
        context.workload.getDurationMicros()
            + TimeUnit.MICROSECONDS.convert(context.settings.drainTimeout());
    while (!isStopped) {
      long roundStartMicros = context.clock.getMicros();
      long wakeMicros = roundStartMicros + MAX_SLEEP_MICROS;
      for (int i = firstHostIndex; i < hosts.size(); i += hostStride) {
        long nowMicros = context.clock.getMicros();
        long dueMicros =
            hosts.get(i).submitDue(nowMicros, nowMicros < giveUpMicros, resubmissionClients.get(i));
        wakeMicros = Math.min(wakeMicros, dueMicros);
      }
      wakeMicros = Math.max(wakeMicros, roundStartMicros + MIN_ROUND_MICROS);
      LockSupport.parkNanos((wakeMicros - context.clock.getMicros()) * 1000);
    }
  }

  void stop() throws InterruptedException {
    isStopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
