package io.tandemlog.server.kernel;

import java.time.Duration;

/**
 * The intervals of a busy node. {@link Cycle} shortens them as the load falls. Zero turns one off.
 *
 * @param length the interval between the iterations of a loop, and between a leader's entries
 * @param syncInterval the interval between group commits
 * @param maxHold the longest interval between the writes to one peer or client
 * @param packetsPerSecond the node's rate of small writes to peers above which it holds messages
 */
public record CycleSettings(
    Duration length, Duration syncInterval, Duration maxHold, int packetsPerSecond) {

  public static final CycleSettings DEFAULT =
      new CycleSettings(Duration.ofMillis(2), Duration.ofMillis(4), Duration.ofMillis(8), 4000);

  private static final int FIRST_PROCESSOR_PACKETS_PER_SECOND = 400;
  private static final int FURTHER_PROCESSOR_PACKETS_PER_SECOND = 1200;

  /** Returns the defaults of a node, whose budget of packets grows with its processors. */
  public static CycleSettings createDefault(int processorCount) {
    return new CycleSettings(
        DEFAULT.length,
        DEFAULT.syncInterval,
        DEFAULT.maxHold,
        FIRST_PROCESSOR_PACKETS_PER_SECOND
            + FURTHER_PROCESSOR_PACKETS_PER_SECOND * (processorCount - 1));
  }
}
