package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Compression;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.client.TransactionSeries;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What quotas admit and refuse, as clients see it. */
class QuotaTest {
  private static final String KILOBYTE = "x".repeat(1000);
  private static final long TICK_NANOS = 20 * MILLISECOND;

  /** A round of measurements, and the report of an idle node. */
  private static final long SETTLE_NANOS = 5 * SECOND;

  private Scenario scenario;
  private SimulatedCluster cluster;
  private TandemClient client;
  private int sentCount;

  /** Offers transactions at a fixed rate through one node, and counts their results. */
  private final class Producer {
    int committedCount;
    int refusedCount;

    Producer(SimulatedNode gateway, String prefix, int countPerTick) {
      offerTransactions(connectFailingFast(gateway), prefix, countPerTick);
    }

    private void offerTransactions(TandemClient sender, String prefix, int countPerTick) {
      for (int index = 0; index < countPerTick; index++) {
        var _ =
            sender
                .commit(appendToAll(KILOBYTE, prefix + sentCount++ % 500).build())
                .whenComplete(
                    (_, error) -> {
                      committedCount += error == null ? 1 : 0;
                      refusedCount += error != null && isQuotaError(error) ? 1 : 0;
                    });
      }
      cluster
          .getScheduler()
          .schedule(TICK_NANOS, () -> offerTransactions(sender, prefix, countPerTick));
    }
  }

  /** Each limit is 100 records of 1,000 bytes per second. */
  @ParameterizedTest
  @CsvSource({"3, 1, record_rate, 100", "3, 3, write_rate, 103500", "12, 12, record_rate, 100"})
  void rateHoldsForTheWholeClusterAndSparesOtherPrefixes(
      int nodeCount, int gatewayCount, String field, int limit) {
    startCluster(nodeCount);
    setQuota("'prefix':'a/','%s':%d".formatted(field, limit));
    List<Producer> floods =
        IntStream.range(0, gatewayCount)
            .mapToObj(
                index -> new Producer(cluster.getNode(index), "a/", Math.max(1, 9 / gatewayCount)))
            .toList();
    Producer neighbor = new Producer(cluster.getNode(0), "ab/", 3);

    assertThat(countCommits(floods, 4)).as("with the first burst").isBetween(400, 400 + 200);
    assertThat(countCommits(floods, 6)).isBetween(560, 640);
    assertThat(floods).allMatch(flood -> flood.committedCount > 500 / gatewayCount);
    assertThat(neighbor.refusedCount).isZero();
    assertThat(neighbor.committedCount).isGreaterThan(1450);
  }

  @Test
  void unevenLoadBelowTheLimitIsNotRefused() {
    startCluster(6);
    setQuota("'prefix':'a/','record_rate':800");
    List<Producer> producers =
        IntStream.range(0, 6)
            .mapToObj(index -> new Producer(cluster.getNode(index), "a/", index == 0 ? 9 : 1))
            .toList();

    assertThat(countCommits(producers, 4)).isGreaterThan(2750);
    assertThat(producers).allMatch(producer -> producer.refusedCount == 0);
  }

  @Test
  void rateHoldsThroughTheLossOfTheController() {
    startCluster(3);
    setQuota("'prefix':'a/','record_rate':100");
    SimulatedNode controller = cluster.findLeader(MessageTargets.CONTROLLER_GROUP);
    List<Producer> floods =
        scenario.listOtherNodes(controller).stream()
            .map(node -> new Producer(node, "a/", 4))
            .toList();
    scenario.runFor(3 * SECOND);

    controller.powerOff();
    assertThat(countCommits(floods, 6)).isBetween(450, 600 + 200);
  }

  @Test
  void defaultClientWaitsAndKeepsItsOrder() {
    startCluster(3);
    setQuota("'prefix':'a/','record_rate':50");
    long startNanos = scenario.getNanos();
    List<String> texts = IntStream.range(0, 300).mapToObj(Integer::toString).toList();
    List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
    texts.forEach(text -> commits.add(client.commit(appendToAll(text, "a/1", "b/1").build())));
    commits.forEach(cluster::waitFor);

    assertThat(scenario.getNanos() - startNanos).isBetween(4 * SECOND, 7 * SECOND);
    assertThat(scenario.readTexts("a/1")).isEqualTo(texts);
  }

  /** Each limit is 10 of these transactions per second. */
  @ParameterizedTest
  @ValueSource(strings = {"'record_rate':10", "'write_rate':10400"})
  void repeatedBatchSpendsTheRateOnlyOnItsNewTransactions(String limit) {
    startCluster(3);
    commitKeyedBatch(1000);
    setQuota("'prefix':'a/'," + limit);
    long startNanos = scenario.getNanos();

    assertThat(commitKeyedBatch(1050)).filteredOn(CommitResult::isDuplicate).hasSize(1000);
    assertThat(scenario.getNanos() - startNanos).isBetween(3 * SECOND, 7 * SECOND);
  }

  private List<CommitResult> commitKeyedBatch(int transactionCount) {
    return IntStream.range(0, transactionCount)
        .mapToObj(index -> appendToAll(KILOBYTE, "a/1").idempotencyKey("k" + index).build())
        .map(client::commit)
        .toList()
        .stream()
        .map(cluster::waitFor)
        .toList();
  }

  @Test
  void storedLimitRefusesOnEveryNodeUntilATrimOrADelete() {
    startCluster(3);
    fillQuota();

    for (SimulatedNode node : cluster.getNodes()) {
      TandemClient sender = connectFailingFast(node);
      TandemException error =
          scenario.awaitError(sender.commit(appendToAll("x", "b/1", "a/9").build()));
      assertThat(error.getCode()).isEqualTo(ErrorCode.QUOTA_EXCEEDED);
      assertThat(List.of(error.isRetryable(), error.isOutcomeKnown())).containsOnly(true);
      assertThat(List.of(error.getStream(), error.getCondition()))
          .containsExactly("a/", "max_stored");
    }
    assertThat(scenario.readTexts("a/9", "b/1")).isEmpty();
    scenario.commit(client, Transaction.builder().setCursor("a/1", "position", 1));
    scenario.commit(client, Transaction.builder().trim("a/1", 2));
    cluster.waitFor(client.trim("a/1", 3));
    cluster.waitFor(client.delete("a/2"));
    scenario.runFor(SETTLE_NANOS);
    scenario.commit(connectFailingFast(cluster.getNode(1)), appendToAll("x", "a/9"));
  }

  @Test
  void storedBytesAreExactAcrossCheckpointsAndIncludeNestedQuotas() {
    startCluster(3);
    for (int index = 0; index < 4; index++) {
      scenario.commit(client, appendToAll(KILOBYTE, "a/1", "a/b/1", "a/c", "a0"));
    }
    scenario.runFor(40 * SECOND);
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"a/b\",\"max_age_s\":1000}"));
    setQuota("'prefix':'a/','max_stored':1000000");
    setQuota("'prefix':'a/b/','max_stored':1000000");
    for (int index = 0; index < 3; index++) {
      scenario.commit(client, appendToAll(KILOBYTE, "a/1", "a/b/1", "a0"));
    }
    cluster.waitFor(client.trim("a/b/1", 5));

    // Each record takes 1,020 bytes.
    for (long waitNanos : List.of(2 * SETTLE_NANOS, 40 * SECOND)) {
      scenario.runFor(waitNanos);
      assertThat(runQuotaCommand("")).containsSubsequence("\"stored\":13260}", "\"stored\":2040}");
    }
  }

  @Test
  void trimOfAnIndependentSeriesPassesLinesThatWaitForTheQuota() {
    startCluster(3);
    fillQuota();
    TransactionSeries lines = TransactionSeries.createIndependent("a/1", false);
    CompletableFuture<CommitResult> waiting =
        client.commit(lines.createBuilder().append("a/1", "x").build());
    scenario.runFor(SECOND);
    assertThat(waiting).isNotDone();

    TransactionSeries single = TransactionSeries.createIndependent("a/1", true);
    scenario.commit(client, single.createBuilder().trim("a/1", 8));

    assertThat(cluster.waitFor(waiting).getOffset(0)).isEqualTo(8);
  }

  @Test
  void quotaStaysFullThroughARestartOfAllNodesAndAChangeOfItsRate() {
    startCluster(3);
    fillQuota();
    Producer flood = new Producer(cluster.getNode(0), "a/", 1);

    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runFor(SETTLE_NANOS);
    setQuota("'prefix':'a/','record_rate':1000,'max_stored':7000");

    assertThat(flood.refusedCount).isPositive();
    assertThat(flood.committedCount).isZero();
  }

  @Test
  void trimsFreeAQuotaWhileAnotherPartitionIsUnavailable() {
    scenario = new Scenario(1, ClusterSettings.createDefault(3, 3).withReplicaCount(1));
    cluster = scenario.cluster;
    SimulatedNode controller = cluster.findLeader(MessageTargets.CONTROLLER_GROUP);
    SimulatedNode survivor = scenario.listOtherNodes(controller).getFirst();
    String stream = scenario.findStream(survivor, "a/");
    client = connectFailingFast(survivor);
    setQuota("'prefix':'a/','max_stored':7000");
    controller.kill();
    scenario.runFor(SETTLE_NANOS);

    for (int offset = 0; offset < 5; offset++) {
      scenario.commit(client, appendToAll(KILOBYTE.repeat(3), stream));
      cluster.waitFor(client.trim(stream, offset + 1));
      scenario.runFor(SETTLE_NANOS);
    }

    assertThat(runQuotaCommand("")).contains("\"stored\":0}");
  }

  @Test
  void floodStopsSoonAfterTheStoredLimit() {
    startCluster(3);
    setQuota("'prefix':'a/','max_stored':500000");
    List<Producer> floods =
        cluster.getNodes().stream().map(node -> new Producer(node, "a/", 2)).toList();

    assertThat(countCommits(floods, 6)).isBetween(450, 490 + 150);
  }

  @Test
  void repeatedKeyGetsItsOriginalResultUnderAFullQuota() {
    startCluster(3);
    CommitResult original =
        scenario.commit(client, appendToAll("x", "a/k", "b/k").idempotencyKey("1"));
    fillQuota();
    TandemClient other = connectFailingFast(cluster.getNode(2));

    CommitResult repeated =
        scenario.commit(other, appendToAll("x", "a/k", "b/k").idempotencyKey("1"));
    assertThat(repeated.isDuplicate()).isTrue();
    assertThat(repeated.getTimestamp()).isEqualTo(original.getTimestamp());

    Transaction refused = appendToAll("y", "a/k", "b/k").idempotencyKey("2").build();
    assertThat(scenario.awaitError(client.commit(refused, Duration.ofSeconds(1))).getCode())
        .isEqualTo(ErrorCode.QUOTA_EXCEEDED);
    runQuotaCommand("'prefix':'a/','remove':true");
    scenario.runFor(SETTLE_NANOS);
    assertThat(scenario.readTexts("a/k", "b/k")).containsExactly("x", "x");
    assertThat(cluster.waitFor(client.commit(refused)).isDuplicate()).isFalse();
  }

  @Test
  void retransmissionGetsItsResultUnderAFullQuota() {
    startCluster(3);
    RawClient sender = new RawClient(scenario, cluster.getNode(0));
    RawClient.Commit committed = RawClient.Commit.of(1, "x", "a/r", "b/r");
    sender.sendCommit(committed);
    RawClient.Result result = sender.awaitResult(committed);
    fillQuota();

    sender.connectTo(cluster.getNode(1));
    RawClient.Commit lost = RawClient.Commit.of(2, "y", "a/r", "b/r");
    sender.sendCommit(committed);
    sender.sendCommit(lost);
    assertThat(sender.awaitResult(committed))
        .isEqualTo(result)
        .isEqualTo(RawClient.Result.ofCommitted(0L, 0L));
    assertThat(sender.awaitResult(lost)).isEqualTo(RawClient.Result.ABORTED);
    assertThat(scenario.readTexts("a/r", "b/r")).containsExactly("x", "x");
  }

  @Test
  void everyMatchingQuotaAppliesAndCountsUncompressedBytes() {
    startCluster(3);
    setQuota("'prefix':'','write_rate':10000");
    setQuota("'prefix':'a/','write_rate':1000000000");
    TandemClient sender =
        cluster.addClient(builder -> builder.failFast(true).compression(Compression.ZSTD)).client();

    scenario.commit(sender, appendToAll(KILOBYTE.repeat(50), "a/1"));
    assertThat(scenario.awaitError(sender.commit(appendToAll("x", "a/1").build())))
        .hasMessageContaining("prefix \"\" has reached its quota of 10000 bytes per second");
    scenario.commit(sender, Transaction.builder().trim("a/1", 1));
  }

  private void startCluster(int nodeCount) {
    scenario = new Scenario(1, ClusterSettings.createDefault(nodeCount, 4));
    cluster = scenario.cluster;
    client = cluster.addClient(builder -> builder.compression(Compression.NONE)).client();
  }

  private void fillQuota() {
    setQuota("'prefix':'a/','max_stored':7000");
    scenario.commit(client, appendToAll(KILOBYTE.repeat(3), "a/2"));
    Transaction.Builder records = Transaction.builder();
    IntStream.range(0, 8).forEach(_ -> records.append("a/1", KILOBYTE));
    scenario.commit(client, records);
    scenario.runFor(SETTLE_NANOS);
  }

  private void setQuota(String arguments) {
    runQuotaCommand(arguments);
    scenario.runFor(SECOND);
  }

  private String runQuotaCommand(String arguments) {
    return cluster.waitFor(client.admin("quota", "{" + arguments.replace('\'', '"') + "}"));
  }

  private TandemClient connectFailingFast(SimulatedNode gateway) {
    return cluster
        .addClient(
            builder ->
                builder
                    .servers(gateway.getAddress())
                    .pinGateway(true)
                    .failFast(true)
                    .compression(Compression.NONE))
        .client();
  }

  private int countCommits(List<Producer> producers, int seconds) {
    int startCount = producers.stream().mapToInt(producer -> producer.committedCount).sum();
    scenario.runFor(seconds * SECOND);
    return producers.stream().mapToInt(producer -> producer.committedCount).sum() - startCount;
  }

  private static boolean isQuotaError(Throwable error) {
    return TandemException.unwrap(error).getCode() == ErrorCode.QUOTA_EXCEEDED;
  }
}
