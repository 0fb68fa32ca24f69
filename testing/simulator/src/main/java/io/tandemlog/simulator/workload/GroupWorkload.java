package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.client.GroupMember;
import io.tandemlog.client.GroupOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a consumer group whose hosts join, leave, pause and crash. Each input must get one reply or
 * one dead letter, in the order of its inbox.
 */
public final class GroupWorkload {
  private static final String PREFIX = "inbox/";
  private static final String REPLIES = "group-replies";
  private static final String POISON = "poison";
  private static final GroupOptions OPTIONS =
      GroupOptions.of("hosts")
          .withMaxAttempts(2)
          .withRetryDelay(Duration.ofMillis(10))
          .withHostTimeout(Duration.ofSeconds(1));
  private static final List<String> INBOXES =
      IntStream.range(0, 12).mapToObj(index -> PREFIX + index).toList();
  private static final int MAX_HOST_COUNT = 3;
  private static final int MAX_PENDING_INPUTS = 10;
  private static final int MAX_INPUT_COUNT = 200;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final Map<String, Long> counts;
  private final TandemClient requester;
  private final List<Host> hosts = new ArrayList<>();
  private final List<SimulatedClient> leavingClients = new ArrayList<>();
  private final List<CompletableFuture<?>> pendingInputs = new ArrayList<>();
  private @Nullable Throwable hostFailure;
  private int inputCount;
  private boolean isStopped;

  private record Host(SimulatedClient client, GroupMember member) {}

  private GroupWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    this.cluster = cluster;
    this.counts = counts;
    random = cluster.getScheduler().splitRandom();
    requester = cluster.addClient(AgentWorkload::setLongTimeouts).client();
  }

  public static GroupWorkload startWorkload(SimulatedCluster cluster, Map<String, Long> counts) {
    GroupWorkload workload = new GroupWorkload(cluster, counts);
    workload.startHost();
    workload.startHost();
    workload.takeStep();
    return workload;
  }

  /** Also crashes the hosts, because a cluster with heartbeats is never quiescent. */
  public void stop() {
    isStopped = true;
    hosts.forEach(host -> host.client.process().crash());
    hosts.clear();
    leavingClients.forEach(client -> client.process().crash());
  }

  /** Has two last hosts answer the remaining inputs, and checks all replies. */
  public void finish() {
    cluster.waitUntil(
        "the group's inputs", () -> pendingInputs.stream().allMatch(CompletableFuture::isDone));
    cluster.waitUntilQuiescent();
    startHost();
    startHost();
    cluster.waitUntilNoProblem(this::findUnansweredInbox);
    for (Host host : hosts) {
      cluster.waitFor(host.member.leave());
      host.client.client().close();
    }
    if (hostFailure != null) {
      throw new AssertionError("a host of the group has failed", hostFailure);
    }
    checkOutcomes();
    requester.close();
  }

  private void takeStep() {
    if (isStopped) {
      return;
    }
    pendingInputs.removeIf(CompletableFuture::isDone);
    if (pendingInputs.size() < MAX_PENDING_INPUTS && inputCount++ < MAX_INPUT_COUNT) {
      String inbox = INBOXES.get(random.nextInt(Math.min(inputCount, INBOXES.size())));
      String text = random.nextInt(10) == 0 ? POISON : "input";
      pendingInputs.add(requester.commit(Transaction.builder().append(inbox, text).build()));
    }
    if (random.nextInt(12) == 0) {
      changeHosts();
    }
    cluster.getScheduler().schedule(random.nextLong(100 * MILLISECOND), this::takeStep);
  }

  private void changeHosts() {
    if (hosts.size() <= random.nextInt(MAX_HOST_COUNT)) {
      startHost();
      return;
    }
    Host host = hosts.remove(random.nextInt(hosts.size()));
    switch (random.nextInt(3)) {
      case 0 -> host.client.process().crash();
      case 1 -> {
        leavingClients.add(host.client);
        var _ = host.member.leave();
      }
      default -> {
        hosts.add(host);
        host.client.process().pause();
        cluster.getScheduler().schedule(random.nextLong(3 * SECOND), host.client.process()::resume);
      }
    }
  }

  private void startHost() {
    SimulatedClient client =
        cluster.addClient(builder -> builder.submissionBufferBytes(2048 << random.nextInt(8)));
    GroupMember member =
        client
            .client()
            .consume(
                PREFIX,
                OPTIONS.withMaxBatchSize(1 << random.nextInt(3)),
                (input, reply) -> handleInput(client, input, reply));
    var _ = member.whenEnded().whenComplete((_, error) -> recordFailure(error));
    hosts.add(new Host(client, member));
  }

  private void recordFailure(@Nullable Throwable error) {
    hostFailure = hostFailure != null ? hostFailure : error;
  }

  private CompletableFuture<?> handleInput(
      SimulatedClient host, StreamRecord input, Transaction.Builder reply) {
    reply.append(REPLIES, input.getStream() + "@" + input.getOffset());
    if (input.getText().equals(POISON)) {
      throw new IllegalArgumentException(POISON);
    }
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    long delayNanos = random.nextLong(random.nextInt(20) == 0 ? SECOND : 10 * MILLISECOND);
    host.process().getLoop(0).schedule(delayNanos, () -> result.complete(null));
    return result;
  }

  private @Nullable String findUnansweredInbox() {
    List<StreamState> states = cluster.waitFor(requester.stat(INBOXES));
    return IntStream.range(0, states.size())
        .filter(
            i -> states.get(i).cursors().getOrDefault("hosts", 0L) != states.get(i).nextOffset())
        .mapToObj(i -> "the group to consume " + INBOXES.get(i) + ": " + states.get(i))
        .findFirst()
        .orElse(null);
  }

  private void checkOutcomes() {
    List<StreamRecord> outcomes = readRecords(List.of(REPLIES, OPTIONS.deadLetterStream()));
    outcomes.sort(Comparator.comparingLong(StreamRecord::getTimestamp));
    for (String inbox : INBOXES) {
      List<StreamRecord> inputs = readRecords(List.of(inbox));
      List<StreamRecord> actual =
          outcomes.stream().filter(outcome -> outcome.getSender().equals(inbox)).toList();
      if (actual.size() != inputs.size()
          || !IntStream.range(0, inputs.size())
              .allMatch(i -> isOutcome(inputs.get(i), actual.get(i)))) {
        throw new AssertionError(
            "the outcomes of %s are %s for the inputs %s"
                .formatted(inbox, describeRecords(actual), describeRecords(inputs)));
      }
    }
    counts.merge("workload.group_outcomes", (long) outcomes.size(), Long::sum);
  }

  /** An ordinary input is a dead letter only if two hosts have died while it ran alone. */
  private static boolean isOutcome(StreamRecord input, StreamRecord outcome) {
    boolean isPoison = input.getText().equals(POISON);
    if (outcome.getStream().equals(REPLIES)) {
      return !isPoison && outcome.getText().equals(input.getStream() + "@" + input.getOffset());
    }
    Map<String, String> headers = outcome.getHeaders();
    return Long.toString(input.getOffset()).equals(headers.get("dead-letter-offset"))
        && (isPoison || headers.getOrDefault("dead-letter-error", "").contains("host died"));
  }

  private static List<String> describeRecords(List<StreamRecord> records) {
    return records.stream().map(record -> record.getText() + record.getHeaders()).toList();
  }

  private List<StreamRecord> readRecords(List<String> streams) {
    return new ArrayList<>(cluster.waitFor(requester.readAll(streams, Position.earliest())));
  }
}
