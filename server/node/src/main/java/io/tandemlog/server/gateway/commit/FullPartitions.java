package io.tandemlog.server.gateway.commit;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import io.tandemlog.server.messages.operation.CommitProtocol;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that have refused a write for lack of disk space. A leader logs each refusal, so
 * clients that keep retrying would use up its reserve. The gateway refuses in its place, and polls.
 */
public final class FullPartitions {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final LoopContext context;
  private final UpstreamRequests upstream;
  private final Int2ObjectOpenHashMap<ErrorDetail> refusals = new Int2ObjectOpenHashMap<>(0);

  public FullPartitions(LoopContext context, UpstreamRequests upstream) {
    this.context = context;
    this.upstream = upstream;
    context.messenger().register(CommitProtocol.DISK_FULL, (_, _, error) -> onAbort(error));
  }

  @Nullable ErrorDetail findRefusal(int partitionId) {
    return refusals.get(partitionId);
  }

  void onAbort(ErrorDetail error) {
    int partitionId = (int) error.actualValue();
    if (error.code() == ErrorCode.DISK_FULL
        && context.cluster().getPartitions().containsId(partitionId)
        && refusals.putIfAbsent(partitionId, error) == null) {
      poll(partitionId);
    }
  }

  private void poll(int partitionId) {
    upstream.submit(
        new UpstreamRequest<>(partitionId, CommitProtocol.CHECK_DISKS) {
          @Override
          protected MessageType.Empty createBody() {
            return MessageType.Empty.BODY;
          }

          @Override
          protected void onResult(Boolean isFull) {
            if (isFull) {
              context.loop().schedule(POLL_NANOS, () -> poll(partitionId));
            } else {
              refusals.remove(partitionId);
            }
          }

          @Override
          protected void onPartitionRetired() {
            upstream.cancel(this);
            refusals.remove(partitionId);
          }
        });
  }
}
