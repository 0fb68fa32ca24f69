package io.tandemlog.cli.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.cli.io.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** A setting means what its writer intended, or is an error. */
class SettingSyntaxTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/a b  # disk 2",
        "/a b\t#x",
        "\"/a b\"",
        "'/a b' # it's new",
        "\u00A0/a b\u00A0",
        "/a b\u200B",
        "/a b\u00A0# x"
      })
  void commentsQuotesAndSpacesAreNotPartOfAValue(String text) throws IOException {
    ServerOptions options = parseConfig("\uFEFFdata-dir\u00A0= " + text + "\r\nzone =" + text);
    assertThat(options.dataDirectory).isEqualTo(Path.of("/a b"));
    assertThat(options.zone).isEqualTo("/a b");
  }

  @Test
  void quotesKeepSpecialCharacters() throws IOException {
    assertThat(parseConfig("zone = \"rack #1; $a\" # x").zone).isEqualTo("rack #1; $a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/a#x",
        "/a\u00A0b",
        "/a ; x",
        "/a // x",
        "/a,",
        "\"/a",
        "\"/a\" x",
        "“/a”",
        "~/a",
        "$HOME/a",
        "= /a",
        "\"\"",
        "# x"
      })
  void ambiguousValueNamesItsLine(String text) {
    assertThatThrownBy(() -> parseConfig("\ndata-dir = " + text))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("line 2", "data-dir");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"/a\"", "/a # x", "/a\r", "\u00A0/a", "~/a"})
  void variableWithUninterpretedSyntaxIsRefused(String text) {
    assertThatThrownBy(() -> parseOptions(Map.of("TANDEM_DATA_DIR", text)))
        .hasMessageStartingWith("TANDEM_DATA_DIR: data-dir ");
  }

  @Test
  void valueInAnotherEncodingIsRefused() throws IOException {
    Path file = Files.writeString(directory.resolve("latin-1"), "data-dir = /données", ISO_8859_1);
    assertThatThrownBy(() -> parseOptions(Map.of(), "--config=" + file))
        .hasMessageContaining("line 1: the line is not UTF-8");
  }

  @Test
  void directoryNamedWithItsCommentIsNotAbandoned() throws IOException {
    Path literalDirectory = Files.createDirectory(directory.resolve("data # disk 2"));
    assertThatThrownBy(() -> parseConfig("data-dir = " + literalDirectory))
        .hasMessageContaining("may hold this node's data");
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret-file", "tls-ca", "tls-cert", "tls-key", "config"})
  void emptyFileNameDoesNotTurnASettingOff(String key) {
    String variable = "TANDEM_" + key.toUpperCase(Locale.ROOT).replace('-', '_');
    assertThatThrownBy(() -> parseOptions(Map.of(variable, "file"), "--" + key, ""))
        .hasMessageContaining("command line: " + key + " is empty");
    assertThatThrownBy(() -> parseOptions(Map.of(variable, "")))
        .hasMessageContaining(variable + ": " + key + " is empty");
    assertThatThrownBy(() -> parseConfig(key + " =")).hasMessageContainingAll("line 1", key);
  }

  @Test
  void secretFileGivenAsTheConfigFileIsNotPrinted() {
    assertThatThrownBy(() -> parseConfig("c2VjcmV0IG9mIHRoZSBjbHVzdGVyIQ=="))
        .hasMessageContaining("unknown key")
        .hasMessageNotContaining("c2Vj");
  }

  private ServerOptions parseConfig(String content) throws IOException {
    return parseOptions(
        Map.of(), "--config=" + Files.writeString(directory.resolve("conf"), content));
  }

  private static ServerOptions parseOptions(Map<String, String> environment, String... arguments) {
    return SettingSources.merge(
        new CommandLine(new ServerCommand()).parseArgs(arguments), environment);
  }
}
