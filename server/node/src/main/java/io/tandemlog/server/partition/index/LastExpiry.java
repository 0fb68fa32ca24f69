package io.tandemlog.server.partition.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tandemlog.protocol.Names;
import io.tandemlog.server.kernel.schema.StreamValue;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last expiry that has ended records of a stream. It tells a consumer whether it had read them.
 *
 * @param endCursorHashes the 64-bit hashes of the names of the cursors that were at the next offset
 */
public record LastExpiry(long timestamp, ByteString endCursorHashes) {
  /** Bounds the state of an expired name. Further cursors count as behind. */
  private static final int MAX_END_CURSOR_COUNT = 16;

  /** This object, the {@link ByteString} and the header of its array. */
  private static final int OVERHEAD_BYTES = 64;

  /**
   * The {@code endCursorHashes} of a stream, which hold until it changes after {@code activity}.
   */
  public record IdleState(long activity, ByteString endCursorHashes) {
    public static IdleState read(StreamValue value) {
      return new IdleState(
          StreamAttributes.findLastActivity(value),
          hashEndCursors(StreamValueCodec.decodeCursors(value), value.getNextOffset()));
    }
  }

  /** Returns the {@code endCursorHashes} of a stream with {@code cursors}. */
  public static ByteString hashEndCursors(Map<String, Long> cursors, long nextOffset) {
    ByteBuffer hashes = ByteBuffer.allocate(MAX_END_CURSOR_COUNT * Long.BYTES);
    cursors.forEach(
        (name, value) -> {
          if (value == nextOffset && hashes.hasRemaining()) {
            hashes.putLong(hashCursorName(name));
          }
        });
    return ByteString.copyFrom(hashes.flip());
  }

  public static long hashCursorName(String name) {
    return Names.hashName(name.getBytes(UTF_8));
  }

  /** Returns null if the stream has not expired at format level 2. */
  public static @Nullable LastExpiry readFields(StreamValue value) {
    return value.getExpiryTimestamp() == 0
        ? null
        : new LastExpiry(value.getExpiryTimestamp(), value.getExpiryCursorHashes());
  }

  public static void writeFields(@Nullable LastExpiry expiry, StreamValue.Builder value) {
    value
        .setExpiryTimestamp(expiry == null ? 0 : expiry.timestamp)
        .setExpiryCursorHashes(expiry == null ? ByteString.EMPTY : expiry.endCursorHashes);
  }

  /** Returns whether the cursor whose name has {@code cursorHash} was at the next offset. */
  public boolean hasEndCursor(long cursorHash) {
    for (ByteBuffer hashes = endCursorHashes.asReadOnlyByteBuffer(); hashes.hasRemaining(); ) {
      if (hashes.getLong() == cursorHash) {
        return true;
      }
    }
    return false;
  }

  int getHeapBytes() {
    return OVERHEAD_BYTES + endCursorHashes.size();
  }
}
