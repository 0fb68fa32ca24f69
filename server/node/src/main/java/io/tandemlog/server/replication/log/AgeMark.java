package io.tandemlog.server.replication.log;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * The body of an entry that relates a group's timestamps to its age. See {@code
 * docs/internals/time.md}.
 *
 * @param ageMicros the group's age, which advances with monotonic clocks only
 * @param timestamp every record and idempotency key at or below it was complete at that age
 * @param clusterMicros the leader's cluster time, from which a restarted node continues
 */
public record AgeMark(long ageMicros, long timestamp, long clusterMicros) {
  public static final AgeMark NONE = new AgeMark(0, 0, 0);

  public static AgeMark read(ByteBuf input) {
    return new AgeMark(Wire.readVarint(input), Wire.readVarint(input), Wire.readVarint(input));
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, ageMicros);
    Wire.writeVarint(output, timestamp);
    Wire.writeVarint(output, clusterMicros);
  }
}
