package io.tandemlog.server.gateway.request;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequests;

/** What the requests of one loop share, once the node belongs to a cluster. */
public record RequestServices(
    LoopContext context, UpstreamRequests upstream, ExplainRequests explains) {
  int getPartition(StreamName name) {
    return name.getPartition(context.cluster().getPartitions());
  }
}
