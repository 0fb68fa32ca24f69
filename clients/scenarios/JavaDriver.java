import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.RecordIterator;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Runs the scenarios' calls on the Java client. */
public final class JavaDriver {
  private static final JsonMapper JSON = new JsonMapper();
  private static final Executor THREADS = Thread::startVirtualThread;
  private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

  private final Map<Long, TandemClient> clients = new HashMap<>();
  private final Map<Long, Transaction> transactions = new HashMap<>();
  private final Map<Long, RecordIterator> follows = new HashMap<>();

  void main() {
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .map(JSON::readTree)
        .forEach(
            call ->
                DONE.thenCompose(_ -> startCall(call))
                    .whenComplete((result, error) -> printOutcome(call, result, error)));
  }

  private static void printOutcome(JsonNode call, Object result, Throwable failure) {
    ObjectNode outcome = JSON.createObjectNode().put("id", call.get("id").asLong());
    if (failure == null) {
      outcome.putPOJO("result", result);
    } else if (failure.getCause() instanceof TandemException error) {
      outcome
          .putObject("error")
          .put("code", error.getCode().name())
          .put("message", error.getMessage())
          .put("stream", error.getStream())
          .put("condition", error.getCondition())
          .put("actual_value", error.getActualValue())
          .put("is_outcome_known", error.isOutcomeKnown());
    } else {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
    System.out.println(outcome);
  }

  private CompletableFuture<?> startCall(JsonNode call) {
    TandemClient client = clients.get(call.get("client").asLong());
    String stream = call.path("stream").asString("");
    long followId = call.path("follow").asLong(0);
    RecordIterator follow = follows.get(followId);
    return switch (call.get("name").asString()) {
      case "connect" -> {
        clients.put(call.get("client").asLong(), configureClient(call).build());
        yield clients.get(call.get("client").asLong()).whenConnected();
      }
      case "commit" ->
          client
              .commit(getTransaction(call.get("transaction")), getDuration(call, "timeout_ms"))
              .thenApply(
                  result ->
                      Map.of(
                          "timestamp", result.getTimestamp(),
                          "offsets", result.getOffsets(),
                          "is_duplicate", result.isDuplicate()));
      case "discard_failed" -> DONE.thenRun(() -> client.discardFailed(stream));
      case "wait_writable" -> client.whenWritable();
      case "stat" -> client.stat(stream).thenRun(() -> {});
      case "trim" -> client.trim(stream, call.get("offset").asLong()).thenRun(() -> {});
      case "delete" -> client.delete(stream).thenRun(() -> {});
      case "read" -> readRecords(client, call);
      case "follow" -> {
        follows.put(followId, client.createIterator(stream, FollowOptions.from(getStart(call))));
        yield DONE;
      }
      case "take_records" ->
          CompletableFuture.supplyAsync(
              () -> takeRecords(follow, call.get("count").asInt()), THREADS);
      case "close_follow" -> DONE.thenRun(follow::close);
      case "close" -> CompletableFuture.runAsync(client::close, THREADS);
      case "abort" -> DONE.thenRun(client::abort);
      default -> throw new IllegalArgumentException("unknown call " + call);
    };
  }

  private static ClientBuilder configureClient(JsonNode call) {
    return TandemClient.builder()
        .servers(getStrings(call, "servers"))
        .connectTimeout(getDuration(call, "timeout_ms"))
        .requestTimeout(getDuration(call, "timeout_ms"))
        .silenceTimeout(getDuration(call, "silence_timeout_ms"))
        .token(call.get("credential").asString())
        .failFast(call.get("fail_fast").asBoolean())
        .submissionBufferBytes(call.get("submission_buffer_bytes").asLong())
        .deliveryBudgetBytes(call.get("follow_buffer_bytes").asInt());
  }

  private Transaction getTransaction(JsonNode fields) {
    return transactions.computeIfAbsent(fields.get("id").asLong(), _ -> buildTransaction(fields));
  }

  private static Transaction buildTransaction(JsonNode fields) {
    Transaction.Builder builder = Transaction.builder();
    fields.optional("idempotency_key").ifPresent(key -> builder.idempotencyKey(key.asString()));
    fields.optional("sender").ifPresent(sender -> builder.sender(sender.asString()));
    fields.optional("ordered").ifPresent(isOrdered -> builder.ordered(isOrdered.asBoolean()));
    for (JsonNode operation : fields.get("operations")) {
      String stream = operation.get("stream").asString();
      String cursor = operation.path("cursor").asString("");
      switch (operation.get("name").asString()) {
        case "append" -> builder.append(stream, operation.get("text").asString());
        case "set_cursor" -> builder.setCursor(stream, cursor, operation.get("value").asLong());
        case "remove_cursor" -> builder.removeCursor(stream, cursor);
        default -> throw new IllegalArgumentException("unknown operation " + operation);
      }
      operation.optional("expected_offset").ifPresent(each -> builder.expectOffset(each.asLong()));
    }
    return builder.build();
  }

  private static CompletableFuture<?> readRecords(TandemClient client, JsonNode call) {
    List<Object> records = new ArrayList<>();
    return client
        .read(
            getStrings(call, "streams"),
            getStart(call),
            call.get("limit").asLong(),
            record -> records.add(List.of(record.getStream(), record.getOffset())))
        .thenApply(_ -> records);
  }

  private static List<Object> takeRecords(RecordIterator follow, int count) {
    List<Object> records = new ArrayList<>();
    while (records.size() < count && follow.hasNext()) {
      StreamRecord record = follow.next();
      String nextPosition = record.getNextPosition().toString();
      records.add(Map.of("offset", record.getOffset(), "next_position", nextPosition));
    }
    return records;
  }

  private static Position getStart(JsonNode call) {
    return Position.parse(call.get("start").asString());
  }

  private static List<String> getStrings(JsonNode call, String field) {
    return call.get(field).valueStream().map(JsonNode::asString).toList();
  }

  private static Duration getDuration(JsonNode call, String field) {
    return Duration.ofMillis(call.get(field).asLong());
  }
}
