package io.tandemlog.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.bench.driver.Driver;
import io.tandemlog.bench.load.LoadSettings;
import io.tandemlog.bench.load.Outage;
import io.tandemlog.bench.load.Shard;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.bench.report.Json;
import io.tandemlog.bench.report.Metrics;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.report.Report;
import io.tandemlog.bench.run.MemoryDriver.Defect;
import io.tandemlog.bench.workload.Exchange;
import io.tandemlog.bench.workload.ExchangeSource;
import io.tandemlog.bench.workload.Population;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.bench.workload.WorkloadParser;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class ShardRunTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String SHORT_PHASE = "'phases':[{'duration_s':0.2,'rate_per_s':2000}]";
  private static final String ALL_FEATURES =
      """
      'receiver':{'distribution':'zipf','exponent':0.9,'reshuffle_every_s':0.3},
      'result_bytes':{'distribution':'lognormal','median':100,'sigma':2,'max':5000},
      'receivers_per_transaction':[{'count':1,'weight':9},{'count':5,'weight':1}],
      'duplicate_submit_share':0.05, 'new_agents_per_s':50,
      'observers':[{'count':2,'follows':50,'stalled_follows':10},
                   {'follows':50,'selection':'hottest','start_at_s':0.5},
                   {'follows':50,'start':'beginning','start_at_s':0.5,'reconnect_every_s':0.2}],
      'phases':[{'duration_s':0.2,'rate_per_s':500,'warmup':true},{'duration_s':1,'rate_per_s':2000}],
      'faults':[{'at_s':0.4,'for_s':0.2,'action':'crash_client'}]
      """;

  @Test
  void checksEveryRecordOfEveryFeature() throws Exception {
    Report report = runWorkload(ALL_FEATURES, new MemoryDriver(Defect.NONE, 1000), 1, TIMEOUT);
    JsonNode json = Json.MAPPER.readTree(report.formatJson());
    assertThat(report.getProblems()).isEmpty();
    assertThat(report.getUnfinishedCount()).isZero();
    assertThat(report.getCount(Counter.RESUBMISSIONS)).isPositive();
    assertThat(json.at("/offered_per_s").asInt()).isBetween(1800, 2200);
    assertThat(json.at("/windows/0/committed_per_s")).isEqualTo(json.at("/offered_per_s"));
    assertThat(json.at("/observer_delivery_ms/count").asInt()).isPositive();
    assertThat(json.at("/check/is_reread_complete").asBoolean()).isTrue();
    assertThat(json.at("/check/buckets_not_compared").asInt()).isZero();
    assertThat(json.at("/check/observer_buckets_not_compared").asInt()).isZero();
    assertThat(json.at("/faults/0/action").asString()).isEqualTo("crash_client");
    assertThat(json.at("/server_cpu_s").isNull()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "HALF_VISIBLE, true, missing_record",
    "HALF_VISIBLE, false, missing_record",
    "DUPLICATE, true, extra_record",
    "DAMAGED_ON_DISK, true, content",
    "DAMAGED_ON_DISK, false, content"
  })
  void catchesDefect(Defect defect, boolean agentsFollow, String expectedKind) throws Exception {
    String fields = SHORT_PHASE + ",'agents_follow_own_stream':" + agentsFollow;
    assertThat(runWorkload(fields, new MemoryDriver(defect, 1000), 1, TIMEOUT).getProblems())
        .anyMatch(problem -> problem.startsWith(expectedKind));
  }

  @Test
  void catchesForgottenKey() throws Exception {
    String fields = SHORT_PHASE + ",'duplicate_submit_share':0.1";
    Driver driver = new MemoryDriver(Defect.FORGOTTEN_KEY, 1000);
    assertThat(runWorkload(fields, driver, 1, TIMEOUT).getProblems())
        .anyMatch(problem -> problem.startsWith("idempotency"));
  }

  @Test
  void reportsUnknownOutcomeAsUnfinished() throws Exception {
    Driver driver = new MemoryDriver(Defect.NO_ANSWER, 1000);
    Report report = runWorkload(SHORT_PHASE, driver, 1, Duration.ofSeconds(3));
    assertThat(report.getCount(Counter.UNKNOWN)).isEqualTo(1);
    assertThat(report.getUnfinishedCount()).isEqualTo(1);
    assertThat(report.getProblems()).singleElement().asString().contains("got no result");
  }

  @Test
  void retriesRefusedExchangesInOrder() throws Exception {
    String fields = "'phases':[{'duration_s':0.005,'rate_per_s':400000}]";
    Report report = runWorkload(fields, new MemoryDriver(Defect.NONE, 1), 1, TIMEOUT);
    assertThat(report.getProblems()).isEmpty();
    assertThat(report.getUnfinishedCount()).isZero();
    assertThat(Json.MAPPER.readTree(report.formatJson()).at("/refused").asInt()).isPositive();
  }

  @Test
  void mergesShardsThroughTheCluster() throws Exception {
    Report report = runWorkload(ALL_FEATURES, new MemoryDriver(Defect.NONE, 1000), 3, TIMEOUT);
    Report single = runWorkload(ALL_FEATURES, new MemoryDriver(Defect.NONE, 1000), 1, TIMEOUT);
    assertThat(report.getProblems()).isEmpty();
    assertThat(report.getCount(Counter.ACKNOWLEDGED)).isEqualTo(single.getCount(Counter.OFFERED));
    assertThat(report.getCount(Counter.RECORDS_STORED))
        .isEqualTo(single.getCount(Counter.RECORDS_STORED));
  }

  @ParameterizedTest
  @CsvSource({"NONE, false", "DAMAGED_ON_DISK, true"})
  void checksResultsFromAPayloadFile(
      Defect defect, boolean expectsViolation, @TempDir Path directory) throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("results.jsonl"), "{\"text\":\"one\"}\n{\"text\":\"the other\"}\n");
    String fields = SHORT_PHASE + ",'payload_file':'" + file + "'";
    Report report = runWorkload(fields, new MemoryDriver(defect, 1000), 1, TIMEOUT);
    assertThat(report.getProblems().isEmpty()).isEqualTo(!expectsViolation);
    assertThat(
            report.getProblems().stream()
                .anyMatch(problem -> problem.matches("content.* the (11|17) bytes .*")))
        .isEqualTo(expectsViolation);
  }

  @Test
  @Timeout(120)
  void submitsOtherSendersExchangesDuringAnOutage() throws Exception {
    Workload workload = parseWorkload(SHORT_PHASE);
    Set<Integer> blockedSenders = new HashSet<>();
    long unaffectedCount = 0;
    for (int clientIndex = 0; clientIndex < workload.agents().clientCount(); clientIndex++) {
      ExchangeSource source = new ExchangeSource(new Population(workload), clientIndex);
      for (Exchange exchange; (exchange = source.createNextExchange()) != null; ) {
        if (exchange.getSender() % 10 == 7 || exchange.getStream(1) % 10 == 7) {
          blockedSenders.add(exchange.getSender());
        }
        unaffectedCount += blockedSenders.contains(exchange.getSender()) ? 0 : 1;
      }
    }
    Predicate<String> unavailableStreams = name -> name.endsWith("7");
    Outage outage = new Outage();
    outage.addStreams(unavailableStreams);
    Metrics metrics = new Metrics(workload);
    ShardRun run =
        new ShardRun(
            workload,
            new LoadSettings(Shard.SINGLE, "", List.of(), TIMEOUT, TIMEOUT, false, outage),
            metrics,
            _ -> {});
    assertThat(run.createIncompleteReport("too early")).isNull();

    try (MemoryDriver driver = new MemoryDriver(Defect.NONE, 8);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      driver.setUnavailableStreams(unavailableStreams);
      Future<List<PartialReport>> parts =
          executor.submit(
              () -> run.runLoad(driver, new ShardRun.Servers(null, null, null, _ -> false)));
      while (metrics.getCount(Counter.ACKNOWLEDGED) < unaffectedCount) {
        Thread.sleep(10);
      }
      Report incomplete = new Report(List.of(run.createIncompleteReport("a signal")), List.of());
      assertThat(incomplete.getCount(Counter.ACKNOWLEDGED)).isEqualTo(unaffectedCount);
      assertThat(incomplete.getProblems()).containsExactly("the run ended early: a signal");
      assertThat(
              Json.MAPPER
                  .readTree(incomplete.formatJson())
                  .at("/check/buckets_not_compared")
                  .asInt())
          .isEqualTo(200);

      driver.setUnavailableStreams(_ -> false);
      Report report = new Report(parts.get(), List.of());
      JsonNode window = Json.MAPPER.readTree(report.formatJson()).at("/windows/0");
      assertThat(report.getProblems()).isEmpty();
      assertThat(window.at("/unaffected_offered_per_s").asLong())
          .isEqualTo(5 * unaffectedCount)
          .isEqualTo(window.at("/unaffected_committed_per_s").asLong())
          .isLessThan(window.at("/committed_per_s").asLong());
    }
  }

  private static Workload parseWorkload(String fields) {
    String json = "{'name':'w','seed':1,'agents':200,'clients':4," + fields + "}";
    return WorkloadParser.parseWorkload(json.replace('\'', '"').getBytes(UTF_8));
  }

  private static Report runWorkload(
      String fields, Driver driver, int shardCount, Duration drainTimeout) throws Exception {
    Workload workload = parseWorkload(fields);
    try (driver;
        ExecutorService executor = Executors.newCachedThreadPool()) {
      List<Future<List<PartialReport>>> results = new ArrayList<>();
      for (int index = 0; index < shardCount; index++) {
        LoadSettings settings =
            new LoadSettings(
                new Shard(index, shardCount),
                "",
                List.of(),
                drainTimeout,
                TIMEOUT,
                false,
                new Outage());
        ShardRun run = new ShardRun(workload, settings, new Metrics(workload), _ -> {});
        results.add(
            executor.submit(
                () -> run.runLoad(driver, new ShardRun.Servers(null, null, null, _ -> false))));
      }
      return new Report(results.getFirst().get(), List.of());
    }
  }
}
