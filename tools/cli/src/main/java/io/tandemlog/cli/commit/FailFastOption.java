package io.tandemlog.cli.commit;

import io.tandemlog.client.ClientBuilder;
import picocli.CommandLine.Option;

/** The option of the commands that commit. */
final class FailFastOption {
  @Option(
      names = "--fail-fast",
      description =
          "Fail a transaction at once if one of its partitions accepts no writes, and go on with"
              + " its sender's later ones.")
  private boolean failsFast;

  boolean isEnabled() {
    return failsFast;
  }

  ClientBuilder configureBuilder(ClientBuilder builder) {
    return builder.failFast(failsFast);
  }
}
