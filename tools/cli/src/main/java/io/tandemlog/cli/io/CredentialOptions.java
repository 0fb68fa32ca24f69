package io.tandemlog.cli.io;

import io.tandemlog.localcluster.ClientCredentials;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a command authenticates itself and the cluster. */
public final class CredentialOptions {
  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "A file with a token. Default: TANDEM_TOKEN_FILE, or the token in TANDEM_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "A file with the cluster's secret, instead. Default: TANDEM_SECRET_FILE.")
  private @Nullable Path secretFile;

  @Option(
      names = "--tls-ca",
      paramLabel = "FILE",
      defaultValue = "${env:TANDEM_TLS_CA}",
      description = "Use TLS, and trust the CA certificates in FILE. Default: TANDEM_TLS_CA.")
  private @Nullable String caFile;

  @Option(
      names = "--insecure",
      defaultValue = "${env:TANDEM_INSECURE:-false}",
      description = "Send the credential without TLS to an address other than loopback.")
  private boolean isInsecure;

  public ClientCredentials readCredentials() {
    return new ClientCredentials(
        readToken(),
        SecretOption.parseOptionalFile("--tls-ca or TANDEM_TLS_CA", caFile),
        isInsecure);
  }

  /** An option overrides every variable, and among those a token overrides the secret. */
  private String readToken() {
    if (tokenFile != null && secretFile != null) {
      throw new BadInputException("--token-file excludes --secret-file");
    } else if (tokenFile != null) {
      return SecretOption.readCredentialFile("--token-file", tokenFile);
    } else if (secretFile != null) {
      return SecretOption.readSecretFile(secretFile);
    }
    for (String variable : List.of("TANDEM_TOKEN_FILE", "TANDEM_TOKEN", "TANDEM_SECRET_FILE")) {
      String value = System.getenv().getOrDefault(variable, "").strip();
      if (!value.isEmpty()) {
        return variable.endsWith("_FILE")
            ? SecretOption.readCredentialFile(variable, Path.of(value))
            : value;
      }
    }
    return "";
  }
}
