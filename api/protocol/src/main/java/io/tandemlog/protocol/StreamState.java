package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A stream's state. A stream that has never had a record has all offsets at 0.
 *
 * @param isClosed whether it refuses appends
 * @param startOffset the next offset at which the stream has last expired, or else 0
 */
public record StreamState(
    long firstOffset,
    long nextOffset,
    boolean isDeleted,
    Map<String, Long> cursors,
    boolean isClosed,
    StreamMetadata metadata,
    long startOffset) {
  private static final int DELETED_FLAG = 1;
  private static final int CLOSED_FLAG = 2;
  private static final int METADATA_FLAG = 4;
  private static final int START_OFFSET_FLAG = 8;

  /** Creates the state of a stream that is open, has no metadata and has never expired. */
  public StreamState(
      long firstOffset, long nextOffset, boolean isDeleted, Map<String, Long> cursors) {
    this(firstOffset, nextOffset, isDeleted, cursors, false, StreamMetadata.EMPTY, 0);
  }

  public static StreamState read(ByteBuf input) {
    StreamState state = readCompact(input);
    return state.cursors.isEmpty()
        ? state
        : state.withValues(new TreeMap<>(state.cursors), state.metadata);
  }

  /** Returns a state whose immutable cursors take no more memory than their encoding. */
  public static StreamState readCompact(ByteBuf input) {
    long firstOffset = Wire.readVarint(input);
    long nextOffset = Wire.readVarint(input);
    int flags = Wire.readUnsignedByte(input);
    return new StreamState(
        firstOffset,
        nextOffset,
        (flags & DELETED_FLAG) != 0,
        EncodedCursors.read(input),
        (flags & CLOSED_FLAG) != 0,
        (flags & METADATA_FLAG) != 0
            ? StreamMetadata.decode(Wire.readBytes(input))
            : StreamMetadata.EMPTY,
        (flags & START_OFFSET_FLAG) != 0 ? Wire.readVarint(input) : 0);
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, firstOffset);
    Wire.writeVarint(output, nextOffset);
    output.writeByte(
        (isDeleted ? DELETED_FLAG : 0)
            | (isClosed ? CLOSED_FLAG : 0)
            | (metadata.isEmpty() ? 0 : METADATA_FLAG)
            | (startOffset == 0 ? 0 : START_OFFSET_FLAG));
    EncodedCursors.write(output, cursors);
    if (!metadata.isEmpty()) {
      Wire.writeBytes(output, metadata.getEncoded());
    }
    if (startOffset != 0) {
      Wire.writeVarint(output, startOffset);
    }
  }

  /** Returns whether the name has never been used, or not since its stream expired. */
  public boolean isUnused() {
    return nextOffset == startOffset
        && !isDeleted
        && !isClosed
        && cursors.isEmpty()
        && metadata.isEmpty();
  }

  public StreamState withOffsets(long newFirstOffset, long newNextOffset) {
    return new StreamState(
        newFirstOffset, newNextOffset, isDeleted, cursors, isClosed, metadata, startOffset);
  }

  public StreamState withValues(Map<String, Long> newCursors, StreamMetadata newMetadata) {
    return new StreamState(
        firstOffset, nextOffset, isDeleted, newCursors, isClosed, newMetadata, startOffset);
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

  /**
   * Returns the offset at which a follow or read with a {@link StartKind} other than a time starts.
   */
  public long resolveStart(int startKind, long startValue, String cursorName) {
    return switch (startKind) {
      case StartKind.OFFSET -> startValue;
      case StartKind.EARLIEST -> firstOffset;
      case StartKind.TAIL -> nextOffset;
      case StartKind.LAST -> Math.max(firstOffset, nextOffset - startValue);
      case StartKind.CURSOR -> cursors.getOrDefault(cursorName, startOffset);
      default -> throw new IllegalArgumentException("unknown startKind " + startKind);
    };
  }
}
