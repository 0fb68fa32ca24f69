import io.tandemlog.client.*;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;

/**
 * Commits through the Java client with default settings, and compares every acknowledged record
 * with a final read.
 *
 * <p>Usage: Load.java KEY=VALUE... Client i is pinned to address i of TANDEM_SERVERS, modulo
 * gateways.
 */
public class Load {
  static final Map<String, String> OPTIONS = new HashMap<>();

  static int getOption(String key, int defaultValue) {
    return Integer.parseInt(OPTIONS.getOrDefault(key, Integer.toString(defaultValue)));
  }

  static long hashRecord(long offset, long timestamp, int dataHash) {
    return new SplittableRandom((offset * 1_000_003 + timestamp) * 1_000_003 + dataHash).nextLong();
  }

  public static void main(String[] arguments) throws Exception {
    for (String argument : arguments) OPTIONS.put(argument.split("=")[0], argument.split("=")[1]);
    String[] servers = System.getenv("TANDEM_SERVERS").split(",");
    int gatewayCount = getOption("gateways", servers.length),
        streamCount = getOption("streams", 1000);
    int width = getOption("streams_per_transaction", 1),
        recordCount = getOption("records_per_stream", 1);
    int recordBytes = getOption("record_bytes", 100),
        largeBytes = getOption("large_bytes", 0),
        largeInterval = getOption("large_interval", 1);
    int rate = getOption("rate", 0),
        transactionCount = getOption("transactions", Integer.MAX_VALUE);
    List<String> names = new ArrayList<>();
    Map<String, Integer> indexesByName = new HashMap<>();
    for (int i = 0; i < streamCount; i++) {
      String name = OPTIONS.getOrDefault("prefix", "s") + i;
      names.add(name + "-".repeat(Math.max(0, getOption("name_bytes", 0) - name.length())));
      indexesByName.put(names.get(i), i);
    }
    List<TandemClient> clients = new ArrayList<>();
    List<NettyEventLoop> loops = new ArrayList<>();
    while (loops.size() < getOption("loops", 0))
      loops.add(NettyEventLoop.start("client-loop", Throwable::printStackTrace));
    for (int i = 0; i < getOption("clients", 1); i++) {
      ClientBuilder builder =
          TandemClient.builder()
              .servers(servers[i % gatewayCount])
              .pinGateway(getOption("pin", 1) == 1);
      clients.add(
          (loops.isEmpty() ? builder : builder.eventLoop(loops.get(i % loops.size()))).connect());
    }
    AtomicLong deliveredCount = new AtomicLong(),
        committedCount = new AtomicLong(),
        pendingCount = new AtomicLong();
    for (int i = 0; i < getOption("observers", 0); i++) {
      TandemClient.builder()
          .servers(servers[i % servers.length])
          .pinGateway(true)
          .connect()
          .createFollowSet(_ -> deliveredCount.incrementAndGet())
          .add(names, FollowOptions.from(Position.offset(0)));
    }
    AtomicLongArray hashSums = new AtomicLongArray(streamCount);
    Map<String, Integer> errorCounts = new ConcurrentHashMap<>();
    long startNanos = System.nanoTime(), durationNanos = getOption("seconds", 20) * 1_000_000_000L;
    System.out.println("started");
    Executors.newSingleThreadScheduledExecutor()
        .scheduleAtFixedRate(
            () ->
                System.out.printf(
                    "t=%d committed=%s pending=%s delivered=%s errors=%s%n",
                    (System.nanoTime() - startNanos) / 1_000_000_000,
                    committedCount,
                    pendingCount,
                    deliveredCount,
                    errorCounts),
            5,
            5,
            TimeUnit.SECONDS);
    SplittableRandom random = new SplittableRandom(1);
    // With at_once=1, all transactions are built first, and then submitted concurrently.
    boolean isAtOnce = getOption("at_once", 0) == 1;
    CompletableFuture<Void> submissionGate =
        isAtOnce ? new CompletableFuture<>() : CompletableFuture.completedFuture(null);
    Executor submitter = isAtOnce ? task -> Thread.ofPlatform().start(task) : Runnable::run;
    for (long sequence = 0;
        sequence < transactionCount && System.nanoTime() - startNanos < durationNanos; ) {
      TandemClient client =
          clients.get(
              transactionCount == Integer.MAX_VALUE
                  ? random.nextInt(clients.size())
                  : (int) (sequence % clients.size()));
      if (!client.isWritable()
          || pendingCount.get() >= getOption("max_pending", Integer.MAX_VALUE)
          || (rate > 0 && System.nanoTime() - startNanos < sequence * 1_000_000_000 / rate)) {
        LockSupport.parkNanos(100_000);
        continue;
      }
      int[] streamIndexes = random.ints(0, streamCount).distinct().limit(width).toArray();
      int[] dataHashes = new int[width * recordCount];
      var builder = Transaction.builder();
      for (int i = 0; i < dataHashes.length; i++) {
        byte[] data =
            new byte
                [largeBytes > 0 && random.nextInt(largeInterval) == 0 ? largeBytes : recordBytes];
        random.nextBytes(data);
        dataHashes[i] = Arrays.hashCode(data);
        builder.append(names.get(streamIndexes[i / recordCount]), data);
      }
      sequence++;
      pendingCount.incrementAndGet();
      Transaction transaction = builder.build();
      submissionGate
          .thenComposeAsync(_ -> client.commit(transaction), submitter)
          .whenComplete(
              (result, error) -> {
                if (error == null) {
                  for (int i = 0; i < dataHashes.length; i++) {
                    hashSums.addAndGet(
                        streamIndexes[i / recordCount],
                        hashRecord(result.getOffset(i), result.getTimestamp(), dataHashes[i]));
                  }
                  committedCount.incrementAndGet();
                } else {
                  TandemException cause = TandemException.unwrap(error);
                  errorCounts.merge(
                      cause.isOutcomeKnown() ? cause.getCode().toString() : "unknown",
                      1,
                      Integer::sum);
                }
                pendingCount.decrementAndGet();
              });
    }
    submissionGate.complete(null);
    long deadlineNanos = System.nanoTime() + getOption("drain_seconds", 30) * 1_000_000_000L;
    while (pendingCount.get() > 0 && System.nanoTime() < deadlineNanos) Thread.sleep(20);
    String summary =
        "committed=%s pending=%s errors=%s seconds=%d"
            .formatted(
                committedCount,
                pendingCount,
                errorCounts,
                (System.nanoTime() - startNanos) / 1_000_000_000);
    if (pendingCount.get() == 0
        && !errorCounts.containsKey("unknown")
        && getOption("verify", 1) == 1) {
      TandemClient reader = TandemClient.connect(servers[0]);
      AtomicLong readCount = new AtomicLong();
      for (int i = 0; i < streamCount; i += 2000) {
        reader
            .read(
                names.subList(i, Math.min(streamCount, i + 2000)),
                Position.offset(0),
                Long.MAX_VALUE,
                record -> {
                  readCount.incrementAndGet();
                  hashSums.addAndGet(
                      indexesByName.get(record.getStream()),
                      -hashRecord(
                          record.getOffset(),
                          record.getTimestamp(),
                          Arrays.hashCode(record.getData())));
                })
            .join();
      }
      summary +=
          " records_read=%s wrong_streams=%d"
              .formatted(
                  readCount,
                  indexesByName.values().stream().filter(i -> hashSums.get(i) != 0).count());
    }
    System.out.println("finished " + summary);
    System.exit(0);
  }
}
