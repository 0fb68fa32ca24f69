package io.tandemlog.server.node;

import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.partition.maintenance.ScrubTarget;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.ReplicationNode;
import java.util.List;

/** Connects the scrub to the other parts of its node. */
record NodeScrubTarget(
    List<? extends NodeLoop> loops,
    List<DataPlane> dataPlanes,
    ReplicationNode replication,
    ReplicationHost controlHost)
    implements ScrubTarget {
  @Override
  public long getRecoveryPosition() {
    return replication.getRecoveryPosition();
  }

  @Override
  public long getLowestImportPosition() {
    return replication.getLowestImportPosition();
  }

  @Override
  public void checkpointNode(Runnable onDurable) {
    controlHost.checkpointNode(onDurable);
  }

  @Override
  public void repairRecord(
      int partitionId, StreamName name, RecordLocation location, Runnable onFinished) {
    Runnable reportFinish = () -> loops.getFirst().execute(onFinished);
    int index = MessageTargets.getLoopIndex(partitionId, loops.size());
    loops
        .get(index)
        .execute(
            () -> dataPlanes.get(index).repairRecord(partitionId, name, location, reportFinish));
  }
}
