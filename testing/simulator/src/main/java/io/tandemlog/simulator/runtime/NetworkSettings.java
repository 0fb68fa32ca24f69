package io.tandemlog.simulator.runtime;

import java.util.random.RandomGenerator;

/**
 * The behaviour of every connection.
 *
 * @param delayNanos the typical one-way delay; see {@link Scheduler#drawDelay}
 * @param bytesPerSecond the bandwidth of each direction of a connection
 * @param windowBytes the limit of bytes that were sent and that the receiver has not read
 * @param writableBytes the unsent output above which {@code isWritable} is false
 * @param splitPercent the probability that output is cut at a random byte
 */
public record NetworkSettings(
    long delayNanos, long bytesPerSecond, int windowBytes, int writableBytes, int splitPercent) {

  public static NetworkSettings createDefault() {
    return new NetworkSettings(300 * Scheduler.MICROSECOND, 1L << 30, 256 << 10, 128 << 10, 10);
  }

  public static NetworkSettings createRandom(RandomGenerator random) {
    return new NetworkSettings(
        (50 * Scheduler.MICROSECOND) << random.nextInt(7),
        4L << 20 << random.nextInt(9),
        8 << 10 << random.nextInt(7),
        1 << 10 << random.nextInt(8),
        random.nextInt(4) == 0 ? 40 : 3);
  }
}
