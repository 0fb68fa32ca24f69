package io.tandemlog.bench.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/** The send times of one client: a Poisson process whose rate follows the workload's phases. */
final class ArrivalProcess {
  static final long END = Long.MAX_VALUE;

  private static final long BURST_MICROS = 200_000;
  private static final double BURST_FACTOR = 2;
  private static final double BETWEEN_BURSTS_FACTOR = 0.75;

  private final List<Workload.Phase> phases;
  private final double share;
  private final long durationMicros;
  private int phaseIndex;
  private long phaseStartMicros;
  private double micros;
  private long lastArrivalMicros = -1;

  /** {@code share} is this client's part of each phase's rate. */
  ArrivalProcess(Workload workload, double share) {
    this.phases = workload.phases();
    this.share = share;
    this.durationMicros = workload.getDurationMicros();
  }

  /** Returns the next send time, which is later than the previous one, or {@link #END}. */
  long sampleNextMicros(RandomGenerator random) {
    double remainingArrivals = random.nextExponential();
    while (phaseIndex < phases.size()) {
      Workload.Phase phase = phases.get(phaseIndex);
      long phaseEndMicros = phaseStartMicros + phase.durationMicros();
      long segmentEndMicros = phaseEndMicros;
      double ratePerMicro = share * phase.ratePerSecond() / Workload.MICROS_PER_SECOND;
      if (phase.isBursty()) {
        long microOfSecond = ((long) micros - phaseStartMicros) % Workload.MICROS_PER_SECOND;
        boolean isBurst = microOfSecond < BURST_MICROS;
        ratePerMicro *= isBurst ? BURST_FACTOR : BETWEEN_BURSTS_FACTOR;
        long boundaryMicros = isBurst ? BURST_MICROS : Workload.MICROS_PER_SECOND;
        segmentEndMicros = Math.min(phaseEndMicros, (long) micros - microOfSecond + boundaryMicros);
      }
      double segmentArrivals = ratePerMicro * ((double) segmentEndMicros - micros);
      if (remainingArrivals < segmentArrivals) {
        micros += remainingArrivals / ratePerMicro;
        lastArrivalMicros = Math.max(lastArrivalMicros + 1, (long) micros);
        return lastArrivalMicros < durationMicros ? lastArrivalMicros : END;
      }
      remainingArrivals -= segmentArrivals;
      micros = (double) segmentEndMicros;
      if (segmentEndMicros == phaseEndMicros) {
        phaseStartMicros = phaseEndMicros;
        phaseIndex++;
      }
    }
    return END;
  }
}
