package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.Table;
import io.tandemlog.json.StreamFormat;
import io.tandemlog.protocol.StreamState;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Option;

/** How {@code stat}, {@code trim} and {@code delete} print the states of streams. */
final class StateOptions {
  @Option(names = "--json", description = "Print one JSON line per stream instead of a table.")
  private boolean isJson;

  void printStates(Console console, List<String> streams, List<StreamState> states) {
    try (ResultWriter writer = ResultWriter.createInterruptible(console)) {
      boolean hasMetadata = states.stream().anyMatch(state -> !state.metadata().isEmpty());
      Table table =
          new Table("STREAM", "FIRST", "NEXT", "STATE", "CURSORS", hasMetadata ? "METADATA" : "");
      for (int index = 0; index < streams.size(); index++) {
        String stream = streams.get(index);
        StreamState state = states.get(index);
        if (isJson) {
          writer.writeJsonLine(json -> StreamFormat.writeState(json, stream, state));
        } else {

          table.addRow(
              stream,
              state.firstOffset(),
              state.nextOffset(),
              state.isClosed() && !state.isDeleted() ? "closed" : StreamFormat.getStateLabel(state),
              formatPairs(state.cursors()),
              formatPairs(state.metadata()));
        }
      }
      if (!isJson) {
        table.writeTo(writer);
      }
    }
  }

  private static String formatPairs(Map<String, ?> values) {
    return values.entrySet().stream()
        .map(pair -> pair.getKey() + "=" + pair.getValue())
        .collect(Collectors.joining(" "));
  }
}
