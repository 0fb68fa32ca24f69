package io.tandemlog.server.node;

import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.maintenance.ScrubTarget;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.ReplicationNode;

/** Connects the scrub to the other parts of its node. */
record NodeScrubTarget(
    NodeLoop loop, DataPlane dataPlane, ReplicationNode replication, ReplicationHost host)
    implements ScrubTarget {
  @Override
  public long getRecoveryPosition() {
    return replication.getRecoveryPosition();
  }

  @Override
  public void checkpointNode(Runnable onDurable) {
    host.checkpointNode(onDurable);
  }

  @Override
  public void repairRecord(int partitionId, StreamName name, long offset, Runnable onFinished) {
    dataPlane.repairRecord(partitionId, name, offset, () -> loop.execute(onFinished));
  }
}
