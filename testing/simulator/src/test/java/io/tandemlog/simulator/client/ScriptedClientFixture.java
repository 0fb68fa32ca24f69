package io.tandemlog.simulator.client;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.Wire;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The public client on a simulated loop, against fake gateways, in virtual time. */
class ScriptedClientFixture {
  final Scheduler scheduler;
  final SimulatedNetwork network;
  final FakeCluster cluster = new FakeCluster();
  final Map<String, SimulatedProcess> nodes = new LinkedHashMap<>();
  final SimulatedProcess clientProcess;

  ScriptedClientFixture() {
    this(1);
  }

  ScriptedClientFixture(long seed) {
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler);
    clientProcess = network.addHost("client").startProcess(1);
    startNode("n1", cluster);
  }

  final void startNode(String name, FakeCluster owner) {
    SimulatedProcess process = network.addHost(name).startProcess(1);
    process.listen(7400, owner::accept);
    nodes.put(name + ":7400", process);
  }

  final ClientBuilder createBuilder() {
    return TandemClient.builder()
        .servers("n1:7400")
        .eventLoop(clientProcess.getLoop(0))
        .handlerExecutor(Runnable::run);
  }

  final TandemClient connect(ClientBuilder builder) {
    TandemClient client = builder.build();
    await(client.whenConnected());
    return client;
  }

  final void runUntil(BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, 120 * SECOND)).as("condition was reached").isTrue();
  }

  /** Runs for longer than any backoff. */
  final void runUntilQuiet() {
    scheduler.runFor(150 * MILLISECOND);
  }

  final <T> T await(CompletableFuture<T> future) {
    runUntil(future::isDone);
    return future.join();
  }

  final TandemException awaitError(CompletableFuture<?> future) {
    runUntil(future::isDone);
    return (TandemException) future.exceptionNow();
  }

  final void setCommitWindow(int windowBytes) {
    cluster.getGateway().send(FrameType.COMMIT_WINDOW, body -> Wire.writeVarint(body, windowBytes));
    runUntilQuiet();
  }

  /** Asserts which transmissions have arrived since the last call, and returns them. */
  final List<ReceivedCommit> expectCommits(String... descriptions) {
    runUntilQuiet();
    List<ReceivedCommit> commits = List.copyOf(cluster.commits);
    cluster.commits.clear();
    assertThat(commits).map(ReceivedCommit::toString).containsExactly(descriptions);
    return commits;
  }

  static Transaction.Builder createAppend(String stream, String data) {
    return Transaction.builder().append(stream, data);
  }
}
