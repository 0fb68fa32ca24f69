package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.FollowEvents.followStream;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.backup.BackupCreation;
import io.tandemlog.client.Follow;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamPage;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Whole streams expire under a rule with an idle limit. */
class IdleExpiryTest {
  private static final long MAX_IDLE_SECONDS = 5;

  private final SplitScenario splits =
      new SplitScenario(
          1, ClusterSettings.createDefault(3, 1).withReplication(ReplicationSettings.createTiny()));
  private final Scenario scenario = splits.scenario;
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = splits.client;

  @Test
  void expiredNameIsUsedAgainAtTheNextOffset() {
    setRule("job/", MAX_IDLE_SECONDS);
    FollowEvents waiting = followStream(client, "job/open", Position.earliest());
    long startNanos = scenario.getNanos();
    scenario.commit(
        client,
        appendToAll("old", "job/closed", "job/open", "other")
            .close("job/closed")
            .setMetadata("job/closed", Map.of("k", "v"))
            .setCursor("job/closed", "position", 1));
    Position end =
        cluster
            .waitFor(client.readAll(List.of("job/closed"), Position.earliest()))
            .getFirst()
            .getNextPosition();
    FollowEvents stalled = new FollowEvents();
    Follow stalledFollow =
        client.follow(
            "job/closed", FollowOptions.from(Position.offset(0)).withManualDemand(0), stalled);

    awaitExpiry("job/closed");

    assertThat(scenario.getNanos() - startNanos).isGreaterThan(MAX_IDLE_SECONDS * SECOND);
    assertThat(getState("job/closed"))
        .isEqualTo(new StreamState(1, 1, false, Map.of(), false, StreamMetadata.EMPTY, 1));
    assertThat(listNames("job/")).isEmpty();
    assertThat(scenario.awaitError(client.delete("job/closed")).getCode())
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);
    FollowEvents resumed = followStream(client, "job/closed", end);
    FollowEvents fromCursor = followStream(client, "job/closed", Position.cursor("position"));
    scenario.runFor(Scenario.STEP_NANOS);
    assertThat(scenario.commit(client, appendToAll("new", "job/closed", "job/open")).getOffsets())
        .containsExactly(1, 1);
    resumed.awaitTexts(scenario, List.of("new"));
    fromCursor.awaitTexts(scenario, List.of("new"));
    waiting.awaitTexts(scenario, List.of("old", "new"));
    stalledFollow.request(1);
    stalled.awaitEnd(scenario, ErrorCode.OFFSET_TRIMMED);
    assertThat(listNames("job/")).containsExactly("job/closed", "job/open");
    assertThat(scenario.readTexts("other")).containsExactly("old");
  }

  @Test
  void everyKindOfChangeKeepsTheWholeStream() {
    setRule("job/", MAX_IDLE_SECONDS);
    setRule("job/kept", 0);
    String[] activeStreams = {"job/append", "job/cursor", "job/metadata", "job/kept"};
    scenario.commit(
        client,
        appendToAll("first", activeStreams)
            .append("job/checked", "first")
            .append("job/deleted", "first"));
    cluster.waitFor(client.delete("job/deleted"));

    for (int i = 0; i < 6; i++) {
      scenario.runFor(3 * SECOND);
      scenario.commit(
          client,
          appendToAll("later", "job/append")
              .setCursor("job/cursor", "c", i)
              .setMetadata("job/metadata", Map.of())
              .expectCursor("job/checked", "c", 0));
    }

    assertThat(cluster.waitFor(client.stat(List.of(activeStreams))))
        .allMatch(state -> state.firstOffset() == 0);
    assertThat(getState("job/checked").isUnused()).isTrue();
    assertThat(getState("job/deleted").isDeleted()).isTrue();
  }

  @Test
  void laterRuleExpiresStoredStreamsAfterARestartAndASplit() {
    for (int start = 0; start < 5000; start += 500) {
      Transaction.Builder builder = Transaction.builder();
      IntStream.range(start, start + 500).forEach(index -> builder.append("job/" + index, ""));
      scenario.commit(client, builder);
    }
    scenario.runFor(2 * SECOND);
    setRule("job/", 20);
    cluster.getNodes().forEach(scenario::restartNode);
    cluster.waitUntilReplicated();
    splits.split(0);

    while (!listNames("job/").isEmpty()) {
      assertThat(scenario.getNanos()).isLessThan(90 * SECOND);
      scenario.runFor(2 * SECOND);
    }

    cluster.waitUntilQuiescent();
    cluster.getNodes().forEach(scenario::restartNode);
    assertThat(scenario.commit(client, appendToAll("new", "job/0", "job/4999")).getOffsets())
        .containsExactly(1, 1);
    splits.assertDataOn(cluster.getNode(0));
  }

  @Test
  void laterPageHasAStreamThatHasExpiredSinceItsTimestamp() {
    setRule("job/", MAX_IDLE_SECONDS);
    scenario.commit(client, appendToAll("old", "job/1", "job/2"));
    StreamPage first = cluster.waitFor(client.listPage("job/", "", 1, ListingSnapshot.NEW));
    awaitExpiry("job/2");
    StreamPage empty = cluster.waitFor(client.listPage("job/", "", 1, ListingSnapshot.NEW));
    scenario.runFor(2 * SECOND);

    assertThat(cluster.waitFor(client.listPage("job/", "job/1", 9, first.snapshot())).streams())
        .containsExactly(new StreamSummary("job/2", 0, 1));
    scenario.commit(client, appendToAll("new", "job/2"));
    assertThat(cluster.waitFor(client.listPage("job/", "", 9, empty.snapshot())).streams())
        .isEmpty();
  }

  @Test
  void laterPageOfAStatHasTheValuesOfAStreamThatHasExpiredSince() {
    setRule("job/", MAX_IDLE_SECONDS);
    scenario.commit(client, appendToAll("old", "job/1").setCursor("job/1", "c", 1).close("job/1"));
    StreamState expected = getState("job/1");
    List<String> names = new ArrayList<>(Collections.nCopies(10_000, "other"));
    names.add("job/1");
    SimulatedClient reader =
        cluster.addClient(
            builder -> builder.servers(cluster.getNode(0).getAddress()).pinGateway(true));
    List<StreamState> lastStates = new ArrayList<>();

    var stat =
        reader
            .client()
            .statInPages(
                names,
                (states, startIndex) -> {
                  lastStates.add(states.getLast());
                  if (lastStates.size() == 1) {
                    cluster
                        .getNodes()
                        .forEach(
                            node ->
                                scenario.network.cutLink(
                                    reader.process().getHost(), node.getHost()));
                  }
                });
    cluster.waitUntil("the first page", () -> !lastStates.isEmpty());
    awaitExpiry("job/1");
    scenario.network.heal();

    cluster.waitFor(stat);
    assertThat(lastStates).hasSize(2).last().isEqualTo(expected);
  }

  /** One of the transactions arrives between the append and the commit of the expiry rows. */
  @Test
  void conditionSeesTheStateOnItsSideOfTheExpiry() {
    setRule("job/", MAX_IDLE_SECONDS);
    scenario.runFor(2 * SECOND);
    scenario.commit(client, appendToAll("", "job/earlier"));
    scenario.runFor(2 * SECOND);
    List<String> streams = IntStream.range(0, 2500).mapToObj(index -> "job/" + index).toList();
    for (int start = 0; start < streams.size(); start += 500) {
      Transaction.Builder builder = Transaction.builder();
      streams
          .subList(start, start + 500)
          .forEach(stream -> builder.append(stream, "").setCursor(stream, "c", 1));
      scenario.commit(client, builder);
    }
    awaitExpiry("job/earlier");
    scenario.runFor(SECOND / 2);
    List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
    for (String stream : streams) {
      Transaction transaction = appendToAll("", stream).expectCursor(stream, "c", 1).build();
      outcomes.add(client.commit(transaction).handle((_, failure) -> failure == null));
      scenario.runFor(SECOND / 1000);
    }

    List<Boolean> commits = outcomes.stream().map(cluster::waitFor).toList();
    assertThat(commits).contains(true, false);
    assertThat(cluster.waitFor(client.stat(streams)))
        .map(state -> state.firstOffset() == 0)
        .isEqualTo(commits);
  }

  @Test
  void prefixFollowFindsAClosedNameAgainAfterItsExpiry() {
    setRule("job/", MAX_IDLE_SECONDS);
    List<String> texts = new ArrayList<>();
    client.followPrefix(
        "job/", FollowOptions.from(Position.earliest()), record -> texts.add(record.getText()));
    scenario.commit(client, appendToAll("old", "job/1").close("job/1"));
    awaitExpiry("job/1");

    scenario.commit(client, appendToAll("new", "job/1"));

    scenario.runFor(SECOND);
    assertThat(texts).containsExactly("old", "new");
  }

  @Test
  void removedRuleExpiresNothing() {
    setRule("job/", MAX_IDLE_SECONDS);
    scenario.commit(client, appendToAll("kept", "job/1"));
    scenario.runFor(3 * SECOND);

    cluster.waitFor(client.admin("retention", "{\"prefix\":\"job/\",\"remove\":true}"));
    scenario.runFor(15 * SECOND);

    assertThat(scenario.readTexts("job/1")).containsExactly("kept");
  }

  @Test
  void backupHasAnExpiryBetweenItsCheckpointAndItsTimestamp() {
    setRule("job/", MAX_IDLE_SECONDS);
    scenario.commit(client, appendToAll("old", "job/1").close("job/1").setCursor("job/1", "c", 1));
    var steps = new SteppedOperator(scenario, true);
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasReadClock());
    awaitExpiry("job/1");
    scenario.commit(client, appendToAll("new", "job/1"));
    StreamState expected = getState("job/1");
    BackupCreation.Result result = steps.runToEnd(backup);

    Scenario restored =
        SteppedOperator.startEmptyCluster(scenario, Scenario::shortenCheckpointInterval);
    restored.cluster.waitFor(
        new SteppedOperator(restored, false).operator.restoreBackup(result.manifest().getNumber()));

    assertThat(restored.cluster.waitFor(restored.connectClient().stat("job/1")))
        .isEqualTo(expected);
    assertThat(restored.readTexts("job/1")).containsExactly("new");
    restored.runFor(15 * SECOND);
    assertThat(restored.readTexts("job/1")).isEmpty();
  }

  private void setRule(String prefix, long maxIdleSeconds) {
    cluster.waitFor(
        client.admin(
            "retention",
            "{\"prefix\":\"%s\",\"max_idle_s\":%d}".formatted(prefix, maxIdleSeconds)));
  }

  private void awaitExpiry(String stream) {
    for (int i = 0; i < 100 && !getState(stream).isUnused(); i++) {
      scenario.runFor(SECOND / 5);
    }
    assertThat(getState(stream).isUnused()).isTrue();
  }

  private StreamState getState(String stream) {
    return cluster.waitFor(client.stat(stream));
  }

  private List<String> listNames(String prefix) {
    return cluster.waitFor(client.listStreams(prefix, "", 10)).stream()
        .map(StreamSummary::name)
        .toList();
  }
}
