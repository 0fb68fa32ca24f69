import io.tandemlog.client.*;
import io.tandemlog.protocol.StreamState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/**
 * Commits exchanges, follows their streams, and checks the follows against the acknowledgements.
 */
public class FleetLoad {
  static int streamCount;
  static volatile int rate, activeStreamCount, resultBytes = 2048;
  static final Map<String, Host> hosts = new ConcurrentSkipListMap<>();
  static final List<Host> writers = new CopyOnWriteArrayList<>();
  static final Map<Long, Long> idByPosition = new ConcurrentHashMap<>();
  static final Map<String, Integer> violations = new ConcurrentSkipListMap<>();
  static final AtomicLong pendingCount = new AtomicLong(),
      committedCount = new AtomicLong(),
      nextId = new AtomicLong();
  static AtomicIntegerArray acknowledgedCounts;

  static class Host implements FollowHandler {
    String name;
    TandemClient client;
    final AtomicIntegerArray nextOffsets = new AtomicIntegerArray(streamCount);
    final List<Integer> followed = new ArrayList<>();
    final AtomicLong maxCommitMillis = new AtomicLong(),
        maxDeliveryMillis = new AtomicLong(),
        caughtUpCount = new AtomicLong();

    public void onCaughtUp(String stream) {
      caughtUpCount.incrementAndGet();
    }

    public void onRecord(StreamRecord record) {
      int stream = Integer.parseInt(record.getStream().substring(6));
      if (nextOffsets.getAndSet(stream, (int) record.getOffset() + 1) != record.getOffset())
        addViolation("gap or duplicate in " + name);
      ByteBuffer data = ByteBuffer.wrap(record.getData());
      checkPosition(stream, record.getOffset(), data.getLong());
      maxDeliveryMillis.accumulateAndGet(
          (System.nanoTime() - data.getLong()) / 1_000_000, Math::max);
    }

    public void onError(String stream, TandemException error) {
      if (hosts.get(name) == this)
        addViolation("a follow of " + name + " ended with " + error.getCode());
    }
  }

  static void addViolation(String text) {
    violations.merge(text, 1, Integer::sum);
  }

  static void checkPosition(int stream, long offset, long id) {
    Long earlierId = idByPosition.putIfAbsent((long) stream << 32 | offset, id);
    if (earlierId != null && earlierId != id) addViolation("two records at one offset");
  }

  static CompletableFuture<?> commitExchange(Host host, int... streams) {
    long id = nextId.incrementAndGet(), startNanos = System.nanoTime();
    Transaction.Builder builder = Transaction.builder();
    for (int i = 0; i < streams.length; i++)
      builder.append(
          "agent-" + streams[i],
          ByteBuffer.allocate(i == 1 ? resultBytes : 64).putLong(id).putLong(startNanos).array());
    if (id % 4 == 0) builder.idempotencyKey("key-" + id);
    pendingCount.incrementAndGet();
    return host.client
        .commit(builder.build())
        .whenComplete(
            (result, error) -> {
              if (error != null)
                addViolation(
                    "a commit of "
                        + host.name
                        + " failed with "
                        + TandemException.unwrap(error).getCode());
              else {
                for (int i = 0; i < streams.length; i++) {
                  checkPosition(streams[i], result.getOffset(i), id);
                  acknowledgedCounts.incrementAndGet(streams[i]);
                }
                committedCount.incrementAndGet();
              }
              host.maxCommitMillis.accumulateAndGet(
                  (System.nanoTime() - startNanos) / 1_000_000, Math::max);
              pendingCount.decrementAndGet();
            });
  }

  /**
   * A quarter of the exchanges use 64 busy streams. The other streams are quiet most of the time.
   */
  static void generateLoad() {
    Random random = new Random();
    for (double due = 0; ; java.util.concurrent.locks.LockSupport.parkNanos(10_000_000)) {
      for (due += rate / 100.0; due >= 1; due--) {
        if (pendingCount.get() > 10_000) continue;
        int[] streams =
            random
                .ints(0, random.nextInt(4) == 0 ? 64 : activeStreamCount)
                .distinct()
                .limit(random.nextInt(10) == 0 ? 4 : 2)
                .toArray();
        commitExchange(writers.get(streams[0] % writers.size()), streams);
      }
    }
  }

  static boolean waitUntil(java.util.function.BooleanSupplier condition, int seconds)
      throws Exception {
    long deadline = System.nanoTime() + seconds * 1_000_000_000L;
    while (!condition.getAsBoolean() && System.nanoTime() < deadline) Thread.sleep(100);
    return condition.getAsBoolean();
  }

  static Map<String, Object> findLaggingFollows() {
    Map<String, Object> lagging = new TreeMap<>();
    for (Host host : hosts.values()) {
      List<Integer> streams =
          host.followed.stream()
              .filter(stream -> host.nextOffsets.get(stream) != acknowledgedCounts.get(stream))
              .toList();
      if (!streams.isEmpty())
        lagging.put(
            host.name,
            streams.size()
                + " streams at "
                + host.client.getGatewayAddress()
                + ", such as agent-"
                + streams.getLast()
                + " at "
                + host.nextOffsets.get(streams.getLast())
                + " of "
                + acknowledgedCounts.get(streams.getLast()));
    }
    return lagging;
  }

  static String formatJson(Object value) {
    if (value instanceof Map<?, ?> map)
      return map.entrySet().stream()
          .map(entry -> formatJson(entry.getKey()) + ":" + formatJson(entry.getValue()))
          .collect(Collectors.joining(",", "{", "}"));
    return value instanceof Number
        ? value.toString()
        : "\"" + String.valueOf(value).replaceAll("[\"\\\\\n]", "'") + "\"";
  }

  static Map<String, Object> runCommand(String[] words) throws Exception {
    Map<String, Object> reply = new TreeMap<>();
    switch (words[0]) {
      case "connect" -> { // name servers is_pinned is_writer follow_count [first_followed_stream]
        Host host = new Host();
        host.name = words[1];
        host.client =
            TandemClient.builder()
                .servers(words[2])
                .pinGateway(words[3].equals("1"))
                .commitTimeout(Duration.ofMinutes(10))
                .build();
        hosts.put(host.name, host);
        if (words[4].equals("1")) writers.add(host);
        new Random()
            .ints(words.length > 6 ? Integer.parseInt(words[6]) : 0, streamCount)
            .distinct()
            .limit(Integer.parseInt(words[5]))
            .forEach(host.followed::add);
        host.client
            .createFollowSet(host)
            .add(
                host.followed.stream().map(stream -> "agent-" + stream).toList(),
                FollowOptions.from(Position.offset(0)));
      }
      case "close" -> hosts.remove(words[1]).client.close();
      case "rate" -> { // exchanges_per_second [active_stream_count [result_bytes]]
        activeStreamCount = words.length > 2 ? Integer.parseInt(words[2]) : streamCount;
        resultBytes = words.length > 3 ? Integer.parseInt(words[3]) : 2048;
        rate = Integer.parseInt(words[1]);
      }
      case "append" -> { // first_stream stream_count; one record to each stream
        int first = Integer.parseInt(words[1]);
        IntStream.range(first, first + Integer.parseInt(words[2]))
            .mapToObj(stream -> commitExchange(writers.getFirst(), stream))
            .toList()
            .forEach(CompletableFuture::join);
      }
      case "lagging" -> reply.putAll(findLaggingFollows());
      case "sample" -> {
        for (Host host : hosts.values())
          reply.put(
              host.name,
              Map.of(
                  "gateway",
                  String.valueOf(host.client.getGatewayAddress()),
                  "commit_ms",
                  host.maxCommitMillis.getAndSet(0),
                  "caught_up",
                  host.caughtUpCount.get(),
                  "delivery_ms",
                  host.maxDeliveryMillis.getAndSet(0),
                  "reconnects",
                  host.client.getStatistics().getCount(ClientStatistics.Counter.RECONNECTS)));
      }
      case "count" ->
          reply.putAll(Map.of("pending", pendingCount.get(), "committed", committedCount.get()));
      case "check" -> { // timeout_seconds; the reply is empty if nothing is wrong
        int seconds = Integer.parseInt(words[1]);
        if (!waitUntil(() -> pendingCount.get() == 0, seconds))
          reply.put("pending", pendingCount.get());
        else if (!waitUntil(() -> findLaggingFollows().isEmpty(), seconds))
          reply.put("lagging", findLaggingFollows());
        else
          for (int first = 0; first < streamCount; first += 1000) {
            List<StreamState> states =
                writers
                    .getFirst()
                    .client
                    .stat(
                        IntStream.range(first, Math.min(first + 1000, streamCount))
                            .mapToObj(stream -> "agent-" + stream)
                            .toList())
                    .get();
            for (int i = 0; i < states.size(); i++)
              if (states.get(i).nextOffset() != acknowledgedCounts.get(first + i))
                addViolation("next_offset differs from the acknowledged count");
          }
        if (!violations.isEmpty()) reply.put("violations", violations);
      }
      case "write-everywhere" -> { // stream_count timeout_seconds; lists the clients whose wide
        // transaction did not commit
        Map<String, CompletableFuture<?>> futures = new TreeMap<>();
        for (Host host : hosts.values()) {
          Transaction.Builder builder = Transaction.builder();
          for (int i = 0; i < Integer.parseInt(words[1]); i++)
            builder.append("probe-" + host.name + "-" + i, "x");
          host.client.discardFailed("probe-" + host.name + "-0");
          futures.put(
              host.name,
              host.client.commit(builder.build(), Duration.ofSeconds(Integer.parseInt(words[2]))));
          Thread.sleep(20);
        }
        futures.forEach(
            (name, future) ->
                future
                    .handle(
                        (result, error) ->
                            error == null ? null : reply.put(name, error.getMessage()))
                    .join());
      }
      default -> throw new IllegalArgumentException(words[0]);
    }
    return reply;
  }

  public static void main(String[] arguments) {
    streamCount = Integer.parseInt(arguments[0]);
    acknowledgedCounts = new AtomicIntegerArray(streamCount);
    Thread.ofPlatform().daemon().start(FleetLoad::generateLoad);
    for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
      try {
        System.out.println(formatJson(runCommand(input.nextLine().split(" "))));
      } catch (Exception error) {
        System.out.println(formatJson(Map.of("error", error.toString())));
      }
    }
    System.exit(0);
  }
}
