package io.tandemlog.cli.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.TerminalText;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.json.StreamFormat;
import picocli.CommandLine.Option;

/** Where {@code read} and {@code follow} start, and how they print records. */
final class RecordOptions {
  @Option(
      names = "--from",
      paramLabel = "POSITION",
      description =
          "An offset, earliest (the default), tail, last:N, cursor:NAME, or a time such as time:2027-01-08T10:00:00Z or time:-10m.")
  private String position = "earliest";

  @Option(
      names = "--json",
      description = "Print JSON lines instead of STREAM, OFFSET and escaped DATA between tabs.")
  private boolean isJson;

  Position parsePosition() {
    return BadInputException.checkInput(() -> Position.parse(position));
  }

  void writeRecord(ResultWriter writer, StreamRecord record) {
    if (isJson) {
      writer.writeJsonLine(json -> StreamFormat.writeRecord(json, record));
      return;
    }
    writer.write(TerminalText.escape(record.getStream()).getBytes(UTF_8));
    writer.write('\t');
    writer.write(Long.toString(record.getOffset()).getBytes(UTF_8));
    writer.write('\t');
    writer.write(TerminalText.escapeData(record.getData()));
    writer.write('\n');
  }
}
