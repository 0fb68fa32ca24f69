package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.MessageVersions;
import io.tandemlog.server.session.SessionLayer;
import io.tandemlog.simulator.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class UpgradeTest {
  private static final int VERSION = MessageVersions.BUILD.max();
  private static final int LEVEL = MessageVersions.BUILD.getMaxFormatLevel();
  private static final MessageVersions NEXT_RELEASE = new MessageVersions(VERSION, VERSION + 1);
  private static final MessageVersions SECOND_RELEASE =
      new MessageVersions(VERSION + 1, VERSION + 2);

  private static void restartAs(SimulatedNode node, MessageVersions versions) {
    node.kill();
    node.setMessageVersions(versions);
    node.start();
  }

  private static int countSessions(SimulatedNode node) {
    SessionLayer sessions = node.getNode().getSessionLayer();
    return sessions.countSessions(false) + sessions.countSessions(true);
  }

  private static int runUpgrade(ControlFixture fixture) {
    return fixture
        .pollCommand(fixture.cluster.getNode(0), "upgrade", "{}", "done")
        .path("format_level")
        .asInt();
  }

  @Test
  void formatLevelRisesOnlyByCommandAndThenExcludesOlderBuilds() {
    ControlFixture fixture = startCluster(1, 3, 3);
    fixture.commitRecords();
    for (SimulatedNode node : fixture.cluster.getNodes()) {
      assertThat(runUpgrade(fixture)).isEqualTo(LEVEL);
      restartAs(node, NEXT_RELEASE);
      fixture.waitUntilHealthy();
      fixture.commitRecords();
    }
    fixture.runFor(10 * SECOND);
    assertThat(fixture.getStatus().path("format_level").asInt()).isEqualTo(LEVEL);

    SimulatedNode last = fixture.cluster.getNode(2);
    last.kill();
    assertThat(
            fixture
                .runCommand(fixture.cluster.getNode(0), "upgrade", "{}")
                .path("message")
                .asString())
        .contains("node 3 does not answer");
    last.start();
    fixture.waitUntilHealthy();
    assertThat(runUpgrade(fixture)).isEqualTo(LEVEL + 1);
    fixture.runFor(SECOND);
    fixture.assertAllRecordsRemain();

    restartAs(last, MessageVersions.BUILD);
    assertThatThrownBy(() -> fixture.runFor(SECOND))
        .hasStackTraceContaining(
            "format level %d, but this build supports at most %d", LEVEL + 1, LEVEL);
  }

  @Test
  void viewsHaveTheLevelOfThePreviousReleaseUntilTheCommand() {
    SimulatedCluster cluster =
        new SimulatedCluster(new Scheduler(5), ClusterSettings.createDefault(3, 3));
    cluster.setMaxFormatLevel(FormatLevel.RELEASE_0_3_0);
    cluster.initialize();
    ControlFixture fixture = new ControlFixture(cluster);
    fixture.waitUntilHealthy();
    fixture.commitRecords();
    for (SimulatedNode node : cluster.getNodes()) {
      restartAs(node, MessageVersions.BUILD);
      fixture.waitUntilHealthy();
    }
    assertThat(cluster.getNodes())
        .allMatch(
            node -> node.getNode().getClusterView(0).getFormatLevel() == FormatLevel.RELEASE_0_3_0);

    assertThat(runUpgrade(fixture)).isEqualTo(LEVEL);
    fixture.runFor(SECOND);

    assertThat(cluster.getNodes())
        .allMatch(node -> node.getNode().getClusterView(0).getFormatLevel() == LEVEL);
    fixture.assertAllRecordsRemain();
  }

  @Test
  void nodeWithoutACommonVersionHasNoSessionUntilTheOthersAreUpgraded() {
    ControlFixture fixture = startCluster(3, 3, 3);
    SimulatedNode newest = fixture.cluster.getNode(2);
    restartAs(newest, SECOND_RELEASE);
    fixture.runFor(10 * SECOND);
    assertThat(countSessions(newest)).isZero();
    fixture.commitRecords();

    restartAs(fixture.cluster.getNode(0), NEXT_RELEASE);
    restartAs(fixture.cluster.getNode(1), NEXT_RELEASE);
    fixture.waitUntilHealthy();
    assertThat(countSessions(newest)).isEqualTo(2);
    fixture.assertAllRecordsRemain();
  }

  /** The older node has moved, so no session dials it. */
  @Test
  void statusNamesAnOlderReleaseThatOnlyTheJoinListReaches() {
    ControlFixture fixture = startCluster(1, 3, 3);
    fixture.cluster.getNodes().forEach(SimulatedNode::kill);
    fixture.cluster.getNetwork().addHost("older").startProcess(1).listen(7400, FakeOlderNode::new);
    SimulatedNode upgraded = fixture.cluster.getNode(0);
    upgraded.setJoinAddresses(List.of("older:7400", "host1:7400"));

    upgraded.start();
    fixture.runFor(5 * SECOND);

    assertThat(fixture.runCommand(upgraded, "status", "{}").path("summary").asString())
        .contains("older:7400", FakeOlderNode.REFUSAL, "upgrade and start all nodes");
  }

  @Test
  void olderBuildThatHasNotStoredTheRaisedLevelGetsNoSession() {
    ControlFixture fixture = startCluster(4, 3, 3);
    SimulatedNode last = fixture.cluster.getNode(2);
    for (SimulatedNode node : fixture.cluster.getNodes()) {
      restartAs(node, NEXT_RELEASE);
      fixture.waitUntilHealthy();
    }
    ClusterMetadata previous = StoredMetadata.readMetadata(last.getDisk().getStorage().getStore());
    assertThat(runUpgrade(fixture)).isEqualTo(LEVEL + 1);

    last.kill();
    StoredMetadata.writeMetadata(last.getDisk().getStorage(), previous);
    last.setMessageVersions(MessageVersions.BUILD);
    last.start();
    fixture.runFor(10 * SECOND);
    assertThat(countSessions(last)).isZero();

    restartAs(last, NEXT_RELEASE);
    fixture.waitUntilHealthy();
  }

  @Test
  void newerDataFormatStopsTheNodeAndIsNotQuarantined() {
    ControlFixture fixture = startCluster(2, 3, 3);
    SimulatedNode node = fixture.cluster.getNode(0);
    node.kill();
    byte[] identity = requireNonNull(node.getDisk().getStorage().readMetadata());
    ByteBuffer.wrap(identity).putInt(3);
    node.getDisk().getStorage().writeMetadata(identity);
    node.allowQuarantine();
    node.start();

    assertThatThrownBy(() -> fixture.runFor(SECOND))
        .hasStackTraceContaining("format version 3, expected 2");
  }
}
