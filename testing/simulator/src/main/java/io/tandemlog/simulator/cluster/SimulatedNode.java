package io.tandemlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.context.ControlSettings;
import io.tandemlog.server.control.disk.ClusterBinding;
import io.tandemlog.server.control.disk.DiskIdentity;
import io.tandemlog.server.control.disk.DiskMismatchException;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageVersions;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.server.kernel.security.Authenticator;
import io.tandemlog.server.node.DataPlane;
import io.tandemlog.server.node.Node;
import io.tandemlog.server.node.NodeSalvager;
import io.tandemlog.server.node.NodeSettings;
import io.tandemlog.server.node.runtime.OfflineDisk;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.session.SessionSettings;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import io.tandemlog.storage.StoreDamageException;
import io.tandemlog.storage.memory.MemoryStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A host with a disk, on which a production {@link Node} starts, crashes and starts again. */
public final class SimulatedNode {
  static final int PORT = 7400;

  private final Scheduler scheduler;
  private final SimulatedHost host;
  private final SimulatedDisk disk;
  private final ClusterSettings clusterSettings;
  private NodeSettings nodeSettings;
  private long memoryPoolBytes = Budget.UNLIMITED;
  private final Map<String, Long> earlierCounts = new TreeMap<>();
  private final Map<Long, ByteBuffer> continuityFiles = new TreeMap<>();
  private @Nullable SimulatedProcess process;
  private @Nullable Node node;
  private @Nullable MemoryStorage unmountedVolume;
  private ClusterIdentity intendedCluster = ClusterIdentity.NONE;
  private @Nullable CompletableFuture<String> startRefusal;
  private int diskGeneration;
  private boolean isContinuityDirectoryFull;
  private boolean isRetired;
  private boolean isQuarantineAllowed;
  private boolean isSyncFailureExpected;

  SimulatedNode(
      Scheduler scheduler,
      SimulatedHost host,
      ClusterSettings clusterSettings,
      NodeSettings nodeSettings) {
    this.scheduler = scheduler;
    this.host = host;
    this.clusterSettings = clusterSettings;
    this.nodeSettings = nodeSettings;
    disk = new SimulatedDisk(scheduler, clusterSettings);
  }

  /** Starts the node, unless it is running. */
  public void start() {
    if (isRunning() || isRetired) {
      return;
    }
    addNodeCountsTo(earlierCounts);
    scheduler.trace(() -> host + " starts");
    process = host.startProcess(clusterSettings.loopCount());
    process.setWakeDelayNanos(clusterSettings.wakeDelayNanos());
    process.setWorkDelayNanos(clusterSettings.syncDelayNanos());
    process.setFailureHandler(this::handleFailure);
    if (scheduler.isTracing()) {
      Map<String, Long> tracedCounts = new HashMap<>();
      process.setTaskListener(() -> traceCounters(tracedCounts));
    }
    disk.attach(process);
    isContinuityDirectoryFull = false;
    Node startedNode =
        new Node(
            process.getLoops(),
            disk.getStorage(),
            this::mapContinuityFile,
            host::getCpuWaitShare,
            nodeSettings);
    node = startedNode;
    startedNode.start();
    process.listen(PORT, loop -> startedNode.createConnectionHandler(loop.getIndex()));
  }

  /** Ends the process as SIGKILL does. What it wrote without a sync stays in the page cache. */
  public void kill() {
    if (isRunning()) {
      scheduler.trace(() -> host + " is killed");
      getProcess().crash();
      disk.getStorage().crashProcess();
    }
  }

  /** Cuts the power: unsynced writes are lost or torn, and peers are not told. */
  public void powerOff() {
    scheduler.trace(() -> host + " loses power");
    getProcess().powerOff();
    continuityFiles.clear();
    disk.getStorage().crash();
  }

  /** While the directory is full, no continuity file can grow. A restart frees its space. */
  public void setContinuityDirectoryFull(boolean isFull) {
    isContinuityDirectoryFull = isFull;
  }

  /** A copy of the disk and of the continuity files. */
  public record Snapshot(MemoryStorage storage, Map<Long, byte[]> continuityFiles) {}

  public Snapshot takeSnapshot() {
    Map<Long, byte[]> files = new TreeMap<>();
    continuityFiles.forEach(
        (diskId, file) -> files.put(diskId, ByteBufUtil.getBytes(Unpooled.wrappedBuffer(file))));
    return new Snapshot(disk.getStorage().copy(), files);
  }

  /** Kills the process, and reverts the disk together with the memory, as a hypervisor does. */
  public void revertToSnapshot(Snapshot snapshot) {
    kill();
    disk.getStorage().restore(snapshot.storage);
    continuityFiles.clear();
    snapshot.continuityFiles.forEach(
        (diskId, bytes) -> continuityFiles.put(diskId, ByteBuffer.wrap(bytes.clone())));
  }

  /** Begins a graceful stop, as SIGTERM does. */
  public void stop() {
    if (isRunning()) {
      scheduler.trace(() -> host + " stops gracefully");
      SimulatedProcess stoppedProcess = getProcess();
      getNode().stop(() -> stoppedProcess.schedule(0, this::kill));
      stoppedProcess.schedule(ServerSettings.DEFAULT_STOP_TIMEOUT.toNanos(), this::kill);
    }
  }

  /** Makes the next sync fail, which must stop the node. */
  public void failNextSync() {
    isSyncFailureExpected = true;
    disk.getStorage().failNextSync();
  }

  public boolean isSyncFailureExpected() {
    return isSyncFailureExpected;
  }

  /** Declares that the disk was damaged. Otherwise a node that discards its data fails the run. */
  public void allowQuarantine() {
    isQuarantineAllowed = true;
  }

  /** See {@link io.tandemlog.storage.memory.MemoryStore#addDamage}. */
  public void damageStore(byte[] startKey, byte[] endKey, boolean isLatent) {
    disk.getStorage().damageStore(startKey, endKey, isLatent);
  }

  /** Kills the process, empties the disk, and configures the id of {@link #setIntendedCluster}. */
  public void wipe() {
    kill();
    disk.getStorage().wipe();
    diskGeneration++;
    if (intendedCluster.isKnown()) {
      setClusterSetting(intendedCluster);
    }
  }

  /** Sets the cluster that this host rejoins after {@link #wipe}. */
  void setIntendedCluster(ClusterIdentity cluster) {
    intendedCluster = cluster;
  }

  /**
   * Runs {@code tandem disk set-cluster}, or configures {@code cluster-id} if the disk has none.
   */
  public void setCluster(ClusterIdentity cluster) {
    ClusterBinding binding = OfflineDisk.readBinding(disk.getStorage());
    if (binding != null) {
      binding.setCluster(disk.getStorage(), cluster);
    }
    intendedCluster = cluster;
    setClusterSetting(binding == null ? cluster : ClusterIdentity.NONE);
  }

  /** Starts the node, which must exit because of its settings, and returns its error message. */
  public String awaitStartRefusal() {
    CompletableFuture<String> refusal = new CompletableFuture<>();
    startRefusal = refusal;
    start();
    if (!scheduler.runUntil(refusal::isDone, 10 * Scheduler.SECOND)) {
      throw new AssertionError(host + " has accepted its settings");
    }
    return refusal.join();
  }

  /** Kills the process, and leaves an empty directory in place of the disk. */
  public void unmountVolume() {
    kill();
    unmountedVolume = disk.getStorage().copy();
    wipe();
  }

  /** Kills the process, and puts back the disk that {@link #unmountVolume} took away. */
  public void mountVolume() {
    kill();
    disk.getStorage().restore(requireNonNull(unmountedVolume));
    unmountedVolume = null;
  }

  public boolean hasUnmountedVolume() {
    return unmountedVolume != null;
  }

  /** Returns how often the disk was wiped or quarantined. */
  public int getDiskGeneration() {
    return diskGeneration;
  }

  /** Returns the node's id, or 0. A starting node has none in memory yet, but its disk may. */
  public int readNodeId() {
    int nodeId = getNode().getNodeId();
    byte[] identity = nodeId == 0 ? disk.getStorage().readMetadata() : null;
    return identity == null || disk.getStorage().isLogUnusable()
        ? nodeId
        : DiskIdentity.decode(identity).nodeId();
  }

  public boolean isRunning() {
    return process != null && process.isAlive();
  }

  public boolean isServing() {
    return isRunning() && getNode().isServing();
  }

  public SimulatedHost getHost() {
    return host;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public String getAddress() {
    return nodeSettings.advertisedAddress();
  }

  /** Returns the latest process, which may have ended. */
  public SimulatedProcess getProcess() {
    return requireNonNull(process);
  }

  /** Returns the node of the latest process. */
  public Node getNode() {
    return requireNonNull(node);
  }

  /** Returns the status of each replica, or nothing unless the node is serving. */
  public List<ReplicaStatus> getReplicaStatuses() {
    List<ReplicaStatus> statuses = new ArrayList<>();
    for (int i = 0; isServing() && i < clusterSettings.loopCount(); i++) {
      statuses.addAll(getNode().getReplicaStatuses(i));
    }
    return statuses;
  }

  /** Returns the data plane of the loop that owns {@code partitionId}. */
  public DataPlane getDataPlane(int partitionId) {
    return getNode()
        .getDataPlane(MessageTargets.getLoopIndex(partitionId, clusterSettings.loopCount()));
  }

  /** Adds the counters of every process that has run here to {@code totals}. */
  public void addCountsTo(Map<String, Long> totals) {
    earlierCounts.forEach((name, count) -> totals.merge(name, count, Long::sum));
    addNodeCountsTo(totals);
  }

  @Override
  public String toString() {
    return host.getName();
  }

  void retire() {
    isRetired = true;
    kill();
  }

  /** Traces each counter that has changed since {@code tracedCounts}. */
  private void traceCounters(Map<String, Long> tracedCounts) {
    Map<String, Long> counts = new TreeMap<>();
    addNodeCountsTo(counts);
    counts.forEach(
        (name, count) -> {
          if (!count.equals(tracedCounts.put(name, count))) {
            scheduler.trace(() -> host + " counts " + name + " " + count);
          }
        });
  }

  private void addNodeCountsTo(Map<String, Long> totals) {
    for (int i = 0; node != null && i < clusterSettings.loopCount(); i++) {
      node.getCounters(i).addTo(totals);
    }
  }

  /** Does what the production runtime does with an exception, if an injected fault explains it. */
  private boolean handleFailure(RuntimeException failure) {
    if (isSyncFailureExpected && failure instanceof UncheckedIOException) {
      isSyncFailureExpected = false;
      earlierCounts.merge("node.stopped_by_sync_failure", 1L, Long::sum);
      continuityFiles.clear();
      kill();
    } else if (failure instanceof StoreDamageException) {
      earlierCounts.merge("node.store_repaired", 1L, Long::sum);
      kill();
      disk.getStorage().repairStore(new NodeSalvager());
    } else if (isQuarantineAllowed && Node.requiresQuarantine(failure)) {
      earlierCounts.merge("node.quarantined", 1L, Long::sum);
      kill();
      disk.getStorage().quarantine();
      diskGeneration++;
    } else if (failure instanceof DiskMismatchException
        && startRefusal != null
        && startRefusal.complete(String.valueOf(failure.getMessage()))) {
      kill();
      return true;
    } else {
      return false;
    }
    SimulatedProcess failedProcess = getProcess();
    scheduler.schedule(
        scheduler.drawDelay(100 * Scheduler.MILLISECOND),
        () -> {
          // A fault may have started the node meanwhile, and a later one may need it to stay down.
          if (failedProcess.equals(process)) {
            start();
          }
        });
    return true;
  }

  /** Makes the next start run as a build that implements {@code versions}. */
  public void setMessageVersions(MessageVersions versions) {
    replaceSettings(
        getZone(), nodeSettings.sessions(), nodeSettings.control().withMessageVersions(versions));
  }

  /** Sets {@code retry-window} and {@code key-window} for the next start. */
  public void setWindows(Windows windows) {
    nodeSettings = nodeSettings.withData(nodeSettings.data().withWindows(windows));
  }

  public String getZone() {
    return nodeSettings.zone();
  }

  /** Sets the zone of the next start. */
  public void setZone(String zone) {
    replaceSettings(zone, nodeSettings.sessions(), nodeSettings.control());
  }

  /** Sets the session settings of the next start. */
  public void setSessionSettings(SessionSettings sessions) {
    replaceSettings(getZone(), sessions, nodeSettings.control());
  }

  /** Sets the join list of the next start. */
  public void setJoinNodes(List<SimulatedNode> nodes) {
    setJoinAddresses(nodes.stream().map(SimulatedNode::getAddress).toList());
  }

  public List<String> getJoinAddresses() {
    return nodeSettings.joinAddresses();
  }

  public void setJoinAddresses(List<String> addresses) {
    replaceSettings(
        addresses,
        getZone(),
        nodeSettings.authenticator(),
        nodeSettings.sessions(),
        nodeSettings.control());
  }

  /** Sets the {@code cluster-id} of the next start. */
  public void setClusterSetting(ClusterIdentity cluster) {
    nodeSettings = nodeSettings.withCluster(cluster);
  }

  /** Sets the authenticator of the next start. */
  public void setAuthenticator(Authenticator authenticator) {
    replaceSettings(
        nodeSettings.joinAddresses(),
        getZone(),
        authenticator,
        nodeSettings.sessions(),
        nodeSettings.control());
  }

  private void replaceSettings(String zone, SessionSettings sessions, ControlSettings control) {
    replaceSettings(
        nodeSettings.joinAddresses(), zone, nodeSettings.authenticator(), sessions, control);
  }

  private void replaceSettings(
      List<String> joinAddresses,
      String zone,
      Authenticator authenticator,
      SessionSettings sessions,
      ControlSettings control) {
    NodeSettings old = nodeSettings;
    nodeSettings =
        new NodeSettings(
            old.advertisedAddress(),
            joinAddresses,
            old.cluster(),
            zone,
            authenticator,
            sessions,
            old.data(),
            old.replication(),
            control,
            old.scrub(),
            memoryPoolBytes);
  }

  public boolean hasLimitedMemoryPool() {
    return memoryPoolBytes != Budget.UNLIMITED;
  }

  /** Limits the sum of the budgets from the next start on. By default it is unlimited. */
  public void setMemoryPoolBytes(long bytes) {
    memoryPoolBytes = bytes;
    replaceSettings(getZone(), nodeSettings.sessions(), nodeSettings.control());
  }

  /** Kills the node, and starts it with another {@link SessionSettings#hardLimitBytes}. */
  public void restartWithSessionLimit(long hardLimitBytes) {
    replaceSettings(
        getZone(),
        nodeSettings.sessions().withHardLimitBytes(hardLimitBytes),
        nodeSettings.control());
    kill();
    start();
  }

  /** With one thread, a copy can stand for a second mapping of the extended file. */
  private ByteBuffer mapContinuityFile(long diskId, int byteCount) throws IOException {
    ByteBuffer file = continuityFiles.getOrDefault(diskId, ByteBuffer.allocate(0));
    if (file.capacity() < byteCount) {
      if (isContinuityDirectoryFull) {
        throw new IOException("No space left on device");
      }
      continuityFiles.put(diskId, ByteBuffer.wrap(Arrays.copyOf(file.array(), byteCount)));
    }
    return requireNonNull(continuityFiles.get(diskId));
  }
}
