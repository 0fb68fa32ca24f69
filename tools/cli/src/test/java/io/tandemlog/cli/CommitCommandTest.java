package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(SharedCluster.Resolver.class)
class CommitCommandTest {
  private final SharedCluster cluster;

  CommitCommandTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void appendWritesOneTransaction() {
    JsonNode result =
        cluster
            .runSuccessfully(
                "append", "append-a", "@x", "append-b", "é", "append-a", "", "--header", "id=7")
            .parseJson();
    assertThat(result.get("offsets").toString()).isEqualTo("[0,0,1]");

    List<JsonNode> records =
        cluster.runSuccessfully("read", "append-a", "append-b", "--json").parseJsonLines();
    assertThat(records)
        .extracting(record -> record.get("data").asString())
        .containsExactly("@x", "", "é");
    assertThat(records)
        .allSatisfy(
            record -> {
              assertThat(record.get("timestamp").stringValue())
                  .isEqualTo(result.get("timestamp").stringValue());
              assertThat(record.get("transaction"))
                  .isEqualTo(records.getFirst().get("transaction"));
              assertThat(record.get("sender").asString()).isEqualTo("append-a");
              assertThat(record.get("headers").toString()).isEqualTo("{\"id\":\"7\"}");
            });
  }

  @Test
  void badLinesFailAndTheOthersCommit() {
    List<JsonNode> results =
        cluster
            .commitLines(
                "\uFEFF{'appends':[{'stream':'mixed','data':'first'}]}\r",
                "\r",
                "{'appends':",
                "{'appends':[{'stream':'$reserved','data':''}]}",
                "{'appends':[{'stream':'mixed','data':'" + "x".repeat((4 << 20) + 1) + "'}]}",
                "{'appends':[{'stream':'mixed','data':'wrong','expected_offset':7}]}",
                "{'appends':[{'stream':'mixed','data_base64':'/wA=','expected_offset':1}]}")
            .assertExitCode(1)
            .parseCommitResults();
    assertThat(results)
        .extracting(
            result ->
                result.get("line")
                    + " "
                    + result.get("status").asString()
                    + " "
                    + result.path("error").asString("-"))
        .containsExactly(
            "1 committed -",
            "3 failed INVALID_REQUEST",
            "4 failed INVALID_REQUEST",
            "5 failed LIMIT_EXCEEDED",
            "6 failed CONDITION_FAILED",
            "7 committed -");
    assertThat(results.get(4).get("actual").asLong()).isEqualTo(1);
    assertThat(results.get(4).get("retryable").booleanValue()).isFalse();

    List<JsonNode> records = cluster.runSuccessfully("read", "mixed", "--json").parseJsonLines();
    assertThat(records).hasSize(2);
    assertThat(records.getLast().get("data_base64").asString()).isEqualTo("/wA=");
  }

  @Test
  void idempotencyKeyHoldsAcrossRuns() {
    String line = "{'appends':[{'stream':'keyed','data':'x'}],'idempotency_key':'call-81'}";
    JsonNode first = cluster.commitLines(line).assertExitCode(0).parseJson();
    JsonNode repeat = cluster.commitLines(line).assertExitCode(0).parseJson();
    JsonNode mismatch =
        cluster
            .runCommand("append", "keyed", "y", "--idempotency-key", "call-81")
            .assertExitCode(1)
            .parseJson();

    assertThat(first.get("duplicate").booleanValue()).isFalse();
    assertThat(repeat.get("duplicate").booleanValue()).isTrue();
    assertThat(repeat.get("timestamp")).isEqualTo(first.get("timestamp"));
    assertThat(mismatch.get("error").asString()).isEqualTo("KEY_MISMATCH");
    assertThat(mismatch.at("/original/timestamp")).isEqualTo(first.get("timestamp"));
    assertThat(cluster.runSuccessfully("read", "keyed").getLines()).hasSize(1);
  }

  @Test
  void cursorAdvancesOnce() {
    cluster.runSuccessfully("append", "inbox", "a", "inbox", "b");
    String line = "{'cursors':[{'stream':'inbox','name':'done','expect':0,'set':1.0}]}";
    cluster.commitLines(line).assertExitCode(0);

    assertThat(cluster.commitLines(line).assertExitCode(1).parseJson().get("condition").asString())
        .isEqualTo("cursor:done");
    assertThat(cluster.runSuccessfully("read", "inbox", "--from", "cursor:done").getLines())
        .containsExactly("inbox\t1\tb");
    assertThat(
            cluster
                .runSuccessfully("stat", "inbox", "--json")
                .parseJson()
                .at("/cursors/done")
                .asLong())
        .isEqualTo(1);
  }

  @Test
  void inputLongerThanThePipelineKeepsEachSendersOrder() {
    int lineCount = 20_000;
    int senderCount = 50;
    String[] lines = new String[lineCount];
    Arrays.setAll(
        lines,
        index ->
            "{'appends':[{'stream':'bulk-%d','data':''},{'stream':'bulk','data':'%d'}]}"
                .formatted(index % senderCount, index));
    List<JsonNode> results = cluster.commitLines(lines).assertExitCode(0).parseCommitResults();
    List<String> records = cluster.runSuccessfully("read", "bulk").getLines();

    assertThat(results).hasSize(lineCount);
    assertThat(records).hasSize(lineCount);
    for (int index = 0; index < lineCount; index++) {
      assertThat(results.get(index).at("/offsets/0").asInt()).isEqualTo(index / senderCount);
      int offset = results.get(index).at("/offsets/1").asInt();
      assertThat(records.get(offset)).isEqualTo("bulk\t" + offset + "\t" + index);
    }
  }

  @Test
  void resultIsPrintedBeforeTheInputEnds() throws Exception {
    Process process = CommandProcess.startCommand(cluster.addServers("commit"));
    try (BufferedReader output = process.inputReader(UTF_8)) {
      process
          .getOutputStream()
          .write("{\"appends\":[{\"stream\":\"live\",\"data\":\"\"}]}\n".getBytes(UTF_8));
      process.getOutputStream().flush();
      assertThat(output.readLine())
          .startsWith("{\"line\":1,\"status\":\"committed\",\"duplicate\":false,");
      process.getOutputStream().close();
      assertThat(process.waitFor()).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void signalReportsEveryLineThatWasSent() throws Exception {
    Process process = CommandProcess.startCommand(cluster.addServers("commit"));
    try (BufferedReader output = process.inputReader(UTF_8)) {
      // The results exceed the pipe's capacity, so most are unwritten at the signal.
      String line = "{\"appends\":[{\"stream\":\"interrupted\",\"data\":\"\"}]}\n";
      process.getOutputStream().write(line.repeat(5000).getBytes(UTF_8));
      process.getOutputStream().flush();
      List<String> results = new ArrayList<>(List.of(output.readLine()));
      process.toHandle().destroy();
      output.lines().forEach(results::add);

      assertThat(cluster.runSuccessfully("read", "interrupted").getLines().size())
          .isBetween(
              (int) results.stream().filter(result -> result.contains("committed")).count(),
              (int) results.stream().filter(result -> !result.contains("failed")).count());
      assertThat(process.waitFor()).isEqualTo(143);
      assertThat(process.errorReader(UTF_8).lines())
          .anyMatch(notice -> notice.contains("interrupted after " + results.size() + " results"));
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void silentServerGivesEveryLineARetryableResult() throws IOException {
    byte[] input = "{\"appends\":[{\"stream\":\"a\",\"data\":\"\"}]}\n".repeat(3).getBytes(UTF_8);
    assertThat(commitToSilentServer(input).parseCommitResults())
        .extracting(line -> line.get("status").asString() + " " + line.get("retryable"))
        .containsExactly("failed true", "failed true", "failed true");
  }

  @Test
  void timedOutLineStopsOnlyItsSender() throws Exception {
    List<String> results = commitOneByOneToSilentServer("--timeout=100ms");
    assertThat(results)
        .map(result -> result.contains("ABORTED"))
        .containsExactly(false, true, false);
    assertThat(results.get(1)).contains("repeat only the lines with a retryable result");
  }

  @Test
  void timedOutLineStopsNoSenderWithFailFast() throws Exception {
    assertThat(commitOneByOneToSilentServer("--timeout=100ms", "--fail-fast"))
        .allMatch(result -> result.contains("\"retryable\":true") && !result.contains("ABORTED"));
  }

  /** Returns the results of two lines of sender "a" and one of sender "b". */
  private static List<String> commitOneByOneToSilentServer(String... options) throws Exception {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      List<String> arguments =
          new ArrayList<>(List.of("commit", "--servers=127.0.0.1:" + socket.getLocalPort()));
      arguments.addAll(List.of(options));
      Process process = CommandProcess.startCommand(arguments.toArray(String[]::new));
      try (BufferedReader output = process.inputReader(UTF_8)) {
        List<String> results = new ArrayList<>();
        for (String stream : List.of("a", "a", "b")) {
          process.getOutputStream().write(formatLine(stream, "", "null").getBytes(UTF_8));
          process.getOutputStream().flush();
          results.add(output.readLine());
        }
        return results;
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void lineThatFindsTheBufferFullStopsItsSender() throws IOException {
    String input =
        formatLine("a", ".".repeat(4 << 20), "\"key\"").repeat(16)
            + formatLine("b", "", "null").repeat(2);
    assertThat(commitToSilentServer(input.getBytes(UTF_8)).parseCommitResults())
        .extracting(line -> line.get("error").asString())
        .endsWith("OVERLOADED", "ABORTED");
  }

  private static String formatLine(String stream, String data, String keyJson) {
    return "{\"appends\":[{\"stream\":\"%s\",\"data\":\"%s\"}],\"idempotency_key\":%s}\n"
        .formatted(stream, data, keyJson);
  }

  private static CommandResult commitToSilentServer(byte[] input) throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      String address = "127.0.0.1:" + socket.getLocalPort();
      return CommandResult.runWithInput(input, "commit", "--servers", address, "--timeout", "200ms")
          .assertExitCode(1);
    }
  }
}
