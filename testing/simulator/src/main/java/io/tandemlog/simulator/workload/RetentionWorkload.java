package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.workload.RetentionModel.StreamLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Changes the retention rules of streams of its own, often with a short timeout, while it appends
 * to them and trims them. It checks every other trim that it sees against a {@link RetentionModel}.
 */
public final class RetentionWorkload {
  private static final List<String> PREFIXES = List.of("r/", "r/a", "r/a1", "r/b");
  private static final List<String> STREAM_NAMES =
      List.of("r/a0", "r/a1", "r/a2", "r/b0", "r/b1", "r/c");
  private static final int MAX_DATA_BYTES = 1000;
  private static final int FINAL_MAX_BYTES = 3000;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final CallHandler calls;
  private final RandomGenerator random;
  private final Map<String, Long> counts;
  private final TandemClient client;
  private final TandemClient shortTimeoutClient;
  private final RetentionModel model = new RetentionModel();
  private final Map<StreamLog, StreamState> states = new LinkedHashMap<>();
  private final Map<String, RetentionRule> listedRules = new TreeMap<>();

  /** The changes that may still take effect, because no later one has succeeded. */
  private final List<RetentionRule> unresolvedChanges = new ArrayList<>();

  /** The chains of calls that change something: one for each stream, and one for the rules. */
  private int runningChainCount = STREAM_NAMES.size() + 1;

  private boolean isStopped;
  private boolean isClosed;

  private RetentionWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    this.cluster = cluster;
    this.counts = counts;
    scheduler = cluster.getScheduler();
    calls = new CallHandler(scheduler);
    random = scheduler.splitRandom();
    client = cluster.addClient(builder -> builder.requestTimeout(Duration.ofHours(1))).client();
    Duration shortTimeout = Duration.ofMillis(50L << random.nextInt(6));
    shortTimeoutClient =
        cluster.addClient(builder -> builder.requestTimeout(shortTimeout)).client();
  }

  /** Starts a workload that adds its events to {@code counts}. */
  public static RetentionWorkload startWorkload(
      SimulatedCluster cluster, Map<String, Long> counts) {
    RetentionWorkload workload = new RetentionWorkload(cluster, counts);
    workload.startCalls();
    return workload;
  }

  public void stop() {
    isStopped = true;
  }

  private void startCalls() {
    for (String name : STREAM_NAMES) {
      StreamLog stream = model.addStream(name, random.nextInt(MAX_DATA_BYTES / 4, MAX_DATA_BYTES));
      states.put(stream, new StreamState(0, 0, false, Map.of()));
      changeStream(stream);
      observeStream(stream, scheduler.getNanos());
    }
    changeRandomRule();
  }

  /** Runs the simulation, without faults, until a last size limit has trimmed what it must. */
  public void finish() {
    cluster.waitUntil("the calls of the retention workload", () -> runningChainCount == 0);
    PREFIXES.forEach(prefix -> awaitChange(RetentionRule.createRemoval(prefix)));
    awaitChange(new RetentionRule(PREFIXES.getFirst(), 0, FINAL_MAX_BYTES, 0));
    cluster.waitUntil(
        "a trim to " + FINAL_MAX_BYTES + " bytes",
        () -> countRetainedBytes() <= FINAL_MAX_BYTES + STREAM_NAMES.size() * MAX_DATA_BYTES);
    awaitChange(RetentionRule.createRemoval(PREFIXES.getFirst()));
    isClosed = true;
    client.close();
    shortTimeoutClient.close();
  }

  private long countRetainedBytes() {
    return states.entrySet().stream()
        .mapToLong(
            entry ->
                entry.getKey().dataBytes
                    * (entry.getValue().nextOffset() - entry.getValue().firstOffset()))
        .sum();
  }

  private void changeStream(StreamLog stream) {
    Runnable next =
        () -> scheduler.schedule(random.nextLong(200 * MILLISECOND), () -> changeStream(stream));
    if (isStopped) {
      runningChainCount--;
    } else if (random.nextInt(30) == 0) {
      trimStream(stream, next);
    } else {
      appendRecord(stream, next);
    }
  }

  private void appendRecord(StreamLog stream, Runnable next) {
    stream.submitNanos.add(scheduler.getNanos());
    client.discardFailed(stream.name);
    calls.handleResult(
        client.commit(
            Transaction.builder().append(stream.name, ".".repeat(stream.dataBytes)).build()),
        result -> stream.timestamps.put(result.getOffset(0), result.getTimestamp()),
        next);
  }

  private void trimStream(StreamLog stream, Runnable next) {
    long offset = requireNonNull(states.get(stream)).nextOffset();
    stream.requestedTrimOffset = offset;
    calls.handleResult(
        client.trim(stream.name, offset),
        _ -> stream.acknowledgedTrims.put(scheduler.getNanos(), offset),
        next);
  }

  /** {@code lastReadNanos} is the start of the last successful read of the stream's state. */
  private void observeStream(StreamLog stream, long lastReadNanos) {
    if (isClosed) {
      return;
    }
    long startNanos = scheduler.getNanos();
    CompletableFuture<StreamState> stat = client.stat(stream.name);
    calls.handleResult(
        stat,
        state -> {
          long oldFirstOffset = requireNonNull(states.put(stream, state)).firstOffset();
          if (state.firstOffset() > Math.max(oldFirstOffset, stream.requestedTrimOffset)) {
            counts.merge("workload.retention_trim_checked", 1L, Long::sum);
            model.checkTrim(stream, state.firstOffset() - 1, lastReadNanos, scheduler.getNanos());
          }
        },
        () ->
            scheduler.schedule(
                random.nextLong(200 * MILLISECOND),
                () ->
                    observeStream(
                        stream, stat.isCompletedExceptionally() ? lastReadNanos : startNanos)));
  }

  private void changeRandomRule() {
    if (isStopped) {
      runningChainCount--;
      return;
    }
    String prefix = PREFIXES.get(random.nextInt(1 + random.nextInt(PREFIXES.size())));
    long limitBytes = (2L * MAX_DATA_BYTES) << random.nextInt(7);
    RetentionRule change =
        switch (random.nextInt(8)) {
          case 0, 1 -> RetentionRule.createRemoval(prefix);
          case 2 -> new RetentionRule(prefix, 0, 0, 0);
          case 3 ->
              new RetentionRule(prefix, TimeUnit.SECONDS.toMicros(random.nextInt(1, 4)), 0, 0);
          case 4 -> new RetentionRule(prefix, 0, 0, limitBytes / 2);
          default -> new RetentionRule(prefix, 0, limitBytes, 0);
        };
    changeRule(
        random.nextBoolean() ? client : shortTimeoutClient,
        change,
        () -> scheduler.schedule(random.nextLong(1500 * MILLISECOND), this::changeRandomRule));
  }

  private void awaitChange(RetentionRule change) {
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    changeRule(client, change, () -> finished.complete(true));
    cluster.waitFor(finished);
  }

  private void changeRule(TandemClient caller, RetentionRule change, Runnable next) {
    String arguments =
        change.isRemoval()
            ? "{\"prefix\":\"%s\",\"remove\":true}".formatted(change.prefix())
            : "{\"prefix\":\"%s\",\"replace\":true,\"max_age_s\":%d,\"max_bytes\":%d,\"max_stream_bytes\":%d%s}"
                .formatted(
                    change.prefix(),
                    TimeUnit.MICROSECONDS.toSeconds(change.maxAgeMicros()),
                    change.maxBytes(),
                    change.maxStreamBytes(),
                    ArchiveWorkload.formatRuleArguments(cluster));
    scheduler.trace(() -> "retention " + arguments);
    for (RetentionRule earlier : unresolvedChanges) {
      model.addPossibleRules(applyChange(applyChange(listedRules, earlier), change).values());
    }
    model.addPossibleRules(applyChange(listedRules, change).values());
    unresolvedChanges.add(change);
    calls.handleResult(
        caller.admin("retention", arguments),
        json -> {
          unresolvedChanges.clear();
          recordListing(json);
          if (json.contains("superseded")
              || !listedRules.equals(applyChange(listedRules, change))) {
            throw new AssertionError("retention " + arguments + " succeeded with " + json);
          }
        },
        () -> listRulesAfterFailure(next));
  }

  private void listRulesAfterFailure(Runnable next) {
    if (unresolvedChanges.isEmpty()) {
      next.run();
    } else {
      counts.merge("workload.retention_change_timed_out", 1L, Long::sum);
      CompletableFuture<String> listing = client.admin("retention", "{}");
      calls.handleResult(
          listing,
          this::recordListing,
          () ->
              scheduler.schedule(
                  MILLISECOND,
                  listing.isCompletedExceptionally() ? () -> listRulesAfterFailure(next) : next));
    }
  }

  private void recordListing(String json) {
    scheduler.trace(() -> "retention lists " + json);
    model.endPossibleRules(scheduler.getNanos());
    listedRules.clear();
    for (JsonNode element : JsonMapper.shared().readTree(json).path("rules")) {
      RetentionRule rule =
          new RetentionRule(
              element.path("prefix").asString(),
              TimeUnit.SECONDS.toMicros(element.path("max_age_s").asLong()),
              element.path("max_bytes").asLong(),
              element.path("max_stream_bytes").asLong());
      if (element.has("superseded")) {
        model.addPossibleRules(List.of(rule));
      } else {
        listedRules.put(rule.prefix(), rule);
      }
    }
    model.addPossibleRules(listedRules.values());
    unresolvedChanges.forEach(
        change -> model.addPossibleRules(applyChange(listedRules, change).values()));
  }

  private static Map<String, RetentionRule> applyChange(
      Map<String, RetentionRule> rules, RetentionRule change) {
    Map<String, RetentionRule> changed = new TreeMap<>(rules);
    changed.compute(change.prefix(), (_, _) -> change.isRemoval() ? null : change);
    return changed;
  }
}
