package io.tandemlog.bench.workload;

import io.tandemlog.checker.digest.Payloads;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * A validated workload file; docs/reference/benchmark.md describes the fields. Times are
 * microseconds.
 */
public record Workload(
    String name,
    long seed,
    Agents agents,
    Transactions transactions,
    List<ObserverGroup> observers,
    List<Phase> phases,
    List<Fault> faults) {
  public static final long MICROS_PER_SECOND = 1_000_000;

  /** The streams and how exchanges choose them. */
  public record Agents(
      int count,
      int clientCount,
      boolean followOwnStream,
      boolean hasPlacementKeys,
      double newAgentsPerSecond,
      Popularity sender,
      Popularity receiver) {}

  /** A Zipf distribution; exponent 0 is uniform. {@code reshuffleMicros} is 0 for never. */
  public record Popularity(
      double exponent, int hotStreamCount, double hotShare, long reshuffleMicros) {}

  /** The content of the exchanges. */
  public record Transactions(
      Payloads payloads,
      Size resultSize,
      Size receiptSize,
      List<ReceiverCount> receiverCounts,
      boolean hasKeys,
      double duplicateShare) {}

  /**
   * A log-normal record length in bytes; {@code sigma} 0 is fixed. A share of the records, {@code
   * maxShare}, has the length {@code max} instead.
   */
  public record Size(double median, double sigma, int max, double maxShare) {
    /** Returns a length, raised to the minimum that holds a record id. */
    public int sampleLength(RandomGenerator random) {
      if (maxShare > 0 && random.nextDouble() < maxShare) {
        return Math.max(Payloads.MIN_LENGTH, max);
      }
      double length = sigma == 0 ? median : median * Math.exp(sigma * random.nextGaussian());
      return Math.max(Payloads.MIN_LENGTH, (int) Math.min(Math.round(length), max));
    }

    /** Returns an upper bound of the mean length. */
    public double estimateMean() {
      return Math.min(median * Math.exp(sigma * sigma / 2), max) + maxShare * max;
    }
  }

  /** One choice of the number of receivers, with its relative frequency. */
  public record ReceiverCount(int count, double weight) {}

  /** Observer clients with the same behaviour. A rate, duration or interval of 0 means off. */
  public record ObserverGroup(
      int clientCount,
      int followCount,
      boolean selectsHottest,
      boolean startsAtBeginning,
      long startMicros,
      int stalledFollowCount,
      double maxRecordsPerSecond,
      long pauseStartMicros,
      long pauseMicros,
      long reconnectMicros) {

    /** Returns whether the follows that are not stalled count in observer_delivery_ms. */
    public boolean isLatencyScored() {
      boolean isReplaying = startsAtBeginning && startMicros > 0;
      return maxRecordsPerSecond == 0 && pauseMicros == 0 && reconnectMicros == 0 && !isReplaying;
    }

    /** Returns whether the follow with this index must reach the end of its stream. */
    public boolean isDrained(int followIndex) {
      return maxRecordsPerSecond == 0 && followIndex >= stalledFollowCount;
    }

    /** Returns whether the follow with this index must receive its whole stream. */
    public boolean receivesWholeStream(int followIndex) {
      return isDrained(followIndex) && (startsAtBeginning || startMicros == 0);
    }
  }

  /** An interval with one mean rate. */
  public record Phase(
      long durationMicros, double ratePerSecond, boolean isWarmup, boolean isBursty) {}

  /** Returns this workload with {@code ratePerSecond} in every scored phase. */
  public Workload withScoredRate(double ratePerSecond) {
    List<Phase> replaced =
        phases.stream()
            .map(
                phase ->
                    phase.isWarmup()
                        ? phase
                        : new Phase(phase.durationMicros(), ratePerSecond, false, phase.isBursty()))
            .toList();
    return new Workload(name, seed, agents, transactions, observers, replaced, faults);
  }

  public Workload withFaults(List<Fault> replaced) {
    return new Workload(name, seed, agents, transactions, observers, phases, replaced);
  }

  public long getDurationMicros() {
    return phases.stream().mapToLong(Phase::durationMicros).sum();
  }

  public boolean hasFault(Fault.Action action) {
    return faults.stream().anyMatch(fault -> fault.action() == action);
  }

  /** Returns the expected number of exchanges in all phases. */
  public double estimateExchangeCount() {
    return phases.stream()
            .mapToDouble(phase -> phase.ratePerSecond() * (double) phase.durationMicros())
            .sum()
        / MICROS_PER_SECOND;
  }

  /** Returns an upper bound of the mean payload bytes of one exchange. */
  public double estimateExchangeBytes() {
    List<ReceiverCount> choices = transactions.receiverCounts();
    double meanReceiverCount =
        choices.stream().mapToDouble(choice -> choice.count() * choice.weight()).sum()
            / choices.stream().mapToDouble(ReceiverCount::weight).sum();
    return transactions.receiptSize().estimateMean()
        + meanReceiverCount * transactions.resultSize().estimateMean();
  }
}
