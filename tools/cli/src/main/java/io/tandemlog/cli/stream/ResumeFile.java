package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import io.tandemlog.client.Position;
import io.tandemlog.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** Reads where a follow resumes from the JSON records that it has printed. */
final class ResumeFile {
  /** A header's name can be longer than the default limit on names. */
  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNameLength(Limits.MAX_RECORD_HEADER_BYTES)
                      .build())
              .build());

  private ResumeFile() {}

  /** Returns the {@code next_position} of each stream's last record in {@code file}. */
  static Map<String, Position> readPositions(Console console, Path file) throws IOException {
    Map<String, Position> positions = new LinkedHashMap<>();
    long recordNumber = 1;
    try (InputStream input = console.openInput(file);
        MappingIterator<JsonNode> records = MAPPER.readerFor(JsonNode.class).readValues(input)) {
      for (; records.hasNextValue(); recordNumber++) {
        JsonNode record = records.nextValue();
        positions.put(
            record.required("stream").stringValue(),
            Position.parse(record.required("next_position").stringValue()));
      }
    } catch (JacksonException | IllegalArgumentException e) {
      String cause =
          e instanceof JacksonException json ? json.getOriginalMessage() : e.getMessage();
      throw new BadInputException(
          "%s, record %d: %s; expected the output of follow --json, so remove an incomplete last line"
              .formatted(file, recordNumber, cause));
    }
    return positions;
  }
}
