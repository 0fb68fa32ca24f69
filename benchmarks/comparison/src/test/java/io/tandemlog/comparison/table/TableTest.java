package io.tandemlog.comparison.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.bench.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableTest {
  @Test
  void parsesOneEntryPerRate() {
    List<String> options = List.of("--fsync", "--topic-setting", "a=b");
    assertThat(Entry.parseEntries("synced=kafka@10,20 --fsync --topic-setting a=b"))
        .containsExactly(
            new Entry("synced", "kafka", "10", options),
            new Entry("synced", "kafka", "20", options));
    assertThat(Entry.parseEntries("disk"))
        .containsExactly(new Entry("disk", "disk", null, List.of()));
  }

  @Test
  void addsThePayloadFileToTheWorkload(@TempDir Path directory) throws IOException {
    Path payloads = Files.writeString(directory.resolve("results.jsonl"), "{\"text\":\"result\"}");
    Path copy =
        TableCommand.writeWorkload(Path.of("../../workloads/peak.json"), payloads, directory);

    assertThat(
            WorkloadParser.parseWorkload(Files.readAllBytes(copy))
                .transactions()
                .resultSize()
                .median())
        .isEqualTo(8.0 + "result".length());
  }

  @Test
  void refusesUnknownSystem() {
    assertThatThrownBy(() -> Entry.parseEntries("kafak@10")).hasMessageContaining("'kafak'");
  }

  @Test
  void summarizesWorstWindowAndProblems() {
    String report =
        """
        {"offered_per_s": 1000, "committed_per_s": 900, "delivery_ms": {"p50": 2, "p99": 9},
         "windows": [{"delivery_p99_ms": 70.5}, {"delivery_p99_ms": 8}], "exchanges_per_cpu_s": 300,
         "generator": {"lag_ms": {"p99": 1, "max": 4}}, "disk_bytes_per_exchange": 10000,
         "violations": 2, "errors": ["a node exited"]}
        """;
    Row row = Row.summarizeReport("old", report);
    assertThat(row).isEqualTo(Row.parseLine("old 1000 900 2.0 9.0 70.5 300 1.0 4.0 9 - 3"));
    assertThat(row.cells()).hasSameSizeAs(Row.HEADER.cells());
  }

  @Test
  void convertsDiskRateToExchanges() {
    String output = "{\"disk_mb_per_s\": 1}\n{\"disk_mb_per_s\": 660}\n";
    assertThat(Row.summarizeLimit(Entry.parseEntries("disk").getFirst(), output))
        .isEqualTo(Row.parseLine("disk - 100000 - - - - - - 660 - -"));
  }
}
