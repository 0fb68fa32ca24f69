package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Ends the gateway, the coordinator's leader and a participant's leader, alone and in pairs, after
 * each frame and each sync of a commit. One seed gives the same steps every time.
 */
class CommitCrashSweepTest {
  private static final int CHAIN_LENGTH = 4;

  /**
   * Every step of the chain takes a minute, so by default each set of roles takes a fifth of them.
   */
  private static final int CHAIN_STRIDE = Integer.getInteger("sweep.stride", 5);

  private static final long SETTLE_NANOS = 120 * MILLISECOND;
  private static final List<String> ROLE_SETS =
      List.of(
          "gateway",
          "coordinator",
          "participant",
          "gateway coordinator",
          "gateway participant",
          "coordinator participant");

  static List<String> listRoleSets() {
    return ROLE_SETS;
  }

  @ParameterizedTest
  @MethodSource("listRoleSets")
  void exchangeSurvivesAKillAtEveryStep(String roles) {
    sweepSteps(0, 1, step -> new Run(1, roles).crashAtStep(step, SimulatedNode::kill));
  }

  /** A kill closes sockets and keeps unsynced writes. A power loss does neither. */
  @ParameterizedTest
  @MethodSource("listRoleSets")
  void keyedChainSurvivesAKillOrPowerLossAtEveryStep(String roles) {
    sweepSteps(
        ROLE_SETS.indexOf(roles) % CHAIN_STRIDE,
        CHAIN_STRIDE,
        step ->
            new Run(CHAIN_LENGTH, roles)
                .crashAtStep(step, step % 2 == 0 ? SimulatedNode::kill : SimulatedNode::powerOff));
  }

  private static void sweepSteps(int firstStep, int stride, IntPredicate run) {
    int step = firstStep;
    try {
      while (run.test(step)) {
        step += stride;
      }
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError("crash at step " + step, e);
    }
    assertThat(step).isGreaterThan(20);
  }

  private static final class Run {
    private final Scenario scenario = Scenario.startCluster(5, 5);
    private final SimulatedCluster cluster = scenario.cluster;
    private final TandemClient client = scenario.connectClient();
    private final SimulatedNode gateway = scenario.findGateway(client);
    private final List<SimulatedNode> others = scenario.listOtherNodes(gateway);
    private final String sender = scenario.findStream(others.get(0), "sender");
    private final String receiver = scenario.findStream(others.get(1), "receiver");
    private final TandemClient observer = scenario.connectClient(others.get(2));
    private final List<SimulatedNode> victims;
    private final int transactionCount;
    private long frameCount;

    Run(int transactionCount, String roles) {
      this.transactionCount = transactionCount;
      Map<String, SimulatedNode> nodesByRole =
          Map.of("gateway", gateway, "coordinator", others.get(0), "participant", others.get(1));
      victims = Arrays.stream(roles.split(" ", -1)).map(nodesByRole::get).toList();
    }

    /** Returns false, without a crash, if the transactions settle within {@code step} steps. */
    boolean crashAtStep(int step, Consumer<SimulatedNode> crash) {
      FollowEvents receipts = FollowEvents.followStream(observer, sender, Position.earliest());
      FollowEvents results = FollowEvents.followStream(client, receiver, Position.earliest());
      scenario.commit(client, createTransaction(0));
      scenario.runFor(SETTLE_NANOS);

      cluster.getNetwork().setFrameObserver((_, _, _, _) -> frameCount++);
      long endCount = countSteps() + step;
      List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
      submitNext(commits);
      if (!cluster.getScheduler().runUntil(() -> countSteps() >= endCount, SETTLE_NANOS)) {
        return false;
      }
      victims.forEach(crash);
      int seenCount = Math.max(receipts.texts.size(), results.texts.size());
      var snapshot = observer.readAll(List.of(sender, receiver), Position.earliest());
      scenario.runFor(SECOND);
      victims.forEach(SimulatedNode::start);

      List<String> texts = Scenario.getTexts(cluster.waitFor(snapshot));
      assertThat(texts)
          .hasSizeGreaterThanOrEqualTo(2 * seenCount)
          .isEqualTo(listExpectedTexts(texts.size() / 2, 2));
      for (int index = 1; index <= transactionCount; index++) {
        assertThat(cluster.waitFor(commits.get(index - 1)).getOffsets())
            .containsExactly(index, index);
      }
      for (int index = 1; transactionCount > 1 && index <= transactionCount; index++) {
        CommitResult repeated = scenario.commit(observer, createTransaction(index));
        assertThat(repeated.isDuplicate()).isTrue();
        assertThat(repeated.getOffsets()).containsExactly(index, index);
      }
      cluster.waitUntilQuiescent();
      receipts.awaitTexts(scenario, listExpectedTexts(transactionCount + 1, 1));
      results.awaitTexts(scenario, listExpectedTexts(transactionCount + 1, 1));
      assertThat(scenario.readTexts(sender, receiver))
          .isEqualTo(listExpectedTexts(transactionCount + 1, 2));
      return true;
    }

    /** Spaces the chain, so that a crash finds its transactions at different steps. */
    private void submitNext(List<CompletableFuture<CommitResult>> commits) {
      commits.add(client.commit(createTransaction(commits.size() + 1).build()));
      if (commits.size() < transactionCount) {
        cluster.getScheduler().schedule(MILLISECOND / 2, () -> submitNext(commits));
      }
    }

    private long countSteps() {
      return frameCount
          + cluster.getNodes().stream()
              .mapToLong(node -> node.getDisk().getStorage().getDiskUsage().syncCount())
              .sum();
    }

    private Transaction.Builder createTransaction(int index) {
      Transaction.Builder builder = Scenario.appendToAll("t" + index, sender, receiver);
      return transactionCount > 1 ? builder.idempotencyKey("k" + index) : builder;
    }

    private static List<String> listExpectedTexts(int recordsPerStream, int streamCount) {
      return IntStream.range(0, recordsPerStream * streamCount)
          .mapToObj(index -> "t" + index % recordsPerStream)
          .toList();
    }
  }
}
