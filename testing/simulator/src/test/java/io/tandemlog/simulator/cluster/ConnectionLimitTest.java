package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.session.SessionSettings;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
  private final ControlFixture fixture = ControlFixture.startCluster(1, 1, 2);
  private final SimulatedNode node = fixture.cluster.getNode(0);

  @BeforeEach
  void limitNodeToThreeClients() {
    SessionSettings sessions = fixture.cluster.getSettings().sessions();
    node.setSessionSettings(
        new SessionSettings(
            sessions.handshakeTimeout(),
            sessions.keepaliveInterval(),
            sessions.silenceTimeout(),
            sessions.laneWindowBytes(),
            sessions.softLimitBytes(),
            sessions.hardLimitBytes(),
            /* maxConnectionCount= */ 3,
            sessions.isRelayEnabled()));
    node.kill();
    node.start();
    fixture.runFor(5 * SECOND);
  }

  @Test
  void limitAppliesToAllLoopsTogether() {
    assertThat(connectClients(10)).isEqualTo(3);
  }

  @Test
  void nodeJoinsAMemberThatIsAtItsLimit() {
    SimulatedNode newNode = fixture.cluster.addSecondNode();
    connectClients(10);

    newNode.start();
    fixture.runFor(10 * SECOND);

    assertThat(newNode.isServing()).isTrue();
  }

  /** Returns how many of them the node has admitted. */
  private long connectClients(int count) {
    var connections =
        Stream.generate(() -> fixture.cluster.addClient().client().whenConnected())
            .limit(count)
            .toList();
    fixture.runFor(10 * SECOND);
    return connections.stream().filter(CompletableFuture::isDone).count();
  }
}
