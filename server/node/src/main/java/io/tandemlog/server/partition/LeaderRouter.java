package io.tandemlog.server.partition;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.StreamName;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes one loop's messages to the leaders that they address, and reports misrouted ones. */
final class LeaderRouter {
  private final LoopContext context;
  private final PartitionHost host;

  interface LeaderHandler<M> {
    void onMessage(PartitionLeader leader, int sourceNodeId, M message);
  }

  LeaderRouter(PartitionHost host) {
    this.context = host.context;
    this.host = host;
  }

  <M> void register(MessageType<M> type, LeaderHandler<M> handler) {
    context
        .messenger()
        .register(
            type,
            (sourceNodeId, partitionId, message) -> {
              PartitionLeader leader = findLeader(sourceNodeId, partitionId);
              if (leader != null) {
                handler.onMessage(leader, sourceNodeId, message);
              }
            });
  }

  <B, R> void registerRequest(
      RequestType<B, R> type,
      Function<PartitionLeader, BiConsumer<RequestResponder<R>, B>> handlerSelector) {
    Messenger messenger = context.messenger();
    messenger.register(
        type.messageType(),
        (sourceNodeId, partitionId, request) -> {
          PartitionLeader leader = findLeader(sourceNodeId, partitionId);
          if (leader != null) {
            RequestResponder<R> responder =
                type.createResponder(
                    messenger,
                    sourceNodeId,
                    partitionId,
                    request,
                    leader.getCommits()::getDurableTimestamp);
            if (leader.isRestoring()) {
              responder.sendError(ErrorDetail.RESTORE_RUNNING);
            } else if (!leader.refuseIfLoadsAreFull(responder)) {
              handlerSelector.apply(leader).accept(responder, request.body());
            }
          }
        });
  }

  /** Registers a request that is refused unless the partition owns all its streams. */
  <B, R> void registerStreamRequest(
      RequestType<B, R> type,
      Function<B, List<? extends StreamName>> nameSelector,
      Function<PartitionLeader, BiConsumer<RequestResponder<R>, B>> handlerSelector) {
    registerRequest(
        type,
        leader ->
            (responder, body) -> {
              PartitionMap partitions = context.cluster().getPartitions();
              for (StreamName name : nameSelector.apply(body)) {
                ErrorDetail error = partitions.checkOwner(responder.partitionId(), name.getBytes());
                if (error != null) {
                  responder.sendError(error);
                  return;
                }
              }
              handlerSelector.apply(leader).accept(responder, body);
            });
  }

  /** Returns null, and tells the source, if this node does not lead the partition. */
  @Nullable PartitionLeader findLeader(int sourceNodeId, int partitionId) {
    PartitionLeader leader = host.findLeader(partitionId);
    if (leader == null) {
      context.cluster().reportMisrouted(sourceNodeId, partitionId);
    }
    return leader;
  }
}
