package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.cli.admin.ClusterCommand;
import io.tandemlog.cli.admin.NodeCommand;
import io.tandemlog.cli.admin.PartitionCommand;
import io.tandemlog.cli.admin.PlacementKeysCommand;
import io.tandemlog.cli.admin.QuotaCommand;
import io.tandemlog.cli.admin.RetentionCommand;
import io.tandemlog.cli.admin.StatusCommand;
import io.tandemlog.cli.admin.TokenCommand;
import io.tandemlog.cli.admin.TopCommand;
import io.tandemlog.cli.backup.BackupCommand;
import io.tandemlog.cli.commit.AppendCommand;
import io.tandemlog.cli.commit.CommitCommand;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.OutputClosedException;
import io.tandemlog.cli.server.DiskCommand;
import io.tandemlog.cli.server.ServerCommand;
import io.tandemlog.cli.stream.DeleteCommand;
import io.tandemlog.cli.stream.ExplainCommand;
import io.tandemlog.cli.stream.FollowCommand;
import io.tandemlog.cli.stream.LagCommand;
import io.tandemlog.cli.stream.ReadCommand;
import io.tandemlog.cli.stream.StatCommand;
import io.tandemlog.cli.stream.StreamsCommand;
import io.tandemlog.cli.stream.TrimCommand;
import io.tandemlog.cli.tls.TlsCommand;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.Release;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IFactory;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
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
  /** The subcommands of this module, in the order of the help text. */
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          // Data
          AppendCommand.class,
          CommitCommand.class,
          ReadCommand.class,
          FollowCommand.class,
          StatCommand.class,
          StreamsCommand.class,
          LagCommand.class,
          TopCommand.class,
          ExplainCommand.class,
          TrimCommand.class,
          DeleteCommand.class,
          RetentionCommand.class,
          QuotaCommand.class,
          PlacementKeysCommand.class,

          // Administration
          StatusCommand.class,
          ClusterCommand.class,
          NodeCommand.class,
          PartitionCommand.class,
          BackupCommand.class,
          TokenCommand.class,
          TlsCommand.class,

          // Servers
          ServerCommand.class,
          DiskCommand.class);

  /** What the JVM substitutes for bytes of an argument that are not UTF-8. */
  private static final int REPLACEMENT_CHARACTER = 0xFFFD;

  private TandemCommand() {}

  public static void main(String[] arguments) {
    System.exit(execute(Console.ofProcess(), arguments));
  }

  /** Runs a command on {@code console}, and returns its exit code. */
  static int execute(Console console, String... arguments) {
    for (int index = 0; index < arguments.length; index++) {
      // Two different keys, names or prefixes would otherwise become equal.
      if (arguments[index].indexOf(REPLACEMENT_CHARACTER) >= 0) {
        console.printNotice(
            "argument "
                + (index + 1)
                + " is not valid UTF-8, or contains U+FFFD; for binary data use commit with data_base64");
        return ExitCode.USAGE;
      }
    }
    CommandLine commandLine = new CommandLine(new TandemCommand(), new ConsoleInjector(console));
    selectSubcommands(arguments).forEach(commandLine::addSubcommand);
    return commandLine
        .setExpandAtFiles(false)
        // Text such as "-hello" would otherwise be the option -h, and exit with 0.
        .setPosixClusteredShortOptionsAllowed(false)
        .setExecutionStrategy(TandemCommand::executeParsedCommand)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setOut(new PrintWriter(console.output(), true, UTF_8))
        .setErr(console.error())
        .setParameterExceptionHandler((exception, _) -> reportUsageError(exception, console))
        .setExecutionExceptionHandler((exception, _, _) -> reportFailure(exception, console))
        .execute(arguments);
  }

  /** Refuses a help option among the data of append, whose exit code 0 means committed. */
  private static int executeParsedCommand(ParseResult root) {
    ParseResult command = root.subcommand();
    if (command != null
        && command.commandSpec().userObject() instanceof AppendCommand
        && (command.isUsageHelpRequested() || command.isVersionHelpRequested())
        && root.originalArgs().size() > 2) {
      throw new ParameterException(
          command.commandSpec().commandLine(),
          "--help and --version take no other arguments; put -- before data that starts with a dash");
    }
    return new CommandLine.RunLast().execute(root);
  }

  /** Returns only the invoked subcommand if there is one, because modeling all takes 100 ms. */
  private static List<Class<?>> selectSubcommands(String[] arguments) {
    List<Class<?>> subcommands = new ArrayList<>(SUBCOMMANDS);
    Class<?> invoked = findInvokedSubcommand(subcommands, arguments);
    if (invoked == null) {
      // The search for providers opens every jar, so this module's commands skip it.
      ServiceLoader.load(CommandProvider.class)
          .forEach(provider -> subcommands.addAll(provider.getCommands()));
      invoked = findInvokedSubcommand(subcommands, arguments);
    }
    subcommands.add(HelpCommand.class);
    return invoked == null ? subcommands : List.of(invoked);
  }

  private static @Nullable Class<?> findInvokedSubcommand(
      List<Class<?>> subcommands, String[] arguments) {
    for (Class<?> subcommand : subcommands) {
      if (arguments.length > 0
          && subcommand.getAnnotation(Command.class).name().equals(arguments[0])) {
        return subcommand;
      }
    }
    return null;
  }

  private static int reportUsageError(ParameterException exception, Console console) {
    CommandLine command = exception.getCommandLine();
    console.printNotice(describeUsageError(exception));
    UnmatchedArgumentException.printSuggestions(exception, command.getErr());
    if (!command.getSubcommands().isEmpty()) {
      command.getErr().println("Commands: " + String.join(", ", command.getSubcommands().keySet()));
    }
    command.getErr().printf("See '%s --help'.%n", command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE;
  }

  /** Omits the value of an unknown option, which may be a secret, as in {@code --secret VALUE}. */
  private static String describeUsageError(ParameterException exception) {
    if (exception instanceof UnmatchedArgumentException unmatched) {
      for (String argument : unmatched.getUnmatched()) {
        if (argument.startsWith("--")) {
          return "Unknown option: '" + argument.split("=", 2)[0] + "'";
        }
      }
    }
    return String.valueOf(exception.getMessage());
  }

  private static int reportFailure(Throwable failure, Console console) {
    switch (failure) {
      case OutputClosedException _ -> {
        return ExitCode.OK;
      }
      case BadInputException e -> {
        console.printNotice(e.getMessage());
        return ExitCode.USAGE;
      }
      case TandemException e -> {
        console.printNotice(
            e.getLocalizedMessage()
                + (e.isOutcomeKnown() ? "" : "; the request may have taken effect"));
        boolean isBadInput =
            e.getCode() == ErrorCode.INVALID_REQUEST || e.getCode() == ErrorCode.LIMIT_EXCEEDED;
        return isBadInput ? ExitCode.USAGE : ExitCode.SOFTWARE;
      }
      case CompletionException e when e.getCause() != null -> {
        return reportFailure(e.getCause(), console);
      }
      case UncheckedIOException e -> console.printNotice(Console.describeFailure(e.getCause()));
      case IOException e -> console.printNotice(Console.describeFailure(e));
      default -> failure.printStackTrace(console.error());
    }
    return ExitCode.SOFTWARE;
  }

  /** Passes the console to the commands whose constructor takes one. */
  private record ConsoleInjector(Console console) implements IFactory {
    @Override
    public <T> T create(Class<T> type) throws Exception {
      for (Constructor<?> constructor : type.getDeclaredConstructors()) {
        if (List.of(constructor.getParameterTypes()).equals(List.of(Console.class))) {
          constructor.setAccessible(true);
          return type.cast(constructor.newInstance(console));
        }
      }
      return CommandLine.defaultFactory().create(type);
    }
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      String commit = System.getProperty("tandem.commit", "unknown");
      return new String[] {
        "tandem " + Release.VERSION, "commit " + commit, "Java " + Runtime.version()
      };
    }
  }
}
