package io.tandemlog.server.control.clock;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.ClusterTime;

/** A node's cluster time and wall clock at one instant. */
public record ClockReport(long clusterMicros, long wallMicros) {
  public static ClockReport read(ByteBuf input) {
    return new ClockReport(input.readLong(), input.readLong());
  }

  public void write(ByteBuf output) {
    output.writeLong(clusterMicros).writeLong(wallMicros);
  }

  public boolean isTimeKnown() {
    return clusterMicros != ClusterTime.UNKNOWN;
  }

  /** Returns how far cluster time is ahead of the wall clock. */
  public long getOffsetMillis() {
    return (clusterMicros - wallMicros) / 1000;
  }
}
