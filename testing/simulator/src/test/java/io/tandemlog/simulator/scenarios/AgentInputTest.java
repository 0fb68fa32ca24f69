package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.examples.Agent;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The example agent, with inputs that it cannot answer as usual. */
class AgentInputTest {
  private final Scenario scenario =
      Scenario.startWithSecret(1, ClusterSettings.createDefault(3, 3));
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();

  @Test
  void continuesAfterATrimAnOversizedAnswerAndADeletedSender() {
    sendInput("sender", "trimmed");
    sendInput("sender", "large");
    scenario.commit(client, appendToAll("input", "deleted", "inbox"));
    sendInput("sender", "last");
    cluster.waitFor(client.trim("inbox", 1));
    cluster.waitFor(client.delete("deleted"));
    UnaryOperator<String> responder =
        text -> text.equals("large") ? "x".repeat(Limits.MAX_RECORD_DATA_BYTES + 1) : text;

    cluster.waitFor(Agent.start(client, "inbox", responder));
    scenario.runFor(5 * SECOND);

    assertThat(scenario.readTexts("sender")).containsExactly("", "last");
  }

  @Test
  void continuesAfterASenderHasClosedItsStream() {
    scenario.commit(client, appendToAll("input", "inbox").sender("closed").close("closed"));
    sendInput("sender", "last");

    cluster.waitFor(Agent.start(client, "inbox", text -> text));
    scenario.runFor(5 * SECOND);

    assertThat(scenario.readTexts("sender")).containsExactly("last");
  }

  @Test
  void answersAClosedInboxBeforeItEnds() {
    sendInput("sender", "first");
    scenario.commit(client, appendToAll("input", "inbox").sender("closed").close("closed"));
    scenario.commit(client, appendToAll("last", "inbox").sender("sender").close("inbox"));
    TandemClient host = scenario.connectClient();

    Agent agent = cluster.waitFor(Agent.start(host, "inbox", text -> text));
    assertThat(scenario.awaitError(agent.whenFenced()).getCode())
        .isEqualTo(ErrorCode.STREAM_CLOSED);
    host.close();

    assertThat(scenario.readTexts("sender")).containsExactly("first", "last");
  }

  @Test
  void computesOnlyTheAnswersThatFitItsMemory() {
    for (int index = 0; index < 60; index++) {
      sendInput("sender", "input");
    }
    int[] answerCount = {0};
    UnaryOperator<String> responder =
        _ -> {
          answerCount[0]++;
          return "x".repeat(1 << 20);
        };
    // Only the claim commits.
    int[] commitCount = {0};
    TandemClient host =
        createProxy(
            (_, method, arguments) ->
                method.getName().equals("commit") && ++commitCount[0] > 1
                    ? new CompletableFuture<>()
                    : method.invoke(client, arguments));

    cluster.waitFor(Agent.start(host, "inbox", responder));
    scenario.runFor(5 * SECOND);

    assertThat(answerCount[0]).isBetween(16, 32);
  }

  @Test
  void largeAnswersAfterSmallOnesStartAnotherEpoch() {
    var inputs = appendToAll("small", "inbox").sender("sender");
    for (int index = 0; index < 52; index++) {
      inputs.append("inbox", index < 40 ? "small" : "large");
    }
    scenario.commit(client, inputs.close("inbox"));
    List<String> calls = new ArrayList<>();
    UnaryOperator<String> responder =
        text -> {
          calls.add(text);
          // An oversized answer counts with its size, but is not sent.
          return text.equals("large") ? "x".repeat(Limits.MAX_RECORD_DATA_BYTES + 1) : text;
        };

    Agent agent = cluster.waitFor(Agent.start(client, "inbox", responder));

    assertThat(scenario.awaitError(agent.whenFenced()).getCode())
        .isEqualTo(ErrorCode.STREAM_CLOSED);
    assertThat(calls).hasSize(53);
    assertThat(scenario.readTexts("sender")).hasSize(53);
    assertThat(cluster.waitFor(client.stat("inbox")).cursors().get(Agent.EPOCH_CURSOR))
        .isGreaterThan(1);
  }

  @Test
  void continuesAfterEndedSendersThatItCannotRead() {
    scenario.commit(client, appendToAll("input", "deleted", "inbox"));
    sendInput("deleted", "second input");
    scenario.commit(client, appendToAll("input", "inbox").sender("closed").close("closed"));
    sendInput("sender", "last");
    cluster.waitFor(client.delete("deleted"));
    cluster.waitFor(
        client.admin(
            "token.create",
            """
            {"name":"agent","sha256":"%s","grants":
             ["read,sender:inbox","append:deleted","append:closed","append:sender"]}"""
                .formatted(Tokens.hashToken("tdm_agent"))));
    TandemClient host = scenario.connectClient(cluster.getNode(0), "tdm_agent");

    Agent agent = cluster.waitFor(Agent.start(host, "inbox", text -> text));
    scenario.runFor(5 * SECOND);

    assertThat(agent.whenFenced()).isNotDone();
    assertThat(scenario.readTexts("sender")).containsExactly("last");
  }

  @Test
  void computesEachAnswerOnceDespiteClosedSenders() {
    List<String> inputs = IntStream.range(0, 10).mapToObj(index -> "job-" + index).toList();
    for (String input : inputs) {
      scenario.commit(client, appendToAll(input, "inbox").sender(input).close(input));
    }
    sendInput("sender", "last");
    List<String> calls = new ArrayList<>();
    UnaryOperator<String> responder =
        text -> {
          calls.add(text);
          return text;
        };

    cluster.waitFor(Agent.start(client, "inbox", responder));
    scenario.runFor(5 * SECOND);

    assertThat(scenario.readTexts("sender")).containsExactly("last");
    assertThat(calls).doesNotHaveDuplicates();
  }

  @Test
  void continuesAfterItsInboxHasExpired() {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"inbox\",\"max_idle_s\":5}"));
    cluster.waitFor(Agent.start(client, "inbox", text -> text));
    sendInput("sender", "first");
    scenario.runFor(30 * SECOND);
    assertThat(cluster.waitFor(client.stat("inbox")).startOffset()).isEqualTo(1);

    sendInput("sender", "second");
    scenario.runFor(2 * SECOND);

    assertThat(scenario.readTexts("sender")).containsExactly("first", "second");
  }

  @Test
  void leavesAnInputWhoseReplyFailsToASuccessor() {
    sendInput("sender", "first");
    sendInput("sender", "second");
    sendInput("sender", "third");
    // The second reply follows the claim, the first reply, and the receipts of two batches.
    int[] commitCount = {0};
    InvocationHandler refuseSecondReply =
        (_, method, arguments) ->
            method.getName().equals("commit") && ++commitCount[0] == 5
                ? failAfterRoundTrip()
                : method.invoke(client, arguments);
    TandemClient host = createProxy(refuseSecondReply);
    scenario.awaitError(cluster.waitFor(Agent.start(host, "inbox", text -> text)).whenFenced());

    cluster.waitFor(Agent.start(client, "inbox", text -> text));
    scenario.runFor(5 * SECOND);

    assertThat(scenario.readTexts("sender")).containsExactly("first", "second", "third");
  }

  private TandemClient createProxy(InvocationHandler handler) {
    return (TandemClient)
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {TandemClient.class}, handler);
  }

  private CompletableFuture<?> failAfterRoundTrip() {
    return client
        .stat("inbox")
        .thenCompose(_ -> client.commit(appendToAll("x", "$invalid").build()));
  }

  private void sendInput(String sender, String text) {
    scenario.commit(client, appendToAll(text, "inbox").sender(sender));
  }
}
