package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Tells the controller what fills the disk of its sender, which is nearly full.
 *
 * @param bytesByPartitionId the untrimmed records in the sender's log
 */
public record ReplicaSizes(SortedMap<Integer, Long> bytesByPartitionId) {
  public static final MessageType<ReplicaSizes> TYPE =
      MessageType.of(
          MessageId.REPLICA_SIZES, Lane.CONTROL, ReplicaSizes::read, ReplicaSizes::write);

  private static ReplicaSizes read(ByteBuf input) {
    SortedMap<Integer, Long> sizes = new TreeMap<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      sizes.put(Wire.readVarintAsInt(input), Wire.readVarint(input));
    }
    return new ReplicaSizes(sizes);
  }

  private void write(ByteBuf output) {
    Wire.writeVarint(output, bytesByPartitionId.size());
    bytesByPartitionId.forEach(
        (partitionId, byteCount) -> {
          Wire.writeVarint(output, partitionId);
          Wire.writeVarint(output, byteCount);
        });
  }
}
