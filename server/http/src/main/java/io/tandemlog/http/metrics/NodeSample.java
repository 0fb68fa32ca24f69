package io.tandemlog.http.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.server.gateway.commit.LatencyHistogram;
import io.tandemlog.server.gateway.connection.GatewaySample;
import io.tandemlog.server.gateway.follow.FollowSummary;
import io.tandemlog.server.kernel.ErasureStatus;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.storage.DiskUsage;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;

/**
 * The figures of one node at about one moment.
 *
 * @param nodeId 0 while the node belongs to no cluster
 * @param leaderlessCount the cluster's partitions for which this node knows no leader
 * @param events the counts of recoveries and refusals, by name
 */
public record NodeSample(
    int nodeId,
    boolean isReady,
    boolean hasRejoined,
    int leaderlessCount,
    int directSessionCount,
    int relayedSessionCount,
    DiskUsage disk,
    ScrubStatus scrub,
    ErasureStatus erasure,
    GatewaySample gateway,
    List<Partition> partitions,
    Map<String, Long> events) {

  /**
   * One partition's replica on this node.
   *
   * @param lag on a leader, how many committed entries its slowest member lacks
   * @param isBlocked whether it leads, but waits for a comparison of timelines or for a restore
   */
  public record Partition(
      int id,
      boolean isLeader,
      boolean isBlocked,
      long lag,
      int inDoubtCount,
      long publishedCount) {}

  public long countLeaders() {
    return partitions.stream().filter(Partition::isLeader).count();
  }

  /** Counts on leaders only, so that a sum over the nodes counts each partition once. */
  public int countInDoubt() {
    return partitions.stream().filter(Partition::isLeader).mapToInt(Partition::inDoubtCount).sum();
  }

  /** Writes the fields of the response to {@code GET /v1/node}, for {@code access}. */
  public void writeFields(JsonGenerator json, Access access) {
    json.writeNumberProperty("node_id", nodeId);
    json.writeBooleanProperty("ready", isReady);
    json.writeNumberProperty("client_connections", gateway.connectionCount());
    json.writeNumberProperty("sessions", directSessionCount + relayedSessionCount);
    double[] bounds = LatencyHistogram.getUpperBoundSeconds();
    long[] counts = gateway.commitLatencies().getCounts();
    json.writeObjectPropertyStart("commit_latency");
    json.writeName("upper_bounds_s").writeArray(bounds, 0, bounds.length);
    json.writeName("counts").writeArray(counts, 0, counts.length);
    json.writeEndObject();
    FollowSummary follows = gateway.follows();
    json.writeObjectPropertyStart("follows");
    json.writeNumberProperty("count", follows.followCount());
    json.writeNumberProperty("stalled", follows.stalledCount());
    json.writeNumberProperty("behind", follows.behindCount());
    json.writeArrayPropertyStart("slowest");
    for (FollowSummary.SlowFollow follow : follows.slowest()) {
      json.writeStartObject();
      boolean isVisible = access.isNameVisible(follow.stream().getBytes(UTF_8));
      json.writeStringProperty("stream", isVisible ? follow.stream() : null);
      json.writeNumberProperty("lag", follow.lag());
      json.writeBooleanProperty("stalled", follow.isStalled());
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
  }
}
