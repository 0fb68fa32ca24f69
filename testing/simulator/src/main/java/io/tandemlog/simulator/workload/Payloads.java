package io.tandemlog.simulator.workload;

import io.tandemlog.checker.history.Content;
import io.tandemlog.checker.history.SeenRecord;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.Transaction;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Converts between the checker's types and the client's. A record's marker, its content id and
 * append index, is in a header if the seed uses headers, and at the start of its data otherwise.
 */
final class Payloads {
  static final int MARKER_BYTES = 2 * Integer.BYTES;
  private static final String MARKER_HEADER = "marker";
  private static final int[] VALUE_MASKS = {0xFF, 0x0F, 0};

  private Payloads() {}

  /** A third of the records each is incompressible, compressible and constant. */
  static byte[] createData(int contentId, int appendIndex, int length) {
    byte[] data = new byte[length];
    new SplittableRandom(contentId * 131L + appendIndex).nextBytes(data);
    int mask = VALUE_MASKS[Math.floorMod(contentId + appendIndex, VALUE_MASKS.length)];
    for (int i = 0; i < length; i++) {
      data[i] = (byte) (data[i] & mask);
    }
    if (length >= MARKER_BYTES) {
      ByteBuffer.wrap(data).putInt(contentId).putInt(appendIndex);
    }
    return data;
  }

  static Transaction toTransaction(Content content, boolean isUsingHeaders) {
    Transaction.Builder builder =
        Transaction.builder().sender(content.sender()).ordered(content.isOrdered());
    if (content.key() != null) {
      builder.idempotencyKey(content.key());
    }
    for (int i = 0; i < content.appends().size(); i++) {
      Content.Append append = content.appends().get(i);
      builder.append(
          append.stream(),
          createData(content.id(), i, append.dataLength()),
          isUsingHeaders ? Map.of(MARKER_HEADER, content.id() + ":" + i) : Map.of());
      if (append.expectedOffset() != null) {
        builder.expectOffset(append.expectedOffset());
      }
    }
    for (Content.CursorOperation cursor : content.cursors()) {
      if (cursor.expectedValue() != null) {
        builder.expectCursor(cursor.stream(), cursor.name(), cursor.expectedValue());
      }
      if (Objects.equals(cursor.newValue(), 0L)) {
        builder.removeCursor(cursor.stream(), cursor.name());
      } else if (cursor.newValue() != null) {
        builder.setCursor(cursor.stream(), cursor.name(), cursor.newValue());
      }
    }
    return builder.build();
  }

  /** A record without a readable marker gets content id -1, which the checker reports. */
  static SeenRecord toSeenRecord(StreamRecord record, boolean isHeadersOnly) {
    int contentId = -1;
    int appendIndex = -1;
    String marker = record.getHeaders().get(MARKER_HEADER);
    if (marker != null) {
      int colonIndex = marker.indexOf(':');
      contentId = Integer.parseInt(marker, 0, colonIndex, 10);
      appendIndex = Integer.parseInt(marker, colonIndex + 1, marker.length(), 10);
    } else if (record.getData().length >= MARKER_BYTES) {
      ByteBuffer data = ByteBuffer.wrap(record.getData());
      contentId = data.getInt();
      appendIndex = data.getInt();
    }
    return new SeenRecord(
        record.getStream(),
        record.getOffset(),
        record.getTimestamp(),
        record.getClientId(),
        record.getSequence(),
        record.getSender(),
        contentId,
        appendIndex,
        record.getDataLength(),
        isHeadersOnly ? null : Arrays.hashCode(record.getData()));
  }
}
