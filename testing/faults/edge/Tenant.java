import io.tandemlog.client.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Offers transactions of two 500-byte records at a fixed rate, through every node, and prints one
 * JSON line about the time after the warm-up. A latency counts from the scheduled time.
 *
 * <p>Usage: Tenant.java PREFIX RATE CLIENTS WARM_UP_SECONDS SECONDS FAIL_FAST
 */
public class Tenant {
  static final int STREAM_COUNT = 10_000;
  static final Map<String, LongAdder> COUNTS = new ConcurrentHashMap<>();
  static final AtomicIntegerArray COUNTS_BY_MILLIS = new AtomicIntegerArray(10_000);

  static void count(String name) {
    COUNTS.computeIfAbsent(name, _ -> new LongAdder()).increment();
  }

  static void offerTransactions(
      TandemClient client, String prefix, double rate, long warmUpNanos, long durationNanos) {
    SplittableRandom random = new SplittableRandom();
    byte[] data = new byte[500];
    random.nextBytes(data);
    long startNanos = System.nanoTime();
    for (long index = 0; System.nanoTime() - startNanos < warmUpNanos + durationNanos; index++) {
      long dueNanos = startNanos + (long) (index * 1e9 / rate);
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      boolean isMeasured = System.nanoTime() - startNanos >= warmUpNanos;
      if (!client.isWritable()) {
        count(isMeasured ? "buffer_full" : "warm_up");
        continue;
      }
      int sender = random.nextInt(STREAM_COUNT);
      int receiver = (sender + random.nextInt(1, STREAM_COUNT)) % STREAM_COUNT;
      client
          .commit(
              Transaction.builder()
                  .append(prefix + sender, data)
                  .append(prefix + receiver, data)
                  .build())
          .whenComplete(
              (_, error) -> {
                long nowNanos = System.nanoTime();
                if (error != null && (isMeasured || !isQuotaError(error))) {
                  count(TandemException.unwrap(error).getCode().toString());
                } else if (isMeasured && nowNanos - startNanos < warmUpNanos + durationNanos) {
                  count("committed");
                  COUNTS_BY_MILLIS.incrementAndGet(
                      (int) Math.min(9_999, (nowNanos - dueNanos) / 1_000_000));
                }
              });
    }
  }

  static boolean isQuotaError(Throwable error) {
    return TandemException.unwrap(error).getCode()
        == io.tandemlog.protocol.ErrorCode.QUOTA_EXCEEDED;
  }

  static int findPercentileMillis(double fraction) {
    double remaining = fraction * COUNTS.getOrDefault("committed", new LongAdder()).sum();
    int millis = 0;
    while (remaining > 0 && millis < COUNTS_BY_MILLIS.length()) {
      remaining -= COUNTS_BY_MILLIS.get(millis++);
    }
    return millis;
  }

  public static void main(String[] arguments) throws Exception {
    String[] servers = System.getenv("TANDEM_SERVERS").split(",");
    int clientCount = Integer.parseInt(arguments[2]);
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < clientCount; i++) {
      TandemClient client =
          TandemClient.builder()
              .servers(servers[i % servers.length])
              .pinGateway(true)
              .token(System.getenv("TANDEM_TOKEN"))
              .compression(Compression.NONE)
              .submissionBufferBytes(16 << 20)
              .failFast(Boolean.parseBoolean(arguments[5]))
              .connect();
      threads.add(
          Thread.ofPlatform()
              .start(
                  () ->
                      offerTransactions(
                          client,
                          arguments[0],
                          Double.parseDouble(arguments[1]) / clientCount,
                          TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[3])),
                          TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[4])))));
    }
    for (Thread thread : threads) thread.join();
    COUNTS.remove("warm_up");
    StringJoiner counts = new StringJoiner(",");
    COUNTS.forEach((name, count) -> counts.add("\"" + name + "\":" + count));
    System.out.printf(
        "{\"p50_ms\":%d,\"p99_ms\":%d,\"counts\":{%s}}%n",
        findPercentileMillis(0.5), findPercentileMillis(0.99), counts);
    Runtime.getRuntime().halt(0);
  }
}
