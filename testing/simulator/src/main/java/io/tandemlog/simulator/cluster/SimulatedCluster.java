package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.Compression;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageVersions;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.node.NodeSettings;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import io.tandemlog.storage.memory.MemoryStore;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A whole cluster and its clients in one thread. Time passes only in the methods that wait. */
public final class SimulatedCluster {
  /** How long the methods that wait do so before they throw. */
  public static final long TIMEOUT_NANOS = 90 * SECOND;

  private static final int MAX_JOIN_ADDRESSES = 3;
  private static final long POLL_INTERVAL_NANOS = 20 * MILLISECOND;

  private final Scheduler scheduler;
  private final ClusterSettings settings;
  private final String secret;
  private final SimulatedNetwork network;
  private final String hostPrefix;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedNode> retiredNodes = new ArrayList<>();
  private final Set<Integer> changedHistoryGroupIds = new HashSet<>();
  private final Set<String> interruptedStreams = new TreeSet<>();
  private final Map<Integer, Integer> servedEpochs = new TreeMap<>();
  private PartitionMap partitions;
  private long partitionsVersion;
  private ClusterIdentity identity = ClusterIdentity.NONE;
  private int clientCount;
  private boolean hasArchive;
  private boolean areStoresOnDisks;

  /** Creates the hosts, without starting anything. */
  public SimulatedCluster(Scheduler scheduler, ClusterSettings settings) {
    this(scheduler, settings, "");
  }

  /** Creates the hosts of a cluster that requires {@code secret}, unless that is empty. */
  public SimulatedCluster(Scheduler scheduler, ClusterSettings settings, String secret) {
    this(scheduler, settings, secret, new SimulatedNetwork(scheduler, settings.network()), "");
    for (int i = 0; i < settings.nodeCount(); i++) {
      addNode();
    }
  }

  private SimulatedCluster(
      Scheduler scheduler,
      ClusterSettings settings,
      String secret,
      SimulatedNetwork network,
      String hostPrefix) {
    this.secret = secret;
    this.scheduler = scheduler;
    this.settings = settings;
    partitions = PartitionMap.createUniform(settings.partitionCount());
    this.network = network;
    this.hostPrefix = hostPrefix;
  }

  /** Returns a cluster that is started, initialized and fully replicated. */
  public static SimulatedCluster start(long seed, ClusterSettings settings) {
    SimulatedCluster cluster = new SimulatedCluster(new Scheduler(seed), settings);
    cluster.initialize();
    cluster.waitUntilReplicated();
    return cluster;
  }

  /**
   * Replaces the equal ranges of a new cluster by as many others. Call it before {@link
   * #initialize}.
   */
  public void setPartitions(PartitionMap newPartitions) {
    partitions = newPartitions;
  }

  /**
   * Lets the nodes support no level above {@code formatLevel} from their next start. Before {@link
   * #initialize}, that is the new cluster's level.
   */
  public void setMaxFormatLevel(int formatLevel) {
    int maxVersion = MessageVersions.FIRST_VERSION + formatLevel - 1;
    nodes.forEach(
        node ->
            node.setMessageVersions(new MessageVersions(MessageVersions.BUILD.min(), maxVersion)));
  }

  /** Gives every node the network's archive. Call it before they start. */
  public void enableArchive() {
    hasArchive = true;
    nodes.forEach(node -> node.getHost().setArchive(network.getArchive()));
  }

  public boolean hasArchive() {
    return hasArchive;
  }

  /** Starts every node, and forms the cluster. */
  public void initialize() {
    nodes.forEach(SimulatedNode::start);
    SimulatedClient administrator =
        addClient(builder -> builder.servers(getNode(0).getAddress()).pinGateway(true));
    String arguments =
        "{\"partitions\":%d,\"replicas\":%d,\"expected_nodes\":%d%s}"
            .formatted(
                settings.partitionCount(),
                settings.replicaCount(),
                nodes.size(),
                formatRangesArgument());
    String result = waitFor(administrator.client().admin("init", arguments));
    identity = ClusterIdentity.parse(JsonObject.parse(result).getString("cluster_id"));
    nodes.forEach(node -> node.setIntendedCluster(identity));
    administrator.client().close();
  }

  /** Makes the store of each present and future node take space on its disk. Precedes the start. */
  public void putStoresOnDisks() {
    areStoresOnDisks = true;
    nodes.forEach(node -> node.getDisk().getStorage().putStoreOnDisk());
  }

  /** Adds a host with an empty disk. Once started, its node joins the cluster. */
  public SimulatedNode addNode() {
    int index = nodes.size() + retiredNodes.size();
    NodeSettings nodeSettings =
        settings
            .createNodeSettings(index, getAddress(index), getJoinAddresses(), secret)
            .withCluster(identity);
    nodes.add(
        new SimulatedNode(
            scheduler, network.addHost(hostPrefix + "host" + index), settings, nodeSettings));
    nodes.getLast().setIntendedCluster(identity);
    if (areStoresOnDisks) {
      nodes.getLast().getDisk().getStorage().putStoreOnDisk();
    }
    nodes.getLast().getHost().setArchive(hasArchive ? network.getArchive() : null);
    return nodes.getLast();
  }

  /** Adds a stopped node to a cluster of one, whose node restarts with both in its join list. */
  public SimulatedNode addSecondNode() {
    SimulatedNode first = getNode(0);
    SimulatedNode second = addNode();
    first.kill();
    first.setJoinNodes(nodes);
    first.start();
    waitUntilReplicated();
    return second;
  }

  /** Returns an {@link #createUnpreparedCopy} whose disks have a new identity. */
  public SimulatedCluster createCopy(String newPrefix) {
    SimulatedCluster copy = createUnpreparedCopy(newPrefix);
    copy.setIdentity(createCopyIdentity());
    return copy;
  }

  /** Returns an identity as {@code tandem disk set-cluster --cluster-id new} creates it. */
  public ClusterIdentity createCopyIdentity() {
    return new ClusterIdentity(
        identity.clusterId(), scheduler.getRandom().nextLong(1, Long.MAX_VALUE));
  }

  /** Runs {@link SimulatedNode#setCluster} on every node. They must be stopped. */
  public void setIdentity(ClusterIdentity newIdentity) {
    identity = newIdentity;
    nodes.forEach(node -> node.setCluster(newIdentity));
  }

  /** Returns {@link ClusterIdentity#NONE} before {@link #initialize} or {@link #setIdentity}. */
  public ClusterIdentity getIdentity() {
    return identity;
  }

  /**
   * Returns stopped nodes with copies of the disks, on new hosts of the same network whose names
   * start with {@code newPrefix}. Their join lists name only the new hosts.
   */
  public SimulatedCluster createUnpreparedCopy(String newPrefix) {
    SimulatedCluster copy = new SimulatedCluster(scheduler, settings, secret, network, newPrefix);
    copy.partitions = getPartitions();
    copy.hasArchive = hasArchive;
    for (SimulatedNode node : nodes) {
      // A node's index decides its zone, so the copy skips the indexes of retired nodes.
      while (!getAddress(copy.nodes.size() + copy.retiredNodes.size()).equals(node.getAddress())) {
        copy.retireNode(copy.addNode());
      }
      copy.addNode().getDisk().getStorage().restore(node.getDisk().getStorage());
    }
    return copy;
  }

  /**
   * Starts an empty cluster on new hosts of the same network, whose names start with {@code
   * newPrefix}.
   */
  public SimulatedCluster startOtherCluster(String newPrefix, ClusterSettings otherSettings) {
    SimulatedCluster other =
        new SimulatedCluster(scheduler, otherSettings, secret, network, newPrefix);
    other.hasArchive = hasArchive;
    IntStream.range(0, otherSettings.nodeCount()).forEach(_ -> other.addNode());
    other.initialize();
    other.waitUntilReplicated();
    return other;
  }

  /** Ends {@code node} for good, and drops it from {@link #getNodes}. */
  public void retireNode(SimulatedNode node) {
    node.retire();
    if (nodes.remove(node)) {
      retiredNodes.add(node);
    }
  }

  public SimulatedClient addClient() {
    return addClient(_ -> {});
  }

  /**
   * Starts a client on a new host. By default it knows the address of every node, and does not
   * compress, so that a record has the size that a test gives it.
   */
  public SimulatedClient addClient(Consumer<ClientBuilder> configurer) {
    SimulatedProcess process =
        network.addHost(hostPrefix + "client" + clientCount++).startProcess(1);
    ClientBuilder builder =
        TandemClient.builder()
            .token(secret)
            .compression(Compression.NONE)
            .eventLoop(process.getLoop(0))
            .handlerExecutor(process.getLoop(0)::execute);
    if (!nodes.isEmpty()) {
      builder.servers(nodes.stream().map(SimulatedNode::getAddress).toList());
    }
    configurer.accept(builder);
    return new SimulatedClient(process, builder.build());
  }

  /** Runs until {@code future} completes, and returns its result or throws its error. */
  public <T> T waitFor(CompletableFuture<T> future) {
    if (!scheduler.runUntil(future::isDone, TIMEOUT_NANOS)) {
      throw createTimeoutError("a future");
    }
    if (future.isCompletedExceptionally()) {
      throw TandemException.unwrap(future.exceptionNow());
    }
    return future.resultNow();
  }

  /** Runs until {@code condition}, which is polled, holds. */
  public void waitUntil(String description, BooleanSupplier condition) {
    waitUntilNoProblem(() -> condition.getAsBoolean() ? null : description);
  }

  /** Runs until {@code problemFinder}, which is polled, returns null. */
  public void waitUntilNoProblem(Supplier<@Nullable String> problemFinder) {
    String problem = pollUntilNoProblem(problemFinder);
    if (problem != null) {
      throw createTimeoutError(problem);
    }
  }

  /** Like {@link #waitUntilNoProblem}, but returns the problem that remains at the timeout. */
  public @Nullable String pollUntilNoProblem(Supplier<@Nullable String> problemFinder) {
    long deadlineNanos = scheduler.getNanos() + TIMEOUT_NANOS;
    String problem = problemFinder.get();
    while (problem != null && scheduler.getNanos() < deadlineNanos) {
      scheduler.runFor(POLL_INTERVAL_NANOS);
      problem = problemFinder.get();
    }
    return problem;
  }

  /** Runs until every group has a leader and a full set of caught-up voters. */
  public void waitUntilReplicated() {
    waitUntilNoProblem(() -> new ReplicaStatuses(this).findReplicationProblem());
  }

  /** Runs until every transaction has finished, and checks that replicas have equal states. */
  public void waitUntilQuiescent() {
    IntSet quiescentIds = new IntOpenHashSet();
    // A split can replace a partition meanwhile.
    while (!quiescentIds.containsAll(getPartitions().getIds())) {
      for (int partitionId : getPartitions().getIds()) {
        if (quiescentIds.add(partitionId)) {
          waitUntilNoProblem(
              () ->
                  getPartitions().containsId(partitionId)
                      ? new ReplicaStatuses(this).findQuiescenceProblem(partitionId)
                      : null);
        }
      }
    }
  }

  /** Returns the node with the active leader of {@code groupId} in the highest term, or null. */
  public @Nullable SimulatedNode findLeader(int groupId) {
    return new ReplicaStatuses(this).findLeader(groupId);
  }

  /** Silently cuts {@code side} off from the other nodes. Clients still reach both sides. */
  public void partition(Collection<SimulatedNode> side) {
    List<SimulatedHost> otherHosts =
        nodes.stream().filter(node -> !side.contains(node)).map(SimulatedNode::getHost).toList();
    network.partition(side.stream().map(SimulatedNode::getHost).toList(), otherHosts);
  }

  /** Has the controller replace the hash rule, as if the cluster had been created with another. */
  public void replaceHashRule(HashRule expected, HashRule replacement) {
    waitUntil(
        "the controller",
        () -> {
          SimulatedNode leader = findLeader(MessageTargets.CONTROLLER_GROUP);
          PolicyStore store = leader == null ? null : leader.getNode().getPolicyStore();
          if (leader == null || store == null || store.getLeaderPolicy() == null) {
            return false;
          }
          leader
              .getProcess()
              .getLoop(0)
              .execute(() -> store.replaceHashRule(expected, replacement));
          return true;
        });
  }

  /** Declares that an operator starts a new history of the group. */
  public void allowHistoryChange(int groupId) {
    changedHistoryGroupIds.add(groupId);
  }

  /**
   * Returns whether a read or follow of {@code stream} may end with {@code HISTORY_CHANGED}. In an
   * intact partition, that also needs a mixed outcome of an inherited transaction on that stream,
   * which {@link #findUnexplainedHistoryChange} checks later.
   */
  public boolean isHistoryChangeAllowed(String stream) {
    interruptedStreams.add(stream);
    return hasNewHistory(stream)
        || (!changedHistoryGroupIds.isEmpty()
            && getCounts().containsKey("commit.stream_epoch_raised"));
  }

  /**
   * Describes a stream of an intact partition that got {@code HISTORY_CHANGED}, and for which no
   * checkpoint has stored a raised epoch yet. Returns null if there is none.
   */
  public @Nullable String findUnexplainedHistoryChange() {
    return interruptedStreams.stream()
        .filter(stream -> !hasNewHistory(stream))
        .filter(stream -> nodes.stream().noneMatch(node -> hasStoredEpoch(node, stream)))
        .map(stream -> "a raised epoch that explains HISTORY_CHANGED on " + stream)
        .findFirst()
        .orElse(null);
  }

  private boolean hasStoredEpoch(SimulatedNode node, String stream) {
    MemoryStore store = node.getDisk().getStorage().getStore();
    StreamName name = new StreamName(stream.getBytes(UTF_8));
    byte[] value =
        store.isDamaged()
            ? null
            : store.get(PartitionKeys.getStreamKey(getPartitionId(stream), name));
    return value != null && StreamValueCodec.decode(value).getHistoryVersion() > 0;
  }

  /** Returns whether an operator has started a new history of the partition of {@code stream}. */
  public boolean hasNewHistory(String stream) {
    return hasNewHistory(getPartitionId(stream));
  }

  private boolean hasNewHistory(int partitionId) {
    return changedHistoryGroupIds.stream().anyMatch(id -> areOverlapping(id, partitionId));
  }

  private boolean areOverlapping(int groupId, int partitionId) {
    return getPartitions().getSplits().listOverlappingIds(partitionId).contains(groupId);
  }

  /** Returns the first map, or after a split the newest that any node has had at a call. */
  public PartitionMap getPartitions() {
    for (SimulatedNode node : nodes) {
      if (node.isRunning()
          && node.getNode().getClusterView(0) instanceof LoopView view
          && view.getCommittedMetadata().version() > partitionsVersion) {
        partitionsVersion = view.getCommittedMetadata().version();
        PartitionMap latest = view.getCommittedMetadata().partitions();
        // A recovery can lose every node that knew of a split.
        if (!latest.getSplits().listSplits().isEmpty()
            || !partitions.getSplits().listSplits().isEmpty()) {
          partitions = latest;
        }
      }
    }
    return partitions;
  }

  public int getPartitionId(String stream) {
    return getPartitions().getPartitionId(stream.getBytes(UTF_8));
  }

  public int pickPartitionId(RandomGenerator random) {
    IntList ids = getPartitions().getIds();
    return ids.getInt(random.nextInt(ids.size()));
  }

  /**
   * Returns the highest history epoch in which a call has found an active leader of the partition,
   * or 0 unless an operator has started a new history.
   */
  public int getServedEpoch(int partitionId) {
    if (hasNewHistory(partitionId)) {
      nodes.stream()
          .flatMap(node -> node.getReplicaStatuses().stream())
          .filter(
              status -> areOverlapping(status.groupId(), partitionId) && status.isActiveLeader())
          .forEach(
              status ->
                  servedEpochs.merge(
                      partitionId, RecoveryNumbers.getNumber(status.term()), Math::max));
    }
    return servedEpochs.getOrDefault(partitionId, 0);
  }

  /**
   * Returns whether an operator has recovered the partition since {@link #getServedEpoch} returned
   * {@code initialEpoch}. A leader may serve and step down between two calls of that method, so the
   * epoch of each log's last entry counts while the partition has no active leader.
   */
  public boolean isRecoveredSince(int partitionId, int initialEpoch) {
    return getServedEpoch(partitionId) > initialEpoch
        || (hasNewHistory(partitionId)
            && findLeader(partitionId) == null
            && nodes.stream()
                .flatMap(node -> node.getReplicaStatuses().stream())
                .filter(status -> areOverlapping(status.groupId(), partitionId))
                .anyMatch(status -> RecoveryNumbers.getNumber(status.lastTerm()) > initialEpoch));
  }

  /** Returns the sum of every node's counters, over all its restarts. */
  public Map<String, Long> getCounts() {
    Map<String, Long> totals = new TreeMap<>();
    nodes.forEach(node -> node.addCountsTo(totals));
    retiredNodes.forEach(node -> node.addCountsTo(totals));
    return totals;
  }

  /** Returns whether the join list names a node other than {@code excludedNodes}. */
  public boolean hasJoinNodeOutside(List<SimulatedNode> excludedNodes) {
    return nodes.stream()
        .anyMatch(
            node ->
                !excludedNodes.contains(node) && getJoinAddresses().contains(node.getAddress()));
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public ClusterSettings getSettings() {
    return settings;
  }

  public String getSecret() {
    return secret;
  }

  public SimulatedNode getNode(int index) {
    return nodes.get(index);
  }

  public List<SimulatedNode> getNodes() {
    return List.copyOf(nodes);
  }

  private String formatRangesArgument() {
    if (partitions.equals(PartitionMap.createUniform(settings.partitionCount()))) {
      return "";
    }
    StringJoiner ranges = new StringJoiner(",", ",\"hash_ranges\":[", "]");
    for (int id : partitions.getIds()) {
      HashRange range = partitions.getRange(id);
      ranges.add("\"" + id + ":" + range.start() + "-" + range.end() + "\"");
    }
    return ranges.toString();
  }

  private IllegalStateException createTimeoutError(String subject) {
    return new IllegalStateException(
        "timed out at " + Scheduler.formatTime(scheduler.getNanos()) + " waiting for " + subject);
  }

  private List<String> getJoinAddresses() {
    return IntStream.range(0, Math.min(MAX_JOIN_ADDRESSES, settings.nodeCount()))
        .mapToObj(this::getAddress)
        .toList();
  }

  private String getAddress(int nodeIndex) {
    return hostPrefix + "host" + nodeIndex + ":" + SimulatedNode.PORT;
  }
}
