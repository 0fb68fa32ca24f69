package io.tandemlog.server.gateway.request;

import io.tandemlog.server.messages.StreamMessages.ConfirmSnapshot;
import java.util.Map;
import java.util.TreeMap;

/** The last phase of a snapshot, for the partitions that had no disk space to log its timestamp. */
final class TermConfirmation {
  private final Map<Integer, Long> termsByPartition = new TreeMap<>();
  private int remainingCount;
  private boolean hasTermEnded;

  /** Does nothing if {@code unconfirmedTerm} is 0. */
  void addTerm(int partitionId, long unconfirmedTerm) {
    if (unconfirmedTerm != 0) {
      termsByPartition.merge(partitionId, unconfirmedTerm, Math::min);
    }
  }

  /** Runs {@code onConfirmed} if every added term still lasts, and {@code onEnded} otherwise. */
  void confirmTerms(ClientRequest request, long timestamp, Runnable onConfirmed, Runnable onEnded) {
    remainingCount = termsByPartition.size();
    if (remainingCount == 0) {
      onConfirmed.run();
    }
    termsByPartition.forEach(
        (partitionId, term) ->
            request.sendPartitionRequest(
                partitionId,
                ConfirmSnapshot.TYPE,
                () -> new ConfirmSnapshot(timestamp, term),
                isConfirmed -> {
                  hasTermEnded |= !isConfirmed;
                  if (--remainingCount == 0) {
                    (hasTermEnded ? onEnded : onConfirmed).run();
                  }
                }));
  }
}
