package io.tandemlog.server.messages;

import io.tandemlog.protocol.ErrorDetail;

/** An idempotent request to a partition's leader. It is repeated until answered or cancelled. */
public abstract class UpstreamRequest<B, R> {
  final int partitionId;
  final RequestType<B, R> type;
  long token;

  /** How often a leader has refused it as overloaded. */
  int overloadCount;

  protected UpstreamRequest(int partitionId, RequestType<B, R> type) {
    this.partitionId = partitionId;
    this.type = type;
  }

  public final int getPartitionId() {
    return partitionId;
  }

  /** Called each time the request is sent. */
  protected abstract B createBody();

  /** Throws {@code MalformedMessageException} if {@code result} cannot answer this request. */
  protected void checkResult(R result) {}

  protected abstract void onResult(R result);

  /**
   * Called after a retryable error. If it returns true, only a route reset sends the request again,
   * and its owner must cancel it.
   */
  protected boolean tryHandleRefusal(ErrorDetail error) {
    return false;
  }

  /**
   * A split has retired the partition, so no answer will come. The request's owner must cancel it.
   */
  protected void onPartitionRetired() {}

  /** Handles an error that is not retryable. Only a request that can be invalid gets one. */
  protected void onError(ErrorDetail error) {
    throw new IllegalStateException(
        "request of type " + type.messageType().getId() + " failed: " + error);
  }
}
