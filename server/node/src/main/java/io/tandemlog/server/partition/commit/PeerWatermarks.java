package io.tandemlog.server.partition.commit;

import io.tandemlog.server.messages.operation.VoteMessage;

/**
 * The highest watermark that any leader on this loop has received from each partition. A watermark
 * is a fact about its source, so all can use it, but only under the same recovery number.
 */
public final class PeerWatermarks {
  private final long[] watermarks;
  private final int[] recoveryNumbers;

  public PeerWatermarks(int partitionCount) {
    watermarks = new long[partitionCount];
    recoveryNumbers = new int[partitionCount];
  }

  void recordMessage(VoteMessage message) {
    int source = message.sourcePartition();
    if (source < watermarks.length
        && (message.recoveryNumber() == recoveryNumbers[source]
            ? message.watermark() > watermarks[source]
            : message.recoveryNumber() > recoveryNumbers[source])) {
      watermarks[source] = message.watermark();
      recoveryNumbers[source] = message.recoveryNumber();
    }
  }

  /**
   * Returns whether a watermark that was sent under {@code recoveryNumber} covers {@code
   * timestamp}.
   */
  boolean coversTimestamp(int partitionId, int recoveryNumber, long timestamp) {
    return timestamp <= watermarks[partitionId] && recoveryNumbers[partitionId] == recoveryNumber;
  }
}
