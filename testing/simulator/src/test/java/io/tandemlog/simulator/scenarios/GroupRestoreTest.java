package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.GroupOptions;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.examples.Agent;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer group's host and the example agent, which keep running through a restore. */
class GroupRestoreTest {
  private static final String INBOX = "inbox/a";

  private final Scenario scenario = Scenario.startCluster(3, 3);
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();
  private final SimulatedClient host = cluster.addClient();
  private final List<String> calls = new ArrayList<>();

  /** The handler waits for the future that this field has at its call. */
  private CompletableFuture<Void> gate = CompletableFuture.completedFuture(null);

  @ParameterizedTest
  @ValueSource(strings = {"before", "during", "after"})
  void replyToALostInputDoesNotCommit(String handlerEnd) {
    startGroup();
    sendInput("copied");
    List<MemoryStorage> backup = copyDisks();
    gate = new CompletableFuture<>();
    sendInput("lost");

    if (handlerEnd.equals("before")) {
      cluster.getNodes().forEach(node -> node.getProcess().pause());
      gate.complete(null);
      scenario.runFor(SECOND / 10);
    }
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    scenario.runFor(3 * SECOND);
    if (handlerEnd.equals("during")) {
      gate.complete(null);
      scenario.runFor(SECOND);
    }
    restoreDisks(backup);
    sendInput("new-1");
    gate.complete(null);
    sendInput("new-2");

    assertThat(scenario.readTexts("caller")).containsExactly("copied", "new-1", "new-2");
  }

  @Test
  void replyToARestoredInputCommitsWithoutAnotherCall() {
    startGroup();
    gate = new CompletableFuture<>();
    sendInput("copied");

    restoreDisks(copyDisks());
    gate.complete(null);
    scenario.runFor(SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("copied");
    assertThat(calls).hasSize(1);
  }

  @Test
  void groupAnswersAnInputAgainAfterARevertWithMemory() {
    startGroup();
    gate = new CompletableFuture<>();
    sendInput("copied");
    List<SimulatedNode> nodes = cluster.getNodes();
    List<SimulatedNode.Snapshot> snapshots =
        nodes.stream().map(SimulatedNode::takeSnapshot).toList();
    gate.complete(null);
    scenario.runFor(2 * SECOND);

    nodes.forEach(SimulatedNode::kill);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).revertToSnapshot(snapshots.get(index));
      nodes.get(index).start();
    }
    scenario.runFor(10 * SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("copied");
    assertThat(calls).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupAnswersARestoredInputAgain(boolean isClosed) {
    startGroup();
    gate = new CompletableFuture<>();
    sendInput("copied");
    List<MemoryStorage> backup = copyDisks();
    gate.complete(null);
    if (isClosed) {
      scenario.commit(client, Transaction.builder().close(INBOX));
    }
    scenario.runFor(SECOND);

    restoreDisks(backup);

    assertThat(scenario.readTexts("caller")).containsExactly("copied");
    assertThat(calls).hasSize(2);
  }

  @Test
  void agentAnswersARestoredInputAgain() {
    startAgent();
    host.process().pause();
    scenario.commit(client, appendToAll("copied", INBOX).sender("caller"));
    scenario.runFor(SECOND / 10);
    List<MemoryStorage> backup = copyDisks();
    host.process().resume();
    scenario.runFor(SECOND);

    restoreDisks(backup);

    assertThat(scenario.readTexts("caller")).containsExactly("copied");
  }

  @Test
  void agentAnswersASenderAgainWhoseDeleteARestoreHasUndone() {
    startAgent();
    sendInput("copied");
    List<MemoryStorage> backup = copyDisks();
    host.process().pause();
    sendInput("lost");
    cluster.waitFor(client.delete("caller"));
    host.process().resume();
    scenario.runFor(2 * SECOND);

    restoreDisks(backup);
    sendInput("new");

    assertThat(scenario.readTexts("caller")).containsExactly("copied", "new");
  }

  /** The first commit after an input sets the cursor {@code received}, and the second replies. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void agentsReplyToALostInputDoesNotCommit(int delayedCommitNumber) {
    int[] remainingCount = {0};
    InvocationHandler delayCommit =
        (_, method, arguments) ->
            method.getName().equals("commit") && --remainingCount[0] == 0
                ? gate.thenCompose(_ -> host.client().commit((Transaction) arguments[0]))
                : method.invoke(host.client(), arguments);
    var delayingClient =
        (TandemClient)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {TandemClient.class}, delayCommit);
    cluster.waitFor(Agent.start(delayingClient, INBOX, text -> text));
    sendInput("copied");
    List<MemoryStorage> backup = copyDisks();
    gate = new CompletableFuture<>();
    remainingCount[0] = delayedCommitNumber;
    sendInput("lost");

    cluster.getNodes().forEach(SimulatedNode::powerOff);
    gate.complete(null);
    scenario.runFor(SECOND);
    remainingCount[0] = 0;
    restoreDisks(backup);
    sendInput("new-1");
    sendInput("new-2");

    assertThat(scenario.readTexts("caller")).containsExactly("copied", "new-1", "new-2");
  }

  private void startGroup() {
    host.client()
        .consume(
            "inbox/",
            GroupOptions.of("hosts"),
            (input, reply) -> {
              calls.add(input.getText());
              reply.append(input.getSender(), input.getText());
              return gate;
            });
  }

  private void startAgent() {
    cluster.waitFor(Agent.start(host.client(), INBOX, text -> text));
    scenario.runFor(SECOND);
  }

  private void sendInput(String text) {
    scenario.commit(client, appendToAll(text, INBOX).sender("caller"));
    scenario.runFor(2 * SECOND);
  }

  private List<MemoryStorage> copyDisks() {
    return cluster.getNodes().stream().map(node -> node.getDisk().getStorage().copy()).toList();
  }

  private void restoreDisks(List<MemoryStorage> backup) {
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::powerOff);
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).getDisk().getStorage().restore(backup.get(index));
      nodes.get(index).start();
    }
    scenario.runFor(10 * SECOND);
  }
}
