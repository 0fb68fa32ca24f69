package io.tandemlog.cli.io;

import io.tandemlog.client.ClientBuilder;
import io.tandemlog.client.Compression;
import io.tandemlog.client.TandemClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that connects to a cluster. */
public final class ClientOptions {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--servers",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "${env:TANDEM_SERVERS:-127.0.0.1:7400}",
      description =
          "Nodes to connect to; one is enough. Default: TANDEM_SERVERS, or 127.0.0.1:7400.")
  private String servers = "";

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.SecondsByDefault.class,
      description = "How long to retry a request, such as 5, 500ms or 2m. Default: 60 seconds.")
  private Duration timeout = Duration.ofSeconds(60);

  @Option(
      names = "--placement-key",
      paramLabel = "KEY",
      description = "Connect to the node that leads the streams with {KEY} in their names.")
  private @Nullable String placementKey;

  @Mixin private final CredentialOptions credentialOptions = new CredentialOptions();

  public List<String> getServers() {
    return Stream.of(servers.split(",", -1)).map(String::strip).toList();
  }

  public Duration getTimeout() {
    return timeout;
  }

  /** For a command that transfers no record, and so saves the time to load zstd. */
  public ClientBuilder createBuilder() {
    return createBaseBuilder().compression(Compression.NONE);
  }

  public ClientBuilder createBuilder(CompressionOption compression) {
    return compression.configureBuilder(createBaseBuilder());
  }

  private ClientBuilder createBaseBuilder() {
    return BadInputException.checkInput(
        () ->
            credentialOptions
                .readCredentials()
                .configureBuilder(TandemClient.builder())
                .servers(servers)
                .placementKey(placementKey)
                .connectTimeout(timeout.compareTo(CONNECT_TIMEOUT) < 0 ? timeout : CONNECT_TIMEOUT)
                .commitTimeout(timeout)
                .requestTimeout(timeout)
                .validateSettings());
  }

  /** Returns a client that is connected to an initialized cluster. */
  public TandemClient connect() {
    return createBuilder().connect();
  }
}
