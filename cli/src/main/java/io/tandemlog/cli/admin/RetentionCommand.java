package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.DurationConverter;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ObjectNode;

/** The {@code retention} commands. */
@Command(
    name = "retention",
    description = "Configure automatic trimming, which is off by default.",
    subcommands = RetentionCommand.SetCommand.class)
public final class RetentionCommand {
  private RetentionCommand() {}

  @Command(name = "set", description = "Set or remove the retention rule of a name prefix.")
  static final class SetCommand implements Callable<Integer> {
    private final Console console;

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Default: all streams.")
    private String prefix = "";

    @Option(
        names = "--max-age",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "Trim records older than this, such as 90s, 24h or 7d.")
    private Duration maxAge = Duration.ZERO;

    @Option(
        names = "--max-bytes",
        paramLabel = "SIZE",
        converter = ByteSizes.class,
        description = "Trim the oldest records beyond this size, such as 512MiB or 10GB.")
    private long maxBytes;

    @Option(names = "--off", description = "Remove the rule.")
    private boolean isOff;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    SetCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() {
      if (isOff == (!maxAge.isZero() || maxBytes != 0)) {
        throw new BadInputException("expected --max-age, --max-bytes or both, or else --off");
      }
      ObjectNode arguments =
          AdminClient.createArguments()
              .put("prefix", prefix)
              .put("max_age_s", Math.ceilDiv(maxAge.toMillis(), 1000))
              .put("max_bytes", maxBytes);
      console.printResult(
          AdminClient.executeOnce(clientOptions, "retention", arguments).toString());
      return ExitCode.OK;
    }
  }
}
