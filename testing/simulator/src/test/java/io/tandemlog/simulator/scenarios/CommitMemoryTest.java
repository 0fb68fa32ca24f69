package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.node.DataPlane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each loop's gateway and leaders have a budget of 1 MiB, and no transaction takes under 1 KB. */
class CommitMemoryTest extends TwoPartitionFixture {
  private final int partitionId =
      PartitionMap.createUniform(4).getPartitionId(sender.getBytes(UTF_8));
  private final DataPlane leaderPlane =
      coordinator.getDataPlane(MessageTargets.getLoopIndex(partitionId, 2));
  private final List<CompletableFuture<CommitResult>> results = new ArrayList<>();

  @Test
  void gatewayChargesRecordsAsTheyAreStored() {
    scenario.holdMessages(gateway, coordinator);
    for (int index = 0; index < 200; index++) {
      String stream = scenario.findStream(coordinator, "s".repeat(240) + index);
      // The frame has about 1 KB, and the stored records 53 KB.
      Transaction.Builder builder = Transaction.builder();
      IntStream.range(0, 200).forEach(_ -> builder.append(stream, "x"));
      results.add(client.commit(builder.build()));
    }
    scenario.runFor(Scenario.STEP_NANOS);

    assertThat(gateway.getProcess().getAllocator().getLiveBytes()).isLessThan(3 << 20);
    healAndAwaitResults();
  }

  @Test
  void gatewayChargesEachStreamOfAWideTransaction() {
    scenario.holdMessages(coordinator, gateway);
    for (int index = 0; index < 100; index++) {
      // The frame has about 1.5 KB, and the leaders need 45 KB.
      Transaction.Builder builder =
          appendToAll("", scenario.findStream(coordinator, "sender" + index));
      IntStream.range(0, 99).forEach(stream -> builder.append("s" + stream, ""));
      results.add(client.commit(builder.build()));
    }
    scenario.runFor(Scenario.STEP_NANOS);

    assertThat(leaderPlane.getUnfinishedCount(partitionId)).isBetween(1, 30);
    assertThat(scenario.getCount("commit.refused_by_leader.OVERLOADED")).isZero();
    healAndAwaitResults();
  }

  @Test
  void queueBehindATransactionInDoubtLeavesMemoryForOtherStreams() {
    scenario.holdMessages(participant, coordinator);
    results.add(startCommit(client, appendToAll("in doubt", sender, receiver)));
    submitFromEachNode(4000, () -> appendToAll("queued", sender));
    scenario.runFor(10 * SECOND);

    assertThat(leaderPlane.getUnfinishedCount(partitionId)).isBetween(100, 1000);
    scenario.commit(otherClient, appendToAll("", scenario.findStream(coordinator, "other")));
    healAndAwaitResults();
    assertThat(scenario.readTexts(sender)).hasSize(results.size());
  }

  @Test
  void leaderBoundsTransactionsWhoseGatewaysHaveReleasedThem() {
    scenario.holdMessages(participant, coordinator);
    int[] count = {0};
    submitFromEachNode(
        4000, () -> appendToAll("", scenario.findStream(coordinator, "s" + count[0]++), receiver));
    for (int second = 0; second < 10; second++) {
      scenario.runFor(SECOND);
      assertThat(leaderPlane.getUnfinishedCount(partitionId)).isLessThan(1400);
    }
    healAndAwaitResults();
    assertThat(scenario.readTexts(receiver)).hasSize(results.size());
  }

  private void submitFromEachNode(int count, Supplier<Transaction.Builder> builders) {
    for (var node : List.of(coordinator, thirdLeader, gateway)) {
      var submitter = scenario.connectClient(node);
      for (int index = 0; index < count / 3; index++) {
        results.add(submitter.commit(builders.get().ordered(false).build()));
      }
    }
  }

  private void healAndAwaitResults() {
    scenario.network.heal();
    results.forEach(cluster::waitFor);
  }
}
