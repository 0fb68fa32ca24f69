package io.tandemlog.cli.io;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.Compression;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of every command that writes or reads records. */
public final class CompressionOption {
  @Option(
      names = "--compression",
      paramLabel = "zstd|none",
      defaultValue = "${env:TANDEM_COMPRESSION}",
      description = "How records are sent and received. Default: TANDEM_COMPRESSION, or zstd.")
  private @Nullable Compression compression;

  public ClientBuilder configureBuilder(ClientBuilder builder) {
    Compression selected = compression;
    return selected == null
        ? builder
        : BadInputException.checkInput(() -> builder.compression(selected));
  }
}
