import io.tandemlog.client.*;
import io.tandemlog.protocol.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/**
 * Commits transactions of many shapes. It follows every stream, and compares the records with the
 * acknowledgements, and the cursors and errors with a model. After the load it prints "restart",
 * waits for a line of input, and reads all untrimmed records again.
 *
 * <p>Usage: Mixed.java SECONDS KIND:THREAD_COUNT... Large transactions pause while PAUSE_FILE
 * exists.
 */
public class Mixed {
  static final Map<String, Long> COUNTS = new ConcurrentSkipListMap<>();
  static final Map<String, Long> HASHES = new ConcurrentHashMap<>();
  static volatile boolean isStopped;
  static String[] servers = System.getenv("TANDEM_SERVERS").split(",");

  static void incrementCount(String key) {
    COUNTS.merge(key, 1L, Long::sum);
  }

  static void reportWrong(String text) {
    incrementCount("WRONG");
    if (COUNTS.get("WRONG") < 20) System.out.println("WRONG " + text);
  }

  static TandemClient connect() {
    return TandemClient.builder()
        .servers(List.of(servers))
        .connectTimeout(java.time.Duration.ofSeconds(60))
        .connect();
  }

  static long hashRecord(long o, long t, int h) {
    return new SplittableRandom((o * 1_000_003 + t) * 1_000_003 + h).nextLong();
  }

  static Object commit(TandemClient client, Transaction t, String kind) throws Exception {
    long start = System.nanoTime();
    while (true) {
      try {
        Object r = client.commit(t).join();
        incrementCount(kind);
        COUNTS.merge(kind + ".max_ms", (System.nanoTime() - start) / 1000000, Math::max);
        return r;
      } catch (CompletionException e) {
        TandemException c = TandemException.unwrap(e);
        incrementCount(kind + "." + c.getCode());
        if (!c.isRetryable()) {
          if (!c.isOutcomeKnown()) {
            throw c;
          }
          return c;
        }
        Thread.sleep(50);
      }
    }
  }

  static <T> T retry(java.util.function.Supplier<CompletableFuture<T>> s) throws Exception {
    while (true)
      try {
        return s.get().join();
      } catch (CompletionException e) {
        TandemException c = TandemException.unwrap(e);
        incrementCount("request." + c.getCode());
        if (!c.isRetryable()) throw c;
        Thread.sleep(100);
      }
  }

  static void append(
      TandemClient client, String kind, int id, int width, int records, int bytes, int nameBytes)
      throws Exception {
    Random random = new Random();
    while (!isStopped) {
      if (isPaused && (long) width * records * (bytes + nameBytes) > 100000) {
        Thread.sleep(100);
        continue;
      }
      var b = Transaction.builder();
      List<String> names = new ArrayList<>();
      List<Integer> hashes = new ArrayList<>();
      for (int s : random.ints(0, Math.max(64, width * 2)).distinct().limit(width).toArray()) {
        String name = kind + s;
        name += "-".repeat(Math.max(0, nameBytes - name.length()));
        followStream(name);
        for (int i = 0; i < records; i++) {
          byte[] d = new byte[bytes];
          random.nextBytes(d);
          b.append(name, d);
          names.add(name);
          hashes.add(Arrays.hashCode(d));
        }
      }
      if (random.nextBoolean()) b.idempotencyKey(UUID.randomUUID().toString());
      Object r = commit(client, b.build(), kind);
      if (r instanceof CommitResult c)
        for (int i = 0; i < names.size(); i++)
          HASHES.merge(
              names.get(i), hashRecord(c.getOffset(i), c.getTimestamp(), hashes.get(i)), Long::sum);
      else reportWrong(kind + " " + r);
    }
  }

  static volatile boolean isPaused;
  static List<TandemClient> followers;

  static class FollowState {
    long[] hashes = new long[16];
    volatile int count;
    long sum, timestamp;
    int trimAt, trimmed;
    Map<Long, Long> last = new HashMap<>();
  }

  static final Map<String, FollowState> FOLLOWS = new ConcurrentHashMap<>();

  static void followStream(String name) {
    if (FOLLOWS.containsKey(name)) return;
    FollowState s = new FollowState();
    if (FOLLOWS.putIfAbsent(name, s) != null) return;
    followers
        .get(Math.floorMod(name.hashCode(), followers.size()))
        .follow(
            name,
            0,
            r -> {
              synchronized (s) {
                if (r.getOffset() != s.count || r.getTimestamp() < s.timestamp)
                  reportWrong("follow " + name + " " + r.getOffset());
                if (name.startsWith("pipe")) {
                  var b = java.nio.ByteBuffer.wrap(r.getData());
                  long sender = b.getLong(), n = b.getLong();
                  Long l = s.last.put(sender, n);
                  if (l != null && l >= n) reportWrong("order " + name + " " + l + " " + n);
                }
                s.timestamp = r.getTimestamp();
                if (s.count == s.hashes.length) s.hashes = Arrays.copyOf(s.hashes, s.count * 2);
                s.sum +=
                    s.hashes[s.count] =
                        hashRecord(r.getOffset(), r.getTimestamp(), Arrays.hashCode(r.getData()));
                s.count++;
              }
            });
  }

  static void runPipeline(int id, int depth) throws Exception {
    TandemClient client = connect();
    Semaphore permits = new Semaphore(depth);
    Random random = new Random();
    for (long n = 0; !isStopped; n++) {
      if (!permits.tryAcquire(100, TimeUnit.MILLISECONDS)) continue;
      int a = random.nextInt(1 + random.nextInt(1000));
      String from = "pipe" + a,
          to = "pipe" + (1000 + random.nextInt(1 + random.nextInt(1 + random.nextInt(500))));
      followStream(from);
      followStream(to);
      byte[] d = java.nio.ByteBuffer.allocate(40).putLong(id * 10000L + a).putLong(n).array();
      client
          .commit(
              Transaction.builder().append(from, d).append(to, d).build(),
              java.time.Duration.ofSeconds(900))
          .whenComplete(
              (c, e) -> {
                if (e == null) {
                  incrementCount("pipe");
                  int h = Arrays.hashCode(d);
                  HASHES.merge(from, hashRecord(c.getOffset(0), c.getTimestamp(), h), Long::sum);
                  HASHES.merge(to, hashRecord(c.getOffset(1), c.getTimestamp(), h), Long::sum);
                } else {
                  TandemException t = TandemException.unwrap(e);
                  incrementCount("pipe." + t.getCode());
                  if (!t.isOutcomeKnown() || !t.isRetryable()) reportWrong("pipe " + t);
                }
                permits.release();
              });
    }
    permits.acquire(depth);
  }

  static void trimFollowed(TandemClient client) throws Exception {
    while (!isStopped) {
      Thread.sleep(5000);
      List<CompletableFuture<?>> all = new ArrayList<>();
      FOLLOWS.forEach(
          (name, s) -> {
            if (!name.startsWith("pipe") && !name.startsWith("wide")) {
              if (s.trimAt > s.trimmed)
                all.add(client.trim(name, s.trimmed = s.trimAt).handle((_, _) -> 0));
              s.trimAt = Math.max(0, s.count - 1);
            }
          });
      all.forEach(CompletableFuture::join);
    }
  }

  static final Map<String, Map<String, Long>> MODELS = new ConcurrentHashMap<>();

  static String getName(int i) {
    return "c" + i + "x".repeat(i % 7 == 0 ? 240 : 20);
  }

  static void useCursors(TandemClient client, int id) throws Exception {
    Random random = new Random();
    List<String> streams = IntStream.range(0, 24).mapToObj(i -> "cur-" + id + "-" + i).toList();
    for (String s : streams) {
      Map<String, Long> m = new HashMap<>();
      var b = Transaction.builder().sender(s);
      int n = new int[] {1, 6, 40, 300, 1015, 1022}[random.nextInt(6)];
      for (int i = 0; i < n; i++) {
        b.setCursor(s, getName(i), i + 1);
        m.put(getName(i), i + 1L);
      }
      if (!(commit(client, b.build(), "cursor") instanceof CommitResult)) reportWrong("init");
      MODELS.put(s, m);
      if (id % 2 == 0) client.follow(s, 0, _ -> {});
      if (isStopped) return;
    }
    while (!isStopped) {
      if (random.nextInt(25) == 0) {
        String s = streams.get(random.nextInt(streams.size()));
        var actual =
            random.nextBoolean()
                ? retry(() -> client.stat(s)).cursors()
                : retry(() -> client.read(List.of(s), Position.tail(), 1, _ -> {}))
                    .states()
                    .get(s)
                    .cursors();
        incrementCount("stat");
        if (!actual.equals(MODELS.get(s)))
          reportWrong("stat " + s + " " + actual.size() + " " + MODELS.get(s).size());
        continue;
      }
      var b = Transaction.builder().sender(streams.get(random.nextInt(streams.size())));
      Map<String, Map<String, Long>> sets = new HashMap<>();
      Map<String, Long> failures = new HashMap<>();
      boolean exceeds = false;
      for (int si :
          random.ints(0, streams.size()).distinct().limit(1 + random.nextInt(4)).toArray()) {
        String s = streams.get(si);
        var m = MODELS.get(s);
        Map<String, Long> set = new HashMap<>();
        sets.put(s, set);
        for (int ci :
            random
                .ints(0, m.size() + 8 + (random.nextInt(4) == 0 ? 2000 : 0))
                .distinct()
                .limit(1 + random.nextInt(4))
                .toArray()) {
          String c = getName(ci);
          int k = random.nextInt(3);
          long v = m.getOrDefault(c, 0L);
          if (k != 0) {
            if (random.nextInt(30) == 0) {
              b.expectCursor(s, c, v == 0 ? 5 : 0);
              failures.put(s + "cursor:" + c, v);
            } else b.expectCursor(s, c, v);
          }
          if (k != 1) {
            long n = random.nextInt(10) == 0 ? 0 : random.nextLong();
            b.setCursor(s, c, n);
            set.put(c, n);
          }
        }
        exceeds |= m.size() + set.keySet().stream().filter(c -> !m.containsKey(c)).count() > 1024;
      }
      Object r = commit(client, b.build(), "cursor");
      if (r instanceof TandemException e) {
        if (!(e.getCode() == ErrorCode.LIMIT_EXCEEDED && exceeds)
            && !(e.getCode() == ErrorCode.CONDITION_FAILED
                && Objects.equals(
                    failures.get(e.getStream() + e.getCondition()), e.getActualValue())))
          reportWrong("failed " + e);
      } else {
        if (exceeds || !failures.isEmpty()) reportWrong("committed " + exceeds + failures);
        sets.forEach((s, set) -> MODELS.get(s).putAll(set));
      }
    }
  }

  static final List<String> ACCOUNTS = IntStream.range(0, 4).mapToObj(i -> "account" + i).toList();
  static final AtomicLong TRANSFERS = new AtomicLong();

  static void transfer(TandemClient client, int id) throws Exception {
    Random random = new Random();
    while (!isStopped) {
      var states = retry(() -> client.read(ACCOUNTS, Position.tail(), 1, _ -> {})).states();
      long sum = states.values().stream().mapToLong(s -> s.cursors().getOrDefault("v", 0L)).sum();
      if (sum != 0) reportWrong("sum " + sum);
      int[] p = random.ints(0, 4).distinct().limit(2).toArray();
      var b = Transaction.builder().sender("t" + id).append("transfers", new byte[1]);
      long d = random.nextInt(1000000) + 1;
      for (int i : p) {
        String s = ACCOUNTS.get(i);
        long v = states.get(s).cursors().getOrDefault("v", 0L);
        b.expectCursor(s, "v", v)
            .setCursor(s, "v", v + d)
            .setCursor(s, getName(random.nextInt(200)), 1);
        d = -d;
      }
      if (commit(client, b.build(), "transfer") instanceof CommitResult)
        TRANSFERS.incrementAndGet();
    }
  }

  static void setWide(TandemClient client, int id) throws Exception {
    for (long v = 0; !isStopped; v++) {
      var b = Transaction.builder().sender("wc" + id);
      String c = getName((int) (v % 5) * 7);
      for (int i = 0; i < 1000; i++) {
        String s = "wc" + id + "-" + i;
        b.expectCursor(s, c, MODELS.getOrDefault(s, Map.of()).getOrDefault(c, 0L))
            .setCursor(s, c, v + 1);
      }
      Object r = commit(client, b.build(), "widecursor");
      if (!(r instanceof CommitResult)) {
        reportWrong("wide " + r);
        return;
      }
      for (int i = 0; i < 1000; i++)
        MODELS.computeIfAbsent("wc" + id + "-" + i, _ -> new HashMap<>()).put(c, v + 1);
    }
  }

  public static void main(String[] a) throws Exception {
    List<TandemClient> clients =
        IntStream.range(0, Math.max(9, servers.length)).mapToObj(_ -> connect()).toList();
    followers = IntStream.range(0, 4).mapToObj(_ -> connect()).toList();
    List<Thread> threads = new ArrayList<>();
    for (String spec : Arrays.asList(a).subList(1, a.length)) {
      String kind = spec.split(":")[0];
      for (int i = 0; i < Integer.parseInt(spec.split(":")[1]); i++) {
        int id = i;
        TandemClient c = clients.get(threads.size() % clients.size());
        threads.add(
            Thread.ofPlatform()
                .name(kind)
                .start(
                    () -> {
                      try {
                        switch (kind) {
                          case "pipe" -> runPipeline(id, 5000);
                          case "trim" -> trimFollowed(c);
                          case "cursor" -> useCursors(c, id);
                          case "widecursor" -> setWide(c, id);
                          case "transfer" -> transfer(c, id);
                          case "small" -> append(c, kind, id, 2, 1, 2000, 0);
                          case "wide" -> append(c, kind, id, 1024, 1, 10, 255);
                          case "tiny" -> append(c, kind, id, 2, 5000, 1, 255);
                          case "medium" -> append(c, kind, id, 2, 1, 400_000, 0);
                          case "large" -> append(c, kind, id, 1, 1, 4 << 20, 0);
                          case "pair" -> append(c, kind, id, 2, 1, 4 << 20, 0);
                          case "max" -> append(c, kind, id, 1, 4, 4_100_000, 0);
                          case "maxwide" -> append(c, kind, id, 4, 1, 4_100_000, 0);
                          default -> throw new IllegalArgumentException(kind);
                        }
                      } catch (Exception e) {
                        reportWrong(kind + " " + e);
                      }
                    }));
      }
    }
    System.out.println("started");
    long start = System.currentTimeMillis(), end = start + 1000L * Integer.parseInt(a[0]);
    for (int tick = 1;
        threads.stream().anyMatch(Thread::isAlive) && System.currentTimeMillis() < end + 120000;
        tick++) {
      Thread.sleep(1000);
      isPaused = new java.io.File(System.getenv("PAUSE_FILE")).exists();
      isStopped = System.currentTimeMillis() > end;
      if (tick % 60 == 0) System.out.println(tick + " " + COUNTS);
    }
    System.out.println("drained after " + (System.currentTimeMillis() - end) + " ms " + COUNTS);
    List<String> stuck = threads.stream().filter(Thread::isAlive).map(Thread::getName).toList();
    if (!stuck.isEmpty()) {
      System.out.println("finished STUCK " + stuck);
      System.exit(1);
    }
    TandemClient reader = connect();
    long n = 0;
    for (int round = 0; round < 2; round++) {
      List<String> all = List.copyOf(MODELS.keySet());
      for (int i = 0; i < all.size(); i += 100) {
        var part = all.subList(i, Math.min(all.size(), i + 100));
        var st = retry(() -> reader.stat(part));
        for (int j = 0; j < part.size(); j++)
          if (!st.get(j).cursors().equals(MODELS.get(part.get(j))))
            reportWrong("final " + part.get(j));
      }
      if (round == 0) {
        System.out.println("restart");
        System.in.read();
      }
    }
    if (retry(() -> reader.stat("transfers")).nextOffset() != TRANSFERS.get())
      reportWrong("transfers");
    Map<String, Long> ends = new ConcurrentHashMap<>();
    if (!FOLLOWS.isEmpty()) {
      var states =
          retry(() -> reader.read(List.copyOf(FOLLOWS.keySet()), Position.tail(), 1, _ -> {}))
              .states();
      for (int i = 0;
          i < 900
              && states.entrySet().stream()
                  .anyMatch(e -> FOLLOWS.get(e.getKey()).count < e.getValue().nextOffset());
          i++) Thread.sleep(100);
      FOLLOWS.forEach(
          (name, s) -> {
            synchronized (s) {
              if (s.count != states.get(name).nextOffset()
                  || s.sum != HASHES.getOrDefault(name, 0L)
                  || states.get(name).firstOffset() > s.trimmed)
                reportWrong("records " + name + " " + s.count + " " + states.get(name));
            }
            COUNTS.merge("followed", (long) s.count, Long::sum);
          });
      retry(
          () ->
              reader.read(
                  List.copyOf(FOLLOWS.keySet()),
                  Position.earliest(),
                  Long.MAX_VALUE,
                  r -> {
                    incrementCount("read");
                    ends.put(r.getStream(), r.getOffset() + 1);
                    FollowState s = FOLLOWS.get(r.getStream());
                    if (r.getOffset() >= s.count
                        || s.hashes[(int) r.getOffset()]
                            != hashRecord(
                                r.getOffset(), r.getTimestamp(), Arrays.hashCode(r.getData())))
                      reportWrong("reread " + r.getStream());
                  }));
      FOLLOWS.forEach(
          (name, s) -> {
            if (ends.getOrDefault(name, 0L) != s.count) reportWrong("end " + name);
          });
    }
    System.out.println(
        "finished wrong="
            + COUNTS.getOrDefault("WRONG", 0L)
            + " followed="
            + COUNTS.get("followed")
            + " read="
            + COUNTS.get("read")
            + " cursor_streams="
            + MODELS.size());
    System.exit(0);
  }
}
