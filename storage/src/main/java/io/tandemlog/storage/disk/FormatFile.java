package io.tandemlog.storage.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The version of a data directory's layout, as one line of text. The line has a checksum, so that a
 * damaged digit is not taken for a newer version.
 */
final class FormatFile {
  static final int VERSION = 3;

  static final String NAME = "format";
  static final String TEMPORARY_NAME = "format.new";
  private static final int MAX_BYTES = 4096;
  private static final Pattern VERSION_PATTERN = Pattern.compile("tandem-format (\\d{1,9}) ");

  private FormatFile() {}

  static void writeVersion(Path directory, int version) throws IOException {
    Path temporary = directory.resolve(TEMPORARY_NAME);
    Files.writeString(temporary, formatLine(version));
    FileTrees.syncPath(temporary);
    FileTrees.renameDurably(temporary, NAME);
  }

  /** Returns the version, or 0 if the file is missing or damaged. */
  static int readVersion(Path directory) throws IOException {
    Path path = directory.resolve(NAME);
    if (FileTrees.isMissing(path) || Files.size(path) > MAX_BYTES) {
      return 0;
    }
    String text = Files.readString(path, StandardCharsets.ISO_8859_1);
    Matcher matcher = VERSION_PATTERN.matcher(text);
    int version = matcher.lookingAt() ? Integer.parseInt(matcher.group(1)) : 0;
    return text.startsWith(formatLine(version)) ? version : 0;
  }

  private static String formatLine(int version) {
    String prefix = "tandem-format " + version;
    CRC32C checksum = new CRC32C();
    checksum.update(prefix.getBytes(StandardCharsets.US_ASCII));
    return prefix + " " + Long.toHexString(checksum.getValue()) + "\n";
  }
}
