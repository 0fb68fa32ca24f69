package io.tandemlog.server.control.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.ClusterView;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeDelaysTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SECOND = 1000 * MILLISECOND;
  private static final List<Integer> PEER_IDS = List.of(2, 3);

  private final NodeDelays delays = new NodeDelays(1);

  @Test
  void slowNodeHandsOrdinaryPartitionsToTheFastestPeerAndKeepsABusyOne() {
    recordDelaysMillis(0, 20, 8, 5);

    assertThat(delays.selectFasterLeader(PEER_IDS, 0.5, 0)).isEqualTo(3);
    assertThat(delays.selectFasterLeader(PEER_IDS, 3, 0)).isEqualTo(ClusterView.NO_NODE);
    assertThat(delays.selectFasterLeader(List.of(4), 1, 0)).isEqualTo(ClusterView.NO_NODE);
  }

  @Test
  void smallDifferenceMovesNothing() {
    recordDelaysMillis(0, 2, 0, 1);

    assertThat(delays.selectFasterLeader(PEER_IDS, 1, 0)).isEqualTo(ClusterView.NO_NODE);
  }

  @Test
  void peerThatWasSlowGetsNoPartitionForThirtySeconds() {
    recordDelaysMillis(0, 5, 20, 20);
    recordDelaysMillis(SECOND, 20, 5, 20);

    assertThat(delays.wasRecentlySlow(2, 29 * SECOND)).isTrue();
    assertThat(delays.selectFasterLeader(PEER_IDS, 1, 29 * SECOND)).isEqualTo(ClusterView.NO_NODE);
    assertThat(delays.selectFasterLeader(PEER_IDS, 1, 31 * SECOND)).isEqualTo(2);
  }

  /** The delays are those of nodes 1, 2 and 3. */
  private void recordDelaysMillis(long nowNanos, long... delaysMillis) {
    for (int index = 0; index < delaysMillis.length; index++) {
      delays.recordDelay(index + 1, delaysMillis[index] * MILLISECOND, nowNanos);
    }
  }
}
