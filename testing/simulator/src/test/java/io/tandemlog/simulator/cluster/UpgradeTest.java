package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class UpgradeTest {
  private static void restartWithLevel(SimulatedNode node, int maxFormatLevel) {
    node.kill();
    node.setMaxFormatLevel(maxFormatLevel);
    node.start();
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
      assertThat(runUpgrade(fixture)).isEqualTo(1);
      restartWithLevel(node, 2);
      fixture.waitUntilHealthy();
    }
    fixture.runFor(10 * SECOND);
    assertThat(fixture.getStatus().path("format_level").asInt()).isEqualTo(1);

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
    assertThat(runUpgrade(fixture)).isEqualTo(2);
    fixture.runFor(SECOND);
    fixture.assertAllRecordsRemain();

    restartWithLevel(last, 1);
    assertThatThrownBy(() -> fixture.runFor(SECOND))
        .hasStackTraceContaining("format level 2, but this build supports at most 1");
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
