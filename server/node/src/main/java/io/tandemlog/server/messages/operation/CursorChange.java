package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/** A check of a cursor, an assignment, or both. The encoding is that of a COMMIT frame. */
public record CursorChange(String name, int flags, long expectedValue, long newValue) {
  public static final int CHECK_FLAG = 1;
  public static final int SET_FLAG = 2;

  static CursorChange read(ByteBuf input) {
    return new CursorChange(
        Wire.readString(input), input.readByte(), input.readLong(), input.readLong());
  }

  void write(ByteBuf output) {
    Wire.writeString(output, name);
    output.writeByte(flags).writeLong(expectedValue).writeLong(newValue);
  }

  public boolean isCheck() {
    return (flags & CHECK_FLAG) != 0;
  }

  public boolean isSet() {
    return (flags & SET_FLAG) != 0;
  }
}
