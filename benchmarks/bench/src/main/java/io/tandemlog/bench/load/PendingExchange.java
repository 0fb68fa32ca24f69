package io.tandemlog.bench.load;

import io.tandemlog.bench.driver.DriverClient;
import io.tandemlog.bench.driver.DriverClient.Acknowledgement;
import io.tandemlog.bench.report.Counter;
import io.tandemlog.bench.report.Latency;
import io.tandemlog.bench.workload.Exchange;
import io.tandemlog.checker.digest.Violations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An exchange from its first submission until its outcome is known. Thread-safe. */
final class PendingExchange implements DriverClient.CommitListener {
  private final RunContext context;
  private final AgentHost host;
  private final Exchange exchange;
  private final long minTimestamp;
  private final long[] minOffsets;
  private @Nullable Acknowledgement firstResult;
  private volatile boolean isFinished;

  /** Call this before the first submission, to record what must be ordered before it. */
  PendingExchange(RunContext context, AgentHost host, Exchange exchange) {
    this.context = context;
    this.host = host;
    this.exchange = exchange;
    minTimestamp = hasOneSubmitter() ? host.getHighestSeenTimestamp() : 0;
    minOffsets = new long[exchange.getAppendCount()];
    Arrays.setAll(minOffsets, i -> context.acknowledged.getEndOffset(exchange.getStream(i)));
  }

  Exchange getExchange() {
    return exchange;
  }

  boolean isFinished() {
    return isFinished;
  }

  private boolean hasOneSubmitter() {
    return !exchange.isResubmitted() && !host.isCrashing();
  }

  /** Submits the exchange, and returns false if the client's buffer is full. */
  boolean trySubmit(DriverClient client, DriverClient.CommitListener listener) {
    if (!client.isWritable()) {
      return false;
    }
    List<DriverClient.Append> appends = new ArrayList<>(exchange.getAppendCount());
    for (int i = 0; i < exchange.getAppendCount(); i++) {
      appends.add(
          new DriverClient.Append(
              context.getStreamName(exchange.getStream(i)),
              exchange.createPayload(context.workload.transactions().payloads(), i)));
    }
    boolean hasKey = context.workload.transactions().hasKeys() || !hasOneSubmitter();
    return client.trySubmit(appends, hasKey ? exchange.getIdempotencyKey() : null, listener);
  }

  @Override
  public synchronized void onCommitted(Acknowledgement result) {
    if (firstResult != null) {
      checkRepeatedResult(firstResult, result);
    } else if (!isFinished) {
      firstResult = result;
      recordFirstResult(result);
      isFinished = true;
    }
  }

  private void recordFirstResult(Acknowledgement result) {
    long nowMicros = context.clock.getMicros();
    context.metrics.recordAcknowledged(exchange.getResultId(), nowMicros);
    if (!host.isCrashing()) {
      context.metrics.recordLatency(Latency.ACK, exchange.getIntendedMicros(), nowMicros);
    }
    if (result.offsets().length != minOffsets.length) {
      addViolation(
          Violations.Kind.MISMATCH, "got the offsets " + Arrays.toString(result.offsets()));
      return;
    }
    if (hasOneSubmitter()) {
      host.recordSeenTimestamp(result.timestamp());
      if (result.isDuplicate()) {
        addViolation(Violations.Kind.IDEMPOTENCY, "was submitted once, but is marked a duplicate");
      }
    }
    if (result.timestamp() < minTimestamp) {
      addViolation(
          Violations.Kind.CAUSAL_ORDER,
          "has timestamp " + result.timestamp() + ", but its client had seen " + minTimestamp);
    }
    for (int i = 0; i < minOffsets.length; i++) {
      long offset = result.offsets()[i];
      if (offset < minOffsets[i]) {
        addViolation(
            Violations.Kind.CAUSAL_ORDER,
            "got offset %d in stream %d, where offset %d was acknowledged before it was submitted"
                .formatted(offset, exchange.getStream(i), minOffsets[i] - 1));
      }
      context.acknowledged.addRecord(
          exchange.getStream(i),
          offset,
          result.timestamp(),
          exchange.getRecordId(i),
          exchange.getLength(i));
    }
  }

  private void checkRepeatedResult(Acknowledgement first, Acknowledgement repeated) {
    if (first.timestamp() != repeated.timestamp()
        || !Arrays.equals(first.offsets(), repeated.offsets())
        || !(first.isDuplicate() || repeated.isDuplicate())) {
      addViolation(
          Violations.Kind.IDEMPOTENCY, "got " + describe(first) + ", then " + describe(repeated));
    }
  }

  @Override
  public synchronized void onFailed(boolean isOutcomeKnown, String message) {
    context.metrics.addError(exchange + " failed: " + message);
    // Otherwise it stays unfinished, because this or another submission may still commit it.
    if (isOutcomeKnown && hasOneSubmitter() && !isFinished) {
      context.metrics.add(Counter.FAILED, 1);
      isFinished = true;
    }
  }

  /** Ignores any later first result. Returns whether the outcome was still unknown. */
  synchronized boolean abandon() {
    boolean isUnknown = !isFinished;
    isFinished = true;
    return isUnknown;
  }

  private void addViolation(Violations.Kind kind, String description) {
    context.violations.add(kind, exchange + " " + description);
  }

  private static String describe(Acknowledgement result) {
    return "(timestamp %d, offsets %s, duplicate %b)"
        .formatted(result.timestamp(), Arrays.toString(result.offsets()), result.isDuplicate());
  }
}
