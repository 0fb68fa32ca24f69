package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.Table;
import io.tandemlog.server.kernel.activity.ActivityScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code top} command. */
@Command(
    name = "top",
    description = {
      "Measure for 2 s, and print the streams with the most records per second.",
      "A name is hidden from a token that has neither the read right on it nor the admin right."
    })
public final class TopCommand implements Callable<Integer> {
  private static final Duration MEASUREMENT_TIME = Duration.ofSeconds(2);

  private final Console console;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most streams to print, up to 100. Default: 20.")
  private int limit = 20;

  @Option(names = "--json", description = "Print JSON lines instead of a table.")
  private boolean isJson;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  TopCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws InterruptedException {
    if (limit < 1 || limit > ActivityScope.MAX_STREAM_COUNT) {
      throw new BadInputException(
          "--limit is " + limit + "; expected 1 to " + ActivityScope.MAX_STREAM_COUNT);
    }
    ObjectNode arguments = AdminClient.createArguments().put("activity", true).put("limit", limit);
    JsonNode status;
    try (AdminClient admin = new AdminClient(clientOptions)) {
      // The first request makes the nodes start counting.
      admin.execute("status", arguments);
      Thread.sleep(MEASUREMENT_TIME);
      status = admin.execute("status", arguments);
    }
    if (!status.has("activity")) {
      console.printNotice(status.path("summary").asString());
      return ExitCode.SOFTWARE;
    } else if (status.at("/activity/nodes").size() < status.path("nodes").size()
        || !status.at("/activity/complete").asBoolean()) {
      console.printNotice("some nodes have not measured their streams; see \"tandem status\"");
    }
    try (ResultWriter writer = ResultWriter.createInterruptible(console)) {
      List<JsonNode> streams = status.at("/activity/busiest_streams").valueStream().toList();
      if (isJson) {
        streams.forEach(stream -> writer.writeLine(stream.toString()));
      } else {
        createTable(streams).writeTo(writer);
      }
    }
    return ExitCode.OK;
  }

  private static Table createTable(List<JsonNode> streams) {
    Table table = new Table("STREAM", "RECORDS/S", "SHARE", "BYTES/S", "PARTITION", "LEADER");
    for (JsonNode stream : streams) {
      table.addRow(
          stream.path("stream").isString() ? stream.path("stream").asString() : "(hidden)",
          stream.path("records_per_s").decimalValue().toPlainString(),
          stream.path("share_percent").decimalValue().toPlainString() + "%",
          ByteSizes.formatSize(stream.path("bytes_per_s").asLong()),
          stream.path("partition").asInt(),
          stream.path("leader").asInt());
    }
    return table;
  }
}
