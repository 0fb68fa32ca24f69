package io.tandemlog.server.messages.operation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.ArrayWriter;

/**
 * A check of a cursor, an assignment or a removal, or both. The encoding is that of a COMMIT frame.
 */
public record CursorChange(String name, int flags, long expectedValue, long newValue) {
  public static final int CHECK_FLAG = 1;
  public static final int SET_FLAG = 2;
  public static final int REMOVE_FLAG = 4;

  static CursorChange read(ArrayReader input) {
    return new CursorChange(
        new String(input.readBytes(), UTF_8), input.readByte(), input.readLong(), input.readLong());
  }

  void write(ArrayWriter output) {
    output.writeBytes(name.getBytes(UTF_8));
    output.writeByte(flags).writeLong(expectedValue).writeLong(newValue);
  }

  public boolean isCheck() {
    return (flags & CHECK_FLAG) != 0;
  }

  /** For conditions, a removal sets the value 0. */
  public boolean isSet() {
    return (flags & (SET_FLAG | REMOVE_FLAG)) != 0;
  }

  public boolean isRemoval() {
    return (flags & REMOVE_FLAG) != 0;
  }
}
