package io.tandemlog.server.control.liveness;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.disk.DiskStamp;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The message of {@link ProbeService}.
 *
 * @param echoNanos in an answer, the {@code sentNanos} of its request
 * @param receiverStamp what the sender remembers of the receiver's disk
 * @param claims the terms of the groups that the sender leads
 * @param connectedIds the nodes to which the sender has a session, with {@link #HAS_CONNECTED_IDS}
 */
record Probe(
    int flags,
    long sentNanos,
    long echoNanos,
    long wallMicros,
    long metadataVersion,
    DiskStamp receiverStamp,
    DiskStamp senderStamp,
    Map<Integer, Long> claims,
    BitSet connectedIds,
    NodeDelay delay) {
  static final MessageType<Probe> TYPE =
      MessageType.of(MessageId.PROBE, Lane.CONTROL, Probe::read, Probe::write);

  static final int REQUESTS_ANSWER = 1;
  static final int IS_ANSWER = 2;
  static final int REQUESTS_CONNECTED_IDS = 4;
  static final int HAS_CONNECTED_IDS = 8;
  static final int IS_TIME_CONFIRMED = 16;
  static final int IS_UNHEALTHY = 32;
  static final int IS_DISK_NEARLY_FULL = 64;
  static final int IS_AVOIDED = 128;

  boolean hasFlag(int flag) {
    return (flags & flag) != 0;
  }

  private static Probe read(ByteBuf input) {
    int flags = input.readUnsignedByte();
    return new Probe(
        flags,
        input.readLong(),
        input.readLong(),
        input.readLong(),
        Wire.readVarint(input),
        DiskStamp.read(input),
        DiskStamp.read(input),
        readClaims(input),
        (flags & HAS_CONNECTED_IDS) == 0 ? new BitSet() : BitSet.valueOf(Wire.readBytes(input)),
        NodeDelay.read(input));
  }

  private static Map<Integer, Long> readClaims(ByteBuf input) {
    Map<Integer, Long> claims = new LinkedHashMap<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      claims.put(Wire.readVarintAsInt(input), Wire.readVarint(input));
    }
    return claims;
  }

  private void write(ByteBuf output) {
    output.writeByte(flags).writeLong(sentNanos).writeLong(echoNanos).writeLong(wallMicros);
    Wire.writeVarint(output, metadataVersion);
    receiverStamp.write(output);
    senderStamp.write(output);
    Wire.writeVarint(output, claims.size());
    claims.forEach(
        (groupId, term) -> {
          Wire.writeVarint(output, groupId);
          Wire.writeVarint(output, term);
        });
    if (hasFlag(HAS_CONNECTED_IDS)) {
      Wire.writeBytes(output, connectedIds.toByteArray());
    }
    delay.write(output);
  }
}
