package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.json.Utf8;
import io.tandemlog.server.security.Tokens;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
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
    return secretFile == null || secretFile.isEmpty() ? null : Path.of(secretFile);
  }

  /** Returns the content of {@code file} without a byte order mark or surrounding whitespace. */
  public static String readSecretFile(Path file) {
    return readCredentialFile("--secret-file", file);
  }

  static String readCredentialFile(String option, Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_SECRET_BYTES + 1);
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
      throw new BadInputException("cannot read " + option + ": " + describeFailure(file, e));
    }
  }

  /** Hides a path that is a token, given in place of the file that holds it. */
  private static String describeFailure(Path file, IOException failure) {
    return file.toString().startsWith(Tokens.PREFIX)
        ? "expected the name of a file, but got a token"
        : Console.describeFailure(failure);
  }
}
