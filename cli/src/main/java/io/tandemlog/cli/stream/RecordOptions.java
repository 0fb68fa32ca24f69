package io.tandemlog.cli.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.TerminalText;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import java.util.Base64;
import java.util.Map;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;

/** Where {@code read} and {@code follow} start, and how they print records. */
final class RecordOptions {
  @Option(
      names = "--from",
      paramLabel = "POSITION",
      description = "An offset, earliest (the default), tail, last:N or cursor:NAME.")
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
      writer.writeJsonLine(json -> writeFields(json, record));
      return;
    }
    writer.write(TerminalText.escape(record.getStream()).getBytes(UTF_8));
    writer.write('\t');
    writer.write(Long.toString(record.getOffset()).getBytes(UTF_8));
    writer.write('\t');
    writer.write(TerminalText.escapeData(record.getData()));
    writer.write('\n');
  }

  private static void writeFields(JsonGenerator json, StreamRecord record) {
    json.writeStringProperty("stream", record.getStream());
    json.writeNumberProperty("offset", record.getOffset());
    json.writeStringProperty("timestamp", Long.toString(record.getTimestamp()));
    json.writeStringProperty("transaction", record.getTransactionId());
    json.writeStringProperty("sender", record.getSender());
    Map<String, String> headers = record.getHeaders();
    if (!headers.isEmpty()) {
      json.writeObjectPropertyStart("headers");
      headers.forEach(json::writeStringProperty);
      json.writeEndObject();
    }
    byte[] data = record.getData();
    if (TerminalText.isUtf8(data, 0, data.length)) {
      json.writeName("data");
      json.writeUTF8String(data, 0, data.length);
    } else {
      json.writeName("data_base64");
      byte[] encoded = Base64.getEncoder().encode(data);
      json.writeRawUTF8String(encoded, 0, encoded.length);
    }
  }
}
