package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keyed transactions around the end of a key window of 60 s, and the results of their repeats. */
class IdempotencyKeyTest {
  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode gateway =
      scenario.listOtherNodes(scenario.findLeader("a")).getFirst();
  private final TandemClient delayedClient = scenario.connectClient(gateway);
  private final TandemClient client = scenario.connectClient(scenario.findLeader("a"));

  @Test
  void timedOutCallDoesNotCommitAfterTheKeyOfItsRepeatHasExpired() {
    cutOffGateway();
    Transaction first = createKeyed().build();
    scenario.awaitError(delayedClient.commit(first, Duration.ofSeconds(1)));
    scenario.commit(client, createKeyed());
    scenario.runFor(90 * SECOND);
    scenario.network.heal();
    scenario.runFor(20 * SECOND);
    assertThat(scenario.readTexts("a")).containsExactly("x");
    assertThat(first.isPending()).isFalse();
  }

  @Test
  void repeatThatBeginsWithinTheWindowAndArrivesAfterItIsADuplicate() {
    scenario.commit(client, createKeyed());
    scenario.runFor(45 * SECOND);
    cutOffGateway();
    var repeat = delayedClient.commit(createKeyed().build());
    scenario.runFor(45 * SECOND);
    scenario.network.heal();
    assertThat(cluster.waitFor(repeat).isDuplicate()).isTrue();
    assertThat(scenario.commit(client, createKeyed()).isDuplicate()).isFalse();
  }

  @Test
  void objectIsRefusedAfterTheWindowOfItsFirstCall() {
    Transaction transaction = createKeyed().build();
    cluster.waitFor(client.commit(transaction));
    scenario.runFor(90 * SECOND);
    assertThat(scenario.awaitError(delayedClient.commit(transaction)))
        .returns(ErrorCode.EXPIRED, TandemException::getCode)
        .returns(false, TandemException::isOutcomeKnown);
    assertThat(scenario.readTexts("a")).containsExactly("x");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatMatchesWhetherCursorsOrAppendsComeFirst(boolean areCursorsFirst) {
    scenario.commit(client, appendToAll("earlier", "b", "b", "b"));
    CommitResult original = scenario.commit(client, createMixed(areCursorsFirst));
    CommitResult repeat = scenario.commit(client, createMixed(!areCursorsFirst));
    assertThat(repeat.isDuplicate()).isTrue();
    assertThat(repeat.getOffsets()).containsExactly(3, 0, 4).isEqualTo(original.getOffsets());
    assertThat(getMismatchedOffsets()).containsExactly(3, 0, 4);
  }

  @Test
  void mismatchReportsOneOffsetPerAppendOfTheOriginal() {
    scenario.commit(client, appendToAll("earlier", "b", "b", "b"));
    scenario.commit(client, appendToAll("x", "a", "b", "a").idempotencyKey("k"));
    scenario.runFor(40 * SECOND);
    cluster.getNodes().forEach(scenario::restartNode);
    assertThat(getMismatchedOffsets()).containsExactly(0, 3, 1);
  }

  @Test
  void mismatchOfALargeOriginalHasAllOffsetsOrNone() {
    String[] streams = Collections.nCopies(1000, "a").toArray(String[]::new);
    long[] offsets =
        scenario.commit(client, appendToAll("x", streams).idempotencyKey("k")).getOffsets();
    assertThat(getMismatchedOffsets()).isEmpty();
    var large = client.commit(appendToAll("y", streams).idempotencyKey("k").build());
    assertThat(scenario.awaitError(large).getOriginalResult().getOffsets()).isEqualTo(offsets);
    Arrays.setAll(streams, index -> index == 0 ? "a" : "stream-" + index);
    var wide = client.commit(appendToAll("y", streams).idempotencyKey("k").build());
    assertThat(scenario.awaitError(wide).getOriginalResult().getOffsets()).isEqualTo(offsets);
  }

  private long[] getMismatchedOffsets() {
    return scenario
        .awaitError(client.commit(createKeyed().build()))
        .getOriginalResult()
        .getOffsets();
  }

  private void cutOffGateway() {
    cluster.partition(List.of(gateway));
    scenario.runFor(3 * SECOND);
  }

  private static Transaction.Builder createKeyed() {
    return appendToAll("x", "a").idempotencyKey("k");
  }

  private static Transaction.Builder createMixed(boolean areCursorsFirst) {
    Transaction.Builder builder = Transaction.builder().sender("a").idempotencyKey("k");
    for (boolean addsCursors : List.of(areCursorsFirst, !areCursorsFirst)) {
      if (addsCursors) {
        builder.setCursor("c", "position", 1).setCursor("a", "position", 1);
      } else {
        builder.append("b", "1").append("a", "2").append("b", "3");
      }
    }
    return builder;
  }

  private static ClusterSettings createSettings() {
    ClusterSettings settings = ClusterSettings.createDefault(3, 1);
    DataSettings data = settings.data();
    return settings.withData(
        new DataSettings(
            data.retryWindow(),
            Duration.ofMinutes(1),
            data.admissionBytes(),
            data.clientBufferBytes(),
            data.followBytes(),
            data.memory(),
            data.keyFilterBytes(),
            data.maintenanceInterval(),
            data.eraseDeadline()));
  }
}
