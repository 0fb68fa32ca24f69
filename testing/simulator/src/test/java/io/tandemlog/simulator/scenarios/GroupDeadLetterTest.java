package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.GroupMember;
import io.tandemlog.client.GroupOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An input of a consumer group becomes a dead letter only for its own failures. An input is "sleep
 * MILLISECONDS", "crash MILLISECONDS" or "read STREAM".
 */
class GroupDeadLetterTest {
  private static final GroupOptions OPTIONS =
      GroupOptions.of("hosts").withMaxAttempts(1).withHostTimeout(Duration.ofSeconds(1));

  private final Scenario scenario = Scenario.startUnreplicated(3, 3);
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();
  private SimulatedClient host;
  private GroupMember member;
  private int crashCount;
  private boolean isHostRunning;

  @Test
  void onlyTheInputThatKillsItsHostsBecomesADeadLetter() {
    sendInput("sleep 100", listInboxes(30));
    sendInput("crash 50", "inbox/fatal");

    restartHostsUntil(() -> !readDeadLetters().isEmpty(), 60);

    assertThat(crashCount).isEqualTo(5);
    assertThat(readDeadLetters()).containsExactly("crash 50");
    assertThat(cluster.waitFor(client.readAll(List.of("caller"), Position.earliest())))
        .extracting(StreamRecord::getSender)
        .containsExactlyInAnyOrder(listInboxes(30));
  }

  @Test
  void fatalInputOfAnotherGroupInTheProcessIsNotHeldAgainstAHealthyOne() {
    GroupOptions otherOptions = GroupOptions.of("other").withHostTimeout(Duration.ofSeconds(1));
    sendInput("sleep 2000", "inbox/healthy");
    sendInput("crash 1000", "jobs/fatal");

    while (scenario.readTexts(otherOptions.deadLetterStream()).isEmpty()) {
      assertThat(crashCount).isLessThan(10);
      if (!isHostRunning) {
        startHost();
        SimulatedClient owner = host;
        owner
            .client()
            .consume("jobs/", otherOptions, (input, reply) -> handleInput(owner, input, reply));
      }
      scenario.runFor(500 * MILLISECOND);
    }
    scenario.runFor(5 * SECOND);

    assertThat(scenario.readTexts("caller")).containsExactly("sleep 2000");
  }

  @Test
  void repliesBeyondTheMemoryAreComputedOnceMore() {
    sendInput("input", listInboxes(20));
    CompletableFuture<Void> gate = new CompletableFuture<>();
    List<String> calls = new ArrayList<>();
    cluster
        .addClient(builder -> builder.submissionBufferBytes(200_000))
        .client()
        .consume(
            "inbox/",
            OPTIONS,
            (input, reply) -> {
              calls.add(input.getStream());
              return gate.thenRun(() -> reply.append("caller", new byte[50_000]));
            });
    scenario.runFor(2 * SECOND);
    gate.complete(null);
    scenario.runFor(5 * SECOND);

    assertThat(calls).hasSize(20 + 17);
    assertThat(scenario.readTexts("caller")).hasSize(20);
    assertThat(readDeadLetters()).isEmpty();
  }

  @Test
  void suspectsStayConcurrent() {
    sendInput("sleep 2000", listInboxes(200));
    sendInput("crash 1000", "inbox/fatal");

    restartHostsUntil(
        () -> scenario.readTexts("caller", OPTIONS.deadLetterStream()).size() > 200, 90);

    assertThat(readDeadLetters()).containsExactly("crash 1000");
  }

  @Test
  void suspectsOfALowerLevelRunAloneFirst() {
    sendInput("sleep 100", "inbox/a", "inbox/b");
    sendInput("crash 0", "inbox/fatal");
    setSuspectAttempts(2, "inbox/a", "inbox/b");
    setSuspectAttempts(3, "inbox/fatal");

    restartHostsUntil(() -> crashCount > 0, 10);

    assertThat(scenario.readTexts("caller")).hasSize(2);
  }

  @Test
  void slowInputIsNotBlamedForAFatalInputInEachNewHost() {
    sendInput("sleep 30000", "inbox/slow");
    for (int index = 0; index < 8; index++) {
      sendInput("crash 100", "inbox/fatal-" + index);
      long endNanos = scenario.getNanos() + 5 * SECOND;
      restartHostsUntil(() -> scenario.getNanos() > endNanos, 10);
    }

    restartHostsUntil(() -> !scenario.readTexts("caller").isEmpty(), 300);

    assertThat(readDeadLetters()).doesNotContain("sleep 30000");
  }

  @Test
  void suspectThatStartsBesideASlowFatalInputIsNotBlamed() {
    sendInput("sleep 60000", "inbox/slow");
    setSuspectAttempts(2, "inbox/slow");
    sendInput("crash 15000", "inbox/fatal");

    restartHostsUntil(() -> crashCount == 1, 20);

    assertThat(cluster.waitFor(client.stat("inbox/slow")).cursors())
        .containsEntry("hosts/suspect-attempts", 3L)
        .doesNotContainKey("hosts/isolated-attempts");
    restartHostsUntil(() -> !scenario.readTexts("caller").isEmpty(), 600);
    restartHostsUntil(() -> !readDeadLetters().isEmpty(), 600);
    assertThat(readDeadLetters()).containsExactly("crash 15000");
  }

  @Test
  void fatalInputIsFoundBesideAHandlerThatHangs() {
    sendInput("sleep 86400000", "inbox/hanging");
    sendInput("crash 50", "inbox/fatal");
    setSuspectAttempts(2, "inbox/hanging");
    setSuspectAttempts(3, "inbox/fatal");

    restartHostsUntil(() -> !readDeadLetters().isEmpty(), 600);

    assertThat(readDeadLetters()).containsExactly("crash 50");
  }

  @Test
  void fatalInputIsFoundBesideManyHandlersThatHang() {
    sendInput("sleep 86400000", listInboxes(16));
    sendInput("crash 50", "inbox/fatal");
    setSuspectAttempts(2, listInboxes(16));
    setSuspectAttempts(4, "inbox/fatal");

    restartHostsUntil(() -> !readDeadLetters().isEmpty(), 30);

    assertThat(crashCount).isEqualTo(2);
    assertThat(readDeadLetters()).containsExactly("crash 50");
  }

  @Test
  void fatalInputIsFoundBesideRepliesThatWait() {
    cluster.waitFor(client.admin("quota", "{\"prefix\":\"caller\",\"max_stored\":1}"));
    scenario.commit(client, appendToAll("filler", "caller"));
    scenario.runFor(5 * SECOND);
    sendInput("sleep 0", listInboxes(12));
    sendInput("crash 50", "inbox/fatal");
    setSuspectAttempts(1, listInboxes(12));
    setSuspectAttempts(2, "inbox/fatal");

    restartHostsUntil(() -> !readDeadLetters().isEmpty(), 90);

    assertThat(crashCount).isEqualTo(2);
    assertThat(readDeadLetters()).containsExactly("crash 50");
  }

  @Test
  void orderlyClosesAndPausesAreNoDeaths() {
    sendInput("sleep 40000", "inbox/a");
    for (int index = 0; index < 4; index++) {
      startHost();
      scenario.runFor(SECOND);
      cluster.waitFor(member.leave());
      assertThat(cluster.waitFor(client.stat("inbox/a")).cursors())
          .containsEntry("hosts/owner", 0L);
    }
    sendInput("sleep 5000", "inbox/b");
    startHost();
    for (int index = 0; index < 8; index++) {
      scenario.runFor(SECOND);
      SimulatedClient paused = host;
      GroupMember pausedMember = member;
      paused.process().pause();
      startHost();
      scenario.runFor(3 * SECOND);
      paused.process().resume();
      var _ = pausedMember.leave();
    }

    restartHostsUntil(() -> scenario.readTexts("caller").size() == 2, 300);

    assertThat(readDeadLetters()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void suspectWaitsForAnOwnerWithBackgroundHeartbeats(boolean isOwnerMember) {
    sendInput("sleep 0", "inbox/a");
    setSuspectAttempts(4, "inbox/a");

    for (int count = 1; count <= 100; count++) {
      scenario.commit(
          client,
          Transaction.builder()
              .setCursor("consumer-groups/hosts/members/inbox/", "6", -count)
              .setCursor("consumer-groups/hosts/members/inbox/", "7", isOwnerMember ? -count : 0));
      if (!isHostRunning) {
        startHost();
      }
      scenario.runFor(500 * MILLISECOND);
    }

    assertThat(scenario.readTexts("caller")).isEmpty();
    restartHostsUntil(() -> !scenario.readTexts("caller").isEmpty(), 10);
  }

  @Test
  void closeOfTheClientIsNoDeath() {
    sendInput("sleep 40000", "inbox/a");
    for (int index = 0; index < 5; index++) {
      startHost();
      scenario.runFor(5 * SECOND);
      host.client().close();
      scenario.runFor(SECOND);

      assertThat(cluster.waitFor(client.stat("inbox/a")).cursors())
          .containsEntry("hosts/owner", 0L)
          .doesNotContainKey("hosts/suspect-attempts");
    }
  }

  @Test
  void countsOfASkippedInputOrOfAnEarlierReleaseAreIgnored() {
    sendInput("crash 0", "inbox/a");
    sendInput("sleep 0", "inbox/a");
    restartHostsUntil(() -> crashCount == 5, 60);
    scenario.commit(
        client,
        Transaction.builder()
            .setCursor("inbox/a", "hosts", 1)
            .setCursor("inbox/a", "hosts/failures", 1)
            .setCursor("inbox/a", "hosts/takeovers", 4));

    restartHostsUntil(() -> !scenario.readTexts("caller").isEmpty(), 10);

    assertThat(readDeadLetters()).isEmpty();
  }

  @Test
  void outageDuringAHandlerOrAReplyStopsNoOtherInbox() {
    SimulatedNode available = scenario.findLeader("consumer-groups/hosts/members/inbox/");
    SimulatedNode lost = scenario.listOtherNodes(available).getFirst();
    String lostStream = scenario.findStream(lost, "context-");
    String caller = scenario.findStream(available, "caller-");
    String otherInbox = scenario.findStream(available, "inbox/other-");
    for (String text : List.of("read " + lostStream, "sleep 0 " + "x".repeat(10_000))) {
      String inbox = scenario.findStream(available, "inbox/" + text.length() + "-");
      scenario.commit(client, appendToAll(text, inbox).sender(lostStream));
    }
    scenario.runFor(SECOND);
    lost.kill();
    host = cluster.addClient(builder -> builder.submissionBufferBytes(4096));
    host.client().consume("inbox/", OPTIONS, (input, reply) -> handleInput(host, input, reply));
    scenario.runFor(10 * SECOND);

    scenario.commit(client, appendToAll("sleep 0", otherInbox).sender(caller));
    scenario.runFor(SECOND);
    assertThat(scenario.readTexts(caller)).hasSize(1);
    scenario.runFor(60 * SECOND);
    lost.start();
    scenario.runFor(10 * SECOND);

    assertThat(scenario.readTexts(lostStream)).hasSize(2);
    assertThat(readDeadLetters()).isEmpty();
  }

  private void restartHostsUntil(BooleanSupplier isDone, int timeoutSeconds) {
    long endNanos = scenario.getNanos() + timeoutSeconds * SECOND;
    while (!isDone.getAsBoolean()) {
      assertThat(scenario.getNanos()).isLessThan(endNanos);
      if (!isHostRunning) {
        startHost();
      }
      scenario.runFor(500 * MILLISECOND);
    }
  }

  private void startHost() {
    SimulatedClient started = cluster.addClient();
    host = started;
    isHostRunning = true;
    member =
        started
            .client()
            .consume("inbox/", OPTIONS, (input, reply) -> handleInput(started, input, reply));
  }

  private CompletableFuture<?> handleInput(
      SimulatedClient owner, StreamRecord input, Transaction.Builder reply) {
    String[] words = input.getText().split(" ", -1);
    reply.append(input.getSender(), input.getText());
    if (words[0].equals("read")) {
      return owner.client().stat(words[1]);
    }
    CompletableFuture<Void> result = new CompletableFuture<>();
    Runnable crash =
        () -> {
          crashCount++;
          isHostRunning = false;
          owner.process().crash();
        };
    owner
        .process()
        .schedule(
            Long.parseLong(words[1]) * MILLISECOND,
            words[0].equals("crash") ? crash : () -> result.complete(null));
    return result;
  }

  private static String[] listInboxes(int count) {
    return IntStream.range(0, count).mapToObj(index -> "inbox/" + index).toArray(String[]::new);
  }

  private void sendInput(String text, String... inboxes) {
    scenario.commit(client, appendToAll(text, inboxes).sender("caller"));
  }

  /** Also makes a dead host the owner. */
  private void setSuspectAttempts(long attemptCount, String... inboxes) {
    Transaction.Builder counts = Transaction.builder();
    for (String inbox : inboxes) {
      counts.setCursor(inbox, "hosts/owner", 7).setCursor(inbox, "hosts/counted", 1);
      counts.setCursor(inbox, "hosts/suspect-attempts", attemptCount);
    }
    scenario.commit(client, counts);
  }

  private List<String> readDeadLetters() {
    return scenario.readTexts(OPTIONS.deadLetterStream());
  }
}
