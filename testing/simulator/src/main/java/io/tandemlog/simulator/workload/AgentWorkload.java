package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.examples.Agent;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs the example's pipelined {@link Agent} on hosts that time out, crash and replace each other.
 * Each input must get one reply, in order, and no host may reply after its successor has.
 */
public final class AgentWorkload {
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);
  private static final String INBOX = "agent-inbox";
  private static final String DELETED_REQUESTER = "agent-requester-deleted";
  private static final List<String> REQUESTERS =
      List.of("agent-requester-0", "agent-requester-1", "agent-requester-2");
  private static final int MAX_PENDING_INPUTS = 50;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Map<String, Long> counts;
  private final TandemClient requester;
  private final List<SimulatedClient> hosts = new ArrayList<>();
  private final List<CompletableFuture<Void>> hostResults = new ArrayList<>();
  private final List<CompletableFuture<CommitResult>> pendingInputs = new ArrayList<>();
  private int inputCount;
  private boolean isStopped;

  private AgentWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    this.cluster = cluster;
    this.counts = counts;
    scheduler = cluster.getScheduler();
    random = scheduler.splitRandom();
    requester = cluster.addClient(AgentWorkload::setLongTimeouts).client();
  }

  /** Starts the workload on a healthy cluster. */
  public static AgentWorkload startWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    AgentWorkload workload = new AgentWorkload(cluster, counts);
    TandemClient client = workload.requester;
    cluster.waitFor(client.commit(Transaction.builder().append(DELETED_REQUESTER, "").build()));
    cluster.waitFor(client.delete(DELETED_REQUESTER));
    workload.startHost();
    workload.issueBurst();
    return workload;
  }

  public void stop() {
    isStopped = true;
  }

  /** Has a last host answer the remaining inputs, and checks all replies. */
  public void finish() {
    hosts.forEach(host -> host.client().close());
    hosts.clear();
    startHost();
    cluster.waitUntil(
        "the agent's inputs", () -> pendingInputs.stream().allMatch(CompletableFuture::isDone));
    // An input that expired may still commit until then.
    cluster.waitUntilQuiescent();
    long endOffset = cluster.waitFor(commitInputs(REQUESTERS.getFirst(), 1)).getOffset(0) + 1;
    cluster.waitUntilNoProblem(() -> findUnansweredInput(endOffset));
    checkReplies();
    for (CompletableFuture<Void> result : hostResults) {
      if (result.isCompletedExceptionally() && !isExpectedError(result.exceptionNow())) {
        throw new AssertionError("an agent failed", result.exceptionNow());
      }
    }
    hosts.forEach(host -> host.client().close());
    requester.close();
  }

  private boolean isExpectedError(Throwable error) {
    ErrorCode code = TandemException.unwrap(error).getCode();
    return code == ErrorCode.CLIENT_CLOSED
        || (code == ErrorCode.HISTORY_CHANGED && cluster.isHistoryChangeAllowed(INBOX));
  }

  static void setLongTimeouts(ClientBuilder builder) {
    builder.requestTimeout(LONG_TIMEOUT).commitTimeout(LONG_TIMEOUT);
  }

  private void configureHost(ClientBuilder builder) {
    setLongTimeouts(builder);
    if (!isStopped && random.nextBoolean()) {
      builder.commitTimeout(Duration.ofMillis(20L << random.nextInt(7)));
    }
    if (!isStopped && random.nextInt(4) == 0) {
      builder.submissionBufferBytes(8 << 10);
    }
  }

  private void startHost() {
    SimulatedClient host = cluster.addClient(this::configureHost);
    hosts.add(host);
    hostResults.add(
        Agent.start(host.client(), INBOX, UnaryOperator.identity())
            .thenCompose(Agent::whenFenced)
            .thenRun(() -> counts.merge("workload.agent_fenced", 1L, Long::sum)));
  }

  private void issueBurst() {
    if (isStopped) {
      return;
    }
    if (random.nextInt(25) == 0) {
      if (random.nextBoolean()) {
        hosts.removeLast().process().crash();
      }
      startHost();
    }
    pendingInputs.removeIf(CompletableFuture::isDone);
    for (int i = random.nextInt(4); i >= 0 && pendingInputs.size() < MAX_PENDING_INPUTS; i--) {
      String sender =
          random.nextInt(8) == 0
              ? DELETED_REQUESTER
              : REQUESTERS.get(random.nextInt(REQUESTERS.size()));
      pendingInputs.add(commitInputs(sender, random.nextInt(1, 4)));
    }
    scheduler.schedule(random.nextLong(200 * MILLISECOND), this::issueBurst);
  }

  private CompletableFuture<CommitResult> commitInputs(String sender, int recordCount) {
    Transaction.Builder builder = Transaction.builder().sender(sender);
    for (int i = 0; i < recordCount; i++) {
      builder.append(INBOX, "input-" + inputCount++);
    }
    return requester.commit(builder.build());
  }

  private @Nullable String findUnansweredInput(long endOffset) {
    long position =
        cluster.waitFor(requester.stat(INBOX)).cursors().getOrDefault(Agent.POSITION_CURSOR, 0L);
    return position == endOffset ? null : "the agent at " + position + " to reach " + endOffset;
  }

  private void checkReplies() {
    List<String> expectedReplies =
        cluster.waitFor(requester.readAll(List.of(INBOX), Position.earliest())).stream()
            .filter(input -> !input.getSender().equals(DELETED_REQUESTER))
            .map(input -> input.getSender() + ":" + input.getText())
            .toList();
    List<StreamRecord> replies =
        new ArrayList<>(cluster.waitFor(requester.readAll(REQUESTERS, Position.earliest())));
    replies.sort(Comparator.comparingLong(StreamRecord::getTimestamp));
    List<String> actualReplies =
        replies.stream().map(reply -> reply.getStream() + ":" + reply.getText()).toList();
    if (!actualReplies.equals(expectedReplies)) {
      throw new AssertionError(
          "the agent's replies are " + actualReplies + ", expected " + expectedReplies);
    }
    SequencedSet<Long> hostIds = new LinkedHashSet<>();
    for (StreamRecord reply : replies) {
      if (!hostIds.add(reply.getClientId()) && hostIds.getLast() != reply.getClientId()) {
        throw new AssertionError("a replaced host of the agent wrote " + reply);
      }
    }
    counts.merge("workload.agent_replies", (long) replies.size(), Long::sum);
  }
}
