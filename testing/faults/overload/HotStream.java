import io.tandemlog.client.*;
import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Commits exchanges to the stream "hot" at a fixed rate, beside a light client with streams of its
 * own.
 *
 * <p>Usage: HotStream.java stat|stalled RATE READER_COUNT READ_STREAM SECONDS. With "stat",
 * READER_COUNT callers, 1,000 per client, call stat on READ_STREAM once a second from second 8 on,
 * each with at most one call in progress. With "stalled", that many follows of READ_STREAM open
 * before the load, and take one record each.
 */
public class HotStream {
  public static void main(String[] arguments) throws Exception {
    boolean usesStat = arguments[0].equals("stat");
    int rate = Integer.parseInt(arguments[1]),
        readerCount = Integer.parseInt(arguments[2]),
        seconds = Integer.parseInt(arguments[4]);
    String readStream = arguments[3];
    List<String> servers = List.of(System.getenv("TANDEM_SERVERS").split(","));
    TandemClient writer = TandemClient.builder().servers(servers).connect(),
        lightClient = TandemClient.builder().servers(servers).connect();
    List<TandemClient> readers = new ArrayList<>();
    while (readers.size() < readerCount / 1000)
      readers.add(TandemClient.builder().servers(servers).connect());
    for (int i = 0; !usesStat && i < readerCount; i++) {
      readers
          .get(i / 1000)
          .follow(readStream, FollowOptions.from(Position.tail()).withManualDemand(1), _ -> {});
    }
    Thread.sleep(usesStat ? 0 : 4000);
    AtomicLong committedCount = new AtomicLong(),
        statCount = new AtomicLong(),
        otherCount = new AtomicLong(),
        worstNanos = new AtomicLong();
    Thread.ofPlatform()
        .start(
            () -> {
              for (long i = 0, startNanos = System.nanoTime(); ; i++) {
                while (System.nanoTime() - startNanos < i * 1_000_000_000 / rate)
                  LockSupport.parkNanos(200_000);
                writer
                    .commit(
                        Transaction.builder()
                            .append("agent-" + i % 10_000, new byte[16])
                            .append("hot", new byte[100])
                            .build())
                    .thenRun(committedCount::incrementAndGet);
              }
            });
    Thread.ofPlatform()
        .start(
            () -> {
              for (long i = 0; ; i++) {
                LockSupport.parkNanos(10_000_000);
                long startNanos = System.nanoTime();
                lightClient
                    .commit(Transaction.builder().append("other-" + i, new byte[16]).build())
                    .thenRun(
                        () -> {
                          otherCount.incrementAndGet();
                          worstNanos.accumulateAndGet(System.nanoTime() - startNanos, Math::max);
                        });
              }
            });
    AtomicIntegerArray busyFlags = new AtomicIntegerArray(readerCount);
    for (int second = 1; second <= seconds; second++) {
      Thread.sleep(1000);
      if (second % 4 == 0) {
        System.out.printf(
            "t=%d hot_per_s=%d stats_per_s=%d other_per_s=%d other_worst_ms=%d%n",
            second,
            committedCount.getAndSet(0) / 4,
            statCount.getAndSet(0) / 4,
            otherCount.getAndSet(0) / 4,
            worstNanos.getAndSet(0) / 1_000_000);
      }
      for (int i = 0; usesStat && second >= 8 && i < readerCount; i++) {
        int index = i;
        if (busyFlags.compareAndSet(index, 0, 1)) {
          readers
              .get(index / 1000)
              .stat(readStream)
              .whenComplete(
                  (_, error) -> {
                    statCount.addAndGet(error == null ? 1 : 0);
                    busyFlags.set(index, 0);
                  });
        }
      }
    }
    System.exit(0);
  }
}
