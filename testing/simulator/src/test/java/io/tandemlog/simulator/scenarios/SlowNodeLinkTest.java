package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.runtime.NetworkSettings;
import io.tandemlog.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction whose one part takes seconds to reach its partition commits at first attempt. */
class SlowNodeLinkTest {
  private static final int LINK_BYTES_PER_SECOND = 2 << 20;
  private static final int LARGE_PART_MIB = 8;

  private final Scenario scenario = startScenario();
  private final String sender = scenario.findStream(scenario.cluster.getNode(0), "sender");
  private final String receiver = scenario.findStream(scenario.cluster.getNode(1), "receiver");
  private final String third = scenario.findStream(scenario.cluster.getNode(2), "third");
  private final TandemClient client = scenario.connectClient(scenario.cluster.getNode(3));

  SlowNodeLinkTest() {
    scenario.commit(client, appendToAll("", sender, receiver, third));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void exchangeCommitsBesideOtherRecordsOfItsReceiver(boolean isReceiverLarge) {
    TandemClient otherClient = scenario.connectClient(scenario.cluster.getNode(0));
    String otherSender = scenario.findStream(scenario.cluster.getNode(0), "other");
    var result =
        client.commit(
            addLargePart(appendToAll("", sender, receiver), isReceiverLarge ? receiver : sender));
    for (int step = 0; step < 150 && !result.isDone(); step++) {
      var _ = otherClient.commit(appendToAll("", otherSender, receiver).build());
      scenario.runFor(100 * MILLISECOND);
    }

    assertCommittedAtFirstAttempt(List.of(result));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void transactionOfThreePartitionsCommits(boolean isReceiverLarge) {
    Transaction.Builder builder = appendToAll("", sender, receiver, third);
    var result = client.commit(addLargePart(builder, isReceiverLarge ? receiver : sender));
    scenario.runFor(10 * SECOND);

    assertCommittedAtFirstAttempt(List.of(result));
  }

  @Test
  void successorsWaitForALargePredecessor() {
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    results.add(client.commit(addLargePart(appendToAll("", sender), receiver)));
    results.add(client.commit(appendToAll("", sender).build()));
    results.add(client.commit(appendToAll("", sender).build()));
    scenario.runFor(10 * SECOND);

    assertCommittedAtFirstAttempt(results);
  }

  private static Scenario startScenario() {
    NetworkSettings network =
        new NetworkSettings(MILLISECOND, LINK_BYTES_PER_SECOND, 32 << 10, 16 << 10, 0);
    ClusterSettings settings = ClusterSettings.createDefault(4, 4).withNetwork(network);
    StorageSettings storage = settings.storage().withSizes(32 << 20, 16 << 20);
    return new Scenario(1, Scenario.changeSettings(settings, 1, storage));
  }

  private static Transaction addLargePart(Transaction.Builder builder, String stream) {
    for (int i = 0; i < LARGE_PART_MIB; i++) {
      builder.append(stream, new byte[1 << 20]);
    }
    return builder.build();
  }

  private void assertCommittedAtFirstAttempt(List<CompletableFuture<CommitResult>> results) {
    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
    assertThat(client.getStatistics().getCount(ClientStatistics.Counter.ABORTS)).isZero();
    assertThat(scenario.getCount("commit.resend_after_timeout")).isZero();
  }
}
