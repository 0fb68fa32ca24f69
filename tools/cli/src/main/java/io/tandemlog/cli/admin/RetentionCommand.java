package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.Table;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code retention} commands. */
@Command(
    name = "retention",
    description = "Configure automatic trimming, which is off by default.",
    subcommands = {RetentionCommand.SetCommand.class, RetentionCommand.ListCommand.class})
public final class RetentionCommand {
  private RetentionCommand() {}

  /** A command that prints the resulting rules. */
  abstract static class RetentionOperation implements Callable<Integer> {
    private final Console console;

    @Option(names = "--json", description = "Print the rules as one JSON object.")
    private boolean isJson;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    RetentionOperation(Console console) {
      this.console = console;
    }

    int printRules(ObjectNode arguments) {
      JsonNode result = AdminClient.executeOnce(clientOptions, "retention", arguments);
      result.path("notices").forEach(notice -> console.printNotice(notice.asString()));
      if (isJson) {
        console.printResult(result.toString());
        return ExitCode.OK;
      }
      Table table =
          new Table(
              "PREFIX", "MAX AGE", "MAX BYTES", "MAX STREAM BYTES", "MAX IDLE", "ARCHIVE AFTER");
      for (JsonNode rule : result.path("rules")) {
        table.addRow(
            '"'
                + rule.path("prefix").asString()
                + '"'
                + (rule.path("superseded").asBoolean(false) ? " (superseded)" : ""),
            formatLimit(rule.path("max_age_s"), seconds -> seconds + " s"),
            formatLimit(rule.path("max_bytes"), ByteSizes::formatSize),
            formatLimit(rule.path("max_stream_bytes"), ByteSizes::formatSize),
            formatLimit(rule.path("max_idle_s"), seconds -> seconds + " s"),
            formatLimit(rule.path("archive_after_s"), seconds -> seconds + " s"));
      }
      try (ResultWriter writer = new ResultWriter(console)) {
        table.writeTo(writer);
      }
      return ExitCode.OK;
    }

    private static String formatLimit(JsonNode limit, LongFunction<String> formatter) {
      return limit.asLong(0) == 0 ? "-" : formatter.apply(limit.asLong());
    }
  }

  @Command(name = "list", description = "Print the retention rules.")
  static final class ListCommand extends RetentionOperation {
    ListCommand(Console console) {
      super(console);
    }

    @Override
    public Integer call() {
      return printRules(AdminClient.createArguments());
    }
  }

  @Command(
      name = "set",
      description = "Set or remove the rule of a name prefix; the longest prefix applies.")
  static final class SetCommand extends RetentionOperation {
    @Option(
        names = "--prefix",
        paramLabel = "PREFIX",
        description = "The start of the names, without wildcards. Default: all streams.")
    private String prefix = "";

    @Option(
        names = "--literal-prefix",
        description = "Accept a '*' in the prefix, as an ordinary character.")
    private boolean isPrefixLiteral;

    @Option(
        names = "--max-age",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Trim records older than this, such as 90s, 24h or 7d.")
    private Duration maxAge = Duration.ZERO;

    @Option(
        names = "--max-bytes",
        paramLabel = "SIZE",
        converter = ByteSizes.WithUnit.class,
        description = "Limit all matching streams together to this size, such as 10GB.")
    private long maxBytes;

    @Option(
        names = "--max-stream-bytes",
        paramLabel = "SIZE",
        converter = ByteSizes.WithUnit.class,
        description = "Limit each matching stream to this size, such as 512MiB.")
    private long maxStreamBytes;

    @Option(
        names = "--max-idle",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Expire whole streams that have not changed for this long, such as 7d.")
    private Duration maxIdle = Duration.ZERO;

    @Option(
        names = "--archive-after",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Move records older than this from the disks to the nodes' archive-url.")
    private Duration archiveAfter = Duration.ZERO;

    @Option(
        names = "--replace",
        description = "Remove the rule's other limits, which otherwise stay.")
    private boolean isReplacement;

    @Option(
        names = "--keep-forever",
        description = "Exempt the prefix from shorter prefixes' rules.")
    private boolean isKeptForever;

    @Option(names = "--off", description = "Remove the rule.")
    private boolean isOff;

    SetCommand(Console console) {
      super(console);
    }

    @Override
    public Integer call() {
      boolean hasLimit =
          !maxAge.isZero() || !maxIdle.isZero() || maxBytes != 0 || maxStreamBytes != 0;
      boolean setsRule = hasLimit || isKeptForever || !archiveAfter.isZero();
      if (setsRule == isOff || (hasLimit && isKeptForever)) {
        throw new BadInputException(
            "expected --max-age, --max-bytes, --max-stream-bytes, --max-idle or --archive-after, or else one of --keep-forever and --off");
      }
      ObjectNode arguments =
          AdminClient.createArguments()
              .put("prefix", prefix)
              .put("literal_prefix", isPrefixLiteral)
              .put("remove", isOff)
              .put("replace", isReplacement || isKeptForever);
      putLimit(arguments, "max_age_s", Math.ceilDiv(maxAge.toMillis(), 1000));
      putLimit(arguments, "max_idle_s", Math.ceilDiv(maxIdle.toMillis(), 1000));
      putLimit(arguments, "max_bytes", maxBytes);
      putLimit(arguments, "max_stream_bytes", maxStreamBytes);
      putLimit(arguments, "archive_after_s", Math.ceilDiv(archiveAfter.toMillis(), 1000));
      return printRules(arguments);
    }

    private static void putLimit(ObjectNode arguments, String field, long limit) {
      if (limit > 0) {
        arguments.put(field, limit);
      }
    }
  }
}
