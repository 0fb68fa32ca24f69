package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.scenarios.RawClient.Commit;
import io.tandemlog.simulator.scenarios.RawClient.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that breaks the protocol's rules for ids and submit times must break no promise. */
class MisbehavingClientTest {
  /** Each digit selects a stream. The first is the sender. */
  private static final List<String> STREAM_LISTS =
      List.of("0", "1", "01", "10", "02", "20", "12", "21", "012", "102", "210");

  private final Scenario scenario = Scenario.startUnreplicated(5, 5);
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<SimulatedNode> leaders = cluster.getNodes().subList(0, 3);
  private final SimulatedNode gateway = cluster.getNode(3);
  private final SimulatedNode otherGateway = cluster.getNode(4);
  private final List<String> streams =
      leaders.stream().map(leader -> scenario.findStream(leader, "stream")).toList();
  private final RawClient rawClient = new RawClient(scenario, gateway);
  private final TandemClient client = scenario.connectClient(gateway);

  @ParameterizedTest
  @ValueSource(strings = {"0", "01", "012"})
  void contentsThatShareASequenceAreEachVisibleEverywhereOrNowhere(String firstStreams) {
    openSessions();
    List<Commit> commits = new ArrayList<>();
    long sequence = 0;
    for (String secondStreams : STREAM_LISTS) {
      for (int heldMask = 0; heldMask < 1 << firstStreams.length(); heldMask++) {
        sequence++;
        Commit first = Commit.of(sequence, "a" + sequence, selectStreams(firstStreams));
        Commit second = Commit.of(sequence, "b" + sequence, selectStreams(secondStreams));
        sendBoth(first, heldMask, second);
        commits.addAll(List.of(first, second));
      }
    }

    List<List<String>> texts = streams.stream().map(scenario::readTexts).toList();
    for (Commit commit : commits) {
      List<String> visibleStreams =
          streams.stream()
              .filter(stream -> texts.get(streams.indexOf(stream)).contains(commit.text()))
              .toList();
      assertThat(visibleStreams)
          .as("the streams that show %s", commit)
          .isIn(List.of(), streams.stream().filter(commit.streams()::contains).toList());
    }
    assertThat(texts.getFirst()).as("sequence 1 had no fault").contains("a1");
  }

  /**
   * A participant holds the second content until its timeout, so the first is in doubt for seconds.
   * The commit behind it is resent in that time, and its repeated votes must not delay the query.
   */
  @Test
  void commitBehindAReusedSequenceFinishes() {
    openSessions();
    for (long sequence = 1; sequence <= 3; sequence++) {
      sendBoth(
          Commit.of(sequence, "first", selectStreams("012")),
          /* heldMask= */ 0b101,
          Commit.of(sequence, "second", selectStreams("12")));
    }

    assertThat(scenario.readTexts(selectStreams("012"))).containsOnly("");
  }

  @Test
  void submitTimeFarInTheFutureIsRefused() {
    Commit commit = Commit.of(1, "first", selectStreams("01"));
    rawClient.shiftSubmitTime(Duration.ofDays(2));
    rawClient.sendCommit(commit);
    assertThat(rawClient.awaitResult(commit).status()).isEqualTo(CommitStatus.EXPIRED);

    rawClient.shiftSubmitTime(Duration.ofDays(-2));
    assertThat(rawClient.commit(commit)).isEqualTo(Result.ofCommitted(0L, 0L));
  }

  @Test
  void finishedFrameFromTheFutureDoesNotReachThePartitions() {
    Commit commit = Commit.of(1, "first", selectStreams("01"));
    rawClient.commit(commit);
    rawClient.shiftSubmitTime(Duration.ofDays(2));
    rawClient.sendFinished(2);
    scenario.runFor(3 * SECOND);

    // A partition that had logged the promise would answer EXPIRED.
    rawClient.shiftSubmitTime(Duration.ofDays(-2));
    assertThat(rawClient.commit(commit)).isEqualTo(Result.ofCommitted(0L, 0L));
  }

  /** A held link then delays a message and not a handshake. */
  private void openSessions() {
    for (TandemClient warmupClient : List.of(client, scenario.connectClient(otherGateway))) {
      streams.forEach(
          sender ->
              scenario.commit(warmupClient, appendToAll("", selectStreams("012")).sender(sender)));
    }
  }

  /** The parts of {@code first} for the leaders in {@code heldMask} arrive after {@code second}. */
  private void sendBoth(Commit first, int heldMask, Commit second) {
    rawClient.connectTo(gateway);
    for (int i = 0; i < leaders.size(); i++) {
      if ((heldMask >> i & 1) != 0) {
        scenario.holdMessages(gateway, leaders.get(i));
      }
    }
    rawClient.sendCommit(first);
    scenario.runFor(STEP_NANOS);
    rawClient.connectTo(otherGateway);
    rawClient.sendCommit(second);
    scenario.runFor(STEP_NANOS);
    scenario.network.heal();
    scenario.commit(client, appendToAll("", selectStreams("012")));
    cluster.waitUntilQuiescent();
  }

  private String[] selectStreams(String digits) {
    return digits.chars().mapToObj(digit -> streams.get(digit - '0')).toArray(String[]::new);
  }
}
