package io.tandemlog.server.control.routing;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.NodeAddresses;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.kernel.ArchiveId;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.WindowPolicy;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.server.kernel.quota.QuotaTable;
import io.tandemlog.server.kernel.security.TokenVersions;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One loop's copy of what the control plane knows. Every method is called on that loop. */
public final class LoopView implements ClusterView {
  private static final long ELECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(120);
  private static final long OUTAGE_NANOS = TimeUnit.MILLISECONDS.toNanos(800);
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NodeLoop loop;
  private final ClusterIdentity cluster;
  private final int localNodeId;
  private final MovePacer movePacer;
  private final IntConsumer misrouteHandler;
  private final List<Listener> listeners = new ArrayList<>();
  private final Int2IntOpenHashMap leaders = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap recoveryNumbers = new Int2IntOpenHashMap();
  private final BitSet alivePeers = new BitSet();
  private final BitSet suspectPeers = new BitSet();

  /** When each group that has no route lost it. The default is the start of this view. */
  private final Int2LongOpenHashMap lostRoutes = new Int2LongOpenHashMap();

  private final BitSet retiredIds = new BitSet();

  private final BitSet misrouteSenders = new BitSet();
  private final Int2ObjectOpenHashMap<NodeCondition> conditions = new Int2ObjectOpenHashMap<>();
  private final Int2IntOpenHashMap leaderCounts = new Int2IntOpenHashMap();
  private final ClusterTime time;
  private final TokenVersions tokenVersions;
  private final WindowPolicy undecidedWindows;
  private final ActiveMetadata versions;

  /** The active one of {@link #versions}. */
  private ClusterMetadata metadata;

  private NodeAddresses nodeAddresses = NodeAddresses.NONE;
  private Map<Integer, String> gatewayAddressesByNode = Map.of();
  private int assignmentCount;
  private long clusterMicros;
  private long recoveryEndNanos;
  private long electionEndNanos;
  private boolean isAcceptingWrites;
  private boolean isClockConfirmed;
  private BitSet avoidedIds = new BitSet();
  private long handoverStepNanos;
  private long timeoutExtensionNanos;
  private QuotaTable quotas = QuotaTable.EMPTY;

  /** {@code misrouteHandler} is called on this loop, at most once per node and iteration. */
  public LoopView(
      NodeLoop loop,
      ClusterIdentity cluster,
      int localNodeId,
      ClusterMetadata metadata,
      ClusterTime time,
      TokenVersions tokenVersions,
      Windows windowSettings,
      MovePacer movePacer,
      IntConsumer misrouteHandler) {
    this.movePacer = movePacer;
    this.loop = loop;
    this.cluster = cluster;
    this.localNodeId = localNodeId;
    this.metadata = metadata;
    versions = new ActiveMetadata(metadata);
    this.time = time;
    this.tokenVersions = tokenVersions;
    undecidedWindows = WindowPolicy.createUndecided(windowSettings);
    this.misrouteHandler = misrouteHandler;

    leaders.defaultReturnValue(NO_NODE);
    lostRoutes.defaultReturnValue(loop.getNanos());
    alivePeers.set(localNodeId);
    recoveryEndNanos = loop.getNanos();
    setMetadata(metadata);
  }

  @Override
  public int getLocalNodeId() {
    return localNodeId;
  }

  @Override
  public ClusterIdentity getCluster() {
    return cluster;
  }

  @Override
  public ArchiveId getArchiveId() {
    return metadata.archiveId();
  }

  @Override
  public List<Integer> listPresentNodeIds() {
    return metadata.nodes().keySet().stream().filter(id -> !metadata.isLost(id)).toList();
  }

  @Override
  public int getNodeCount() {
    return metadata.nodes().size();
  }

  @Override
  public RetentionPolicy getRetentionPolicy() {
    return metadata.retention();
  }

  @Override
  public QuotaTable getQuotas() {
    return quotas;
  }

  public void setQuotas(QuotaTable quotas) {
    this.quotas = quotas;
  }

  @Override
  public int getFormatLevel() {
    return metadata.formatLevel();
  }

  @Override
  public WindowPolicy getWindowPolicy() {
    return metadata.windows().isDecided() ? metadata.windows() : undecidedWindows;
  }

  @Override
  public PartitionMap getPartitions() {
    return metadata.partitions();
  }

  @Override
  public long getClusterMicros() {
    // A reading that raced with a change to half speed can exceed the next one.
    clusterMicros = Math.max(clusterMicros, time.getMicros(loop.getNanos()));
    return clusterMicros;
  }

  @Override
  public void raiseClusterTime(long micros) {
    time.raiseTo(micros);
  }

  @Override
  public boolean isClusterTimeConfirmed() {
    return isClockConfirmed;
  }

  @Override
  public int getLeader(int partitionId) {
    return leaders.get(partitionId);
  }

  @Override
  public int[] getReplicaNodes(int partitionId) {
    return streamHosts(partitionId).filter(id -> !isRetired(id)).toArray();
  }

  @Override
  public int getRecoveryNumber(int partitionId) {
    return metadata.containsGroup(partitionId)
        ? recoveryNumbers.get(partitionId)
        : getPartitions()
            .listOwnerIds(partitionId)
            .intStream()
            .map(recoveryNumbers)
            .max()
            .orElse(0);
  }

  @Override
  public boolean hasOtherHosts(int groupId) {
    return streamHosts(groupId).anyMatch(id -> id != getLocalNodeId());
  }

  @Override
  public int getRequiredVoterCount(int partitionId) {
    return metadata.getPlacement(partitionId).getRequiredVoterCount();
  }

  @Override
  public boolean isRetired(int nodeId) {
    return retiredIds.get(nodeId);
  }

  @Override
  public boolean isAcceptingWrites() {
    return isAcceptingWrites;
  }

  @Override
  public boolean isTokenVersionOutdated(long tokenVersion) {
    return tokenVersions.isOutdated(tokenVersion);
  }

  @Override
  public List<String> getGatewayAddresses() {
    List<String> addresses = new ArrayList<>(nodeAddresses.gateways());
    Collections.shuffle(addresses, loop.getRandom());
    return addresses;
  }

  @Override
  public @Nullable String findGatewayAddress(int nodeId) {
    return gatewayAddressesByNode.get(nodeId);
  }

  @Override
  public NodeAddresses getNodeAddresses() {
    return nodeAddresses;
  }

  @Override
  public List<String> assignGateway() {
    List<String> addresses = new ArrayList<>(nodeAddresses.gateways());
    Collections.rotate(addresses, assignmentCount++ + loop.getIndex());
    return addresses;
  }

  @Override
  public boolean isPeerAlive(int nodeId) {
    return alivePeers.get(nodeId);
  }

  @Override
  public boolean isElectionInProgress() {
    return !lostRoutes.isEmpty() && loop.getNanos() - electionEndNanos < 0;
  }

  @Override
  public boolean hasOutage(int partitionId) {
    return getLeader(partitionId) == NO_NODE
        && loop.getNanos() - lostRoutes.get(partitionId) >= OUTAGE_NANOS;
  }

  @Override
  public boolean isPeerSuspect(int nodeId) {
    return suspectPeers.get(nodeId);
  }

  @Override
  public long getTimeoutExtensionNanos() {
    return timeoutExtensionNanos;
  }

  public void setTimeoutExtensionNanos(long nanos) {
    timeoutExtensionNanos = nanos;
  }

  @Override
  public boolean isPeerDiskNearlyFull(int nodeId) {
    NodeCondition condition = getCondition(nodeId);
    return condition.isWorking() && condition.isDiskNearlyFull();
  }

  @Override
  public boolean isNodeAvoided(int nodeId) {
    return avoidedIds.get(nodeId);
  }

  @Override
  public void reportMisrouted(int nodeId, int partitionId) {
    if (misrouteSenders.isEmpty()) {
      loop.deferWork(
          () -> {
            misrouteSenders.stream().forEach(misrouteHandler);
            misrouteSenders.clear();
          });
    }
    misrouteSenders.set(nodeId);
  }

  @Override
  public boolean admitLeader(int groupId, long term) {
    versions.recordLeader(groupId, RecoveryNumbers.getNumber(term));
    updateMetadata();
    return metadata.containsGroup(groupId);
  }

  @Override
  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public NodeLoop getLoop() {
    return loop;
  }

  /** Returns the metadata of {@link #getPartitions}; see {@link ActiveMetadata}. */
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  public ClusterMetadata getCommittedMetadata() {
    return versions.getCommitted();
  }

  /** Returns whether a peer is suspect or has just failed, so that optional work should wait. */
  public boolean isRecoveringFromFault() {
    return !suspectPeers.isEmpty() || loop.getNanos() - recoveryEndNanos < 0;
  }

  /** Returns the condition of this node or of a replica peer. Any other node counts as down. */
  public NodeCondition getCondition(int nodeId) {
    return conditions.getOrDefault(nodeId, NodeCondition.DOWN);
  }

  /** Returns the number of partitions whose routes lead to the node. */
  public int getLeaderCount(int nodeId) {
    return leaderCounts.get(nodeId);
  }

  @Override
  public long getHandoverStepNanos() {
    return handoverStepNanos;
  }

  @Override
  public boolean tryStartClientMove(int followCount) {
    return movePacer.tryStartMove(followCount, handoverStepNanos, loop.getNanos());
  }

  /** Announces that leaderships, clients or catch-up reads are about to arrive. */
  public void expectLoad() {
    loop.getCycle().expectLoad(loop.getNanos());
  }

  public void setHandoverStepNanos(long nanos) {
    handoverStepNanos = nanos;
  }

  /** The caller must not change {@code nodeIds} afterwards. */
  public void setAvoidedIds(BitSet nodeIds) {
    avoidedIds = nodeIds;
  }

  public void setMetadata(ClusterMetadata newMetadata) {
    versions.setCommitted(newMetadata);
    updateMetadata();
    for (int nodeId = 1; nodeId < metadata.nextNodeId(); nodeId++) {
      retiredIds.set(nodeId, metadata.isRetired(nodeId));
    }
  }

  /** Applies triples of group id, leader and epoch. Each triple with a leader is a route reset. */
  public void setRoutes(int[] routes) {
    for (int i = 0; i < routes.length; i += 3) {
      if (routes[i + 1] == NO_NODE) {
        lostRoutes.put(routes[i], loop.getNanos());
        electionEndNanos = loop.getNanos() + ELECTION_NANOS;
      } else {
        lostRoutes.remove(routes[i]);
      }
      int previousLeaderId = leaders.put(routes[i], routes[i + 1]);
      if (routes[i] != MessageTargets.CONTROLLER_GROUP) {
        leaderCounts.addTo(previousLeaderId, -1);
        leaderCounts.addTo(routes[i + 1], 1);
      }
      recoveryNumbers.put(routes[i], routes[i + 2]);
      versions.recordLeader(routes[i], routes[i + 2]);
    }
    updateMetadata();
    for (int i = 0; i < routes.length; i += 3) {
      if (routes[i + 1] != NO_NODE && getPartitions().containsId(routes[i])) {
        int partitionId = routes[i];
        notifyListeners(listener -> listener.onRouteReset(partitionId));
      }
    }
  }

  public void setPeerState(int nodeId, NodeCondition condition) {
    boolean isAlive = condition.isWorking();
    conditions.put(nodeId, condition);
    // A peer that returns first has to catch up.
    if (condition.isStopping() || alivePeers.get(nodeId) != isAlive) {
      expectLoad();
    }
    if (alivePeers.get(nodeId) != isAlive) {
      alivePeers.set(nodeId, isAlive);
      if (!isAlive) {
        recoveryEndNanos = loop.getNanos() + RECOVERY_NANOS;
      }
      notifyListeners(listener -> listener.onPeerLivenessChanged(nodeId));
    }
  }

  public void setSuspect(int nodeId, boolean isSuspect) {
    suspectPeers.set(nodeId, isSuspect);
    if (!isSuspect) {
      notifyListeners(Listener::onSuspicionEnded);
    }
  }

  public void setAcceptingWrites(boolean isAccepting) {
    boolean isNewlyRefusing = isAcceptingWrites && !isAccepting;
    isAcceptingWrites = isAccepting;
    if (isNewlyRefusing) {
      notifyListeners(Listener::onWritesRefused);
    }
  }

  public void setNodeAddresses(AddressSampler.Sample sample) {
    nodeAddresses = sample.addresses();
    gatewayAddressesByNode = sample.gatewaysByNode();
  }

  public void confirmClusterTime() {
    isClockConfirmed = true;
    tokenVersions.setConfirmedTime(time::readMicros);
  }

  /** A split's parent or children can have replicas here while they are not in the map. */
  private IntStream streamHosts(int groupId) {
    return metadata.containsGroup(groupId)
        ? metadata.getPlacement(groupId).streamHosts()
        : getPartitions().listOwnerIds(groupId).intStream().flatMap(this::streamHosts);
  }

  private void updateMetadata() {
    PartitionMap previous = getPartitions();
    IntList retiredIds = versions.update();
    metadata = versions.getActive();
    if (retiredIds.isEmpty()) {
      return;
    }
    lostRoutes.keySet().removeAll(retiredIds);
    for (int partitionId : getPartitions().getIds()) {
      // A child that has not elected its first leader yet has no outage.
      if (!previous.containsId(partitionId) && getLeader(partitionId) == NO_NODE) {
        lostRoutes.putIfAbsent(partitionId, loop.getNanos());
      }
    }
    notifyListeners(listener -> listener.onPartitionsRetired(retiredIds));
    for (int partitionId : getPartitions().getIds()) {
      if (!previous.containsId(partitionId) && getLeader(partitionId) != NO_NODE) {
        notifyListeners(listener -> listener.onRouteReset(partitionId));
      }
    }
  }

  private void notifyListeners(Consumer<Listener> event) {
    // A listener may add another.
    for (int i = 0; i < listeners.size(); i++) {
      event.accept(listeners.get(i));
    }
  }
}
