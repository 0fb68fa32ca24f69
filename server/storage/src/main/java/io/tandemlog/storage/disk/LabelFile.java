package io.tandemlog.storage.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The text of {@link io.tandemlog.storage.NodeStorage#writeLabel}, as a file of one line. */
final class LabelFile {
  static final String NAME = "label";

  private static final Logger LOGGER = LoggerFactory.getLogger(LabelFile.class);
  private static final int MAX_BYTES = 256;

  private LabelFile() {}

  /** Returns an empty string if the file is missing or unreadable. */
  static String readLabel(Path directory) {
    try (InputStream input = Files.newInputStream(directory.resolve(NAME))) {
      return new String(input.readNBytes(MAX_BYTES), US_ASCII).strip();
    } catch (IOException _) {
      return "";
    }
  }

  static void writeLabel(Path directory, String label) {
    if (label.equals(readLabel(directory))) {
      return;
    }
    try {
      FileTrees.replaceFile(
          directory.resolve(NAME),
          directory.resolve(NAME + ".new"),
          (label + "\n").getBytes(US_ASCII));
    } catch (IOException e) {
      LOGGER.warn("Cannot write {}: {}", directory.resolve(NAME), e.toString());
    }
  }
}
