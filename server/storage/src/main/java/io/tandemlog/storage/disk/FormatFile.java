package io.tandemlog.storage.disk;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * The version of a data directory's layout, as one line of text. The line has a checksum, so that a
 * damaged digit is not taken for a newer version, and is stored in two files.
 */
final class FormatFile {

  static final String NAME = "format";
  static final String COPY_NAME = "format.copy";
  static final String TEMPORARY_NAME = "format.new";
  private static final int LAST_VERSION_WITHOUT_COPY = 2;
  private static final int MAX_BYTES = 4096;
  private static final Pattern VERSION_PATTERN = Pattern.compile("tandem-format (\\d{1,9}) ");

  private FormatFile() {}

  static void writeVersion(Path directory, int version) throws IOException {
    Path temporary = directory.resolve(TEMPORARY_NAME);
    byte[] content = formatLine(version).getBytes(StandardCharsets.US_ASCII);
    for (String name : List.of(NAME, COPY_NAME)) {
      FileTrees.replaceFile(directory.resolve(name), temporary, content);
    }
  }

  /** Returns the version, or 0 if no file tells it. */
  static int readVersion(Path directory) throws IOException {
    int version =
        Math.max(readFile(directory.resolve(NAME)), readFile(directory.resolve(COPY_NAME)));
    boolean predatesCopy =
        !FileTrees.isMissing(directory.resolve(NAME))
            && FileTrees.isMissing(directory.resolve(COPY_NAME));
    return version == 0 && predatesCopy && Files.exists(directory.resolve("log/manifest"))
        ? LAST_VERSION_WITHOUT_COPY
        : version;
  }

  /** Returns whether both files are intact and have {@code version}. */
  static boolean hasVersion(Path directory, int version) throws IOException {
    return readFile(directory.resolve(NAME)) == version
        && readFile(directory.resolve(COPY_NAME)) == version;
  }

  /** Returns the file's version, or 0 if it is missing, unreadable or damaged. */
  private static int readFile(Path path) throws IOException {
    if (FileTrees.isMissing(path)) {
      return 0;
    }
    String text;
    // A failure to open the file is no damage, and is thrown.
    InputStream input = Files.newInputStream(path);
    try (input) {
      text = new String(input.readNBytes(MAX_BYTES), StandardCharsets.ISO_8859_1);
    } catch (IOException _) {
      return 0;
    }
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
