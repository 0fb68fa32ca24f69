package io.tandemlog.comparison;

import io.tandemlog.comparison.kafka.BrokerCommand;
import io.tandemlog.comparison.kafka.KafkaCommand;
import io.tandemlog.comparison.roofline.DiskCommand;
import io.tandemlog.comparison.roofline.RooflineCommand;
import io.tandemlog.comparison.table.ChartCommand;
import io.tandemlog.comparison.table.TableCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code bin/compare}. */
@Command(
    name = "compare",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {
      KafkaCommand.class,
      BrokerCommand.class,
      RooflineCommand.class,
      DiskCommand.class,
      TableCommand.class,
      ChartCommand.class
    })
public final class CompareCommand {
  private CompareCommand() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CompareCommand())
            .setExecutionExceptionHandler(
                (exception, _, _) -> {
                  System.err.println("compare: " + exception);
                  return 1;
                })
            .execute(arguments));
  }
}
