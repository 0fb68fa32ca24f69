package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/** The client will never send a sequence below {@code bound} again, but for the exceptions. */
@SuppressWarnings("ArrayRecordComponent")
public record Finish(long clientId, long bound, long submitMicros, long[] exceptions) {
  public static Finish read(ByteBuf input) {
    return readFrame(input.readLong(), input);
  }

  /** Reads the body of a FINISHED frame. */
  public static Finish readFrame(long clientId, ByteBuf input) {
    return new Finish(
        clientId, Wire.readVarint(input), Wire.readLong(input), Wire.readVarints(input));
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output.writeLong(clientId), bound);
    Wire.writeVarints(output.writeLong(submitMicros), exceptions);
  }
}
