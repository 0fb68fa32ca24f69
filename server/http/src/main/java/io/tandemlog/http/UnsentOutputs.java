package io.tandemlog.http;

import io.tandemlog.http.bridge.Quota;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Bounds the sum of the small outputs that viewers' sockets have not accepted. Above the limit it
 * closes the viewers that have made no progress for longest, which can resume. Thread-safe.
 */
final class UnsentOutputs {
  final Quota quota;

  /** In order of their last progress. */
  private final SequencedMap<BatchedOutput, Long> bytesByOutput = new LinkedHashMap<>();

  UnsentOutputs(Quota quota) {
    this.quota = quota;
  }

  synchronized void addBytes(BatchedOutput output, long byteCount) {
    bytesByOutput.merge(output, byteCount, Long::sum);
    if (quota.tryAcquire(byteCount)) {
      return;
    }
    quota.forceAcquire(byteCount);
    while (quota.getUsedAmount() > quota.getLimit()) {
      Map.Entry<BatchedOutput, Long> oldest = bytesByOutput.pollFirstEntry();
      quota.release(oldest.getValue());
      oldest.getKey().scheduleAbort();
    }
  }

  synchronized void removeBytes(BatchedOutput output, long byteCount) {
    Long heldBytes = bytesByOutput.remove(output);
    if (heldBytes != null) {
      quota.release(Math.min(heldBytes, byteCount));
      if (heldBytes > byteCount) {
        bytesByOutput.put(output, heldBytes - byteCount);
      }
    }
  }
}
