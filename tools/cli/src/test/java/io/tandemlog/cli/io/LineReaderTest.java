package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
  @Test
  void skipsBlankLinesAndRemovesMarksAndCarriageReturns() throws IOException {
    assertThat(readLines("\uFEFFa\r\n\r\n \t\n\uFEFFb\n\uFEFF\nc", 10, 1))
        .containsExactly("1:a", "4:b", "6:c");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4093, 1 << 20})
  void oversizedLineDoesNotAffectItsNeighbors(int chunkBytes) throws IOException {
    int limit = 200_000;
    String longestLine = "x".repeat(limit);
    String problem = ":the line exceeds the limit of 200000 bytes";
    String input =
        String.join(
            "\r\n",
            "a",
            longestLine,
            longestLine + "x",
            "b",
            longestLine.repeat(5),
            "c",
            longestLine.repeat(2));
    assertThat(readLines(input, limit, chunkBytes))
        .containsExactly(
            "1:a", "2:" + longestLine, "3" + problem, "4:b", "5" + problem, "6:c", "7" + problem);
  }

  private static List<String> readLines(String text, int maxLineBytes, int chunkBytes)
      throws IOException {
    InputStream input =
        new ByteArrayInputStream(text.getBytes(UTF_8)) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            return super.read(buffer, offset, Math.min(length, chunkBytes));
          }
        };
    LineReader reader = new LineReader(input, maxLineBytes);
    List<String> lines = new ArrayList<>();
    while (reader.readLine()) {
      String line = new String(reader.getBuffer(), reader.getOffset(), reader.getLength(), UTF_8);
      lines.add(
          reader.getLineNumber() + ":" + Objects.requireNonNullElse(reader.findProblem(), line));
    }
    return lines;
  }
}
