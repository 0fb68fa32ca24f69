package io.tandemlog.server.cluster;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.core.ClusterTime;

/** A node's cluster time and wall clock at one instant. */
record ClockReport(long clusterMicros, long wallMicros) {
  static ClockReport read(ByteBuf input) {
    return new ClockReport(input.readLong(), input.readLong());
  }

  void write(ByteBuf output) {
    output.writeLong(clusterMicros).writeLong(wallMicros);
  }

  boolean isTimeKnown() {
    return clusterMicros != ClusterTime.UNKNOWN;
  }

  /** Returns how far cluster time is ahead of the wall clock. */
  long getOffsetMillis() {
    return (clusterMicros - wallMicros) / 1000;
  }
}
