package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Bad usage is reported before any connection is attempted. */
class UsageTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          reed a                                    | Did you mean: tandem read
          cluster                                   | Commands: init, start, stop
          append a                                  | stream "a" has no DATA
          append a -hello                           | Unknown option
          append a -Verified                        | Unknown option
          append a -h                               | put -- before data
          append a --version                        | put -- before data
          read a -hello                             | Unknown option
          append $a x                               | reserved character $
          append a x --idempotency-key=             | --idempotency-key is empty
          append a x --idempotency-key caf\uFFFD    | argument 5 is not valid UTF-8
          append a x --header h                     | expected NAME=VALUE
          append a x --header h=1 --header h=2      | --header h is given more than once
          delete caf\uFFFD                          | argument 2 is not valid UTF-8
          read                                      | no stream is named
          read a --from yesterday                   | position "yesterday" is not an offset
          read a --from=-1                          | offset is -1
          read a --limit=-1                         | --limit is -1
          read --streams-file missing.txt           | missing.txt (No such file or directory)
          follow --streams-file -                   | names no stream
          commit missing.jsonl                      | missing.jsonl (No such file or directory)
          commit .                                  | Is a directory
          commit --timeout soon                     | is not a duration
          status --servers localhost                | is not HOST:PORT
          status --tls-ca=                          | --tls-ca or TANDEM_TLS_CA is empty
          status --token-file=                      | the file name is empty
          cluster start --nodes 1 --dir unused --secret-file=    | TANDEM_SECRET_FILE is empty
          status --secret-file ./missing.secret     | missing.secret (No such file or directory)
          trim a x                                  | is not a long
          retention set                             | expected --max-age, --max-bytes
          retention set --max-bytes 1XB             | is not a positive size
          retention set --max-age 7                 | is not a duration with a unit
          server --data-dir unused --key-window 24  | is not a duration with a unit
          cluster init --partitions 0               | --partitions is 0
          cluster start --nodes 0 --dir unused      | node count is 0
          cluster start --nodes 3 --dir unused --cpus 3-1        | CPU range 3-1 is descending
          cluster start --nodes 3 --dir unused --base-port 65000 | base port is 65000
          cluster stop --dir unused                 | has no local cluster
          """)
  void badUsageExitsWithTwoAndNamesTheCause(String commandLine, String expectedMessage) {
    CommandResult result = CommandResult.runCommand(commandLine.split(" ", -1)).assertExitCode(2);
    assertThat(result.error()).contains(expectedMessage);
    assertThat(result.output()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "status --secret-file hunter2",
        "status --token-file /hunter2/x=",
        "status --secret hunter2",
        "append a x --token=hunter2",
        "status --servers tdm_hunter2hunter2hunter2hunter2hunter2hunter2x",
        "server --data-dir unused --secret-file hunter2",
        "server --data-dir unused --tls-ca pom.xml --tls-cert pom.xml --tls-key hunter2"
      })
  void errorDoesNotPrintAMisplacedSecret(String commandLine) {
    CommandResult result = CommandResult.runCommand(commandLine.split(" ", -1));
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.error()).startsWith("tandem: ").doesNotContain("hunter2");
  }

  @Test
  void badStreamsFileNamesTheLine() {
    byte[] input = "a\n\nb\u001bc\n".getBytes(UTF_8);
    assertThat(
            CommandResult.runWithInput(input, "read", "--streams-file", "-")
                .assertExitCode(2)
                .error())
        .contains("line 3: stream name has the control character U+001B");
  }

  @Test
  void helpAndVersionGoToStandardOutput() {
    assertThat(CommandResult.runCommand("--help").assertExitCode(0).output())
        .contains("append", "follow", "cluster", "server");
    assertThat(CommandResult.runCommand("help", "read").assertExitCode(0).output())
        .contains("--from");
    assertThat(CommandResult.runCommand("node", "drain", "--help").assertExitCode(0).output())
        .contains("--leaders-only");
    assertThat(CommandResult.runCommand("--version").assertExitCode(0).output())
        .startsWith("tandem ");
  }
}
