package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.Table;
import io.tandemlog.server.kernel.security.Grant;
import io.tandemlog.server.kernel.security.Tokens;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code token} commands. */
@Command(
    name = "token",
    description = "Create, list, revoke and confirm the tokens of clients.",
    subcommands = {
      TokenCommand.CreateCommand.class,
      TokenCommand.ListCommand.class,
      TokenCommand.RevokeCommand.class,
      TokenCommand.ConfirmCommand.class
    })
public final class TokenCommand {
  private TokenCommand() {}

  private static void changeToken(
      Console console, ClientOptions options, String command, ObjectNode arguments) {
    JsonNode nodeIds =
        AdminClient.executeOnce(options, command, arguments).path("unconfirmed_nodes");
    if (!nodeIds.isEmpty()) {
      console.printNotice(
          "nodes " + nodeIds + " have not confirmed the change; they apply it when they reconnect");
    }
  }

  @Command(
      name = "create",
      description = "Create a token, and print it. The cluster stores only its hash.",
      footer =
          "%nExample:%n  tandem token create team-a --allow append,read,sender:team-a/ > team-a.token")
  static final class CreateCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(paramLabel = "NAME", description = "The name that lists and revokes the token.")
    private String name = "";

    @Option(
        names = "--allow",
        paramLabel = "GRANT",
        required = true,
        description = {
          "RIGHT[,RIGHT...]:PREFIX with the rights append, read, sender and manage; an empty"
              + " PREFIX matches every stream. Or monitor, or admin. Repeatable."
        })
    private List<String> grants = List.of();

    @Option(
        names = "--max-connections",
        paramLabel = "N",
        description = "Limit the token's connections to each node.")
    private @Nullable Integer maxConnectionCount;

    @Option(
        names = "--max-follows",
        paramLabel = "N",
        description = "Limit the token's follows on each node. Default: 1000000.")
    private @Nullable Integer maxFollowCount;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "End the token and its connections after this time, such as 10m or 7d.")
    private @Nullable Duration lifetime;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    CreateCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() {
      String token = Tokens.createToken(new SecureRandom());
      ObjectNode arguments =
          AdminClient.createArguments()
              .put("name", name)
              .put("sha256", Tokens.hashToken(token))
              .put("max_connections", maxConnectionCount)
              .put("max_follows", maxFollowCount)
              .put("expires_in_ms", lifetime == null ? null : lifetime.toMillis());
      ArrayNode grantTexts = arguments.putArray("grants");
      for (String grant : grants) {
        grantTexts.add(BadInputException.checkInput(() -> Grant.parse(grant)).toString());
      }
      changeToken(console, clientOptions, "token.create", arguments);
      console.printResult(token);
      return ExitCode.OK;
    }
  }

  @Command(name = "list", description = "Print the names and grants of the tokens.")
  static final class ListCommand implements Callable<Integer> {
    private final Console console;

    @Option(names = "--json", description = "Print the tokens as one JSON object.")
    private boolean isJson;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    ListCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() {
      JsonNode result =
          AdminClient.executeOnce(clientOptions, "token.list", AdminClient.createArguments());
      if (isJson) {
        console.printResult(result.toString());
        return ExitCode.OK;
      }
      Table table = new Table("NAME", "STATE", "GRANTS", "EXPIRES");
      for (JsonNode token : result.path("tokens")) {
        table.addRow(
            token.path("name").asString(),
            Stream.of("revoked", "expired", "suspended")
                .filter(state -> token.path(state).asBoolean(false))
                .findFirst()
                .orElse("active"),
            token
                .path("grants")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.joining(" ")),
            token.has("expires_at_micros")
                ? Instant.ofEpochSecond(token.path("expires_at_micros").asLong() / 1_000_000)
                    .toString()
                : "-");
      }
      try (ResultWriter writer = new ResultWriter(console)) {
        table.writeTo(writer);
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "confirm",
      description = {
        "End the suspension of tokens after a restore, or a recovery of the controller.",
        "The cluster may have lost revocations, so first revoke those tokens again."
      })
  static final class ConfirmCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(paramLabel = "NAME", description = "The names of the tokens.")
    private List<String> names = List.of();

    @Option(names = "--all", description = "Confirm every suspended token.")
    private boolean confirmsAll;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    ConfirmCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() {
      if (names.isEmpty() != confirmsAll) {
        throw new BadInputException("expected either NAME or --all");
      }
      ObjectNode arguments = AdminClient.createArguments().put("all", confirmsAll);
      names.forEach(arguments.putArray("names")::add);
      int count =
          AdminClient.executeOnce(clientOptions, "token.confirm", arguments).path("active").size();
      console.printResult(count + (count == 1 ? " token is" : " tokens are") + " confirmed.");
      return ExitCode.OK;
    }
  }

  @Command(name = "revoke", description = "Revoke a token, and end its connections and follows.")
  static final class RevokeCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(paramLabel = "NAME", description = "The name of the token.")
    private String name = "";

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    RevokeCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() {
      changeToken(
          console, clientOptions, "token.revoke", AdminClient.createArguments().put("name", name));
      return ExitCode.OK;
    }
  }
}
