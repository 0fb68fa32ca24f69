package io.tandemlog.bench.report;

import java.util.Map;

/**
 * One machine's metrics for the exchanges that were due in one interval.
 *
 * @param committedCount how many of them were acknowledged, at any time
 * @param acknowledgementCount how many acknowledgements of any exchange arrived in the interval
 * @param affectedOfferedCount how many of them had to wait for an unavailable partition
 * @param histograms compressed histograms of microseconds, in Base64
 */
public record WindowSummary(
    long startMicros,
    long endMicros,
    boolean isWarmup,
    long offeredCount,
    long refusedCount,
    long committedCount,
    long acknowledgementCount,
    long affectedOfferedCount,
    long affectedCommittedCount,
    Map<Latency, String> histograms) {}
