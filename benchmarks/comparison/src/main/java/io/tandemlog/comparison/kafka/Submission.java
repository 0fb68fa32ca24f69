package io.tandemlog.comparison.kafka;

import io.tandemlog.bench.driver.DriverClient;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** One exchange. It is acknowledged once it has committed and all its records were consumed. */
final class Submission {
  final List<DriverClient.Append> appends;
  private final DriverClient.CommitListener listener;
  private final long[] offsets;
  private final AtomicInteger remainingStepCount;

  Submission(List<DriverClient.Append> appends, DriverClient.CommitListener listener) {
    this.appends = appends;
    this.listener = listener;
    offsets = new long[appends.size()];
    remainingStepCount = new AtomicInteger(appends.size() + 1);
  }

  /** Returns the identity of a record, which the load puts into the payload's first 8 bytes. */
  static long getRecordKey(byte[] data) {
    return ByteBuffer.wrap(data).getLong();
  }

  void recordOffset(String stream, long offset) {
    for (int index = 0; index < offsets.length; index++) {
      if (appends.get(index).stream().equals(stream)) {
        offsets[index] = offset;
      }
    }
    completeStep();
  }

  void completeStep() {
    if (remainingStepCount.decrementAndGet() == 0) {
      listener.onCommitted(new DriverClient.Acknowledgement(KafkaDriver.TIMESTAMP, offsets, false));
    }
  }
}
