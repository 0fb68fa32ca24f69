package io.tandemlog.server.gateway;

import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.follow.FollowService;
import io.tandemlog.server.relay.UpstreamRequests;
import io.tandemlog.server.stream.StreamName;

/** What the connections of one loop share, once the node belongs to a cluster. */
record GatewayServices(
    LoopContext context,
    UpstreamRequests upstream,
    FollowService follows,
    ExplainRequests explains,
    FullPartitions fullPartitions) {
  int getPartition(StreamName name) {
    return name.getPartition(context.cluster().getPartitionCount());
  }
}
