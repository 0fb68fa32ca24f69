package io.tandemlog.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * The entry point. A subcommand returns its exit code, throws {@link ParameterException} for bad
 * usage or input (exit code 2), or throws another exception for a failure (exit code 1).
 */
@Command(
    name = "tandem",
    description = "A replicated stream log with atomic, ordered appends to several streams.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100,
    versionProvider = TandemCommand.VersionProvider.class)
public final class TandemCommand {
  /** The subcommands, in the order of the help text. */
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          // Data

          // Servers

          // Benchmarks

          // Help
          HelpCommand.class);

  private TandemCommand() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine(arguments).execute(arguments));
  }

  static CommandLine createCommandLine(String... arguments) {
    CommandLine commandLine = new CommandLine(new TandemCommand());
    selectSubcommands(arguments).forEach(commandLine::addSubcommand);
    return commandLine
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception))
        .setExecutionExceptionHandler((exception, command, _) -> reportFailure(exception, command));
  }

  /** Returns only the invoked subcommand if there is one, because modeling all takes 100 ms. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    for (Class<?> subcommand : SUBCOMMANDS) {
      Command annotation = subcommand.getAnnotation(Command.class);
      if (arguments.length > 0
          && annotation.name().equals(arguments[0])
          && !annotation.helpCommand()) {
        return List.of(subcommand);
      }
    }
    return SUBCOMMANDS;
  }

  private static int reportUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    command.getErr().println("tandem: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception exception, CommandLine command) {
    if (exception instanceof IOException || exception instanceof UncheckedIOException) {
      command.getErr().println("tandem: " + exception.getMessage());
    } else {
      exception.printStackTrace(command.getErr());
    }
    return ExitCode.SOFTWARE;
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String version = TandemCommand.class.getPackage().getImplementationVersion();
      return new String[] {
        "tandem " + Objects.requireNonNullElse(version, "(development)"),
        "Java " + Runtime.version()
      };
    }
  }
}
