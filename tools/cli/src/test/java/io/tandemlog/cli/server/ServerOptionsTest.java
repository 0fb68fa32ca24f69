package io.tandemlog.cli.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.client.Compression;
import io.tandemlog.http.HttpSettings;
import io.tandemlog.server.node.runtime.ServerSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ServerOptionsTest {
  @TempDir Path directory;

  @Test
  void zoneThatNoMemberWouldAcceptIsRejected() {
    assertRejected("--zone", Map.of(), "--data-dir=data", "--zone=" + "z".repeat(256));
  }

  @Test
  void flagOverridesVariableWhichOverridesConfigFile() throws IOException {
    Path config =
        writeFile(
            "# comment\r\ndata-dir = /data\nzone = file\nloops = 2\nkey-window=2h\nno-relay = true\n");
    ServerSettings settings =
        parseSettings(
            Map.of(
                "TANDEM_CONFIG", config.toString(), "TANDEM_ZONE", "variable", "TANDEM_LOOPS", "3"),
            "--loops",
            "4",
            "--join",
            "a:1,b:2",
            "--join",
            "[::1]:3");

    assertThat(settings.dataDirectory()).isEqualTo(Path.of("/data"));
    assertThat(settings.loopCount()).isEqualTo(4);
    assertThat(settings.node().zone()).isEqualTo("variable");
    assertThat(settings.node().joinAddresses()).containsExactly("a:1", "b:2", "[::1]:3");
    assertThat(settings.node().advertisedAddress()).isEqualTo("127.0.0.1:7400");
    assertThat(settings.node().data().keyWindow()).isEqualTo(Duration.ofHours(2));
    assertThat(settings.node().sessions().isRelayEnabled()).isFalse();
  }

  @Test
  void errorsNameTheirSource() throws IOException {
    assertRejected(
        "line 2: unknown key 'lsiten'", Map.of(), "--config=" + writeFile("zone=a\nlsiten=x"));
    assertRejected(
        "line 2: key 'zone' is set twice", Map.of(), "--config=" + writeFile("zone=a\nzone=b"));
    assertRejected(
        "line 1: Invalid value for option '--loops'", Map.of(), "--config=" + writeFile("loops=x"));
    assertRejected("TANDEM_LOOPS: Invalid value", Map.of("TANDEM_LOOPS", "many"));
    assertRejected("--data-dir is required", Map.of());
    assertRejected("--loops is 32, expected 1 to 31", Map.of(), "--data-dir=d", "--loops=32");
    assertRejected("--join: address \"host\"", Map.of(), "--data-dir=d", "--join=host");
    assertRejected("power of two", Map.of(), "--data-dir=d", "--log-buffer=100MB");
  }

  @Test
  void diskReserveGrowsWithTheLogBuffer() throws IOException {
    assertThat(
            parseSettings(Map.of(), "--data-dir=d", "--log-buffer=1GiB").storage().reserveBytes())
        .isEqualTo(4L << 30);
  }

  @Test
  void addressOtherThanLoopbackNeedsASecretAndTlsOrInsecure() throws IOException {
    Map<String, String> environment =
        Map.of("TANDEM_DATA_DIR", "d", "TANDEM_LISTEN", "0.0.0.0:7400");
    assertRejected("not a loopback address", environment, "--advertise=node:7400");
    assertRejected(
        "not a loopback address", environment, "--config=" + writeFile("insecure = false"));
    assertRejected("--advertise is required", environment, "--insecure");
    assertThat(parseSettings(environment, "--insecure", "--advertise=node:7400").listenAddress())
        .isEqualTo("0.0.0.0:7400");

    String advertise = "--advertise=node:7400";
    String secret = "--secret-file=" + writeFile("hunter2\n");
    String tls = "--config=" + writeFile("tls-ca = a\ntls-cert = b\ntls-key = c");
    assertRejected("not a loopback address", environment, advertise, secret);
    assertRejected("not a loopback address", environment, advertise, tls);
    assertRejected("must be given together", environment, advertise, secret, "--tls-ca=a");
    assertThat(
            parseSettings(environment, advertise, secret, tls)
                .node()
                .authenticator()
                .getOwnCredential())
        .isEmpty();

    ServerSettings settings = parseSettings(environment, advertise, secret, "--insecure");
    assertThat(settings.node().authenticator().getOwnCredential()).isEqualTo("hunter2");
    assertThat(settings.toString()).doesNotContain("hunter2");
  }

  @Test
  void unresolvedListenNameIsAFailureThatARestartCanRepair() {
    assertThatThrownBy(() -> parseSettings(Map.of(), "--data-dir=d", "--listen=a..b:7400"))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("does not resolve");
  }

  @Test
  void httpFollowsTheListenAddressAndItsExposureRule() {
    assertThat(parseHttpSettings("--listen=localhost:7000").listenAddress())
        .isEqualTo("localhost:8000");
    assertThat(
            parseHttpSettings("--advertise=Node-1:7400", "--http-allowed-hosts=proxy")
                .allowedHosts())
        .contains("node-1", "proxy");
    assertThat(parseHttpSettings("--http-listen=off")).isNull();
    assertThatThrownBy(() -> parseHttpSettings("--http-listen=0.0.0.0:8400"))
        .hasMessageContaining("--http-listen 0.0.0.0:8400 is not a loopback address");
    assertThatThrownBy(() -> parseHttpSettings("--listen=127.0.0.1:65000"))
        .hasMessageContaining("give --http-listen");
    assertThatThrownBy(() -> parseHttpSettings("--http-allowed-origins=*"))
        .hasMessageContaining("expected SCHEME://HOST");
  }

  @Test
  void httpCompressesUnlessTurnedOff() {
    assertThat(parseHttpSettings().compression()).isEqualTo(Compression.ZSTD);
    ServerOptions options =
        SettingSources.merge(
            new CommandLine(new ServerCommand()).parseArgs(),
            Map.of("TANDEM_HTTP_COMPRESSION", "none"));
    assertThat(options.toHttpSettings(1L << 30).compression()).isEqualTo(Compression.NONE);
  }

  private static HttpSettings parseHttpSettings(String... arguments) {
    return SettingSources.merge(new CommandLine(new ServerCommand()).parseArgs(arguments), Map.of())
        .toHttpSettings(1L << 30);
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "server", ".conf"), content);
  }

  private static ServerSettings parseSettings(
      Map<String, String> environment, String... arguments) {
    return SettingSources.merge(
            new CommandLine(new ServerCommand()).parseArgs(arguments), environment)
        .toSettings(1L << 30);
  }

  private static void assertRejected(
      String messagePart, Map<String, String> environment, String... arguments) {
    assertThatThrownBy(() -> parseSettings(environment, arguments))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(messagePart);
  }
}
