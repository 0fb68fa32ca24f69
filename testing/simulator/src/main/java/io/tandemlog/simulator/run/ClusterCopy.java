package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.disk.ClusterBinding;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.node.runtime.OfflineDisk;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Copies every disk to a new address, and starts the nodes of both clusters in a random order, with
 * power losses. Each cluster must form with the common records, and get none of the other's. The
 * copy then moves to other addresses under its own id. Nodes are also wiped and added, with join
 * lists that name both clusters.
 */
final class ClusterCopy {
  private static final List<String> STREAMS =
      IntStream.range(0, 8).mapToObj(index -> "copied-" + index).toList();

  private static final String EXCLUDED_COUNTER = "cluster.self_excluded";

  private ClusterCopy() {}

  /** Returns the counters of the paths that only the copy takes. */
  static Map<String, Long> runCopy(SimulatedCluster original, RandomGenerator random) {
    boolean hasToken = new TokenOperator(original).hasToken();
    appendText(original, "common");
    boolean isCold = random.nextInt(4) > 0;
    original.getScheduler().trace(() -> "FAULT " + (isCold ? "cold" : "hot") + " cluster copy");
    if (isCold) {
      original.getNodes().forEach(SimulatedNode::kill);
      checkUnpreparedCopiesWait(original);
    }
    SimulatedCluster copy = createCopy(original, "copy", original.createCopyIdentity(), random);
    List<SimulatedNode> nodes = new ArrayList<>(original.getNodes());
    nodes.addAll(copy.getNodes());
    TokenOperator tokens = new TokenOperator(copy);
    CompletableFuture<?> tokenRead = hasToken ? tokens.startRead() : null;
    startInRandomOrder(original, nodes, random);
    appendText(copy, "copy");
    appendText(original, "original");
    if (tokenRead != null) {
      tokens.checkSuspension(tokenRead);
    }
    if (random.nextBoolean()) {
      copy.waitUntilReplicated();
      copy.getNodes().forEach(SimulatedNode::kill);
      SimulatedCluster moved = createCopy(copy, "moved", copy.getIdentity(), random);
      copy.getNodes().forEach(copy::retireNode);
      copy = moved;
      startInRandomOrder(copy, new ArrayList<>(copy.getNodes()), random);
    }
    if (random.nextBoolean()) {
      checkEmptyNodeJoins(copy, original, random);
    }
    checkTexts(copy, List.of("common", "copy"));
    checkTexts(original, List.of("common", "original"));
    checkDuplicateIsExcluded(copy, copy.getNode(random.nextInt(copy.getNodes().size())));
    copy.getNodes().forEach(copy::retireNode);
    Map<String, Long> counts = copy.getCounts();
    counts.keySet().retainAll(List.of(EXCLUDED_COUNTER, "security.token_suspension_requested"));
    return counts;
  }

  /** Starts copies of the stopped nodes with their join lists. No majority of them may serve. */
  private static void checkUnpreparedCopiesWait(SimulatedCluster original) {
    SimulatedCluster copy = original.createUnpreparedCopy("unprepared");
    List<SimulatedNode> nodes = copy.getNodes();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).setJoinAddresses(original.getNode(index).getJoinAddresses());
    }
    List<SimulatedNode> replicas = nodes.stream().filter(ClusterCopy::hasSharedGroup).toList();
    replicas.forEach(SimulatedNode::start);
    copy.getScheduler().runFor(5 * SECOND);
    if (replicas.stream().anyMatch(SimulatedNode::isServing)) {
      throw new AssertionError("an unprepared copy with its original's join list serves");
    }
    nodes.forEach(copy::retireNode);
  }

  /** Returns whether the node's disk has a group with another replica that is not lost. */
  private static boolean hasSharedGroup(SimulatedNode node) {
    ClusterBinding binding = requireNonNull(OfflineDisk.readBinding(node.getDisk().getStorage()));
    ClusterMetadata metadata = binding.metadata();
    return metadata.placements().stream()
        .filter(group -> group.isHostedBy(binding.nodeId()))
        .flatMapToInt(Placement::streamHosts)
        .anyMatch(nodeId -> nodeId != binding.nodeId() && !metadata.isLost(nodeId));
  }

  /** Checks that a copied node refuses to start, and then gives all disks {@code identity}. */
  private static SimulatedCluster createCopy(
      SimulatedCluster source,
      String hostPrefix,
      ClusterIdentity identity,
      RandomGenerator random) {
    SimulatedCluster copy = source.createUnpreparedCopy(hostPrefix);
    copy.getNode(random.nextInt(copy.getNodes().size())).awaitStartRefusal();
    copy.setIdentity(identity);
    return copy;
  }

  /**
   * Wipes or adds a node of {@code cluster}, whose join list starts with a node of {@code other}.
   */
  private static void checkEmptyNodeJoins(
      SimulatedCluster cluster, SimulatedCluster other, RandomGenerator random) {
    cluster.waitUntilReplicated();
    // A new disk replaces the member whose record has its address.
    cluster.waitUntil(
        "the records of the new addresses",
        () ->
            requireNonNull(
                        StoredMetadata.readMetadata(
                            cluster.getNode(0).getDisk().getStorage().getStore()))
                    .findNodeAt(cluster.getNodes().getLast().getAddress())
                != null);
    SimulatedNode node = random.nextBoolean() ? cluster.addNode() : cluster.getNodes().getLast();
    node.wipe();
    node.setJoinNodes(List.of(other.getNode(0), cluster.getNode(0)));
    node.start();
    cluster.waitUntil("the admission of " + node, node::isServing);
    ClusterIdentity joined = ClusterBinding.readLabel(node.getDisk().getStorage());
    if (!joined.equals(cluster.getIdentity())) {
      throw new AssertionError(
          "%s has joined cluster %s, expected %s".formatted(node, joined, cluster.getIdentity()));
    }
  }

  private static void startInRandomOrder(
      SimulatedCluster cluster, List<SimulatedNode> nodes, RandomGenerator random) {
    Collections.shuffle(nodes, random);
    long maxGapNanos = ((100 * MILLISECOND) << random.nextInt(8)) / nodes.size();
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).start();
      cluster.getScheduler().runFor(random.nextLong(maxGapNanos));
      if (random.nextInt(3) == 0) {
        SimulatedNode node = nodes.get(random.nextInt(index + 1));
        node.powerOff();
        node.start();
      }
    }
  }

  private static void checkDuplicateIsExcluded(SimulatedCluster cluster, SimulatedNode first) {
    cluster.waitUntil(
        "the sessions of " + first,
        () -> first.getNode().countSessions(false) == cluster.getNodes().size() - 1);
    SimulatedNode second = cluster.addNode();
    second.getDisk().getStorage().restore(first.getDisk().getStorage());
    second.setCluster(cluster.getIdentity());
    second.start();
    cluster.waitUntil(
        "the exclusion of a second copy of " + first,
        () -> {
          Map<String, Long> counts = new TreeMap<>();
          second.addCountsTo(counts);
          return counts.containsKey(EXCLUDED_COUNTER);
        });
  }

  private static void appendText(SimulatedCluster cluster, String text) {
    TandemClient client = cluster.addClient().client();
    Transaction.Builder transaction = Transaction.builder();
    STREAMS.forEach(stream -> transaction.append(stream, text));
    cluster.waitFor(client.commit(transaction.build()));
    client.close();
  }

  private static void checkTexts(SimulatedCluster cluster, List<String> expectedTexts) {
    cluster.waitUntilReplicated();
    TandemClient client = cluster.addClient().client();
    for (String stream : STREAMS) {
      List<String> texts =
          cluster.waitFor(client.readAll(List.of(stream), Position.earliest())).stream()
              .map(StreamRecord::getText)
              .toList();
      if (!texts.equals(expectedTexts)) {
        throw new AssertionError("%s has %s, expected %s".formatted(stream, texts, expectedTexts));
      }
    }
    client.close();
  }
}
