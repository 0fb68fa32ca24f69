package io.tandemlog.server.control.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Names;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.kernel.AdminService;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Checks the arguments that {@code retention} and {@code quota} share. Each method throws {@link
 * CommandException} for an invalid one.
 */
final class PolicyArguments {
  private static final Set<String> SHARED_NAMES =
      Set.of(
          "prefix",
          "literal_prefix",
          "remove",
          "replace",
          PolicyCall.CHANGE_ID,
          AdminService.BASE_VERSION);

  private PolicyArguments() {}

  static void checkNames(JsonObject arguments, String command, Set<String> limitNames) {
    for (String name : arguments.getNames()) {
      if (!SHARED_NAMES.contains(name) && !limitNames.contains(name)) {
        throw CommandException.ofInvalid(command + " has no argument \"" + name + "\"");
      }
    }
  }

  static OptionalLong findLimit(JsonObject arguments, String name) {
    return switch (arguments.get(name)) {
      case null -> OptionalLong.empty();
      case Long limit when limit >= 0 -> OptionalLong.of(limit);
      case Object value ->
          throw CommandException.ofInvalid(name + " must be a non-negative integer, not " + value);
    };
  }

  static String parsePrefix(JsonObject arguments) {
    if (!(arguments.get("prefix") instanceof String prefix)) {
      throw CommandException.ofInvalid(
          "prefix must be a string; an empty one matches every stream");
    }
    if (!UTF_8.newEncoder().canEncode(prefix)) {
      throw CommandException.ofInvalid(
          "prefix has an unpaired surrogate, so it is not valid UTF-8");
    }
    ErrorDetail error = prefix.isEmpty() ? null : Names.checkName("prefix", prefix.getBytes(UTF_8));
    if (error != null) {
      throw new CommandException(error.code(), error.message());
    }
    return prefix;
  }

  static void checkNoWildcard(String prefix) {
    if (prefix.contains("*")) {
      throw CommandException.ofInvalid(
          ("prefix \"%s\" contains '*', which is not a wildcard: a rule applies to every name that"
                  + " starts with its prefix, such as \"%s\". To match a '*' in names, add"
                  + " --literal-prefix (\"literal_prefix\": true)")
              .formatted(prefix, prefix.substring(0, prefix.indexOf('*'))));
    }
  }
}
