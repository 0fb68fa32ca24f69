package io.tandemlog.http.metrics;

import io.tandemlog.http.metrics.NodeSample.Partition;
import io.tandemlog.server.gateway.connection.GatewaySample;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.ErasureStatus;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.node.DataPlane;
import io.tandemlog.server.node.Node;
import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.replication.api.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a node's figures, each on the loop that owns it. Thread-safe. */
public final class NodeSampler {
  private static final long TIMEOUT_SECONDS = 5;

  private final Server server;
  private @Nullable CompletableFuture<NodeSample> latestSample;

  private record LoopSample(
      GatewaySample gateway, List<Partition> partitions, Map<String, Long> events) {
    LoopSample plus(LoopSample other) {
      partitions.addAll(other.partitions);
      other.events.forEach((name, count) -> events.merge(name, count, Long::sum));
      return new LoopSample(gateway.plus(other.gateway), partitions, events);
    }
  }

  private record ControlSample(
      int nodeId,
      boolean isReady,
      boolean hasRejoined,
      int leaderlessCount,
      int directSessionCount,
      int relayedSessionCount,
      ScrubStatus scrub,
      ErasureStatus erasure) {}

  public NodeSampler(Server server) {
    this.server = server;
  }

  /** Returns whether the node has opened its replicas and reaches most of its cluster. */
  public CompletableFuture<Boolean> checkReady() {
    return checkControlPlane(ControlSample::isReady);
  }

  /** See {@link Node#hasRejoined}. */
  public CompletableFuture<Boolean> checkRejoined() {
    return checkControlPlane(ControlSample::hasRejoined);
  }

  private CompletableFuture<Boolean> checkControlPlane(Function<ControlSample, Boolean> check) {
    return sampleControlPlane()
        .thenApply(check)
        .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  /** Concurrent callers share one sample, which bounds the work that callers give the loops. */
  public synchronized CompletableFuture<NodeSample> collectSample() {
    if (latestSample == null || latestSample.isDone()) {
      latestSample =
          server.getLoops().stream()
              .map(this::sampleLoop)
              .reduce((first, second) -> first.thenCombine(second, LoopSample::plus))
              .orElseThrow()
              .thenCombine(sampleControlPlane(), this::createSample)
              .orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    return latestSample;
  }

  private NodeSample createSample(LoopSample loops, ControlSample control) {
    return new NodeSample(
        control.nodeId,
        control.isReady,
        control.hasRejoined,
        control.leaderlessCount,
        control.directSessionCount,
        control.relayedSessionCount,
        server.getNode().getDiskUsage(),
        control.scrub,
        control.erasure,
        loops.gateway,
        loops.partitions,
        loops.events);
  }

  private CompletableFuture<ControlSample> sampleControlPlane() {
    CompletableFuture<ControlSample> result = new CompletableFuture<>();
    server
        .getLoops()
        .getFirst()
        .execute(
            () -> {
              Node node = server.getNode();
              ClusterView cluster = node.getClusterView(0);
              boolean isReady = node.isServing() && cluster != null && cluster.isAcceptingWrites();
              result.complete(
                  new ControlSample(
                      node.getNodeId(),
                      isReady,
                      node.hasRejoined(),
                      cluster == null ? 0 : countLeaderless(cluster),
                      node.countSessions(false),
                      node.countSessions(true),
                      node.getScrubStatus(),
                      node.getErasureStatus()));
            });
    return result;
  }

  private static int countLeaderless(ClusterView cluster) {
    return (int)
        cluster
            .getPartitions()
            .getIds()
            .intStream()
            .filter(id -> cluster.getLeader(id) == ClusterView.NO_NODE)
            .count();
  }

  private CompletableFuture<LoopSample> sampleLoop(NodeLoop loop) {
    CompletableFuture<LoopSample> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          Node node = server.getNode();
          DataPlane dataPlane = node.getDataPlane(loop.getIndex());
          List<Partition> partitions = new ArrayList<>();
          for (ReplicaStatus replica : node.getReplicaStatuses(loop.getIndex())) {
            int id = replica.groupId();
            if (id != MessageTargets.CONTROLLER_GROUP) {
              partitions.add(
                  new Partition(
                      id,
                      replica.isActiveLeader(),
                      replica.isActiveLeader()
                          && (dataPlane.getTimelineStatus(id) != TimelineStatus.VERIFIED
                              || dataPlane.isRestoring(id)),
                      replica.computeLag(),
                      dataPlane.getInDoubtCount(id),
                      dataPlane.getLeaderRecordCount(id)));
            }
          }
          Map<String, Long> events = new TreeMap<>();
          node.getCounters(loop.getIndex()).addTo(events);
          dataPlane.collectGatewaySample(
              gateway -> result.complete(new LoopSample(gateway, partitions, events)));
        });
    return result;
  }
}
