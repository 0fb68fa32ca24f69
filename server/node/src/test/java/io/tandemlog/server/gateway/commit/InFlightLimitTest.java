package io.tandemlog.server.gateway.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways with a backlog send through one queue, which serves 20 transactions per ms. */
class InFlightLimitTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long SERVICE_NANOS = MILLISECOND / 20;
  private static final int COMMIT_BYTES = 2000;

  private final PriorityQueue<Commit> inFlight =
      new PriorityQueue<>(Comparator.comparingLong(Commit::endNanos));
  private List<InFlightLimit> limits = createLimits(1);
  private LongSupplier delayNanos = () -> 10 * MILLISECOND;
  private long nowNanos;
  private long queueEndNanos;

  private record Commit(InFlightLimit limit, long sentNanos, long endNanos) {}

  private record Result(double utilization, long meanMillis) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 48})
  void overloadKeepsTheQueueShortAndBusy(int gatewayCount) {
    limits = createLimits(gatewayCount);
    runLoad(5_000);

    Result result = runLoad(30_000);
    assertThat(result.utilization).isGreaterThan(0.97);
    assertThat(result.meanMillis).isLessThan(60);
  }

  @Test
  void lateResultOfAnEarlierTransactionLeavesThePathOverdue() {
    InFlightLimit limit = new InFlightLimit(1 << 20, () -> 0, 0);
    limit.chargeBytes(100, MILLISECOND);
    limit.chargeBytes(100, 200 * MILLISECOND);

    limit.recordCommit(MILLISECOND, 300 * MILLISECOND);
    assertThat(limit.isOverdue(300 * MILLISECOND, /* isEager= */ false)).isTrue();

    limit.recordCommit(200 * MILLISECOND, 300 * MILLISECOND);
    assertThat(limit.isOverdue(300 * MILLISECOND, /* isEager= */ false)).isFalse();
  }

  @Test
  void longerDistanceDuringAnOverloadCostsOnlyTheProbes() {
    limits = createLimits(4);
    runLoad(5_000);
    delayNanos = () -> 200 * MILLISECOND;
    runLoad(5_000);

    assertThat(runLoad(30_000).utilization).isGreaterThan(0.8);
  }

  @Test
  void jitterCostsNoThroughput() {
    Random random = new Random(1);
    limits = createLimits(4);
    delayNanos = () -> (long) ((20 + 100 * random.nextExponential()) * MILLISECOND);
    runLoad(5_000);

    assertThat(runLoad(30_000).utilization).isGreaterThan(0.97);
  }

  /** Their clocks differ by up to 30 ms. */
  private List<InFlightLimit> createLimits(int count) {
    return new Random(1)
        .longs(count, 0, 30_000)
        .mapToObj(
            offsetMicros -> new InFlightLimit(64 << 20, () -> nowNanos / 1000 + offsetMicros, 0))
        .toList();
  }

  /** Offers three times the capacity. */
  private Result runLoad(int durationMillis) {
    long commitCount = 0;
    long totalNanos = 0;
    for (int step = 0; step < durationMillis * 60; step++) {
      nowNanos += SERVICE_NANOS / 3;
      for (; !inFlight.isEmpty() && inFlight.element().endNanos <= nowNanos; commitCount++) {
        Commit commit = inFlight.remove();
        commit.limit.clearStall();
        commit.limit.recordCommit(commit.sentNanos, nowNanos);
        commit.limit.releaseBytes(COMMIT_BYTES);
        totalNanos += nowNanos - commit.sentNanos;
      }
      InFlightLimit limit = limits.get(step % limits.size());
      if (limit.hasCapacity(nowNanos)) {
        limit.chargeBytes(COMMIT_BYTES, nowNanos);
        queueEndNanos = Math.max(queueEndNanos, nowNanos) + SERVICE_NANOS;
        inFlight.add(new Commit(limit, nowNanos, queueEndNanos + delayNanos.getAsLong()));
      }
    }
    return new Result(
        commitCount / (20.0 * durationMillis), totalNanos / commitCount / MILLISECOND);
  }
}
