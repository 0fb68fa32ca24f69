package io.tandemlog.simulator.replication;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.KeyValueReader;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica moves away from a node, and then back. */
class RecreatedReplicaTest {
  private static final int GROUP = 0;

  @Test
  void nodeStartsIfDamageHidesTheRecreationAndTheFirstEntries() {
    TestCluster cluster = new TestCluster(1, 3, 1, 3);
    TestNode node = cluster.getNode(3);
    cluster.commitValues(GROUP, 5);
    cluster.getHistory(GROUP).targetIds = List.of(1, 2);
    cluster.awaitConvergence();
    cluster.scheduler.runFor(5 * SECOND);
    KeyValueReader flushedStore = node.storage.getStore().copy();
    long damageStart = node.storage.getLog().getEndPosition();
    cluster.getHistory(GROUP).targetIds = List.of(1, 2, 3);
    cluster.awaitConvergence();
    long damageEnd = node.storage.getLog().getSyncedPosition();
    cluster.commitValues(GROUP, 5);
    cluster.scheduler.runFor(SECOND);

    node.kill();
    node.restoreStore(flushedStore);
    for (long position = damageStart; position < damageEnd; position++) {
      node.storage.damageLog(position, true);
    }
    node.start();

    assertThat(node.getStatus(GROUP).hasProof()).isFalse();
    cluster.awaitConvergence();
  }
}
