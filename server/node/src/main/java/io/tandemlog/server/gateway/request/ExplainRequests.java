package io.tandemlog.server.gateway.request;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.DataMessages;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Answers EXPLAIN: asks the stream's leader, and then the gateways that follow the stream. */
public final class ExplainRequests {
  /** Gateways that have not reported by then are left out, and counted. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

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
    context
        .messenger()
        .register(DataMessages.FOLLOW_LAG_REPORT, (source, _, body) -> onReport(source, body));
  }

  void explain(ClientRequest request, StreamName name) {
    int partitionId = name.getPartition(context.cluster().getPartitionCount());
    int leader = context.cluster().getLeader(partitionId);
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    json.put("stream", name.toString()).put("partition", partitionId).put("leader", leader);
    if (leader == ClusterView.NO_NODE) {
      json.put("problem", "partition " + partitionId + " has no reachable leader");
      request.succeedWithJson(json.toString());
      return;
    }
    request.sendPartitionRequest(
        partitionId,
        DataMessages.EXPLAIN,
        name::writeName,
        result -> {
          json.setAll((ObjectNode) JsonMapper.shared().readTree(Wire.readString(result)));
          askGateways(new Collector(request, json), partitionId, name, result);
        });
  }

  private void askGateways(
      Collector collector, int partitionId, StreamName name, ByteBuf subscribers) {
    long token = context.loop().getRandom().nextLong();
    collectors.put(token, collector);
    Messenger messenger = context.messenger();
    for (int remaining = Wire.readLength(subscribers); remaining > 0; remaining--) {
      int nodeId = Wire.readVarintAsInt(subscribers);
      int loopMask = Wire.readVarintAsInt(subscribers);
      collector.missingCount += Integer.bitCount(loopMask);
      int target = MessageTargets.ofLoopMask(loopMask);
      ByteBuf output =
          messenger.begin(nodeId, Lane.DELIVERY, DataMessages.FOLLOW_LAG_QUERY, target);
      Wire.writeVarint(output, partitionId);
      name.writeName(output);
      output.writeByte(context.loop().getIndex()).writeLong(token);
      messenger.end();
    }
    context
        .loop()
        .schedule(collector.missingCount == 0 ? 0 : REPORT_TIMEOUT_NANOS, () -> finish(token));
  }

  private void onReport(int nodeId, ByteBuf body) {
    long token = body.readLong();
    Collector collector = collectors.get(token);
    if (collector == null) {
      return;
    }
    long nextOffset = collector.json.path("next_offset").asLong();
    collector
        .followers
        .addObject()
        .put("node", nodeId)
        .put("follows", Wire.readVarint(body))
        .put("stalled", Wire.readVarint(body))
        .put("max_lag", Math.max(0, nextOffset - Wire.readVarint(body)));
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
