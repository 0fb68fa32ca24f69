package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Compression;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.CycleSettings;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Cuts the power of an exchange's gateway, coordinator and participant, alone and in pairs, after
 * each frame from its submission until it has settled. One seed gives the same frames every time.
 */
class CommitStepCrashTest {
  private static final long SEED = 1;
  private static final int PARTITION_COUNT = 5;
  private static final long SETTLE_NANOS = 120 * MILLISECOND;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "gateway",
        "coordinator",
        "participant",
        "gateway coordinator",
        "gateway participant",
        "coordinator participant"
      })
  void exchangeCommitsExactlyOnce(String roles) {
    crashAtEachStep(roles, /* isBusy= */ false);
  }

  /** Busy nodes hold their entries and messages for the cycle, and this client compresses. */
  @Test
  void exchangeCommitsExactlyOnceOnBusyNodes() {
    crashAtEachStep("coordinator", /* isBusy= */ true);
  }

  private static void crashAtEachStep(String roles, boolean isBusy) {
    int stepCount = 0;
    while (new Exchange(isBusy).runWithCrash(List.of(roles.split(" ")), stepCount)) {
      stepCount++;
    }
    assertThat(stepCount).isGreaterThan(20);
  }

  private static final class Exchange {
    private final Scheduler scheduler = new Scheduler(SEED);
    private final SimulatedCluster cluster =
        new SimulatedCluster(scheduler, ClusterSettings.createDefault(5, PARTITION_COUNT));
    private final TandemClient client;
    private final String resultText;
    private final Map<String, SimulatedNode> nodesByRole = new HashMap<>();
    private final List<StreamRecord> followedRecords = new ArrayList<>();
    private int frameCount;

    Exchange(boolean isBusy) {
      if (isBusy) {
        for (SimulatedNode node : cluster.getNodes()) {
          node.getHost().setCycleSettings(CycleSettings.DEFAULT);
          node.getHost().setLoopUtilization(0.6);
        }
      }
      cluster.initialize();
      cluster.waitUntilReplicated();
      Compression compression = isBusy ? Compression.ZSTD : Compression.NONE;
      client = cluster.addClient(builder -> builder.compression(compression)).client();
      resultText = "result".repeat(isBusy ? 100 : 1);
    }

    /** Returns false, without a crash, if the exchange settles within {@code step} frames. */
    boolean runWithCrash(List<String> roles, int step) {
      cluster.waitFor(client.whenConnected());
      nodesByRole.put(
          "gateway",
          cluster.getNodes().stream()
              .filter(node -> node.getAddress().equals(client.getGatewayAddress()))
              .findFirst()
              .orElseThrow());
      List<String> streams = List.of(pickStream("coordinator"), pickStream("participant"));
      TandemClient follower = cluster.addClient().client();
      streams.forEach(stream -> follower.follow(stream, 0, followedRecords::add));
      cluster.waitFor(client.commit(createExchange(streams)));
      scheduler.runFor(SETTLE_NANOS);

      cluster.getNetwork().setFrameObserver((_, _, _, _) -> frameCount++);
      CompletableFuture<CommitResult> commit = client.commit(createExchange(streams));
      if (!scheduler.runUntil(() -> frameCount >= step, SETTLE_NANOS)) {
        return false;
      }
      roles.forEach(role -> nodesByRole.get(role).powerOff());
      scheduler.runFor(SECOND);
      cluster.getNodes().forEach(SimulatedNode::start);

      assertThat(cluster.waitFor(commit).getOffsets()).as("step %d", step).containsExactly(1, 1);
      cluster.waitUntilQuiescent();
      cluster.waitUntil("both follows", () -> followedRecords.size() >= 4);
      List<StreamRecord> records = cluster.waitFor(client.readAll(streams, Position.earliest()));
      assertThat(records)
          .as("step %d", step)
          .extracting(StreamRecord::getOffset)
          .containsExactly(0L, 1L, 0L, 1L);
      assertThat(followedRecords)
          .as("step %d", step)
          .extracting(StreamRecord::getText)
          .containsExactlyInAnyOrder("receipt", "receipt", resultText, resultText);
      return true;
    }

    /** Returns a stream whose leader has no other role yet, and gives that leader {@code role}. */
    private String pickStream(String role) {
      for (int i = 0; ; i++) {
        String stream = "agent-" + i;
        SimulatedNode leader = cluster.findLeader(cluster.getPartitionId(stream));
        if (!nodesByRole.containsValue(leader)) {
          nodesByRole.put(role, leader);
          return stream;
        }
      }
    }

    private Transaction createExchange(List<String> streams) {
      return Transaction.builder()
          .append(streams.get(0), "receipt")
          .append(streams.get(1), resultText)
          .build();
    }
  }
}
