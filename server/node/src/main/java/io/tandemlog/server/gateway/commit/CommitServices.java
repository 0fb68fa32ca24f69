package io.tandemlog.server.gateway.commit;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.LatencyTimeout;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.UpstreamRequests;

/** What the commits of all connections of one loop share. */
public record CommitServices(
    LoopContext context,
    UpstreamRequests upstream,
    CommitBudget budget,
    CommitScheduler scheduler,
    FullPartitions fullPartitions,
    QuotaGate quotas,
    LatencyTimeout resultTimeout,
    CommitFrame frame) {

  /** {@code partitionId} may be {@link CommitScheduler#WHOLE_GATEWAY}. */
  ErrorDetail createOverloadError(int partitionId) {
    String message =
        "node "
            + context.cluster().getLocalNodeId()
            + " has too many transactions in flight"
            + (partitionId == CommitScheduler.WHOLE_GATEWAY ? "" : " to partition " + partitionId);
    return new ErrorDetail(ErrorCode.OVERLOADED, message, "", "", partitionId);
  }
}
