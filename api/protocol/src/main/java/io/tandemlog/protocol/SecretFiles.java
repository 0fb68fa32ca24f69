package io.tandemlog.protocol;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads files of secrets, tokens and keys, whose content users may give in place of the path. */
public final class SecretFiles {
  private SecretFiles() {}

  /**
   * Returns the first {@code maxBytes}. An error shows {@code file} only if it is surely a path.
   */
  public static byte[] readBytes(Path file, int maxBytes) throws IOException {
    if (file.toString().isEmpty()) {
      throw new IOException("the file name is empty");
    }
    try (InputStream input = Files.newInputStream(file)) {
      return input.readNBytes(maxBytes);
    } catch (IOException e) {
      // The cause is left out, because its message has the path.
      throw new IOException(describePath(file) + " (" + describeReason(e) + ")");
    }
  }

  private static String describePath(Path file) {
    Path parent = file.getParent();
    return Files.exists(file)
            || (parent != null && parent.getNameCount() > 0 && Files.isDirectory(parent))
        ? file.toString()
        : "expected the name of a file, but got a value that is hidden because it may be a secret";
  }

  private static String describeReason(IOException failure) {
    if (failure instanceof NoSuchFileException) {
      return "No such file or directory";
    } else if (failure instanceof AccessDeniedException) {
      return "Permission denied";
    }
    return String.valueOf(
        failure instanceof FileSystemException e ? e.getReason() : failure.getMessage());
  }
}
