package io.tandemlog.server.partition.archive;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.store.ObjectStore;
import java.util.HexFormat;
import java.util.Map;

/**
 * The timeline that has swept a directory of the archive last. Every copy of a cluster's disks and
 * every recovery starts a timeline, so two clusters with one id keep replacing each other here.
 *
 * @param sinceMicros the cluster time at which it has replaced another owner
 */
record DirectoryOwner(long timelineId, long sinceMicros) {
  /** The owner of a directory that has no such object. No copy is in the first timeline. */
  private static final DirectoryOwner FIRST = new DirectoryOwner(0, 0);

  private static final DirectoryOwner UNKNOWN = new DirectoryOwner(-1, 0);
  private static final int FIELD_LENGTH = 16;
  private static final int CONTENT_BYTES = 2 * FIELD_LENGTH + 2;

  /** {@code sizes} is the listing of {@code directory}. Blocks. */
  static DirectoryOwner readFrom(ObjectStore store, String directory, Map<String, Long> sizes) {
    Long size = sizes.get(getName(directory));
    if (size == null) {
      return FIRST;
    } else if (size != CONTENT_BYTES) {
      return UNKNOWN;
    }
    String text =
        ArchiveFormat.readBytes(store, getName(directory), 0, CONTENT_BYTES).toString(US_ASCII);
    return text.matches("\\p{XDigit}{16} \\p{XDigit}{16}\n")
        ? new DirectoryOwner(
            HexFormat.fromHexDigitsToLong(text, 0, FIELD_LENGTH),
            HexFormat.fromHexDigitsToLong(text, FIELD_LENGTH + 1, CONTENT_BYTES - 1))
        : UNKNOWN;
  }

  /** Blocks. */
  DirectoryOwner writeTo(ObjectStore store, String directory) {
    store.putObject(
        getName(directory), "%016x %016x\n".formatted(timelineId, sinceMicros).getBytes(US_ASCII));
    return this;
  }

  /** Blocks. */
  static boolean existsIn(ObjectStore store, String directory) {
    return ObjectSample.hasObject(store, getName(directory));
  }

  private static String getName(String directory) {
    return directory + "/owner";
  }
}
