package io.tandemlog.server.partition.retention;

import java.util.ArrayList;
import java.util.List;

/**
 * A leader's own measure of the age of its published records and other changes. A transaction in
 * doubt holds back the partition's age marks, which promise that nothing below them is published
 * later. These samples promise nothing, and are lowered when that happens, so the other streams go
 * on expiring.
 */
final class PublicationAges {
  private static final int MAX_SAMPLE_COUNT = 512;

  /** Oldest first. The timestamps never decrease. */
  private final List<Sample> samples = new ArrayList<>();

  private long highestCutoff;

  /** Every published record up to {@code timestamp} was already published at {@code micros}. */
  private record Sample(long micros, long timestamp) {}

  /**
   * Notes that records from {@code lowestTimestamp} on have been published since the last call.
   * Returns false if an earlier result of {@link #findCutoff} covers one, and so is wrong now.
   */
  boolean recordPublications(long lowestTimestamp) {
    samples.replaceAll(
        sample -> new Sample(sample.micros, Math.min(sample.timestamp, lowestTimestamp - 1)));
    return lowestTimestamp > highestCutoff;
  }

  /**
   * Adds a sample, directly after {@link #recordPublications}.
   *
   * @param markedTimestamp that of the latest age mark, which replaces the samples below it
   */
  void addSample(long nowMicros, long timestamp, long markedTimestamp) {
    samples.removeIf(sample -> sample.timestamp <= markedTimestamp);
    if (samples.size() == MAX_SAMPLE_COUNT) {
      samples.remove(findDensestSample(nowMicros));
    }
    if (samples.isEmpty() || timestamp > samples.getLast().timestamp) {
      samples.add(new Sample(nowMicros, timestamp));
    }
  }

  /** Returns the highest timestamp whose records were all published at {@code micros}, or 0. */
  long findCutoff(long micros) {
    long cutoff = 0;
    for (Sample sample : samples) {
      cutoff = sample.micros <= micros ? sample.timestamp : cutoff;
    }
    highestCutoff = Math.max(highestCutoff, cutoff);
    return cutoff;
  }

  /** Returns the index of the sample whose removal delays expiry least, relative to its age. */
  private int findDensestSample(long nowMicros) {
    int bestIndex = 1;
    double bestRatio = Double.MAX_VALUE;
    for (int index = 1; index < samples.size() - 1; index++) {
      long nextMicros = samples.get(index + 1).micros;
      double ratio =
          (double) (nextMicros - samples.get(index - 1).micros) / (nowMicros - nextMicros + 1);
      if (ratio < bestRatio) {
        bestRatio = ratio;
        bestIndex = index;
      }
    }
    return bestIndex;
  }
}
