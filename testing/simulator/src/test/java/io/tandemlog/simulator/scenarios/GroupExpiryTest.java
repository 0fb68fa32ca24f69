package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.GroupMember;
import io.tandemlog.client.GroupOptions;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.simulator.cluster.SimulatedClient;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group warns of exactly the inboxes that have expired with inputs that it has not answered. */
class GroupExpiryTest {
  private static final Pattern REPORTED_INBOX =
      Pattern.compile("\"(inbox/\\w+)\" at offset (\\d+)");

  private Scenario scenario;
  private TandemClient client;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterHostReportsEachUnansweredInboxOnce(boolean restartsNodes) {
    startCluster(FormatLevel.RELEASE_0_3_1);
    sendInputs("inbox/answered", "inbox/backlog", "inbox/closed", "inbox/closed", "other");
    sendInputs("inbox/backlog", "inbox/unclaimed", "inbox/reused");
    setPosition("inbox/answered", 1);
    setPosition("inbox/backlog", 1);
    scenario.commit(client, Transaction.builder().close("inbox/closed"));
    scenario.expireStreams(client, "");
    sendInputs("inbox/reused");
    if (restartsNodes) {
      scenario.checkpointNodes();
      scenario.cluster.getNodes().forEach(scenario::restartNode);
    }

    assertThat(listReports("hosts"))
        .containsExactly(
            "inbox/backlog 2", "inbox/closed 2", "inbox/reused 1", "inbox/unclaimed 1");
    assertThat(listReports("hosts")).isEmpty();
    assertThat(listReports("others")).hasSize(5).contains("inbox/answered 1");
  }

  @Test
  void positionThatNoCheckpointHasCountsAsAnswered() {
    startCluster(FormatLevel.RELEASE_0_3_1);
    scenario.cluster.waitFor(client.admin("retention", "{\"prefix\":\"inbox/\",\"max_idle_s\":3}"));
    sendInputs("inbox/a");
    scenario.runFor(SECOND);
    scenario.checkpointNodes();
    setPosition("inbox/a", 1);
    scenario.runFor(8 * SECOND);

    assertThat(scenario.cluster.waitFor(client.stat("inbox/a")).startOffset()).isOne();
    assertThat(listReports("hosts")).isEmpty();
  }

  @Test
  void expiryWithoutNewRecordsKeepsTheEarlierOne() {
    startCluster(FormatLevel.RELEASE_0_3_1);
    sendInputs("inbox/a");
    scenario.expireStreams(client, "inbox/");
    setPosition("inbox/a", 1);
    scenario.cluster.waitFor(client.admin("retention", "{\"prefix\":\"inbox/\",\"max_idle_s\":1}"));
    scenario.cluster.waitUntilNoProblem(
        () ->
            scenario.cluster.waitFor(client.stat("inbox/a")).cursors().isEmpty()
                ? null
                : "the expiry");

    assertThat(listReports("hosts")).containsExactly("inbox/a 1");
  }

  /** The long names of the answered inboxes make the partition scan in several steps. */
  @Test
  void reportHasSeveralPagesOfStoredAndChangedInboxes() {
    scenario = Scenario.startUnreplicated(1, 1);
    client = scenario.connectClient();
    for (int first = 0; first < 5500; first += 50) {
      Transaction.Builder inputs = Transaction.builder();
      for (int index = first; index < first + 50; index++) {
        String inbox = "inbox/" + index + (index % 5 == 0 ? "" : "x".repeat(230));
        inputs.append(inbox, "input").setCursor(inbox, "hosts", index % 5 == 0 ? 0 : 1);
      }
      scenario.commit(client, inputs);
    }
    scenario.expireStreams(client, "inbox/");
    scenario.checkpointNodes();
    sendInputs("inbox/0", "inbox/5000", "inbox/995");

    assertThat(listReports("hosts"))
        .isEqualTo(
            IntStream.range(0, 1100)
                .mapToObj(index -> "inbox/" + 5 * index + " 1")
                .sorted()
                .toList());
  }

  @Test
  void runningHostReportsAnInboxThatExpiresWhileItIsDisconnected() {
    startCluster(FormatLevel.RELEASE_0_3_1);
    SimulatedClient host = scenario.cluster.addClient();
    startHost(host, "hosts");
    scenario.runFor(SECOND);
    host.process().pause();
    host.client().reconnect();
    sendInputs("inbox/a");
    scenario.expireStreams(client, "inbox/");

    String log =
        captureLog(
            () -> {
              host.process().resume();
              scenario.runFor(5 * SECOND);
            });

    assertThat(log).contains("\"inbox/a\" at offset 1");
  }

  @Test
  void hostLogsNothingAtFormatLevel1() {
    startCluster(FormatLevel.RELEASE_0_3_0);
    sendInputs("inbox/a");
    scenario.expireStreams(client, "inbox/");

    assertThat(captureLog(() -> runHost("hosts"))).doesNotContain("GroupMember");
  }

  private void startCluster(int formatLevel) {
    scenario = Scenario.startAtFormatLevel(formatLevel);
    client = scenario.connectClient();
  }

  private void sendInputs(String... inboxes) {
    scenario.commit(client, appendToAll("input", inboxes));
  }

  private void setPosition(String inbox, long position) {
    scenario.commit(client, Transaction.builder().setCursor(inbox, "hosts", position));
  }

  private GroupMember startHost(SimulatedClient host, String group) {
    GroupMember member =
        host.client().consume("inbox/", GroupOptions.of(group), (_, _) -> completedFuture(null));
    scenario.cluster.waitFor(member.whenJoined());
    return member;
  }

  private void runHost(String group) {
    GroupMember member = startHost(scenario.cluster.addClient(), group);
    scenario.runFor(5 * SECOND);
    scenario.cluster.waitFor(member.leave());
  }

  /** Runs a host, and returns "INBOX OFFSET" for each inbox that its check reports. */
  private List<String> listReports(String group) {
    return captureLog(() -> runHost(group))
        .lines()
        .filter(line -> line.contains("inboxes have expired"))
        .flatMap(line -> REPORTED_INBOX.matcher(line).results())
        .map(match -> match.group(1) + " " + match.group(2))
        .toList();
  }

  private static String captureLog(Runnable task) {
    PrintStream original = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      task.run();
    } finally {
      System.setErr(original);
    }
    return output.toString(UTF_8);
  }
}
