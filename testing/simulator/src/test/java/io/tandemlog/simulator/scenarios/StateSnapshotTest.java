package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.StreamPage;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stat or a listing shows one timestamp, however many pages it has. */
class StateSnapshotTest {
  private final Scenario scenario = Scenario.startUnreplicated(3, 3);
  private final SimulatedCluster cluster = scenario.cluster;
  private final String first = scenario.findStream(cluster.getNode(1), "a");
  private final String second = scenario.findStream(cluster.getNode(2), "b");
  private final TandemClient reader = scenario.connectClient(cluster.getNode(0));
  private final TandemClient writer = scenario.connectClient(cluster.getNode(1));

  @Test
  void statHasAllOfATransactionThatCommitsBetweenTheAnswersOfTwoLeaders() {
    assertThat(commitDuringRequest(() -> reader.stat(List.of(first, second))))
        .extracting(StreamState::nextOffset)
        .containsExactly(1L, 1L);
  }

  @Test
  void listingHasAllOfATransactionThatCommitsBetweenTheAnswersOfTwoLeaders() {
    assertThat(commitDuringRequest(() -> reader.listStreams("", "", 10)))
        .containsExactly(new StreamSummary(first, 0, 1), new StreamSummary(second, 0, 1));
  }

  /** Every partition starts a checkpoint within 25 s, and keeps its trims and deletes for 30 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 25})
  void laterPageLacksLaterStreamsRecordsTrimsAndDeletes(int delaySeconds) {
    scenario.commit(writer, appendToAll("old", first, second, "deleted", "trimmed", "trimmed"));
    ListingSnapshot snapshot = listPage("", 1, ListingSnapshot.NEW).snapshot();
    // These exceed the candidates of one answer, and the chunks of one lookup.
    scenario.commit(
        writer,
        appendToAll(
            "new",
            IntStream.range(0, 1000).mapToObj(index -> "created-" + index).toArray(String[]::new)));
    scenario.commit(
        writer, appendToAll("new", Collections.nCopies(3000, second).toArray(String[]::new)));
    cluster.waitFor(writer.trim("trimmed", 1));
    scenario.runFor(delaySeconds * SECOND);
    cluster.waitFor(writer.delete("deleted"));

    assertThat(listPage(first, 3, snapshot).streams())
        .containsExactly(
            new StreamSummary(second, 0, 1),
            new StreamSummary("deleted", 0, 1),
            new StreamSummary("trimmed", 0, 2));
    assertThat(scenario.getCount("read.listing_end_from_store") > 0).isEqualTo(delaySeconds > 0);
  }

  @Test
  void laterPageFailsIfTheIndexOfAStreamThatWasDeletedSinceIsGone() {
    scenario.commit(writer, appendToAll("old", first, second));
    ListingSnapshot snapshot = listPage("", 1, ListingSnapshot.NEW).snapshot();
    scenario.commit(writer, appendToAll("new", first, second));
    cluster.waitFor(writer.delete(second));
    scenario.runFor(25 * SECOND);

    assertExpired(first, snapshot);
  }

  @Test
  void laterPageOfANewLeaderFailsAfterALaterTrim() {
    scenario.commit(writer, appendToAll("old", first, second, second));
    ListingSnapshot snapshot = listPage("", 1, ListingSnapshot.NEW).snapshot();
    scenario.commit(writer, appendToAll("new", first, second));
    cluster.waitFor(writer.trim(second, 1));
    cluster.getNodes().forEach(scenario::restartNode);

    assertExpired(first, snapshot);
  }

  @Test
  void laterPageOfANewLeaderIsExactWithoutALaterTrim() {
    scenario.commit(writer, appendToAll("old", first, second, second));
    cluster.waitFor(writer.trim(second, 1));
    scenario.runFor(SECOND);
    scenario.commit(writer, appendToAll("old", first));
    ListingSnapshot snapshot = listPage("", 1, ListingSnapshot.NEW).snapshot();
    scenario.commit(writer, appendToAll("new", first, second));
    cluster.getNodes().forEach(scenario::restartNode);

    assertThat(listPage(first, 2, snapshot).streams())
        .containsExactly(new StreamSummary(second, 1, 2));
  }

  @Test
  void discardedTrimFailsOnlyThePagesThatCoverItsStream() {
    String[] streams = {"a{key}", "b{key}", "c{key}"};
    scenario.commit(writer, appendToAll("old", streams));
    StreamPage page = cluster.waitFor(reader.listPage("", null, 1));
    scenario.commit(writer, appendToAll("new", streams));
    cluster.waitFor(writer.trim("b{key}", 2));
    scenario.runFor(35 * SECOND);

    assertThat(scenario.awaitError(reader.listPage("", page.nextPageToken(), 9)).getCode())
        .isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
    assertThat(listPage("b{key}", 9, page.snapshot()).streams())
        .containsExactly(new StreamSummary("c{key}", 0, 1));
  }

  @Test
  void pageTokenAloneContinuesTheSnapshot() {
    scenario.commit(writer, appendToAll("old", first, second));
    StreamPage page = cluster.waitFor(reader.listPage("", null, 1));
    scenario.commit(writer, appendToAll("new", first, second, "created"));

    page = cluster.waitFor(reader.listPage("", page.nextPageToken(), 2));

    assertThat(page.streams()).containsExactly(new StreamSummary(second, 0, 1));
    assertThat(page.nextPageToken()).isNull();
  }

  @Test
  void pageIsFullIfOnePartitionHasAllItsStreams() {
    List<String> names =
        IntStream.range(1000, 2000)
            .mapToObj(index -> "s" + index)
            .filter(name -> cluster.getPartitionId(name) == cluster.getPartitionId(first))
            .toList();
    scenario.commit(writer, appendToAll("text", names.toArray(String[]::new)));

    assertThat(listPage("", 200, ListingSnapshot.NEW).streams())
        .extracting(StreamSummary::name)
        .isEqualTo(names.subList(0, 200));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesOfAStatAreOneSnapshot(boolean restartsLeader) {
    List<String> names = new ArrayList<>(Collections.nCopies(10_000, first));
    names.add(second);
    List<String> pages = new ArrayList<>();
    CompletableFuture<Void> firstPage = new CompletableFuture<>();
    var stat =
        reader.statInPages(
            names,
            (states, startIndex) -> {
              pages.add(
                  startIndex
                      + ": "
                      + states.getFirst().nextOffset()
                      + " "
                      + states.getFirst().cursors());
              if (firstPage.complete(null)) {
                scenario.holdMessages(cluster.getNode(0), cluster.getNode(2));
              }
            });
    cluster.waitFor(firstPage);
    scenario.commit(writer, appendToAll("new", first, second).setCursor(second, "c", 7));
    if (restartsLeader) {
      scenario.restartNode(cluster.getNode(2));
    }
    scenario.network.heal();
    cluster.waitFor(stat);

    assertThat(pages)
        .isEqualTo(
            restartsLeader
                ? List.of("0: 0 {}", "0: 1 {}", "10000: 1 {c=7}")
                : List.of("0: 0 {}", "10000: 0 {}"));
  }

  private void assertExpired(String after, ListingSnapshot snapshot) {
    assertThat(scenario.awaitError(reader.listPage("", after, 2, snapshot)).getCode())
        .isEqualTo(ErrorCode.SNAPSHOT_EXPIRED);
  }

  private StreamPage listPage(String after, int limit, ListingSnapshot snapshot) {
    return cluster.waitFor(reader.listPage("", after, limit, snapshot));
  }

  private <T> T commitDuringRequest(Supplier<CompletableFuture<T>> request) {
    scenario.holdMessages(cluster.getNode(0), cluster.getNode(2));
    CompletableFuture<T> result = request.get();
    scenario.runFor(Scenario.STEP_NANOS);
    scenario.commit(writer, appendToAll("text", first, second));
    scenario.network.heal();
    return cluster.waitFor(result);
  }
}
