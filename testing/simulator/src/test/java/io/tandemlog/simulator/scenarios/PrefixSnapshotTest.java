package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.StreamLag;
import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read, a lag listing or a delete by prefix acts on the state of one timestamp, or fails. */
class PrefixSnapshotTest {
  private static final String FIRST = "p/00000";
  private static final String LAST = "p/%05d".formatted(Limits.MAX_LIST_PAGE_STREAMS);

  private Scenario scenario = Scenario.startUnreplicated(3, 3);
  private TandemClient writer = scenario.connectClient();

  /** The transaction moves the only task from the second page to the first. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterPageOfAReadLacksALaterCursorChangeOrTrim(boolean trimsTask) {
    List<String> streams = new ArrayList<>();
    Position start = trimsTask ? Position.earliest() : Position.cursor("done");
    var read = startReadOfTwoPages(start, streams);
    Transaction.Builder move = appendToAll("task", FIRST);

    scenario.commit(writer, trimsTask ? move.trim(LAST, 1) : move.setCursor(LAST, "done", 1));

    assertThat(read).isNotDone();
    assertThat(scenario.cluster.waitFor(read)).isEqualTo(Limits.MAX_LIST_PAGE_STREAMS + 1);
    assertThat(streams.getLast()).isEqualTo(LAST);
  }

  @Test
  void readFailsIfAStreamOfALaterPageIsDeletedAfterItsFirstRecord() {
    var read = startReadOfTwoPages(Position.earliest(), new ArrayList<>());

    scenario.cluster.waitFor(writer.delete(LAST));

    assertThat(scenario.awaitError(read).getCode()).isEqualTo(ErrorCode.OFFSET_TRIMMED);
  }

  @Test
  void metadataCannotMakeACallFailThatDoesNotReturnIt() {
    scenario = Scenario.startUnreplicated(1, 1, 64 << 20);
    writer = scenario.connectClient();
    List<String> streams = IntStream.range(0, 2200).mapToObj(index -> "p/" + index).toList();
    Map<String, String> metadata = Map.of("text", "x".repeat(4000));
    for (int start = 0; start < streams.size(); start += 100) {
      Transaction.Builder builder = Transaction.builder();
      streams
          .subList(start, start + 100)
          .forEach(stream -> builder.append(stream, "x").setMetadata(stream, metadata));
      scenario.commit(writer, builder);
    }
    assertThat(scenario.awaitError(writer.stat(streams)).getCode())
        .isEqualTo(ErrorCode.LIMIT_EXCEEDED);

    Position start = Position.cursor("done");
    SimulatedCluster cluster = scenario.cluster;
    assertThat(cluster.waitFor(writer.readAll(streams, start))).hasSameSizeAs(streams);
    assertThat(cluster.waitFor(writer.readPrefix("p/", start, Position.tail(), 1, _ -> {})))
        .isEqualTo(streams.size());
    assertThat(cluster.waitFor(writer.listLags("p/", "done", 1))).hasSize(1);
  }

  @Test
  void lagCountsNoTrimmedRecord() {
    scenario.commit(writer, appendToAll("x", "p/trimmed", "p/trimmed", "p/trimmed", "p/waiting"));
    scenario.cluster.waitFor(writer.trim("p/trimmed", 3));

    List<StreamLag> lags = scenario.cluster.waitFor(writer.listLags("p/", "done", 9));

    assertThat(lags)
        .containsExactly(new StreamLag("p/waiting", 1, 0, 0), new StreamLag("p/trimmed", 3, 0, 3));
    assertThat(lags).extracting(StreamLag::lag).containsExactly(1L, 0L);
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatLevel.RELEASE_0_3_0, FormatLevel.RELEASE_0_3_1})
  void deleteSparesAListedNameThatHasExpiredAndIsUsedAgain(int formatLevel) {
    scenario = Scenario.startAtFormatLevel(formatLevel);
    writer = scenario.connectClient();
    SimulatedCluster cluster = scenario.cluster;
    scenario.commit(writer, appendToAll("old", "p/a"));
    StreamSummary listed = cluster.waitFor(writer.listStreams("p/", "", 1)).getFirst();
    scenario.expireStreams(writer, "p/");
    scenario.commit(writer, appendToAll("new", "p/a"));

    assertThat(scenario.awaitError(writer.deleteListed(listed)).getCode())
        .isEqualTo(ErrorCode.STREAM_NOT_FOUND);

    assertThat(scenario.readTexts("p/a")).containsExactly("new");
    assertThat(cluster.waitFor(writer.deletePrefix("p/"))).isEqualTo(1);
  }

  /** Returns at the read's first record. */
  private CompletableFuture<Long> startReadOfTwoPages(Position start, List<String> streams) {
    for (int first = 0; first < Limits.MAX_LIST_PAGE_STREAMS; first += 1000) {
      String[] names =
          IntStream.range(first, first + 1000).mapToObj("p/%05d"::formatted).toArray(String[]::new);
      scenario.commit(writer, appendToAll("x", names));
    }
    scenario.commit(writer, appendToAll("task", LAST));
    var read =
        scenario
            .connectClient()
            .readPrefix(
                "p/",
                start,
                Position.tail(),
                Long.MAX_VALUE,
                record -> streams.add(record.getStream()));
    scenario.cluster.waitUntil("the first record", () -> !streams.isEmpty());
    return read;
  }
}
