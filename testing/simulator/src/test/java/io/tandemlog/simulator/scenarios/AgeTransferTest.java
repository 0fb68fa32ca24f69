package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuilt replica that becomes the leader expires records neither early nor late. */
class AgeTransferTest {
  private static final int MAX_AGE_SECONDS = 500;
  private static final int MAX_DELAY_SECONDS = 45;

  private final Scenario scenario = Scenario.startCluster(3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();
  private SimulatedNode rebuiltNode;
  private long oldCommitNanos;

  @BeforeEach
  void commitOldRecord() {
    cluster.waitFor(
        client.admin("retention", "{\"prefix\":\"stream\",\"max_age_s\":" + MAX_AGE_SECONDS + "}"));
    commitKeyed("old");
    oldCommitNanos = scenario.getNanos();
    rebuiltNode = scenario.findLeader("stream");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotCarriesTheAgeMarks(boolean isRestartedAfterwards) {
    rebuiltNode.kill();
    for (int i = 0; i < 300; i++) {
      scenario.commit(client, appendToAll(".".repeat(10_000), "garbage"));
    }
    cluster.waitFor(client.delete("garbage"));
    scenario.runFor(150 * SECOND);

    rebuiltNode.start();
    cluster.waitUntil("a snapshot", () -> scenario.getCount("replication.snapshot_installed") > 0);
    cluster.waitUntilReplicated();
    if (isRestartedAfterwards) {
      rebuiltNode.powerOff();
      rebuiltNode.start();
    }

    assertExpiryUnderRebuiltLeader();
  }

  @Test
  void rebuildOfTheStoreFromTheOwnLogKeepsTheAgeMarks() {
    scenario.runFor(150 * SECOND);

    rebuiltNode.kill();
    rebuiltNode.damageStore(new byte[0], StoreKeys.getNodeValuesEnd(), false);
    rebuiltNode.start();

    assertExpiryUnderRebuiltLeader();
    assertThat(scenario.getCount("replication.tables_lost")).isPositive();
    assertThat(scenario.getCount("replication.snapshot_installed")).isZero();
  }

  private void assertExpiryUnderRebuiltLeader() {
    commitKeyed("fresh");
    long freshCommitNanos = scenario.getNanos();

    runUntilAge(oldCommitNanos, MAX_AGE_SECONDS - 1);
    assertThat(scenario.findLeader("stream")).isEqualTo(rebuiltNode);
    assertThat(scenario.readTexts("stream")).containsExactly("old", "fresh");
    runUntilAge(oldCommitNanos, MAX_AGE_SECONDS + MAX_DELAY_SECONDS);
    assertThat(scenario.readTexts("stream")).containsExactly("fresh");
    runUntilAge(freshCommitNanos, MAX_AGE_SECONDS - 1);
    assertThat(scenario.readTexts("stream")).containsExactly("fresh");
    runUntilAge(freshCommitNanos, MAX_AGE_SECONDS + MAX_DELAY_SECONDS);
    assertThat(scenario.readTexts("stream")).isEmpty();
    assertThat(commitKeyed("old").isDuplicate()).isTrue();
  }

  private void runUntilAge(long commitNanos, int ageSeconds) {
    scenario.runFor(commitNanos + ageSeconds * SECOND - scenario.getNanos());
  }

  private CommitResult commitKeyed(String text) {
    return scenario.commit(client, appendToAll(text, "stream").idempotencyKey(text));
  }
}
