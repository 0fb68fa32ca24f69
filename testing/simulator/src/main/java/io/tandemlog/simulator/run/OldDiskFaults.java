package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.server.control.disk.DiskIdentity;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Starts an earlier copy of one node's disk beside replicas that missed the same writes, while the
 * replicas that hold those writes are away. Each fault returns once the cluster is whole again.
 */
final class OldDiskFaults {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final TransientFaults transientFaults;

  OldDiskFaults(SimulatedCluster cluster, RandomGenerator random, TransientFaults transientFaults) {
    this.cluster = cluster;
    this.random = random;
    this.transientFaults = transientFaults;
  }

  void rollBackDisk(SimulatedNode victim, MemoryStorage backup) {
    List<SimulatedNode> others = shuffleOtherNodes(victim);
    List<SimulatedNode> lagging = others.subList(0, others.size() / 2);
    List<SimulatedNode> current = others.subList(lagging.size(), others.size());
    beginOutage(lagging);
    runUpToSeconds(3);
    crashNode(victim);
    victim.getDisk().getStorage().restore(backup);
    endOutage(lagging);
    beginOutage(current);
    victim.start();
    runUpToSeconds(8);
    endOutage(current);
    repairCluster();
  }

  /**
   * Rolls back the continuity file too, so that only the other nodes can notice it. They stay
   * reachable, because nothing else tells this from a run without the lost writes.
   */
  void revertMachine(SimulatedNode victim, SimulatedNode.Snapshot snapshot) {
    crashNode(victim);
    victim.revertToSnapshot(snapshot);
    runUpToSeconds(2);
    victim.start();
    runUpToSeconds(3);
    repairCluster();
  }

  /**
   * Runs a copy of {@code original} on the other side of a cut, and then ends one of the two. The
   * copy of a disk without a node id takes a new disk id, and remains as another member.
   */
  void cloneNode(SimulatedNode original) {
    List<SimulatedNode> others = shuffleOtherNodes(original);
    SimulatedNode copy = cluster.addNode();
    copy.setZone(original.getZone());
    boolean wasMember = original.readNodeId() != 0;
    if (random.nextBoolean()) {
      copy.revertToSnapshot(original.takeSnapshot());
    } else {
      copy.getDisk().getStorage().restore(original.getDisk().getStorage());
    }
    for (int round = 0; round < 2; round++) {
      Collections.shuffle(others, random);
      List<SimulatedNode> side =
          new ArrayList<>(others.subList(0, 1 + random.nextInt(others.size())));
      side.add(copy);
      cluster.getNetwork().heal();
      cluster.partition(side);
      copy.start();
      runUpToSeconds(10);
    }
    if (wasMember || readDiskId(copy) == readDiskId(original)) {
      cluster.retireNode(copy);
    }
    if (random.nextBoolean() && wasMember) {
      // The copy's disk survives instead. It moves, because other nodes join at the original's
      // address.
      original.powerOff();
      original.getDisk().getStorage().restore(copy.getDisk().getStorage());
      original.start();
    }
    cluster.getNetwork().heal();
    repairCluster();
  }

  /** Returns 0 if the disk has no identity yet. */
  private static long readDiskId(SimulatedNode node) {
    byte[] identity = node.getDisk().getStorage().readMetadata();
    return identity == null ? 0 : DiskIdentity.decode(identity).diskId();
  }

  private List<SimulatedNode> shuffleOtherNodes(SimulatedNode excluded) {
    List<SimulatedNode> others = new ArrayList<>(cluster.getNodes());
    others.remove(excluded);
    Collections.shuffle(others, random);
    return others;
  }

  private void beginOutage(List<SimulatedNode> nodes) {
    if (random.nextBoolean()) {
      cluster.partition(nodes);
    } else {
      nodes.forEach(this::crashNode);
    }
  }

  private void endOutage(List<SimulatedNode> nodes) {
    cluster.getNetwork().heal();
    nodes.forEach(SimulatedNode::start);
  }

  private void crashNode(SimulatedNode node) {
    if (random.nextBoolean()) {
      node.powerOff();
    } else {
      node.kill();
    }
  }

  private void runUpToSeconds(int seconds) {
    cluster.getScheduler().runFor(random.nextLong(seconds * SECOND));
  }

  private void repairCluster() {
    transientFaults.repairAll();
    cluster.getScheduler().runFor(SECOND);
    cluster.waitUntilReplicated();
    cluster.waitUntil(
        "no old disk", () -> cluster.getNodes().stream().noneMatch(OldDiskFaults::isMarkedOld));
  }

  /** Such a disk still counts as lost: status is not healthy, and trust-disk refuses it. */
  private static boolean isMarkedOld(SimulatedNode node) {
    byte[] identity = node.getDisk().getStorage().readMetadata();
    return identity != null && DiskIdentity.decode(identity).isOld();
  }
}
