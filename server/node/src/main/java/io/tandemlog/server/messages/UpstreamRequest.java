package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;

/** An idempotent request to a partition's leader. It is repeated until answered or cancelled. */
public abstract class UpstreamRequest {
  final int partitionId;
  final int messageType;
  long token;

  /** {@code messageType} is one of the request types in {@link DataMessages}. */
  protected UpstreamRequest(int partitionId, int messageType) {
    this.partitionId = partitionId;
    this.messageType = messageType;
  }

  public final int getPartitionId() {
    return partitionId;
  }

  protected abstract void writeBody(ByteBuf output);

  protected abstract void onResult(ByteBuf result);

  /**
   * Called after a retryable error. If it returns true, only a route reset sends the request again,
   * and its owner must cancel it.
   */
  protected boolean tryHandleRefusal() {
    return false;
  }

  /** Handles an error that is not retryable. Only a request that can be invalid gets one. */
  protected void onError(ErrorDetail error) {
    throw new IllegalStateException("request of type " + messageType + " failed: " + error);
  }
}
