package io.tandemlog.server.gateway.request;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.UpstreamRequest;
import io.tandemlog.server.messages.UpstreamRequests;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A client's request while the gateway works on it. It is answered once. */
final class ClientRequest {
  static final ErrorDetail MEMORY_EXHAUSTED =
      ErrorDetail.of(ErrorCode.OVERLOADED, "the node is short of memory for client requests");

  /** The estimated heap memory for each stream of a request. */
  private static final int STREAM_BYTES = 256;

  final long id;
  private final ConnectionRequests owner;
  private final ObjectLinkedOpenHashSet<UpstreamRequest<?, ?>> outstanding =
      new ObjectLinkedOpenHashSet<>(2);
  private Runnable endListener = () -> {};
  private long progressNanos;
  private int weight;
  private long chargedBytes;
  private boolean isDone;

  ClientRequest(ConnectionRequests owner, long id, long nowNanos) {
    this.owner = owner;
    this.id = id;
    progressNanos = nowNanos;
  }

  /** Sends a request to a partition. Its error fails this request, and its result may end it. */
  <B, R> void sendPartitionRequest(
      int partitionId, RequestType<B, R> type, Supplier<B> bodySupplier, Consumer<R> handler) {
    UpstreamRequests upstream = owner.getServices().upstream();
    UpstreamRequest<?, ?> request =
        new UpstreamRequest<B, R>(partitionId, type) {
          @Override
          protected B createBody() {
            return bodySupplier.get();
          }

          @Override
          protected void onResult(R result) {
            outstanding.remove(this);
            progressNanos = owner.getServices().context().loop().getNanos();
            handler.accept(result);
          }

          @Override
          protected boolean tryHandleRefusal(ErrorDetail error) {
            boolean isRestoring = error.equals(ErrorDetail.RESTORE_RUNNING);
            if (isRestoring) {
              fail(error);
            }
            return isRestoring;
          }

          @Override
          protected void onError(ErrorDetail error) {
            fail(error);
          }

          @Override
          protected void onPartitionRetired() {
            fail(PartitionMap.createRetirementError(partitionId));
          }
        };
    outstanding.add(request);
    upstream.submit(request);
  }

  /** Returns the first partition that has not answered, or -1. */
  int findUnansweredPartition() {
    return outstanding.isEmpty() ? -1 : outstanding.first().getPartitionId();
  }

  /** Returns a partition that has not answered and has no leader, or -1. */
  int findLeaderlessPartition() {
    for (UpstreamRequest<?, ?> request : outstanding) {
      int partitionId = request.getPartitionId();
      if (owner.getServices().context().cluster().getLeader(partitionId) == ClusterView.NO_NODE) {
        return partitionId;
      }
    }
    return -1;
  }

  /** Sets what runs once, when the request is answered or cancelled. */
  void setEndListener(Runnable listener) {
    endListener = listener;
  }

  long getProgressNanos() {
    return progressNanos;
  }

  /** Returns the number of streams that count against the connection's limit. */
  int getWeight() {
    return weight;
  }

  void setWeight(int weight) {
    this.weight = weight;
    chargeBytes((long) weight * STREAM_BYTES);
  }

  /** Counts memory that the request holds until it ends. */
  void chargeBytes(long bytes) {
    chargedBytes += bytes;
    owner.budget.chargeBytes(bytes);
  }

  long getMaxResultBytes() {
    return owner.getMaxResultBytes();
  }

  boolean isHardLimitExceeded() {
    return owner.isHardLimitExceeded(chargedBytes);
  }

  void succeed(Consumer<ByteBuf> resultWriter) {
    if (cancel()) {
      owner.sendResponse(id, /* isError= */ false, resultWriter);
    }
  }

  void succeedWithJson(String json) {
    succeed(output -> Wire.writeString(output, json));
  }

  void answerCommand(String json, boolean mustRepeat) {
    succeed(
        output -> {
          Wire.writeString(output, json);
          output.writeBoolean(mustRepeat);
        });
  }

  void fail(ErrorDetail error) {
    if (cancel()) {
      owner.sendResponse(id, /* isError= */ true, error::write);
    }
  }

  /** Ends the request without an answer. Returns false if it had ended already. */
  boolean cancel() {
    if (isDone) {
      return false;
    }
    isDone = true;
    outstanding.forEach(request -> owner.getServices().upstream().cancel(request));
    owner.remove(this);
    chargeBytes(-chargedBytes);
    endListener.run();
    return true;
  }
}
