package io.tandemlog.server.kernel.activity;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * How much an activity report contains.
 *
 * @param intervalCount the complete intervals of the traffic history, or 0 for no report
 * @param streamCount the length of the lists of busy streams and of slow follows
 */
public record ActivityScope(int intervalCount, int streamCount) {
  public static final ActivityScope NONE = new ActivityScope(0, 0);
  public static final int MAX_STREAM_COUNT = 100;

  public ActivityScope {
    intervalCount = Math.clamp(intervalCount, 0, TrafficHistory.MAX_INTERVAL_COUNT);
    streamCount = Math.clamp(streamCount, 0, MAX_STREAM_COUNT);
  }

  public boolean isEmpty() {
    return intervalCount == 0;
  }

  /** Returns the smallest scope that contains this one and {@code other}. */
  public ActivityScope union(ActivityScope other) {
    return new ActivityScope(
        Math.max(intervalCount, other.intervalCount), Math.max(streamCount, other.streamCount));
  }

  public static ActivityScope read(ByteBuf input) {
    return new ActivityScope(Wire.readVarintAsInt(input), Wire.readVarintAsInt(input));
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, intervalCount);
    Wire.writeVarint(output, streamCount);
  }
}
