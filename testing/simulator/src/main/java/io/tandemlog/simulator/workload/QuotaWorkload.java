package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Changes tight quotas on the streams of the main {@link Workload}, whose history must stay
 * correct. It also writes and trims streams of its own, which those quotas must not refuse, and
 * whose stored bytes the cluster must know in the end.
 */
public final class QuotaWorkload {
  private static final List<String> PREFIXES = List.of("s", "s1");
  private static final String OWN_PREFIX = "q/";
  private static final List<String> OWN_STREAMS = List.of("q/a", "q/b", "q/c");
  private static final int DATA_BYTES = 1000;
  private static final int MAX_OVERHEAD_BYTES = 32;
  private static final Pattern OWN_STORED_BYTES =
      Pattern.compile("\"prefix\":\"" + OWN_PREFIX + "\".*?\"stored\":(\\d+)");

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final CallHandler calls;
  private final RandomGenerator random;
  private final TandemClient client;
  private int runningChainCount = OWN_STREAMS.size() + 1;
  private boolean isStopped;

  private QuotaWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    calls = new CallHandler(scheduler);
    random = scheduler.splitRandom();
    Duration timeout = Duration.ofHours(1);
    client =
        cluster
            .addClient(
                builder -> builder.requestTimeout(timeout).commitTimeout(timeout).failFast(true))
            .client();
  }

  public static QuotaWorkload startWorkload(SimulatedCluster cluster) {
    QuotaWorkload workload = new QuotaWorkload(cluster);
    OWN_STREAMS.forEach(workload::changeStream);
    workload.calls.handleResult(
        workload.setQuota(OWN_PREFIX, 0, 0, 1L << 40), _ -> {}, workload::changeRandomQuota);
    return workload;
  }

  /** Lifts the quotas, so that the main workload can finish. */
  public void stop() {
    isStopped = true;
  }

  /** Runs the simulation, without faults, until no node has a quota on the main workload. */
  public void waitUntilLifted() {
    cluster.waitUntil("the calls of the quota workload", () -> runningChainCount == 0);
    cluster.waitUntil(
        "the removal of the quotas on every node",
        () ->
            cluster.getNodes().stream()
                .filter(SimulatedNode::isServing)
                .map(node -> requireNonNull(node.getNode().getClusterView(0)))
                .map(ClusterView::getRetentionPolicy)
                .allMatch(
                    policy ->
                        PREFIXES.stream().allMatch(prefix -> policy.findQuota(prefix) == null)));
  }

  /** Runs the simulation, without faults, until the stored bytes are right. */
  public void finish() {
    // A recovery of the controller may have lost the quota.
    cluster.waitFor(setQuota(OWN_PREFIX, 0, 0, 1L << 40));
    long deadlineNanos = scheduler.getNanos() + SimulatedCluster.TIMEOUT_NANOS;
    for (String problem = findWrongUsage(); problem != null; problem = findWrongUsage()) {
      if (scheduler.getNanos() > deadlineNanos) {
        throw new AssertionError(problem);
      }
      scheduler.runFor(SECOND);
    }
    cluster.waitFor(removeQuota(OWN_PREFIX));
    client.close();
  }

  private @Nullable String findWrongUsage() {
    long recordCount = 0;
    for (String stream : OWN_STREAMS) {
      StreamState state = cluster.waitFor(client.stat(stream));
      recordCount += state.nextOffset() - state.firstOffset();
    }
    String listing = cluster.waitFor(client.admin("quota", "{}"));
    Matcher matcher = OWN_STORED_BYTES.matcher(listing);
    long storedBytes = matcher.find() ? Long.parseLong(matcher.group(1)) : -1;
    return storedBytes >= recordCount * DATA_BYTES
            && storedBytes <= recordCount * (DATA_BYTES + MAX_OVERHEAD_BYTES)
        ? null
        : "%s has %d records of %d bytes, but the quotas are %s"
            .formatted(OWN_PREFIX, recordCount, DATA_BYTES, listing);
  }

  private void changeStream(String stream) {
    if (isStopped) {
      runningChainCount--;
      return;
    }
    byte[] data = new byte[DATA_BYTES];
    random.nextBytes(data);
    client.discardFailed(stream);
    var commit = client.commit(Transaction.builder().append(stream, data).build());
    calls.handleResult(
        commit,
        result -> {
          if (random.nextInt(10) == 0) {
            var _ = client.trim(stream, random.nextLong(result.getOffset(0) + 1));
          }
        },
        () -> {
          if (commit.isCompletedExceptionally()
              && TandemException.unwrap(commit.exceptionNow()).getCode()
                  == ErrorCode.QUOTA_EXCEEDED) {
            throw new AssertionError("a quota has refused " + stream, commit.exceptionNow());
          }
          scheduler.schedule(random.nextLong(300 * MILLISECOND), () -> changeStream(stream));
        });
  }

  private void changeRandomQuota() {
    if (isStopped) {
      calls.handleResult(
          removeQuota(PREFIXES.getFirst()).thenCompose(_ -> removeQuota(PREFIXES.getLast())),
          _ -> runningChainCount--,
          () -> {});
      return;
    }
    String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
    CompletableFuture<String> change =
        switch (random.nextInt(4)) {
          case 0 -> removeQuota(prefix);
          case 1 -> setQuota(prefix, 8192L << random.nextInt(6), 0, 0);
          case 2 -> setQuota(prefix, 0, 16L << random.nextInt(6), 1L << 30);
          default -> setQuota(prefix, 0, 0, 1024L << random.nextInt(10));
        };
    calls.handleResult(
        change,
        _ -> {},
        () -> scheduler.schedule(random.nextLong(2 * SECOND), this::changeRandomQuota));
  }

  /** Sets the quota first, because removing one that does not exist is an error. */
  private CompletableFuture<String> removeQuota(String prefix) {
    return setQuota(prefix, 1L << 40, 0, 0)
        .thenCompose(
            _ -> client.admin("quota", "{\"prefix\":\"%s\",\"remove\":true}".formatted(prefix)));
  }

  private CompletableFuture<String> setQuota(
      String prefix, long bytesPerSecond, long recordsPerSecond, long maxStoredBytes) {
    String arguments =
        "{\"prefix\":\"%s\",\"write_rate\":%d,\"record_rate\":%d,\"max_stored\":%d}"
            .formatted(prefix, bytesPerSecond, recordsPerSecond, maxStoredBytes);
    scheduler.trace(() -> "quota " + arguments);
    return client.admin("quota", arguments);
  }
}
