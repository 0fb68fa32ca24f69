package io.tandemlog.bench.resources;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The samples of the monitored processes of one machine.
 *
 * @param hasSocketBytes whether network bytes are those of the processes' sockets, and not those of
 *     the machine's interfaces
 */
public record ResourceLog(boolean hasSocketBytes, List<Sample> samples, List<Session> sessions) {
  /** The totals include processes and sockets that have ended. */
  public record Sample(
      long epochMillis,
      double cpuSeconds,
      long diskBytes,
      long networkBytes,
      List<ProcessUsage> processes,
      MachineTotals machine) {}

  /** What one process holds. {@code name} stays the same across the restarts of a node. */
  public record ProcessUsage(String name, long rssBytes, long descriptorCount, long dataBytes) {}

  /** A connection that one node dialed to another, and the first and last sample that saw it. */
  public record Session(String nodePair, long firstMillis, long lastMillis) {
    /** Returns whether it was open at {@code epochMillis}, and at a later sample. */
    public boolean isOpenAfter(long epochMillis) {
      return firstMillis <= epochMillis && epochMillis < lastMillis;
    }
  }

  /** Returns {@code total} at {@code epochMillis}, linear between samples. */
  public double interpolate(long epochMillis, ToDoubleFunction<Sample> total) {
    Sample before = samples.getFirst();
    for (Sample after : samples) {
      if (after.epochMillis() > epochMillis && before.epochMillis() <= epochMillis) {
        double share =
            (double) (epochMillis - before.epochMillis())
                / (double) (after.epochMillis() - before.epochMillis());
        return total.applyAsDouble(before) * (1 - share) + total.applyAsDouble(after) * share;
      } else if (after.epochMillis() > epochMillis) {
        break;
      }
      before = after;
    }
    return total.applyAsDouble(before);
  }

  /** Returns the longest time between two samples, which bounds the error of interpolation. */
  public long getMaxGapMillis() {
    return IntStream.range(1, samples.size())
        .mapToLong(i -> samples.get(i).epochMillis() - samples.get(i - 1).epochMillis())
        .max()
        .orElse(0);
  }

  /**
   * Returns any process's highest {@code gauge} from {@code startMillis} to the first sample at the
   * end.
   */
  public long getMax(long startMillis, long endMillis, ToLongFunction<ProcessUsage> gauge) {
    long max = 0;
    for (Sample sample : samples) {
      if (sample.epochMillis() >= startMillis) {
        max = sample.processes().stream().mapToLong(gauge).reduce(max, Math::max);
      }
      if (sample.epochMillis() >= endMillis) {
        break;
      }
    }
    return max;
  }
}
