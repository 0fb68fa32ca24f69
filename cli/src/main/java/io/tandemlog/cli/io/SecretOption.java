package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  /** Returns the secret, or an empty string if no file is named. */
  public String readSecret() {
    Path file = getFile();
    return file == null ? "" : readSecretFile(file);
  }

  /** Returns the content of {@code file} without surrounding whitespace. */
  public static String readSecretFile(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_SECRET_BYTES + 1);
      String secret = new String(content, UTF_8).strip();
      if (secret.isEmpty() || content.length > MAX_SECRET_BYTES) {
        throw new BadInputException(
            "--secret-file " + file + " must have 1 to " + MAX_SECRET_BYTES + " bytes");
      }
      return secret;
    } catch (IOException e) {
      throw new BadInputException("cannot read --secret-file: " + Console.describeFailure(e));
    }
  }
}
