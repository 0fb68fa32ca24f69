package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.Table;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code quota} commands. */
@Command(
    name = "quota",
    description = "Limit the write rate and the stored bytes of name prefixes.",
    subcommands = {
      QuotaCommand.SetCommand.class,
      QuotaCommand.ListCommand.class,
      QuotaCommand.RemoveCommand.class
    })
public final class QuotaCommand {
  private QuotaCommand() {}

  /** A command that prints the resulting quotas. */
  abstract static class QuotaOperation implements Callable<Integer> {
    private final Console console;

    @Option(names = "--json", description = "Print the quotas as one JSON object.")
    private boolean isJson;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    QuotaOperation(Console console) {
      this.console = console;
    }

    abstract ObjectNode createArguments();

    @Override
    public Integer call() {
      JsonNode result = AdminClient.executeOnce(clientOptions, "quota", createArguments());
      if (isJson) {
        console.printResult(result.toString());
      } else {
        try (ResultWriter writer = new ResultWriter(console)) {
          createTable(result).writeTo(writer);
        }
      }
      return ExitCode.OK;
    }

    private static Table createTable(JsonNode result) {
      Table table = new Table("PREFIX", "WRITES PER SECOND", "RECORDS PER SECOND", "STORED");
      for (JsonNode quota : result.path("quotas")) {
        JsonNode usage = quota.path("usage");
        table.addRow(
            '"' + quota.path("prefix").asString() + '"',
            formatUse(usage.path("write_rate"), quota.path("write_rate"), ByteSizes::formatSize),
            formatUse(usage.path("record_rate"), quota.path("record_rate"), Long::toString),
            formatUse(usage.path("stored"), quota.path("max_stored"), ByteSizes::formatSize));
      }
      return table;
    }

    private static String formatUse(JsonNode use, JsonNode limit, LongFunction<String> formatter) {
      String useText = use.isNumber() ? formatter.apply(use.asLong()) : "-";
      return limit.asLong() == 0 ? useText : useText + " of " + formatter.apply(limit.asLong());
    }
  }

  @Command(name = "list", description = "Print the quotas and their use.")
  static final class ListCommand extends QuotaOperation {
    ListCommand(Console console) {
      super(console);
    }

    @Override
    ObjectNode createArguments() {
      return AdminClient.createArguments();
    }
  }

  @Command(name = "remove", description = "Remove the quota of a name prefix.")
  static final class RemoveCommand extends QuotaOperation {
    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        required = true,
        description = "The quota's prefix.")
    private String prefix = "";

    RemoveCommand(Console console) {
      super(console);
    }

    @Override
    ObjectNode createArguments() {
      return AdminClient.createArguments().put("prefix", prefix).put("remove", true);
    }
  }

  @Command(
      name = "set",
      description = "Limit all streams with a prefix together. Every matching quota applies.",
      footer = "%nExample:%n  tandem quota set --prefix team-a/ --write-rate 20MB --max-stored 1TB")
  static final class SetCommand extends QuotaOperation {
    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        required = true,
        description = "The start of the stream names. '' matches all streams.")
    private String prefix = "";

    @Option(
        names = "--write-rate",
        paramLabel = "SIZE",
        converter = ByteSizes.WithUnit.class,
        description = "Uncompressed bytes per second, such as 20MB.")
    private @Nullable Long bytesPerSecond;

    @Option(names = "--record-rate", paramLabel = "N", description = "Records per second.")
    private @Nullable Long recordsPerSecond;

    @Option(
        names = "--max-stored",
        paramLabel = "SIZE",
        converter = ByteSizes.WithUnit.class,
        description = "The size of the untrimmed records, such as 1TB.")
    private @Nullable Long maxStoredBytes;

    @Option(names = "--replace", description = "Remove the quota's limits that are not given.")
    private boolean isReplacement;

    @Option(names = "--literal-prefix", description = "Match a '*' in the prefix literally.")
    private boolean isPrefixLiteral;

    SetCommand(Console console) {
      super(console);
    }

    @Override
    ObjectNode createArguments() {
      if (bytesPerSecond == null && recordsPerSecond == null && maxStoredBytes == null) {
        throw new BadInputException("expected --write-rate, --record-rate or --max-stored");
      } else if (recordsPerSecond != null && recordsPerSecond < 1) {
        throw new BadInputException(
            "--record-rate is " + recordsPerSecond + "; expected at least 1");
      }
      return AdminClient.createArguments()
          .put("prefix", prefix)
          .put("literal_prefix", isPrefixLiteral)
          .put("replace", isReplacement)
          .put("write_rate", bytesPerSecond)
          .put("record_rate", recordsPerSecond)
          .put("max_stored", maxStoredBytes);
    }
  }
}
