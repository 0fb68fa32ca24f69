package io.tandemlog.server.partition.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.store.ObjectStore;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;

/** The content of a small object of the archive: a timeline's id, and one number about it. */
record TimelineMark(long timelineId, long value) {
  static final TimelineMark MALFORMED = new TimelineMark(-1, 0);

  private static final int FIELD_LENGTH = 16;
  private static final int CONTENT_BYTES = 2 * FIELD_LENGTH + 2;

  /** Returns nothing unless the listing {@code sizes} has the object. Blocks. */
  static Optional<TimelineMark> readFrom(ObjectStore store, String name, Map<String, Long> sizes) {
    return Optional.ofNullable(sizes.get(name))
        .map(
            size ->
                size == CONTENT_BYTES
                    ? parseText(
                        ArchiveFormat.readBytes(store, name, 0, CONTENT_BYTES).toString(US_ASCII))
                    : MALFORMED);
  }

  /** Blocks. */
  TimelineMark writeTo(ObjectStore store, String name) {
    store.putObject(name, "%016x %016x\n".formatted(timelineId, value).getBytes(US_ASCII));
    return this;
  }

  private static TimelineMark parseText(String text) {
    return text.matches("\\p{XDigit}{16} \\p{XDigit}{16}\n")
        ? new TimelineMark(
            HexFormat.fromHexDigitsToLong(text, 0, FIELD_LENGTH),
            HexFormat.fromHexDigitsToLong(text, FIELD_LENGTH + 1, CONTENT_BYTES - 1))
        : MALFORMED;
  }
}
