package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.Table;
import io.tandemlog.json.StreamFormat;
import io.tandemlog.protocol.StreamState;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** How {@code stat}, {@code trim} and {@code delete} print the states of streams. */
final class StateOptions {
  @Option(names = "--json", description = "Print one JSON line per stream instead of a table.")
  private boolean isJson;

  void printStates(Console console, List<String> streams, List<StreamState> states) {
    try (ResultWriter writer = ResultWriter.createInterruptible(console)) {
      Table table = new Table("STREAM", "FIRST", "NEXT", "STATE", "CURSORS");
      for (int index = 0; index < streams.size(); index++) {
        String stream = streams.get(index);
        StreamState state = states.get(index);
        if (isJson) {
          writer.writeJsonLine(json -> StreamFormat.writeState(json, stream, state));
        } else {
          String cursors =
              state.cursors().entrySet().stream()
                  .map(cursor -> cursor.getKey() + "=" + cursor.getValue())
                  .collect(Collectors.joining(" "));
          table.addRow(
              stream,
              state.firstOffset(),
              state.nextOffset(),
              StreamFormat.getStateLabel(state),
              cursors);
        }
      }
      if (!isJson) {
        table.writeTo(writer);
      }
    }
  }
}
