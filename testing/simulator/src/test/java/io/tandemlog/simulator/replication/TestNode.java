package io.tandemlog.simulator.replication;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.ReplicationNode;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.api.ReplicationListener;
import io.tandemlog.server.replication.log.Continuity;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A node that runs only replication, on simulated loops and a simulated disk. */
final class TestNode {
  final int id;
  final MemoryStorage storage;
  final Counters counters = new Counters();
  final Map<Integer, ListMachine> machines = new TreeMap<>();
  SimulatedProcess process;
  ReplicationNode replication;
  boolean isDiskHung;

  /** The records below this position fail their checksum. */
  long damagedPosition;

  int replayedRecordCount;
  long readRecordBytes;
  int exportedPartCount;

  /** Runs whenever replication reads the node's id, in the middle of a loop's task. */
  Runnable nodeIdReadListener = () -> {};

  private ByteBuffer continuityMemory;
  private long startId;
  private final TestCluster cluster;
  private final SimulatedHost host;
  private final List<Loop> loops = new ArrayList<>();

  TestNode(TestCluster cluster, int id, SimulatedHost host) {
    this.cluster = cluster;
    this.id = id;
    this.host = host;
    StorageSettings settings = StorageSettings.forSimulation();
    storage =
        new MemoryStorage(
            settings.withSizes(64 << 10, settings.segmentBytes()), cluster.random.nextLong());
    storage.setSyncRequestListener(
        () -> process.schedule(cluster.scheduler.drawDelay(MILLISECOND), this::writeBatch));
  }

  boolean isRunning() {
    return process != null && process.isAlive();
  }

  boolean isResponsive() {
    return isRunning() && !process.isPaused() && !isDiskHung;
  }

  /** Starts a process, whose loop count may differ from the last one's. */
  void start() {
    int loopCount = 1 + cluster.random.nextInt(3);
    process = host.startProcess(loopCount);
    isDiskHung = false;
    machines.clear();
    loops.clear();
    SharedLog log = interceptLog(storage.getLog());
    replication =
        ReplicationNode.recover(
            log,
            storage.getStore(),
            /* knownSyncedPosition= */ 0,
            loopCount,
            cluster.settings,
            MemoryPool.createUnlimited());
    if (continuityMemory == null) {
      continuityMemory = ByteBuffer.allocate(Continuity.getByteCount(cluster.groupCount));
    }
    Continuity continuity =
        new Continuity(
            continuityMemory,
            new Continuity.DiskState(startId, log.getSyncedPosition(), startId == 0),
            startId + (1L << 32));
    startId += 1L << 32;
    continuity.onStartStored(log.getSyncedPosition());
    replication.setContinuity(continuity);
    for (NodeLoop eventLoop : process.getLoops()) {
      loops.add(new Loop(eventLoop, log));
    }
    cluster.nodes.forEach(other -> cluster.network.resetSession(this, other));
  }

  /** Kills the process, so that its peers notice at once. */
  void kill() {
    process.crash();
    storage.crashProcess();
    for (TestNode other : cluster.nodes) {
      if (!cluster.network.isCut(this, other)) {
        cluster.scheduler.schedule(
            cluster.scheduler.drawDelay(MILLISECOND),
            () -> {
              other.setPeerAlive(id, false);
              cluster.network.resetSession(this, other);
            });
      }
    }
  }

  void powerOff() {
    process.powerOff();
    continuityMemory = null;
    storage.crash();
  }

  /** Replaces the store's contents by those of {@code source}, and keeps the log. */
  void restoreStore(KeyValueReader source) {
    byte[] startKey = {};
    byte[] endKey = {-1};
    storage
        .getStore()
        .write(
            batch -> {
              batch.deleteRange(startKey, endKey);
              source.scan(
                  startKey,
                  endKey,
                  (key, value) -> {
                    batch.put(key, value);
                    return true;
                  });
            });
    storage.getStore().flush();
  }

  void releaseLog() {
    storage.getLog().releaseBefore(getLowestUsedPosition());
  }

  long getLowestUsedPosition() {
    boolean hasExport = replication.getLowestExportGeneration() != Long.MAX_VALUE;
    return hasExport
        ? storage.getLog().getStartPosition()
        : Math.min(
            Math.min(replication.getRecoveryPosition(), replication.getLowestNeededPosition()),
            replication.getLowestReadPosition());
  }

  Loop getLoop(int groupId) {
    return loops.get(MessageTargets.getLoopIndex(groupId, loops.size()));
  }

  ReplicaStatus getStatus(int groupId) {
    return isRunning() ? getLoop(groupId).host.getStatus(groupId) : null;
  }

  void runOnHost(int groupId, Consumer<ReplicationHost> action) {
    if (isRunning()) {
      Loop loop = getLoop(groupId);
      loop.eventLoop.execute(() -> action.accept(loop.host));
    }
  }

  void notifyMessengers(Consumer<Messenger.Listener> event) {
    for (Loop loop : loops) {
      loop.eventLoop.execute(() -> loop.endpoint.listeners.forEach(event));
    }
  }

  void setPeerAlive(int nodeId, boolean isAlive) {
    for (Loop loop : loops) {
      if (loop.reportedAlive.get(nodeId) != isAlive) {
        loop.reportedAlive.set(nodeId, isAlive);
        loop.eventLoop.execute(
            () -> {
              loop.alive.set(nodeId, isAlive);
              loop.listeners.forEach(listener -> listener.onPeerLivenessChanged(nodeId));
            });
      }
    }
  }

  private void writeBatch() {
    if (isDiskHung) {
      process.schedule(10 * MILLISECOND, this::writeBatch);
    } else if (storage.writeBatch()) {
      process.schedule(cluster.scheduler.drawDelay(cluster.syncDelayNanos), storage::syncBatches);
    }
  }

  private SharedLog interceptLog(SharedLog log) {
    replayedRecordCount = 0;
    return (SharedLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SharedLog.class},
            (_, method, arguments) -> {
              if (method.getName().equals("readRecord") && (long) arguments[0] < damagedPosition) {
                throw new CorruptionException("injected damage at position " + arguments[0]);
              }
              if (method.getName().equals("readRecord")) {
                readRecordBytes += (int) arguments[1];
              }
              if (method.getName().equals("recover")) {
                SharedLog.RecordVisitor visitor = (SharedLog.RecordVisitor) arguments[2];
                arguments[2] =
                    new SharedLog.RecordVisitor() {
                      @Override
                      public void visitRecord(long position, ByteBuf record) {
                        replayedRecordCount++;
                        visitor.visitRecord(position, record);
                      }

                      @Override
                      public void visitDamage(long start, long end) {
                        visitor.visitDamage(start, end);
                      }
                    };
              }
              try {
                return method.invoke(log, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  /** One loop, with a view of the cluster that supplies only liveness. */
  final class Loop implements ClusterView {
    final NodeLoop eventLoop;
    final TestNetwork.Endpoint endpoint = cluster.network.new Endpoint(TestNode.this);
    final ReplicationHost host;
    private final BitSet alive = new BitSet();
    private final BitSet reportedAlive = new BitSet();
    private final List<Listener> listeners = new ArrayList<>();

    Loop(NodeLoop eventLoop, SharedLog log) {
      this.eventLoop = eventLoop;
      alive.set(id);
      reportedAlive.set(id);
      LoopContext context =
          new LoopContext(
              eventLoop,
              endpoint,
              this,
              log,
              storage.getStore(),
              counters,
              MemoryPool.createUnlimited(),
              cluster.settings.getTransferBytes());
      ListMachineFactory factory = new ListMachineFactory(cluster, TestNode.this, context);
      host =
          replication.startHost(
              context,
              _ -> factory,
              new ReplicationListener() {
                @Override
                public void onLeaderStart(int groupId, long term) {
                  assertThat(cluster.getHistory(groupId).leadersByTerm.put(term, id))
                      .as("earlier leader of term %d", term)
                      .isNull();
                }
              });
    }

    @Override
    public int getLocalNodeId() {
      nodeIdReadListener.run();
      return id;
    }

    @Override
    public boolean isPeerAlive(int nodeId) {
      return alive.get(nodeId);
    }

    @Override
    public void addListener(Listener listener) {
      listeners.add(listener);
    }

    @Override
    public boolean isPeerDiskNearlyFull(int nodeId) {
      return false;
    }

    @Override
    public ClusterIdentity getCluster() {
      return new ClusterIdentity(1, 0);
    }

    @Override
    public PartitionMap getPartitions() {
      return PartitionMap.createUniform(cluster.groupCount);
    }

    @Override
    public long getClusterMicros() {
      return eventLoop.getWallMicros();
    }

    @Override
    public int getLeader(int partitionId) {
      return NO_NODE;
    }

    @Override
    public boolean isAcceptingWrites() {
      return true;
    }

    @Override
    public List<String> getGatewayAddresses() {
      return List.of();
    }

    @Override
    public void reportMisrouted(int nodeId, int partitionId) {}
  }
}
