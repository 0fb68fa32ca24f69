package io.tandemlog.server.gateway.commit;

/**
 * A transmission that the gateway has accepted and not answered.
 *
 * @param isBulk whether its coordinator's PREPARE was sent on the bulk lane
 * @param partitions the coordinator first
 * @param sentNanos when its PREPAREs were sent, or {@code arrivalNanos} while it is held
 */
@SuppressWarnings("ArrayRecordComponent")
record GatewayCommit(
    long sequence,
    int contentDigest,
    int chargedBytes,
    boolean hasPredecessor,
    boolean isBulk,
    int[] partitions,
    long arrivalNanos,
    long sentNanos) {

  /** Returns a held transaction as it is sent, now that {@code frame} has it again. */
  GatewayCommit withRoute(CommitFrame frame, long newSentNanos) {
    return new GatewayCommit(
        sequence,
        contentDigest,
        chargedBytes,
        frame.getPreviousSequence() != 0,
        isBulk,
        frame.listPartitions(),
        arrivalNanos,
        newSentNanos);
  }

  GatewayCommit withBulkLane() {
    return new GatewayCommit(
        sequence,
        contentDigest,
        chargedBytes,
        hasPredecessor,
        /* isBulk= */ true,
        partitions,
        arrivalNanos,
        sentNanos);
  }
}
