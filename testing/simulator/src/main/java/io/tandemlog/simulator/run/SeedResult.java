package io.tandemlog.simulator.run;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure the violation or exception that failed the seed, or null if it passed
 * @param counts the nodes' counters, the clients' outcomes and the faults
 */
public record SeedResult(
    long seed,
    @Nullable Throwable failure,
    long traceHash,
    long eventCount,
    long simulatedNanos,
    Map<String, Long> counts) {}
