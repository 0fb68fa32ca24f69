package io.tandemlog.server.gateway;

import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.relay.UpstreamRequests;
import io.tandemlog.server.stream.StreamName;

/** What the requests of one loop share, once the node belongs to a cluster. */
record RequestServices(LoopContext context, UpstreamRequests upstream, ExplainRequests explains) {
  int getPartition(StreamName name) {
    return name.getPartition(context.cluster().getPartitionCount());
  }
}
