package io.tandemlog.server.gateway.request;

import static io.tandemlog.server.gateway.output.InvalidRequestException.throwIfPresent;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Names;
import io.tandemlog.server.gateway.output.InvalidRequestException;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.kernel.security.Right;
import io.tandemlog.server.messages.BackupCalls;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequests;

/** What the requests of one loop share, once the node belongs to a cluster. */
public record RequestServices(
    LoopContext context,
    UpstreamRequests upstream,
    ExplainRequests explains,
    BackupCalls backupCalls) {
  /** The timestamp of a snapshot of partitions whose clocks are still 0. */
  static final long MIN_TIMESTAMP = 1;

  /**
   * A leader raises its clock to a snapshot's timestamp, so no client may name one above all
   * clocks. Cluster time covers a snapshot that began at another gateway or loop.
   */
  boolean isKnownTimestamp(long timestamp) {
    return timestamp == MIN_TIMESTAMP
        || (timestamp > 0
            && timestamp
                <= Math.max(upstream.getSeenTimestamp(), context.cluster().getClusterMicros()));
  }

  /** Reads the name of a stream on which {@code access} must have {@code right}. */
  StreamName readStreamName(ByteBuf body, Access access, Right right)
      throws InvalidRequestException {
    StreamName name = StreamName.read(body);
    throwIfPresent(Names.checkStreamName(name.getBytes()));
    throwIfPresent(access.checkStream(right, name.getBytes()));
    throwIfPresent(context.cluster().getPartitions().checkRoutable(name.getBytes()));
    return name;
  }

  int getPartition(StreamName name) {
    return name.getPartition(context.cluster().getPartitions());
  }
}
