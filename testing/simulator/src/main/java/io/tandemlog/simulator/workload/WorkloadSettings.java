package io.tandemlog.simulator.workload;

import java.util.EnumSet;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * One seed's mix of operations. Each seed leaves some features out, so that the others meet often.
 *
 * @param maxWidth the most streams in one transaction
 * @param maxDataBytes the size limit of the rare large records
 * @param burstSize the most operations that are issued at one instant
 */
public record WorkloadSettings(
    int streamCount,
    int clientCount,
    int maxWidth,
    int maxDataBytes,
    int burstSize,
    Set<Feature> features) {

  public static WorkloadSettings createRandom(RandomGenerator random) {
    Set<Feature> features = EnumSet.noneOf(Feature.class);
    for (Feature feature : Feature.values()) {
      if (random.nextInt(100) < feature.percent) {
        features.add(feature);
      }
    }
    int streamCount = random.nextInt(2, 4 << random.nextInt(5));
    return new WorkloadSettings(
        streamCount,
        random.nextInt(1, 6),
        random.nextInt(4) == 0 ? streamCount : Math.min(3, streamCount),
        random.nextInt(8) == 0 ? 80 << 10 : 4 << 10,
        4 << random.nextInt(4),
        features);
  }

  boolean has(Feature feature) {
    return features.contains(feature);
  }

  /** A part of the client's interface, with the percentage of seeds that use it. */
  public enum Feature {
    HEADERS(50),
    UNORDERED(40),
    FOREIGN_SENDERS(30),
    KEYS(50),
    EXPECTED_OFFSETS(50),
    CURSORS(50),
    SHORT_TIMEOUTS(35),
    FAIL_FAST(25),
    SMALL_BUFFERS(30),
    READS(80),
    FOLLOWS(80),
    FOLLOW_BURSTS(15),
    TRIM(35),
    /** Writers trim a stream to their newest record, as a store of the latest value does. */
    TRIM_AFTER_COMMIT(20),
    DELETE(25),
    RETENTION(10),
    RETENTION_CHANGES(20),
    /** Each node has a client that follows every stream, and stays when the node is deposed. */
    PINNED_FOLLOWERS(35),
    AGENTS(30),
    PREFIX_FOLLOWS(30),
    CONSUMER_GROUPS(20),
    BACKUPS(20),
    /** Streams close and expire, and their names are used again. */
    LIFE_CYCLES(30),
    CLIENT_CRASHES(50),
    RECONNECTS(40),
    PAUSED_SOCKETS(25),
    STALLED_CLIENT(20),
    /** All small records have one length, so that one can pass for another on a faulty disk. */
    EQUAL_LENGTHS(20),
    /** Most streams and clients have one of a few placement keys. */
    PLACEMENT_KEYS(35),
    /** Half of the clients use zstd, and so repeat the keys and read the records of the others. */
    COMPRESSION(60),

    /** Changing quotas refuse a part of the commits. */
    QUOTAS(20);

    private final int percent;

    Feature(int percent) {
      this.percent = percent;
    }
  }
}
