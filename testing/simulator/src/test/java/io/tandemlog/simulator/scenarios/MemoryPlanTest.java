package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.MemoryPlan;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The sum of a node's budgets against its heap. */
class MemoryPlanTest {
  private static final String NAME_PADDING = "x".repeat(200);

  @ParameterizedTest
  @ValueSource(longs = {50, 128, 700, 8192})
  void guaranteesLeaveRoomForTheLargestBudget(long heapMebibytes) {
    MemoryPlan plan = new MemoryPlan(heapMebibytes << 20);

    MemoryPool pool = getPool(startNode(plan.heapBytes(), plan.getPoolBytes()));

    assertThat(pool.getCapacityBytes()).isLessThanOrEqualTo(plan.heapBytes() / 8 * 7);
    assertThat(pool.getUsedBytes()).isBetween(1L, pool.getCapacityBytes() / 4);
    assertThat(pool.getUsedBytes() + plan.getFollowBytes())
        .isLessThan(pool.getCapacityBytes() / 8 * 7);
  }

  @Test
  void followsDisplaceTheCacheAndStopAtThePoolWhileCommitsGoOn() {
    long poolBytes = 8 << 20;
    Scenario scenario = startNode(48 << 20, poolBytes);
    MemoryPool pool = getPool(scenario);
    long guaranteedBytes = pool.getUsedBytes();
    TandemClient writer = scenario.connectClient();
    writeStreams(scenario, writer, "cached", 6000);
    assertThat(pool.getUsedBytes()).isBetween(guaranteedBytes + (200 << 10), poolBytes);

    TandemClient follower = scenario.connectClient();
    int[] openedCount = {0};
    FollowHandler handler =
        new FollowHandler() {
          @Override
          public void onRecord(StreamRecord record) {}

          @Override
          public void onOpened(String stream, long offset) {
            openedCount[0]++;
          }
        };
    for (int i = 0; i < 10_000; i++) {
      follower.follow("followed-" + i + NAME_PADDING, 0, handler);
    }
    scenario.runFor(2 * SECOND);

    // The follows alone are within their own limit of 10 MiB.
    assertThat(scenario.getCount("follow.refused")).isPositive();
    assertThat(pool.isShort()).isTrue();
    assertThat(openedCount[0]).as("follows in the memory that the cache had").isGreaterThan(3500);
    writeStreams(scenario, writer, "later", 1000);
    assertThat(pool.getUsedBytes()).isBetween(poolBytes / 4 * 3, poolBytes);
    follower.close();
    scenario.runFor(5 * SECOND);
    assertThat(pool.isShort()).isFalse();
  }

  @Test
  void followsThatWaitForALeaderLeaveRoomInThePool() {
    MemoryPlan plan = new MemoryPlan(48 << 20);
    Scenario scenario =
        new Scenario(
            1,
            ClusterSettings.createDefault(3, 1)
                .withData(DataSettings.createDefault(plan.heapBytes())));
    SimulatedNode gateway = scenario.cluster.getNode(0);
    gateway.setMemoryPoolBytes(plan.getPoolBytes());
    scenario.restartNode(gateway);
    scenario.cluster.waitUntilReplicated();
    TandemClient follower = scenario.connectClient(gateway);
    scenario.cluster.getNode(1).kill();
    scenario.cluster.getNode(2).kill();
    MemoryPool pool = getPool(scenario);

    FollowOptions options = FollowOptions.from(Position.cursor(NAME_PADDING));
    for (int i = 0; i < 50_000; i++) {
      follower.follow("waiting-" + i, options, _ -> {});
    }
    scenario.runFor(SECOND);

    assertThat(scenario.getCount("follow.refused")).isPositive();
    assertThat(pool.getUsedBytes()).isLessThan(pool.getCapacityBytes() / 16 * 13);
  }

  private static void writeStreams(
      Scenario scenario, TandemClient client, String prefix, int streamCount) {
    for (int start = 0; start < streamCount; start += 100) {
      Transaction.Builder transaction = Transaction.builder();
      for (int i = start; i < start + 100; i++) {
        transaction.append(prefix + i + NAME_PADDING, "text");
      }
      scenario.commit(client, transaction);
    }
  }

  private static Scenario startNode(long heapBytes, long poolBytes) {
    Scenario scenario =
        new Scenario(
            1,
            ClusterSettings.createDefault(1, 2)
                .withData(DataSettings.createDefault(heapBytes))
                .withReplication(ReplicationSettings.createDefault(heapBytes)));
    SimulatedNode node = scenario.cluster.getNode(0);
    node.setMemoryPoolBytes(poolBytes);
    scenario.restartNode(node);
    scenario.cluster.waitUntilReplicated();
    return scenario;
  }

  private static MemoryPool getPool(Scenario scenario) {
    return scenario.cluster.getNode(0).getNode().getMemoryPool();
  }
}
