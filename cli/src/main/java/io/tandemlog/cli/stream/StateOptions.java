package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.Table;
import io.tandemlog.protocol.StreamState;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;

/** How {@code stat}, {@code trim} and {@code delete} print the states of streams. */
final class StateOptions {
  @Option(names = "--json", description = "Print one JSON line per stream instead of a table.")
  private boolean isJson;

  void printStates(Console console, List<String> streams, List<StreamState> states) {
    try (ResultWriter writer = new ResultWriter(console)) {
      Table table = new Table("STREAM", "FIRST", "NEXT", "STATE", "CURSORS");
      for (int index = 0; index < streams.size(); index++) {
        String stream = streams.get(index);
        StreamState state = states.get(index);
        if (isJson) {
          writer.writeJsonLine(json -> writeFields(json, stream, state));
        } else {
          String cursors =
              state.cursors().entrySet().stream()
                  .map(cursor -> cursor.getKey() + "=" + cursor.getValue())
                  .collect(Collectors.joining(" "));
          table.addRow(stream, state.firstOffset(), state.nextOffset(), getLabel(state), cursors);
        }
      }
      if (!isJson) {
        table.writeTo(writer);
      }
    }
  }

  static void writeOffsets(JsonGenerator json, String stream, long firstOffset, long nextOffset) {
    json.writeStringProperty("stream", stream);
    json.writeNumberProperty("first_offset", firstOffset);
    json.writeNumberProperty("next_offset", nextOffset);
  }

  private static void writeFields(JsonGenerator json, String stream, StreamState state) {
    writeOffsets(json, stream, state.firstOffset(), state.nextOffset());
    json.writeStringProperty("state", getLabel(state));
    json.writeObjectPropertyStart("cursors");
    state.cursors().forEach((name, value) -> json.writeNumberProperty(name, value.longValue()));
    json.writeEndObject();
  }

  private static String getLabel(StreamState state) {
    if (state.isDeleted()) {
      return "deleted";
    }
    return state.nextOffset() == 0 ? "empty" : "active";
  }
}
