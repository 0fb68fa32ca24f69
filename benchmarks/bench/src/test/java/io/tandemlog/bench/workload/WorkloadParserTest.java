package io.tandemlog.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadParserTest {
  private static final String REQUIRED_FIELDS =
      "'name':'w','seed':1,'agents':100,'phases':[{'duration_s':1,'rate_per_s':10}]";

  static Workload parseFields(String fields) {
    return WorkloadParser.parseWorkload(("{" + fields + "}").replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void parsesEveryExampleFile() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../../workloads"))) {
      for (Path file : files.toList()) {
        assertThat(WorkloadParser.parseWorkload(Files.readAllBytes(file)).name() + ".json")
            .isEqualTo(file.getFileName().toString());
      }
    }
  }

  @Test
  void appliesDefaultsAndTreatsNullAsOff() {
    Workload workload =
        parseFields(REQUIRED_FIELDS + ",'observers':[{'follows':5,'pause_socket':null}]");
    assertThat(workload.agents().clientCount()).isEqualTo(8);
    assertThat(workload.agents().followOwnStream()).isTrue();
    assertThat(workload.estimateExchangeBytes()).isEqualTo(2048 + 64);
    assertThat(workload.observers().getFirst().isLatencyScored()).isTrue();
  }

  @Test
  void replacesOnlyScoredRates() {
    Workload workload =
        parseFields(
            "'name':'w','seed':1,'agents':9,'phases':[{'duration_s':1,'rate_per_s':10,'warmup':true},"
                + "{'duration_s':1,'rate_per_s':20}]");
    assertThat(workload.withScoredRate(7).phases())
        .extracting(Workload.Phase::ratePerSecond)
        .containsExactly(10.0, 7.0);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'agent':1                                             | unknown field agent
          'seed':2                                              | invalid JSON
          'clients':1.5                                         | clients is 1.5; expected an integer
          'clients':'8'                                         | clients is "8"
          'idempotency_keys':1                                  | expected true or false
          'duplicate_submit_share':2                            | a number from 0 to 1
          'sender':{'distribution':'zipf'}                      | missing field sender.exponent
          'sender':{'hot_streams':1}                            | unknown field sender.hot_streams
          'receiver':{'hot_share':0.5}                          | missing field receiver.hot_streams
          'result_bytes':{'value':5000000}                      | from 0 to 4194304
          'result_bytes':{'value':5,'sigma':1}                  | result_bytes.sigma
          'receivers_per_transaction':[{'count':100}]           | from 1 to 99
          'receivers_per_transaction':[]                        | at least one positive weight
          'observers':{}                                        | expected an array
          'observers':[{'follows':1,'stalled_follows':2}]       | observers[0].stalled_follows
          'faults':[{'at_s':1,'action':'explode'}]              | one of kill, stop, pause, isolate, delay
          'faults':[{'at_s':1,'action':'delay'}]                | missing field faults[0].delay_ms
          'faults':[{'at_s':1,'action':'kill','delay_ms':1}]    | no such field with the action kill
          'faults':[{'at_s':1,'action':'starve'}]               | missing field faults[0].stopped_share
          'payload_file':'absent.jsonl'                         | absent.jsonl does not exist
          'faults':[{'at_s':1}]                                 | missing field faults[0].action
          """)
  void namesTheInvalidField(String field, String expectedMessage) {
    assertThatThrownBy(() -> parseFields(REQUIRED_FIELDS + "," + field))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void readsPayloadFileWithByteOrderMarkAndBlankLines(Charset charset, @TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("results.jsonl");
    Files.write(file, "\ufeff{\"text\":\"é\",\"kind\":1}\r\n\r\n{\"text\":\"\"}".getBytes(charset));
    assertThat(PayloadFile.readTexts(file, 2)).containsExactly("é".getBytes(UTF_8), new byte[0]);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"text\":\"abc\"}", "{\"text\":1}", "{}", "null", "text"})
  void namesTheInvalidLineOfAPayloadFile(String line, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("results.jsonl"), "{\"text\":\"ab\"}\n" + line);
    assertThatThrownBy(() -> PayloadFile.readTexts(file, 2))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("line 2");
  }

  @Test
  void rejectsIncompleteFiles() {
    assertThatThrownBy(() -> WorkloadParser.parseWorkload(new byte[0]))
        .hasMessageContaining("must be a JSON object");
    assertThatThrownBy(() -> parseFields("'name':'w','seed':1,'agents':5"))
        .hasMessage("missing field phases");
    assertThatThrownBy(() -> parseFields("'name':'w','seed':1,'agents':5,'phases':[]"))
        .hasMessageContaining("not a warmup");
  }
}
