package io.tandemlog.bench.load;

import java.time.Duration;
import java.util.List;

/**
 * The settings of a run that are not in its workload file.
 *
 * @param streamPrefix what precedes {@code agent-N} in stream names
 * @param placementKeys one for each client with agents, or none
 * @param drainTimeout how long after the last phase a backlog is still submitted, and how long any
 *     later step may make no progress
 * @param rereadDuration how long to re-read streams that their owner has already checked
 * @param allowsTrimming whether retention may remove records during the run
 */
public record LoadSettings(
    Shard shard,
    String streamPrefix,
    List<String> placementKeys,
    Duration drainTimeout,
    Duration rereadDuration,
    boolean allowsTrimming,
    Outage outage) {}
