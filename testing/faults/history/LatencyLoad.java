import io.tandemlog.client.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Commits exchanges at a constant rate through default clients, and prints each second's highest
 * latency.
 */
public final class LatencyLoad {
  public static void main(String[] arguments) throws Exception {
    List<TandemClient> clients = new ArrayList<>();
    for (int i = 0; i < 3; i++) clients.add(TandemClient.connect(arguments[0]));
    int rate = Integer.parseInt(arguments[1]);
    Random random = new Random(1);
    byte[] result = new byte[2048];
    AtomicLong committedCount = new AtomicLong(),
        maxMillis = new AtomicLong(),
        unfinishedCount = new AtomicLong();
    Map<String, Long> errors = new ConcurrentSkipListMap<>();
    long startNanos = System.nanoTime();
    for (long index = 1; index <= rate * 900L; index++) {
      long waitNanos = startNanos + index * 1_000_000_000L / rate - System.nanoTime();
      if (waitNanos > 1_000_000) Thread.sleep(waitNanos / 1_000_000);
      random.nextBytes(result);
      int sender = random.nextInt(30000);
      Transaction exchange =
          Transaction.builder()
              .append("agent/" + sender, "receipt")
              .append("agent/" + random.nextInt(30000), result)
              .build();
      long callNanos = System.nanoTime();
      unfinishedCount.incrementAndGet();
      clients
          .get(sender % 3)
          .commit(exchange)
          .whenComplete(
              (unused, error) -> {
                unfinishedCount.decrementAndGet();
                maxMillis.accumulateAndGet((System.nanoTime() - callNanos) / 1_000_000, Math::max);
                if (error == null) committedCount.incrementAndGet();
                else errors.merge(TandemException.unwrap(error).getCode().name(), 1L, Long::sum);
              });
      if (index % rate == 0) {
        System.out.printf(
            "committed %d max_ms %d unfinished %d errors %s gateways %s%n",
            committedCount.getAndSet(0),
            maxMillis.getAndSet(0),
            unfinishedCount.get(),
            errors,
            clients.stream().map(TandemClient::getGatewayAddress).toList());
      }
    }
    System.exit(0);
  }
}
