package io.tandemlog.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.Transaction;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          nonsense                                             | invalid JSON at column
          {"appends":[                                         | the line ends inside a value
          []                                                   | the line is an array
          {}                                                   | no appends and no cursors
          {"appends":[{"stream":"a","data":"x"}]} {}           | more than one JSON value
          {"appends":{}}                                       | appends is an object; expected an array
          {"appends":["a"]}                                    | appends[0] is a string
          {"append":[]}                                        | append is an unknown field
          {"sender":"a","sender":"b"}                          | Duplicate Object property "sender"
          {"ordered":"false"}                                  | ordered is a string
          {"idempotency_key":""}                               | idempotency_key is empty
          {"idempotency_key":81}                               | idempotency_key is 81; expected a string
          {"appends":[{"data":"x"}]}                           | appends[0].stream is missing
          {"appends":[{"stream":"a"}]}                         | neither data nor data_base64
          {"appends":[{"stream":"a","data":{}}]}               | appends[0].data is an object
          {"appends":[{"data":"x","data_base64":"eA=="}]}      | both data and data_base64
          {"appends":[{"data_base64":"*"}]}                    | data_base64 is not base64
          {"appends":[{"data":"\\ud800x"}]}                    | surrogate
          {"appends":[{"expected_offset":1.5}]}                | expected_offset is 1.5
          {"appends":[{"expected_offset":9223372036854775808}]} | outside the range
          {"appends":[{"stream":"a","data":"","expected_offset":-1}]} | expected_offset is -1
          {"appends":[{"expectedOffset":1}]}                   | expectedOffset is an unknown field
          {"appends":[{"headers":{"a":1}}]}                    | headers.a is 1; expected a string
          {"cursors":[{"stream":"a","set":1}]}                 | cursors[0].name is missing
          {"cursors":[{"stream":"a","name":"c"}]}              | neither expect nor set
          """)
  void malformedLineNamesTheCause(String line, String expectedMessage) {
    assertThatThrownBy(() -> parseLine(line.getBytes(UTF_8)))
        .isInstanceOf(MalformedLineException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"4000000, 5", "15000000, 3"})
  void longTextIsDecodedInParts(int recordBytes, long maxCopyCount) throws Exception {
    byte[] line = formatAppend("\u2019" + "a".repeat(recordBytes));
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    parseLine(formatAppend("a".repeat(100_000)));
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    if (recordBytes <= 4 << 20) {
      parseLine(line);
    } else {
      assertThatThrownBy(() -> parseLine(line)).hasMessageContaining("record size in bytes");
    }
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(maxCopyCount * recordBytes);
  }

  @Test
  void surrogatePairMaySpanParts() {
    Utf8Collector collector = new Utf8Collector(100);
    collector.write("a\ud83d");
    assertThat(collector.findUnpairedSurrogate()).isEqualTo(1);
    collector.write("\ude00b");
    assertThat(collector.findUnpairedSurrogate()).isEqualTo(-1);
    assertThat(collector.toByteArray()).isEqualTo("a\ud83d\ude00b".getBytes(UTF_8));
  }

  @Test
  void invalidUtf8IsRejected() {
    byte[] line =
        "{\"appends\":[{\"stream\":\"a\",\"data\":\"é\"}]}".getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> parseLine(line)).hasMessageContaining("not valid UTF-8");
  }

  @Test
  void tooManyAppendsExceedTheLimit() {
    String line = "{\"appends\":[" + "{\"stream\":\"a\",\"data\":\"\"},".repeat(10_001) + "{}]}";
    assertThatThrownBy(() -> parseLine(line.getBytes(UTF_8)))
        .hasMessageContaining("limit of 10000");
  }

  @Test
  void nullOptionalFieldsAreAbsent() throws Exception {
    String line =
        """
        {"sender":null,"cursors":null,"ordered":null,"idempotency_key":null,"appends":\
        [{"stream":"a","data":"x","data_base64":null,"headers":null,"expected_offset":null}]}""";
    assertThat(parseLine(line.getBytes(UTF_8)).getSender()).isEqualTo("a");
  }

  private static byte[] formatAppend(String text) {
    return ("{\"appends\":[{\"stream\":\"a\",\"data\":\"" + text + "\"}]}").getBytes(UTF_8);
  }

  private static Transaction parseLine(byte[] line) throws MalformedLineException {
    return TransactionParser.parseLine(line, 0, line.length);
  }
}
