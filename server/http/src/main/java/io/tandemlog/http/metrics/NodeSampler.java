package io.tandemlog.http.metrics;

import io.tandemlog.http.metrics.NodeSample.Partition;
import io.tandemlog.server.gateway.connection.GatewaySample;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.node.DataPlane;
import io.tandemlog.server.node.Node;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.replication.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reads a node's figures on its protocol thread. Thread-safe. */
public final class NodeSampler {
  private static final long TIMEOUT_SECONDS = 5;

  private final Server server;
  private @Nullable CompletableFuture<NodeSample> latestSample;

  public NodeSampler(Server server) {
    this.server = server;
  }

  /** Returns whether the node has opened its replicas and reaches most of its cluster. */
  public CompletableFuture<Boolean> checkReady() {
    return CompletableFuture.supplyAsync(() -> isReady(server.getNode()), server.getLoop()::execute)
        .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Concurrent callers share one sample, which bounds the work that callers give the node. */
  public synchronized CompletableFuture<NodeSample> collectSample() {
    if (latestSample == null || latestSample.isDone()) {
      CompletableFuture<NodeSample> sample = new CompletableFuture<>();
      server
          .getLoop()
          .execute(
              () -> {
                Node node = server.getNode();
                node.getDataPlane()
                    .collectGatewaySample(gateway -> sample.complete(createSample(node, gateway)));
              });
      latestSample = sample.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    return latestSample;
  }

  private static boolean isReady(Node node) {
    ClusterView cluster = node.getClusterView();
    return node.isServing() && cluster != null && cluster.isAcceptingWrites();
  }

  private static NodeSample createSample(Node node, GatewaySample gateway) {
    DataPlane dataPlane = node.getDataPlane();
    List<Partition> partitions = new ArrayList<>();
    for (ReplicaStatus replica : node.getReplicaStatuses()) {
      int id = replica.groupId();
      if (id != MessageTargets.CONTROLLER_GROUP) {
        partitions.add(
            new Partition(
                id,
                replica.isActiveLeader(),
                replica.computeLag(),
                dataPlane.getInDoubtCount(id),
                dataPlane.getPublishedCount(id)));
      }
    }
    Map<String, Long> events = new TreeMap<>();
    node.getCounters().addTo(events);
    return new NodeSample(
        node.getNodeId(),
        isReady(node),
        node.countSessions(false),
        node.countSessions(true),
        node.getDiskUsage(),
        node.getScrubStatus(),
        gateway,
        partitions,
        events);
  }
}
