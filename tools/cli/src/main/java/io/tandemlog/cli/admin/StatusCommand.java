package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.Table;
import io.tandemlog.cli.io.TerminalText;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code status} command. */
@Command(
    name = "status",
    description = "Show nodes, partitions, leaders, lag, disks and transactions in doubt.")
public final class StatusCommand implements Callable<Integer> {
  private static final int MAX_UNHEALTHY_ROWS = 20;

  private final Console console;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean isJson;

  @Option(names = "--partitions", description = "List all partitions, not only unhealthy ones.")
  private boolean showsAllPartitions;

  @Option(names = "--counters", description = "Include each node's event counters.")
  private boolean showsCounters;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  StatusCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    ObjectNode arguments = AdminClient.createArguments().put("counters", showsCounters);
    JsonNode status = AdminClient.fetchStatus(clientOptions, arguments);
    try (ResultWriter writer = new ResultWriter(console)) {
      if (isJson) {
        writer.writeLine(status.toString());
      } else {
        writeSummary(writer, status);
        writeNodes(writer, status.path("nodes"));
        writePartitions(writer, status.path("partitions"));
        if (showsCounters) {
          writeCounters(writer, status.path("nodes"));
        }
      }
    }
    return ExitCode.OK;
  }

  private static void writeSummary(ResultWriter writer, JsonNode status) {
    String summary = TerminalText.escape(formatField(status, "summary"));
    if (!status.hasNonNull("cluster_id")) {
      writer.writeLine(summary);
      return;
    }
    writer.writeLine(
        TerminalText.escape(
            "Cluster %s is %s: %d nodes, %s partitions, %s replicas, %s transactions in doubt"
                .formatted(
                    formatField(status, "cluster_id"),
                    formatField(status, "state"),
                    status.path("nodes").size(),
                    formatField(status, "partition_count"),
                    formatField(status, "replication_factor"),
                    formatField(status, "in_doubt"))));
    writer.writeLine(summary);
    JsonNode controller = status.path("controller");
    writer.writeLine(
        TerminalText.escape(
            "Controller: leader %s, members %s"
                .formatted(formatLeader(controller), formatField(controller, "members"))));
    if (status.hasNonNull("cluster_time_micros")) {
      writer.writeLine(formatClusterTime(status));
    }
    for (JsonNode problem : status.path("problems")) {
      writer.writeLine("Problem: " + TerminalText.escape(problem.asString()));
    }
    for (JsonNode warning : status.path("warnings")) {
      writer.writeLine("Warning: " + TerminalText.escape(warning.asString()));
    }
  }

  private static void writeNodes(ResultWriter writer, JsonNode nodes) {
    Table table =
        new Table(
            "NODE", "ADDRESS", "ZONE", "STATE", "LEADERS", "REPLICAS", "DISK", "LOG", "SCRUB");
    for (JsonNode node : nodes) {
      long logBytes = node.path("log_bytes").asLong(0);
      table.addRow(
          formatField(node, "id"),
          formatField(node, "address"),
          formatField(node, "zone"),
          formatField(node, "state"),
          formatField(node, "leader_count"),
          formatField(node, "replica_count"),
          formatField(node, "disk"),
          logBytes == 0 ? "-" : ByteSizes.formatSize(logBytes),
          formatScrub(node.path("scrub")));
    }
    writer.writeLine("");
    table.writeTo(writer);
  }

  private void writePartitions(ResultWriter writer, JsonNode partitions) {
    List<JsonNode> selected =
        partitions
            .valueStream()
            .filter(partition -> showsAllPartitions || !partition.path("healthy").asBoolean(false))
            .toList();
    if (selected.isEmpty()) {
      return;
    }
    int rowCount =
        showsAllPartitions ? selected.size() : Math.min(selected.size(), MAX_UNHEALTHY_ROWS);
    Table table = new Table("PARTITION", "LEADER", "TERM", "VOTERS", "LEARNERS", "LAG", "IN DOUBT");
    for (JsonNode partition : selected.subList(0, rowCount)) {
      table.addRow(
          formatField(partition, "id"),
          formatLeader(partition),
          formatField(partition, "term"),
          formatField(partition, "replicas"),
          formatField(partition, "learners"),
          formatField(partition, "lag"),
          formatField(partition, "in_doubt"));
    }
    writer.writeLine("");
    table.writeTo(writer);
    if (rowCount < selected.size()) {
      writer.writeLine(
          (selected.size() - rowCount) + " more partitions are unhealthy; --partitions lists all.");
    }
  }

  private static void writeCounters(ResultWriter writer, JsonNode nodes) {
    Table table = new Table("NODE", "COUNTER", "VALUE");
    for (JsonNode node : nodes) {
      node.path("counters")
          .forEachEntry((name, value) -> table.addRow(formatField(node, "id"), name, value));
    }
    writer.writeLine("");
    table.writeTo(writer);
  }

  private static String formatClusterTime(JsonNode status) {
    long offsetMillis = status.path("cluster_time_offset_ms").asLong(0);
    return "Cluster time: %s, %s ms %s the median wall clock"
        .formatted(
            Instant.ofEpochSecond(status.path("cluster_time_micros").asLong(0) / 1_000_000),
            Math.abs(offsetMillis),
            offsetMillis > 0 ? "ahead of" : "behind");
  }

  private static String formatScrub(JsonNode scrub) {
    long remainingBytes = scrub.path("remaining_bytes").asLong(0);
    return formatField(scrub, "state")
        + (remainingBytes == 0 ? "" : " (" + ByteSizes.formatSize(remainingBytes) + " left)");
  }

  private static String formatLeader(JsonNode group) {
    return group.path("leader").asLong(0) == 0 ? "none" : formatField(group, "leader");
  }

  private static String formatField(JsonNode object, String name) {
    JsonNode value = object.path(name);
    String text =
        value.isArray()
            ? value.valueStream().map(JsonNode::asString).collect(Collectors.joining(","))
            : value.asString("");
    return text.isEmpty() ? "-" : text;
  }
}
