package io.tandemlog.server.gateway.request;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.messages.FollowMessages.LagQuery;
import io.tandemlog.server.messages.FollowMessages.LagReport;
import io.tandemlog.server.messages.StreamMessages;
import io.tandemlog.server.messages.StreamMessages.Subscriber;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Answers EXPLAIN: asks the stream's leader, and then the gateways that follow the stream. */
public final class ExplainRequests {
  /** Gateways that have not reported by then are left out, and counted. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The estimated heap memory of the leader's description, which waits for the reports. */
  private static final int RESULT_BYTES = 2048;

  private final LoopContext context;
  private final Long2ObjectOpenHashMap<Collector> collectors = new Long2ObjectOpenHashMap<>();

  private static final class Collector {
    final ClientRequest request;
    final ObjectNode json;
    final ArrayNode followers;
    int missingCount;

    Collector(ClientRequest request, ObjectNode json) {
      this.request = request;
      this.json = json;
      followers = json.putArray("followers");
    }
  }

  public ExplainRequests(LoopContext context) {
    this.context = context;
    context.messenger().register(LagReport.TYPE, (source, _, report) -> onReport(source, report));
  }

  void explain(ClientRequest request, StreamName name) {
    int partitionId = name.getPartition(context.cluster().getPartitions());
    int leader = context.cluster().getLeader(partitionId);
    if (leader == ClusterView.NO_NODE) {
      ObjectNode json = describeRoute(name, partitionId, leader);
      json.put("problem", "partition " + partitionId + " has no reachable leader");
      request.succeedWithJson(json.toString());
      return;
    }
    request.sendPartitionRequest(
        partitionId,
        StreamMessages.EXPLAIN,
        () -> name,
        result -> {
          request.chargeBytes(RESULT_BYTES);
          ObjectNode json = describeRoute(name, partitionId, leader).setAll(result.json());
          askGateways(new Collector(request, json), partitionId, name, result.subscribers());
        });
  }

  private static ObjectNode describeRoute(StreamName name, int partitionId, int leader) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    return json.put("stream", name.toString()).put("partition", partitionId).put("leader", leader);
  }

  private void askGateways(
      Collector collector, int partitionId, StreamName name, List<Subscriber> subscribers) {
    long token = context.loop().getRandom().nextLong();
    collectors.put(token, collector);
    LagQuery query = new LagQuery(partitionId, name, context.loop().getIndex(), token);
    for (Subscriber subscriber : subscribers) {
      collector.missingCount += Integer.bitCount(subscriber.loopMask());
      int target = MessageTargets.ofLoopMask(subscriber.loopMask());
      context.messenger().send(subscriber.nodeId(), target, LagQuery.TYPE, query);
    }
    context
        .loop()
        .schedule(collector.missingCount == 0 ? 0 : REPORT_TIMEOUT_NANOS, () -> finish(token));
  }

  private void onReport(int nodeId, LagReport report) {
    long token = report.token();
    Collector collector = collectors.get(token);
    if (collector == null) {
      return;
    }
    long nextOffset = collector.json.path("next_offset").asLong();
    collector
        .followers
        .addObject()
        .put("node", nodeId)
        .put("follows", report.followCount())
        .put("stalled", report.stalledCount())
        .put("max_lag", Math.max(0, nextOffset - report.lowestOffset()));
    if (--collector.missingCount == 0) {
      finish(token);
    }
  }

  private void finish(long token) {
    Collector collector = collectors.remove(token);
    if (collector != null) {
      collector.json.put("unreachable_followers", collector.missingCount);
      collector.request.succeedWithJson(collector.json.toString());
    }
  }
}
