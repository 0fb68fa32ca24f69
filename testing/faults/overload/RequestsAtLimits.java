import static io.tandemlog.protocol.Limits.*;

import io.tandemlog.client.*;
import io.tandemlog.protocol.*;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.net.http.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.IntFunction;
import java.util.stream.*;

/**
 * Sends every kind of request from its own threads. Half of the requests have the documented
 * maximum size. It prints the counts of the outcomes once a minute, and at the end the kinds that
 * never succeeded.
 *
 * <p>Usage: RequestsAtLimits.java SEED SECONDS HTTP_PORT_OFFSET [KIND_PATTERN]
 */
public class RequestsAtLimits {
  static final List<String> SERVERS = List.of(System.getenv("TANDEM_SERVERS").split(","));
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  static final int CURSOR_STREAM_COUNT = 300;
  static final Map<String, Long> COUNTS = new ConcurrentSkipListMap<>();
  static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static final long START_NANOS = System.nanoTime();
  static final Duration PHASE_DURATION = Duration.ofSeconds(15);
  static long seed;
  static int httpPortOffset;

  interface Request {
    void send(Caller caller) throws Exception;
  }

  record Kind(String name, int threadCount, Request request) {
    /** Every sixth phase runs all kinds. The others run about a quarter, so that more succeed. */
    boolean isActive() {
      long phase = (System.nanoTime() - START_NANOS) / PHASE_DURATION.toNanos();
      return phase % 6 == 5
          || new SplittableRandom(Objects.hash(seed, name, phase)).nextInt(4) == 0;
    }
  }

  static final List<Kind> KINDS =
      List.of(
          new Kind("exchanges", 2, Caller::commitExchanges),
          new Kind("large_record", 3, Caller::commitLargeRecord),
          new Kind("large_transaction", 3, Caller::commitLargeTransaction),
          new Kind("widest_transaction", 2, Caller::commitWidestTransaction),
          new Kind("tiny_records", 2, Caller::commitTinyRecords),
          new Kind("metadata", 2, Caller::commitMetadata),
          new Kind("cursors", 2, Caller::commitCursors),
          new Kind("absent_cursors", 1, Caller::commitAbsentCursors),
          new Kind("wide_cursors", 2, Caller::commitWideCursors),
          new Kind("life_cycle", 1, Caller::createAndDeleteStreams),
          new Kind("stat", 2, Caller::statStreams),
          new Kind("many_requests", 1, Caller::sendManyRequests),
          new Kind("list", 2, Caller::listStreams),
          new Kind("read", 3, Caller::readStreams),
          new Kind("follow", 1, Caller::followStreams),
          new Kind("prefix_follow", 1, Caller::followPrefixes),
          new Kind("large_follow", 4, Caller::followLargeRecords),
          new Kind("http_commit", 2, Caller::commitOverHttp),
          new Kind("http_batch", 1, Caller::commitBatchOverHttp),
          new Kind("http_query", 3, Caller::queryOverHttp),
          new Kind("http_follow", 1, Caller::followOverHttp));

  static String padName(String name) {
    return name + "-".repeat(MAX_NAME_BYTES - name.length());
  }

  static List<String> listNames(int count, IntFunction<String> createName) {
    return IntStream.range(0, count).mapToObj(createName).toList();
  }

  static String getWideName(int index) {
    return padName("data/wide/" + index);
  }

  static String getCursorStreamName(int index) {
    return "cursors/" + index % CURSOR_STREAM_COUNT;
  }

  static <T> T awaitResult(CompletableFuture<? extends T> future) throws Exception {
    return future.get(2 * TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  /** One thread with its own connection and its own random numbers. */
  static class Caller {
    final Random random;
    TandemClient client;

    Caller(long seed) {
      random = new Random(seed);
    }

    int drawSize(int limit) {
      return random.nextBoolean() ? limit : 1 + random.nextInt(1 + random.nextInt(limit));
    }

    byte[] drawBytes(int length) {
      byte[] bytes = new byte[length];
      new SplittableRandom(random.nextLong()).nextBytes(bytes);
      return bytes;
    }

    String drawLargeName() {
      return "data/large/" + random.nextInt(16);
    }

    String drawPrefix() {
      return List.of("data/wide/", "metadata/", "cursors/", "data/small/").get(random.nextInt(4));
    }

    Transaction.Builder createTransaction() {
      return Transaction.builder()
          .sender(padName("sender/" + random.nextLong()))
          .idempotencyKey(padName("key/" + random.nextLong()));
    }

    void commit(Transaction.Builder transaction) throws Exception {
      awaitResult(client.commit(transaction.build(), TIMEOUT));
    }

    void awaitAll(int count, IntFunction<CompletableFuture<?>> send) throws Exception {
      awaitResult(
          CompletableFuture.allOf(
              IntStream.range(0, count).mapToObj(send).toArray(CompletableFuture[]::new)));
    }

    void commitExchanges() throws Exception {
      awaitAll(
          drawSize(2000),
          _ ->
              client.commit(
                  Transaction.builder()
                      .append("data/small/" + random.nextInt(50_000), drawBytes(100))
                      .append("data/small/" + random.nextInt(50_000), drawBytes(100))
                      .build(),
                  TIMEOUT));
    }

    void commitLargeRecord() throws Exception {
      Map<String, String> headers = Map.of("name", "x".repeat(MAX_RECORD_HEADER_BYTES - 16));
      byte[] data = drawBytes(drawSize(MAX_RECORD_DATA_BYTES));
      commit(createTransaction().append(drawLargeName(), data, headers));
    }

    void commitLargeTransaction() throws Exception {
      Transaction.Builder transaction = createTransaction();
      String onlyStream = random.nextBoolean() ? drawLargeName() : null;
      int recordCount = MAX_TRANSACTION_BYTES / MAX_RECORD_DATA_BYTES;
      byte[] data = drawBytes(drawSize(MAX_RECORD_DATA_BYTES - 1));
      for (int index = 0; index < recordCount; index++) {
        transaction.append(onlyStream != null ? onlyStream : drawLargeName(), data);
      }
      commit(transaction);
    }

    void commitWidestTransaction() throws Exception {
      Transaction.Builder transaction = createTransaction();
      byte[] data = drawBytes(drawSize(MAX_TRANSACTION_BYTES / MAX_TRANSACTION_RECORDS - 1));
      int streamCount = drawSize(MAX_TRANSACTION_STREAMS);
      for (int index = 0; index < MAX_TRANSACTION_RECORDS; index++) {
        transaction.append(getWideName(index % streamCount), data);
      }
      for (int index = 0; index < streamCount; index++) {
        transaction.setCursor(getWideName(index), padName("c" + random.nextInt(8)), index);
      }
      commit(transaction);
    }

    void commitTinyRecords() throws Exception {
      Transaction.Builder transaction = createTransaction();
      String name = padName("data/tiny/" + random.nextInt(8));
      for (int index = drawSize(MAX_TRANSACTION_RECORDS); index > 0; index--) {
        transaction.append(name, new byte[1]);
      }
      commit(transaction);
    }

    void commitMetadata() throws Exception {
      Transaction.Builder transaction = createTransaction();
      int firstIndex = random.nextInt(8) * MAX_TRANSACTION_STREAMS;
      String value = HexFormat.of().formatHex(drawBytes(MAX_METADATA_BYTES / 2 - 8));
      for (int index = drawSize(MAX_TRANSACTION_STREAMS) - 1; index >= 0; index--) {
        transaction.setMetadata("metadata/" + (firstIndex + index), Map.of("name", value));
      }
      commit(transaction);
    }

    void commitCursors() throws Exception {
      for (int round = 0; round < 10; round++) {
        String name = getCursorStreamName(random.nextInt(CURSOR_STREAM_COUNT));
        Transaction.Builder transaction = createTransaction().append(name, "record");
        for (int index = 0; index < MAX_CURSORS_PER_STREAM; index++) {
          transaction.setCursor(name, padName("c" + index), round);
        }
        commit(transaction);
      }
    }

    void commitAbsentCursors() throws Exception {
      String name = getCursorStreamName(random.nextInt(CURSOR_STREAM_COUNT));
      for (int round = 0; round < 3; round++) {
        Transaction.Builder transaction = createTransaction().append(name, "record");
        boolean isRemoval = random.nextBoolean();
        for (int index = drawSize(MAX_TRANSACTION_CURSORS); index > 0; index--) {
          String cursor = padName("absent" + random.nextLong());
          transaction =
              isRemoval
                  ? transaction.removeCursor(name, cursor)
                  : transaction.expectCursor(name, cursor, 0);
        }
        commit(transaction);
      }
    }

    void commitWideCursors() throws Exception {
      Transaction.Builder transaction = createTransaction();
      boolean isRemoval = random.nextBoolean();
      for (int index = drawSize(MAX_TRANSACTION_CURSORS) - 1; index >= 0; index--) {
        String name = getCursorStreamName(index);
        String cursor = padName("c" + index);
        transaction =
            isRemoval
                ? transaction.removeCursor(name, cursor)
                : transaction.setCursor(name, cursor, index);
      }
      commit(transaction);
    }

    void createAndDeleteStreams() throws Exception {
      String prefix = "data/temporary/" + random.nextLong() + "/";
      List<String> names = listNames(drawSize(MAX_TRANSACTION_STREAMS), i -> padName(prefix + i));
      Transaction.Builder creation = createTransaction();
      names.forEach(name -> creation.append(name, "first").append(name, "second"));
      commit(creation);
      Transaction.Builder closing = createTransaction();
      names.forEach(name -> closing.trim(name, 1).close(name));
      commit(closing);
      awaitResult(client.deletePrefix(prefix));
    }

    void statStreams() throws Exception {
      List<String> names =
          switch (random.nextInt(3)) {
            case 0 -> listNames(drawSize(MAX_STAT_STREAMS), RequestsAtLimits::getWideName);
            case 1 -> listNames(drawSize(8192), index -> "metadata/" + index);
            default -> listNames(drawSize(100), RequestsAtLimits::getCursorStreamName);
          };
      awaitResult(client.statInPages(names, (_, _) -> {}));
    }

    void sendManyRequests() throws Exception {
      int choice = random.nextInt(3);
      awaitAll(
          drawSize(MAX_REQUESTS_PER_CONNECTION),
          index ->
              switch (choice) {
                case 0 -> client.stat(getCursorStreamName(index)).thenApply(_ -> 0);
                case 1 -> client.trim(getCursorStreamName(index), 0).thenApply(_ -> 0);
                default -> client.explain(getCursorStreamName(index));
              });
    }

    void listStreams() throws Exception {
      int limit = drawSize(MAX_LIST_PAGE_STREAMS);
      awaitResult(
          random.nextBoolean()
              ? client.listStreams(drawPrefix(), "", limit)
              : client.listLags(drawPrefix(), padName("c1"), limit));
    }

    void readStreams() throws Exception {
      awaitResult(
          switch (random.nextInt(3)) {
            case 0 ->
                client.read(
                    listNames(drawSize(16), i -> "data/large/" + i), Position.last(1), 1, _ -> {});
            case 1 ->
                client.readRecords(
                    listNames(drawSize(MAX_STAT_STREAMS), RequestsAtLimits::getWideName),
                    Position.time(1),
                    Position.tail(),
                    10,
                    _ -> {});
            default ->
                client.readPrefix(drawPrefix(), Position.earliest(), Position.tail(), 2, _ -> {});
          });
    }

    /** Lets the open follows run, stalls them in half of the cases, and then drops them. */
    void keepFollows() throws Exception {
      Thread.sleep(random.nextInt(10_000));
      client.setReading(random.nextBoolean());
      Thread.sleep(random.nextInt(10_000));
      closeClient();
    }

    void followStreams() throws Exception {
      String prefix = drawPrefix();
      for (int index = drawSize(MAX_FOLLOWS_PER_CONNECTION) - 1; index >= 0; index--) {
        client.follow(prefix + index, FollowOptions.from(Position.earliest()), _ -> {});
      }
      keepFollows();
    }

    void followPrefixes() throws Exception {
      String prefix = drawPrefix();
      for (int index = drawSize(MAX_WATCHES_PER_CONNECTION) - 1; index >= 0; index--) {
        client.followPrefix(
            prefix + (1000 + index), FollowOptions.from(Position.earliest()), _ -> {});
      }
      keepFollows();
    }

    void followLargeRecords() throws Exception {
      client.followPrefix("data/large/", FollowOptions.from(Position.last(2)), _ -> {});
      keepFollows();
    }

    URI createUri(String scheme, String path) {
      int port = Integer.parseInt(SERVERS.get(random.nextInt(SERVERS.size())).split(":")[1]);
      return URI.create(scheme + "://127.0.0.1:" + (port + httpPortOffset) + path);
    }

    InputStream openResponse(HttpRequest.Builder request) throws Exception {
      HttpResponse<InputStream> response =
          awaitResult(HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofInputStream()));
      if (response.statusCode() != 200) {
        response.body().close();
        throw new HttpStatusException(response.statusCode());
      }
      return response.body();
    }

    void sendHttp(String path, String contentType, String body) throws Exception {
      HttpRequest.Builder request = HttpRequest.newBuilder(createUri("http", path));
      if (body != null) {
        request.header("Content-Type", contentType).POST(HttpRequest.BodyPublishers.ofString(body));
      }
      try (InputStream response = openResponse(request)) {
        response.transferTo(OutputStream.nullOutputStream());
      }
    }

    String formatCommit(List<String> appends) {
      return "{\"idempotency_key\":\"%s\",\"appends\":[%s]}"
          .formatted(padName("key/" + random.nextLong()), String.join(",", appends));
    }

    /** A zero byte takes six bytes in the JSON of a read, and almost none after compression. */
    void commitOverHttp() throws Exception {
      int length = drawSize(MAX_RECORD_DATA_BYTES - 1);
      byte[] data = random.nextBoolean() ? new byte[length] : drawBytes(length);
      String format = "{\"stream\":\"%s\",\"data_base64\":\"%s\"}";
      String text = Base64.getEncoder().encodeToString(data);
      List<String> appends =
          listNames(1 + random.nextInt(4), _ -> format.formatted(drawLargeName(), text));
      sendHttp("/v1/commit", "application/json", formatCommit(appends));
    }

    void commitBatchOverHttp() throws Exception {
      String format = "{\"stream\":\"data/small/%d\",\"data\":\"x\"}";
      List<String> lines =
          listNames(drawSize(10_000), index -> formatCommit(List.of(format.formatted(index))));
      sendHttp("/v1/commit", "application/x-ndjson", String.join("\n", lines));
    }

    void queryOverHttp() throws Exception {
      String cursorStreams =
          String.join("&", listNames(drawSize(100), i -> "stream=" + getCursorStreamName(i)));
      List<String> paths =
          List.of(
              "/v1/read?from=last:1&prefix=data/large/",
              "/v1/read?limit=1&prefix=" + drawPrefix(),
              "/v1/stat?" + cursorStreams,
              "/v1/streams?limit=10000&prefix=" + drawPrefix(),
              "/v1/lag?limit=10000&cursor=" + padName("c1") + "&prefix=" + drawPrefix(),
              "/v1/explain?stream=" + drawLargeName(),
              "/v1/status",
              "/metrics");
      sendHttp(paths.get(random.nextInt(paths.size())), null, null);
    }

    /** Opens event streams that are never read, and WebSockets that are. */
    void followOverHttp() throws Exception {
      List<AutoCloseable> viewers = new ArrayList<>();
      try {
        for (int index = drawSize(20); index > 0; index--) {
          String path = "/v1/follow?from=last:1&stream=" + drawLargeName();
          viewers.add(openResponse(HttpRequest.newBuilder(createUri("http", path))));
        }
        for (String prefix : List.of("data/large/", drawPrefix())) {
          WebSocket socket =
              awaitResult(
                  HTTP.newWebSocketBuilder()
                      .buildAsync(createUri("ws", "/v1/websocket"), new WebSocket.Listener() {}));
          viewers.add(socket::abort);
          String format = "{\"type\":\"follow\",\"prefix\":\"%s\",\"credit\":2}";
          socket.sendText(format.formatted(prefix), true);
        }
        Thread.sleep(random.nextInt(20_000));
      } finally {
        for (AutoCloseable viewer : viewers) {
          viewer.close();
        }
      }
    }

    void closeClient() {
      if (client != null) {
        client.abort();
        client = null;
      }
    }

    void repeatRequest(Kind kind) {
      while (true) {
        String outcome = "ok";
        try {
          Thread.sleep(random.nextInt(1000));
          while (!kind.isActive()) {
            Thread.sleep(100);
          }
          client =
              client != null
                  ? client
                  : TandemClient.builder().servers(SERVERS).connectTimeout(TIMEOUT).connect();
          kind.request.send(this);
        } catch (Exception exception) {
          Throwable cause = exception instanceof ExecutionException e ? e.getCause() : exception;
          outcome =
              switch (cause) {
                case TandemException e -> e.getCode().name();
                case HttpStatusException e -> e.getMessage();
                default -> cause.getClass().getSimpleName();
              };
          closeClient();
        }
        COUNTS.merge(kind.name + "." + outcome, 1L, Long::sum);
      }
    }
  }

  static class HttpStatusException extends Exception {
    HttpStatusException(int status) {
      super("status_" + status);
    }
  }

  public static void main(String[] arguments) throws Exception {
    seed = Long.parseLong(arguments[0]);
    Random seeds = new Random(seed);
    httpPortOffset = Integer.parseInt(arguments[2]);
    String pattern = arguments.length > 3 ? arguments[3] : ".*";
    List<Kind> kinds = KINDS.stream().filter(kind -> kind.name.matches(pattern)).toList();
    for (Kind kind : kinds) {
      for (int index = 0; index < kind.threadCount; index++) {
        Caller caller = new Caller(seeds.nextLong());
        Thread.ofPlatform().name(kind.name).daemon().start(() -> caller.repeatRequest(kind));
      }
    }
    for (int seconds = Integer.parseInt(arguments[1]); seconds > 0; seconds -= 60) {
      Thread.sleep(1000L * Math.min(seconds, 60));
      System.out.println(COUNTS);
    }
    System.out.println(
        "never succeeded: "
            + kinds.stream().map(Kind::name).filter(n -> !COUNTS.containsKey(n + ".ok")).toList());
    Runtime.getRuntime().halt(0);
  }
}
