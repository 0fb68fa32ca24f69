package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A stream's offsets and cursors. A stream with no record has both offsets at 0. */
public record StreamState(
    long firstOffset, long nextOffset, boolean isDeleted, Map<String, Long> cursors) {

  public static StreamState read(ByteBuf input) {
    StreamState state = readCompact(input);
    return state.cursors.isEmpty()
        ? state
        : new StreamState(
            state.firstOffset, state.nextOffset, state.isDeleted, new TreeMap<>(state.cursors));
  }

  /** Returns a state whose immutable cursors take no more memory than their encoding. */
  public static StreamState readCompact(ByteBuf input) {
    return new StreamState(
        Wire.readVarint(input),
        Wire.readVarint(input),
        Wire.readBoolean(input),
        EncodedCursors.read(input));
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, firstOffset);
    Wire.writeVarint(output, nextOffset);
    output.writeBoolean(isDeleted);
    EncodedCursors.write(output, cursors);
  }

  /**
   * Returns why a follow or read cannot start at {@code offset}, from {@link #resolveStart}, or
   * null.
   */
  public @Nullable ErrorDetail checkStart(String stream, long offset, String cursorName) {
    if (offset < 0) {
      String message =
          "cursor \""
              + cursorName
              + "\" of stream \""
              + stream
              + "\" is "
              + offset
              + ", which is no offset";
      return new ErrorDetail(ErrorCode.INVALID_REQUEST, message, stream, "", offset);
    } else if (offset >= firstOffset) {
      return null;
    }
    return isDeleted
        ? ErrorDetail.ofDeletedUnread(stream, offset, nextOffset)
        : ErrorDetail.ofTrimmed(stream, offset, firstOffset);
  }

  /** Returns the offset at which a follow or read with this {@link StartKind} starts. */
  public long resolveStart(int startKind, long startValue, String cursorName) {
    return switch (startKind) {
      case StartKind.OFFSET -> startValue;
      case StartKind.EARLIEST -> firstOffset;
      case StartKind.TAIL -> nextOffset;
      case StartKind.LAST -> Math.max(firstOffset, nextOffset - startValue);
      case StartKind.CURSOR -> cursors.getOrDefault(cursorName, 0L);
      default -> throw new IllegalArgumentException("unknown startKind " + startKind);
    };
  }
}
