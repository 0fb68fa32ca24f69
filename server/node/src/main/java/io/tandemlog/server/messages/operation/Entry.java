package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/**
 * The operations section of a partition's log entry.
 *
 * @param clusterMicros the leader's cluster time when it started the entry
 * @param clockFloor the value that the partition's clock reaches before the operations apply
 */
public record Entry(long clusterMicros, long clockFloor, List<Operation> operations) {
  private static final int CLOCK_FLOOR_INDEX = Long.BYTES;

  /**
   * Decodes a copy in one of {@code allocator}'s buffers: a second buffer class slows every
   * accessor.
   */
  public static Entry decode(byte[] encoded, ByteBufAllocator allocator) {
    ByteBuf input = allocator.buffer(encoded.length).writeBytes(encoded);
    long clusterMicros = input.readLong();
    long clockFloor = input.readLong();
    List<Operation> operations = new ArrayList<>(encoded.length / 16);
    while (input.isReadable()) {
      operations.add(Operation.read(input.readByte(), input, clusterMicros));
    }
    input.release();
    return new Entry(clusterMicros, clockFloor, operations);
  }

  /** Starts an entry in the empty buffer {@code encoded}. */
  public static void writeHeader(ByteBuf encoded, long clusterMicros) {
    encoded.writeLong(clusterMicros).writeLong(clusterMicros);
  }

  public static void raiseClockFloor(ByteBuf encoded, long timestamp) {
    if (timestamp > encoded.getLong(CLOCK_FLOOR_INDEX)) {
      encoded.setLong(CLOCK_FLOOR_INDEX, timestamp);
    }
  }

  public static void writeOperation(ByteBuf encoded, Operation operation) {
    operation.write(encoded.writeByte(operation.getType()), encoded.getLong(0));
  }
}
