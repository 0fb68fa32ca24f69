package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.SecretFiles;
import io.tandemlog.protocol.Utf8;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that names the file with the cluster's secret, which no command line may show. */
public final class SecretOption {
  private static final int MAX_SECRET_BYTES = 4096;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      defaultValue = "${env:TANDEM_SECRET_FILE}",
      description = "A file with the cluster's secret. Default: TANDEM_SECRET_FILE.")
  private @Nullable String secretFile;

  public @Nullable Path getFile() {
    return parseOptionalFile("--secret-file or TANDEM_SECRET_FILE", secretFile);
  }

  /** An unset shell variable gives an empty name, which must not turn the secret or TLS off. */
  static @Nullable Path parseOptionalFile(String source, @Nullable String fileName) {
    if ("".equals(fileName)) {
      throw new BadInputException(source + " is empty; expected the name of a file");
    }
    return fileName == null ? null : Path.of(fileName);
  }

  /** Returns the content of {@code file} without a byte order mark or surrounding whitespace. */
  public static String readSecretFile(Path file) {
    return readCredentialFile("--secret-file", file);
  }

  static String readCredentialFile(String option, Path file) {
    try {
      byte[] content = SecretFiles.readBytes(file, MAX_SECRET_BYTES + 1);
      String secret = new String(content, UTF_8).replace("\uFEFF", "").strip();
      if (secret.isEmpty() || content.length > MAX_SECRET_BYTES) {
        throw new BadInputException(
            option + " " + file + " must have 1 to " + MAX_SECRET_BYTES + " bytes");
      } else if (!Utf8.isValid(content, 0, content.length)) {
        // Decoding would make all invalid bytes equal, and the secret weaker.
        throw new BadInputException(
            option + " " + file + " is not UTF-8 text; encode random bytes with base64");
      }
      return secret;
    } catch (IOException e) {
      throw new BadInputException("cannot read " + option + ": " + e.getMessage());
    }
  }
}
