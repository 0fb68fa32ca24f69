package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.GroupMember;
import io.tandemlog.client.GroupOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConsumerGroupTest {
  private static final GroupOptions OPTIONS =
      GroupOptions.of("hosts").withMaxAttempts(3).withDeadLetterStream("inbox/failed");
  private static final String[] INBOXES =
      IntStream.range(0, 30).mapToObj(index -> "inbox/" + index).toArray(String[]::new);

  private final Scenario scenario =
      Scenario.startWithSecret(1, ClusterSettings.createDefault(3, 3));
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();

  /** The inputs' texts, once for each call of a handler. */
  private final List<String> calls = new ArrayList<>();

  /** The handler of an input with one of these texts waits for its future. */
  private final Map<String, CompletableFuture<Void>> gates = new HashMap<>();

  private record Host(SimulatedClient client, GroupMember member) {}

  @Test
  void hostsShareTheInboxesAndHandThemOverWithoutRepeatingAHandler() {
    Host first = startHost();
    gates.put("slow", new CompletableFuture<>());
    sendInput("slow", INBOXES);
    scenario.runFor(SECOND);
    Host second = startHost();
    sendInput("next", INBOXES);
    scenario.runFor(10 * SECOND);
    assertThat(calls).hasSize(INBOXES.length);

    gates.get("slow").complete(null);
    scenario.runFor(2 * SECOND);
    assertThat(first.member.getInboxCount()).isBetween(5, 25);
    assertThat(first.member.getInboxCount() + second.member.getInboxCount()).isEqualTo(30);
    cluster.waitFor(first.member.leave());
    sendInput("last", INBOXES);
    scenario.runFor(SECOND);

    assertThat(second.member.getHostCount()).isOne();
    assertThat(calls).hasSize(3 * INBOXES.length);
    assertRepliesOfEachInbox("slow", "next", "last");
  }

  @Test
  void leavingHostDelaysOnlyTheInboxWhoseHandlerRuns() {
    Host first = startHost();
    sendInput("first", INBOXES);
    gates.put("slow", new CompletableFuture<>());
    sendInput("slow", "inbox/slow");
    scenario.runFor(SECOND);
    CompletableFuture<Void> ended = first.member.leave();
    startHost();

    sendInput("next", INBOXES);
    scenario.runFor(2 * SECOND);

    assertRepliesOfEachInbox("first", "next");
    assertThat(ended).isNotDone();
    cluster.waitFor(ended);
  }

  @Test
  void pausedHostIsReplacedAndItsLateRepliesAreFenced() {
    Host paused = startHost();
    CompletableFuture<Void> pausedGate = new CompletableFuture<>();
    CompletableFuture<Void> successorGate = new CompletableFuture<>();
    gates.put("input", pausedGate);
    sendInput("input", INBOXES);
    scenario.runFor(SECOND);
    paused.client.process().pause();
    gates.put("input", successorGate);
    startHost();
    scenario.runFor(5 * SECOND);
    assertThat(calls).hasSize(2 * INBOXES.length);

    paused.client.process().resume();
    pausedGate.complete(null);
    scenario.runFor(2 * SECOND);
    assertThat(scenario.readTexts("caller")).isEmpty();
    successorGate.complete(null);
    scenario.runFor(2 * SECOND);

    assertRepliesOfEachInbox("input");
    assertThat(paused.member.getHostCount()).isEqualTo(2);
    assertThat(scenario.readTexts("inbox/failed")).isEmpty();
  }

  @Test
  void outageOfTheClusterRemovesNoHost() {
    startHost();
    startHost();
    scenario.runFor(SECOND);
    gates.put("slow", new CompletableFuture<>());
    sendInput("slow", INBOXES);
    scenario.runFor(SECOND);

    cluster.getNodes().forEach(node -> node.getProcess().pause());
    scenario.runFor(20 * SECOND);
    cluster.getNodes().forEach(node -> node.getProcess().resume());
    scenario.runFor(10 * SECOND);

    assertThat(calls).hasSize(INBOXES.length);
  }

  @Test
  void failingInputMovesToTheDeadLettersAndItsInboxGoesOn() {
    sendInput("throws", "inbox/a");
    sendInput("after", "inbox/a");
    scenario.commit(client, appendToAll("to the deleted", "inbox/b", "gone").sender("gone"));
    cluster.waitFor(client.delete("gone"));
    startHost();
    scenario.runFor(3 * SECOND);

    assertThat(calls).filteredOn("throws"::equals).hasSize(3);
    assertThat(scenario.readTexts("caller")).containsExactly("after");
    assertThat(
            readRecords("inbox/failed", "inbox/b").getFirst().getHeaders().get("dead-letter-error"))
        .contains("STREAM_DELETED");
    StreamRecord letter = readRecords("inbox/failed", "inbox/a").getFirst();
    assertThat(letter.getText()).isEqualTo("throws");
    assertThat(letter.getHeaders())
        .containsEntry("dead-letter-stream", "inbox/a")
        .containsEntry("dead-letter-offset", "0")
        .containsEntry("dead-letter-sender", "caller")
        .containsEntry("dead-letter-error", "java.lang.StackOverflowError: throws");
    assertThat(cluster.waitFor(client.stat("inbox/a")).cursors())
        .containsEntry("hosts", 2L)
        .containsEntry("hosts/failures", 0L);
  }

  @Test
  void waitingInputsShareATransactionUnlessOneOfThemFails() {
    List<String> texts = List.of("a", "b", "c", "d", "throws", "e", "f", "g", "h");
    texts.forEach(text -> sendInput(text, "inbox/a"));

    client.consume("inbox/", OPTIONS.withMaxBatchSize(3), this::handleInput);
    scenario.runFor(3 * SECOND);

    List<StreamRecord> replies = readRecords("caller", "inbox/a");
    assertThat(
            replies.stream()
                .collect(
                    Collectors.groupingBy(
                        StreamRecord::getTransactionId,
                        Collectors.mapping(StreamRecord::getText, Collectors.joining())))
                .values())
        .containsExactlyInAnyOrder("abc", "d", "e", "fgh");
    assertThat(calls).filteredOn("throws"::equals).hasSize(4);
    assertThat(scenario.readTexts("inbox/failed")).containsExactly("throws");
  }

  @Test
  void failuresCountAcrossHosts() {
    Host first = startHost();
    sendInput("throws", "inbox/a");
    scenario.runFor(400 * MILLISECOND);
    assertThat(calls).hasSize(2);

    first.client.process().crash();
    startHost();
    scenario.runFor(6 * SECOND);

    assertThat(calls).hasSize(3);
    assertThat(scenario.readTexts("inbox/failed")).containsExactly("throws");
  }

  @Test
  void continuesAfterATrimARewindAndADeletedInbox() {
    sendInput("trimmed", "inbox/a", "inbox/deleted");
    sendInput("first", "inbox/a");
    cluster.waitFor(client.trim("inbox/a", 1));
    gates.put("trimmed", new CompletableFuture<>());
    Host host = startHost();
    scenario.runFor(SECOND);
    cluster.waitFor(client.delete("inbox/deleted"));
    gates.get("trimmed").complete(null);
    scenario.commit(client, Transaction.builder().setCursor("inbox/a", "hosts", 0));
    sendInput("second", "inbox/a");
    scenario.runFor(2 * SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("first", "first", "second");
    assertThat(host.member.getInboxCount()).isOne();
  }

  @Test
  void closedInboxIsConsumedToItsEndAndNotFollowedAgain() {
    scenario.commit(
        client, appendToAll("input", "inbox/a", "inbox/a").sender("caller").close("inbox/a"));
    Host host = startHost();
    scenario.runFor(SECOND);
    host.client.client().reconnect();
    scenario.runFor(SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("input", "input");
    assertThat(host.member.getInboxCount()).isZero();
  }

  @Test
  void expiredInboxIsDroppedAndConsumedAgainWhenItsNameIsUsed() {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"inbox/\",\"max_idle_s\":5}"));
    Host host = startHost();
    sendInput("first", "inbox/a");
    scenario.runFor(20 * SECOND);
    assertThat(host.member.getInboxCount()).isZero();

    sendInput("second", "inbox/a");
    scenario.runFor(SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("first", "second");
  }

  /** The host pauses before its first read, between that and its claim, or in its handler. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 200, 300, 400, 500, 700, 1000, 1500, 100_000})
  void hostThatWasPausedUntilItsInboxExpiredRepeatsNoReply(int pauseDelayMicros) {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"inbox/\",\"max_idle_s\":5}"));
    Host paused = startHost();
    CompletableFuture<Void> gate = new CompletableFuture<>();
    gates.put("input", gate);
    sendInput("input", "inbox/a");
    cluster.getScheduler().runUntil(() -> paused.member.getInboxCount() > 0, SECOND);
    scenario.runFor(pauseDelayMicros * 1000L);
    paused.client.process().pause();
    gates.clear();
    Host successor = startHost();
    cluster.waitUntilNoProblem(
        () -> cluster.waitFor(client.stat("inbox/a")).startOffset() > 0 ? null : "the expiry");
    cluster.waitFor(successor.member.leave());

    paused.client.process().resume();
    gate.complete(null);
    scenario.runFor(5 * SECOND);
    sendInput("later", "inbox/a");
    scenario.runFor(2 * SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("input", "later");
  }

  /** The check after a stalled reply needs a second follow, which the token does not admit. */
  @Test
  void refusedCheckOfAnInputIsNoFailure() {
    cluster.waitFor(
        client.admin(
            "token.create",
            """
            {"name":"a","sha256":"%s","max_follows":1,"grants":["read,sender,append:"]}"""
                .formatted(Tokens.hashToken("tdm_a"))));
    cluster.waitFor(client.admin("quota", "{\"prefix\":\"caller\",\"max_stored\":1}"));
    scenario.commit(client, appendToAll("filler", "caller"));
    scenario.runFor(5 * SECOND);
    sendInput("input", "inbox/a");
    consumeWithToken("a");
    scenario.runFor(40 * SECOND);
    assertThat(scenario.readTexts("caller")).containsExactly("filler");
    cluster.waitFor(client.admin("quota", "{\"prefix\":\"caller\",\"remove\":true}"));
    scenario.runFor(20 * SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("filler", "input");
  }

  @Test
  void inputStaysIfItsDeadLetterIsRefusedAndAMissingRightEndsTheHost() {
    createToken("limited", "read,sender:inbox/\",\"read,sender:consumer-groups/hosts/");
    createToken("reader", "read:");
    sendInput("input", "inbox/a");
    GroupMember limited = consumeWithToken("limited");
    scenario.runFor(10 * SECOND);
    assertThat(cluster.waitFor(client.stat("inbox/a")).cursors()).doesNotContainKey("hosts");
    assertThat(calls).hasSize(OPTIONS.maxAttempts());
    cluster.waitFor(limited.leave());

    startHost();
    scenario.runFor(SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("input");
    assertThat(scenario.awaitError(consumeWithToken("reader").whenEnded()).getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"read:inbox/", "sender:inbox/", "read,sender:inbox/a"})
  void hostWithoutTheRightsOnAllInboxesFailsBeforeItJoins(String inboxGrant) {
    createToken("partial", inboxGrant + "\",\"read,sender:consumer-groups/hosts/");

    assertThat(scenario.awaitError(consumeWithToken("partial").whenJoined()).getCode())
        .isEqualTo(ErrorCode.PERMISSION_DENIED);
  }

  @Test
  void groupConsumesTheDeadLettersOfAnother() {
    sendInput("letter", "consumer-groups/first/dead-letters");

    client.consume("consumer-groups/", OPTIONS, this::handleInput);
    scenario.runFor(SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("letter");
  }

  @Test
  void positionMovesToTheInputsThatExist() {
    sendInput("earlier", "inbox/past", "inbox/trimmed");
    scenario.commit(client, Transaction.builder().setCursor("inbox/past", "hosts", 5));
    cluster.waitFor(client.trim("inbox/trimmed", 1));

    startHost();
    scenario.runFor(SECOND);

    assertThat(cluster.waitFor(client.stat(List.of("inbox/past", "inbox/trimmed"))))
        .allSatisfy(state -> assertThat(state.cursors()).containsEntry("hosts", 1L));
  }

  @Test
  void deadLetterLacksTheChangesOfItsHandler() {
    sendInput("input", "inbox/a");

    client.consume(
        "inbox/",
        OPTIONS,
        (input, _) -> {
          input.getData()[0]++;
          throw new IllegalStateException("changed");
        });
    scenario.runFor(3 * SECOND);

    assertThat(scenario.readTexts("inbox/failed")).containsExactly("input");
  }

  @Test
  void largeInputsWaitForMemoryAndDelayNoSmallOne() {
    String largeText = "x".repeat(400_000);
    gates.put(largeText, new CompletableFuture<>());
    Arrays.stream(INBOXES, 0, 10).forEach(inbox -> sendInput(largeText, inbox));
    cluster
        .addClient(builder -> builder.deliveryBudgetBytes(1 << 20))
        .client()
        .consume("inbox/", OPTIONS, this::handleInput);
    scenario.runFor(2 * SECOND);
    sendInput("small", "inbox/small");
    scenario.runFor(SECOND);
    assertThat(scenario.readTexts("caller")).containsExactly("small");
    assertThat(calls.size()).isEqualTo(3 + 1);

    gates.get(largeText).complete(null);
    scenario.runFor(2 * SECOND);

    assertThat(scenario.readTexts("caller").size()).isEqualTo(10 + 1);
    assertThat(calls.size()).isEqualTo(10 + 1);
  }

  @Test
  void closedClientEndsItsHost() {
    Host host = startHost();

    host.client.client().close();

    assertThat(scenario.awaitError(host.member.whenEnded()).getCode())
        .isEqualTo(ErrorCode.CLIENT_CLOSED);
  }

  private void createToken(String name, String grants) {
    cluster.waitFor(
        client.admin(
            "token.create",
            "{\"name\":\"%s\",\"sha256\":\"%s\",\"grants\":[\"%s\"]}"
                .formatted(name, Tokens.hashToken("tdm_" + name), grants)));
  }

  private GroupMember consumeWithToken(String name) {
    return scenario
        .connectClient(cluster.getNode(0), "tdm_" + name)
        .consume("inbox/", OPTIONS, this::handleInput);
  }

  private Host startHost() {
    SimulatedClient host = cluster.addClient();
    GroupMember member = host.client().consume("inbox/", OPTIONS, this::handleInput);
    cluster.waitFor(member.whenJoined());
    return new Host(host, member);
  }

  private CompletionStage<?> handleInput(StreamRecord input, Transaction.Builder reply) {
    calls.add(input.getText());
    reply.append(input.getSender(), input.getText());
    if (input.getText().equals("throws")) {
      throw new StackOverflowError("throws");
    }
    return gates.getOrDefault(input.getText(), completedFuture(null));
  }

  private void sendInput(String text, String... inboxes) {
    scenario.commit(client, appendToAll(text, inboxes).sender("caller"));
  }

  private List<StreamRecord> readRecords(String stream, String sender) {
    return cluster.waitFor(client.readAll(List.of(stream), Position.earliest())).stream()
        .filter(record -> record.getSender().equals(sender))
        .toList();
  }

  private void assertRepliesOfEachInbox(String... expected) {
    for (String inbox : INBOXES) {
      assertThat(Scenario.getTexts(readRecords("caller", inbox)))
          .as(inbox)
          .containsExactly(expected);
    }
  }
}
