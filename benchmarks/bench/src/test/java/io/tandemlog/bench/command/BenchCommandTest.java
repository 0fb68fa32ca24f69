package io.tandemlog.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.cli.CommandResult;
import io.tandemlog.cli.SharedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@ExtendWith(SharedCluster.Resolver.class)
class BenchCommandTest {
  private static final String KILL_FAULT =
      ",'faults':[{'at_s':1,'for_s':0.5,'action':'kill','target':'busiest'}]";

  @TempDir Path directory;

  @Test
  void helpListsTheProvidedCommands() {
    assertThat(CommandResult.runCommand("--help").assertExitCode(0).output())
        .containsSubsequence("  server ", "  demo ", "  bench ", "  help ");
    assertThat(CommandResult.runCommand("help", "bench").assertExitCode(0).output())
        .contains("--workload");
  }

  @Test
  void reportsEachScenarioOfFollows() {
    List<JsonNode> results =
        CommandResult.runCommand(
                "bench",
                "follows",
                "--follows",
                "500",
                "--scenarios",
                "cancelled,timing",
                "--dir",
                directory.toString())
            .assertExitCode(0)
            .parseJsonLines();

    assertThat(results)
        .map(result -> result.get("scenario").asString())
        .containsExactly("restart", "cancelled", "timing");
    assertThat(results.get(1).get("remaining_bytes_per_follow").propertyNames())
        .containsExactly("server_heap", "server_direct", "client_heap", "client_direct");
    assertThat(results.get(2).get("resume_on_other_node_s")).hasSize(5);
    assertThat(directory).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"failures", "agent", "contention"})
  void measuresAndChecksOneSender(String scenario) {
    String command = "bench sender --rate 200 --warmup 0 --duration 5 --scenario " + scenario;
    JsonNode report =
        CommandResult.runCommand(command.split(" ", -1)).assertExitCode(0).parseJson();

    assertThat(report.get("violation").isNull()).isTrue();
    assertThat(report.get("committed_per_s").asDouble()).isPositive();
  }

  @Test
  void survivesKilledNodeAndRemovesItsCluster() throws IOException {
    Path clusterParent = directory.resolve("cluster");
    Path reportFile = directory.resolve("report.json");
    CommandResult result =
        CommandResult.runCommand(
                "bench",
                "--workload",
                writeWorkload(KILL_FAULT),
                "--nodes",
                "3",
                "--rate",
                "200",
                "--dir",
                clusterParent.toString(),
                "--report",
                reportFile.toString())
            .assertExitCode(0);

    JsonNode report = result.parseJson();
    assertPassed(report);
    assertThat(report.get("offered_per_s").asInt()).isBetween(160, 240);
    assertThat(report.at("/faults/0/targets")).hasSize(1);
    assertThat(report.at("/windows/0/start_s").asInt()).isEqualTo(1);
    assertThat(report.get("connections_per_client_max").asInt()).isEqualTo(1);
    assertThat(report.get("connections_per_node_pair_max").asInt()).isEqualTo(1);
    assertThat(Files.readString(reportFile)).isEqualTo(result.output());
    assertThat(clusterParent).isEmptyDirectory();
  }

  @Test
  void mergesPartialReportWithServerSamples(SharedCluster cluster) throws IOException {
    String partialFile = directory.resolve("partial.json").toString();
    String sampleFile = directory.resolve("sample.json").toString();
    JsonNode direct =
        cluster
            .runSuccessfully(
                "bench", "--workload", writeWorkload(""), "--partial-report", partialFile)
            .parseJson();
    assertPassed(direct);
    assertThat(CommandResult.runCommand("bench", "merge", partialFile).parseJson())
        .isEqualTo(direct);

    String port = cluster.getLocalCluster().getAddress(0).replaceFirst(".*:", "");
    CommandResult.runCommand(
            "bench", "sample", "--ports", port, "--duration", "1", "--output", sampleFile)
        .assertExitCode(0);
    JsonNode merged =
        CommandResult.runCommand("bench", "merge", partialFile, sampleFile)
            .assertExitCode(0)
            .parseJson();
    assertThat(merged.get("ack_ms")).isEqualTo(direct.get("ack_ms"));
    assertThat(merged.get("server_rss_bytes_max").asLong()).isPositive();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --nodes 0                                | --nodes is 0
          --nodes 3 --servers 127.0.0.1:1          | --nodes excludes --servers
          --nodes 3 --rate -1                      | --rate is -1
          --nodes 3 --client-cpus x                | is not a CPU list
          --nodes 3 --report missing/report.json   | is not a writable file
          --servers nowhere                        | is not HOST:PORT
          --servers 127.0.0.1:1                    | node faults, which need --nodes
          """)
  void rejectsBadUsage(String options, String expectedError) throws IOException {
    String[] arguments =
        Stream.concat(
                Stream.of("bench", "--workload", writeWorkload(KILL_FAULT)),
                Stream.of(options.split(" ", -1)))
            .toArray(String[]::new);
    assertThat(CommandResult.runCommand(arguments).assertExitCode(2).error())
        .contains(expectedError);
  }

  @Test
  void rejectsUnknownWorkloadField() throws IOException {
    CommandResult result =
        CommandResult.runCommand(
            "bench", "--workload", writeWorkload(",'agnets':1"), "--nodes", "3");
    assertThat(result.assertExitCode(2).error()).contains("unknown field agnets");
  }

  private static void assertPassed(JsonNode report) {
    assertThat(report.get("violations").asLong()).isZero();
    assertThat(report.get("unfinished").asLong()).isZero();
    assertThat(report.at("/check/is_reread_complete").asBoolean()).isTrue();
    assertThat(report.at("/counts/records_stored").asLong())
        .isPositive()
        .isEqualTo(2 * report.at("/counts/offered").asLong());
    assertThat(report.get("server_cpu_s").asDouble()).isPositive();
  }

  private String writeWorkload(String extraFields) throws IOException {
    String json =
        "{'name':'test','seed':1,'agents':100,'clients':3,'duplicate_submit_share':0.05,"
            + "'observers':[{'follows':20}],'phases':[{'duration_s':1,'rate_per_s':50,'warmup':true},"
            + "{'duration_s':2,'rate_per_s':100}]"
            + extraFields
            + "}";
    return Files.writeString(directory.resolve("workload.json"), json.replace('\'', '"'))
        .toString();
  }
}
