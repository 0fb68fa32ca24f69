package io.tandemlog.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.core.AdminService;
import io.tandemlog.server.core.DataMessages;
import io.tandemlog.server.operation.RetentionRule;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The administrative command {@code retention}. With a {@code prefix} it logs that rule in every
 * partition; without one it changes nothing. It returns the rules.
 *
 * <p>The first call only reads the highest version of any partition's rules. The repeated call logs
 * the rule with the next version, so a delayed copy cannot undo a later command.
 */
final class RetentionCommand {
  private static final Set<String> FIELDS =
      Set.of(
          "prefix",
          "remove",
          "max_age_s",
          "max_bytes",
          "max_stream_bytes",
          AdminService.BASE_VERSION);

  private final ClientRequest request;
  private final JsonNode arguments;
  private final @Nullable RetentionRule rule;
  private int remainingCount;
  private long highestVersion;
  private boolean isSetEverywhere;

  private RetentionCommand(ClientRequest request, JsonNode arguments)
      throws InvalidRequestException {
    this.request = request;
    this.arguments = arguments;
    rule = parseRule(arguments);
  }

  static void execute(ClientRequest request, String argumentsJson, GatewayServices services)
      throws InvalidRequestException {
    new RetentionCommand(request, parseArguments(argumentsJson))
        .askPartitions(services.context().cluster().getPartitionCount());
  }

  private void askPartitions(int partitionCount) throws InvalidRequestException {
    long version =
        arguments.has(AdminService.BASE_VERSION)
            ? readCount(arguments, AdminService.BASE_VERSION) + 1
            : 0;

    isSetEverywhere = version > 0;
    remainingCount = rule == null ? 1 : partitionCount;
    for (int partitionId = remainingCount - 1; partitionId >= 0; partitionId--) {
      request.ask(
          partitionId,
          DataMessages.RETENTION,
          output -> {
            Wire.writeVarint(output, version);
            if (rule != null) {
              rule.write(output);
            }
          },
          this::onRules);
    }
  }

  private void onRules(ByteBuf result) {
    highestVersion = Math.max(highestVersion, Wire.readVarint(result));
    Map<String, RetentionRule> rules = new LinkedHashMap<>();
    for (int remaining = Wire.readLength(result); remaining > 0; remaining--) {
      RetentionRule next = RetentionRule.read(result);
      rules.put(next.prefix(), next);
    }
    if (rule != null) {
      isSetEverywhere &=
          rule.isRemoval()
              ? !rules.containsKey(rule.prefix())
              : rule.equals(rules.get(rule.prefix()));
    }
    if (--remainingCount > 0) {
      return;
    }
    if (rule == null || isSetEverywhere) {
      request.answerCommand(formatRules(rules.values()), /* mustRepeat= */ false);
    } else {
      request.answerCommand(
          ((ObjectNode) arguments).put(AdminService.BASE_VERSION, highestVersion).toString(),
          /* mustRepeat= */ true);
    }
  }

  private static JsonNode parseArguments(String argumentsJson) throws InvalidRequestException {
    JsonNode arguments;
    try {
      arguments = JsonMapper.shared().readTree(argumentsJson);
    } catch (JacksonException e) {
      throw new InvalidRequestException("the arguments are not JSON: " + e.getOriginalMessage());
    }
    for (String field : arguments.propertyNames()) {
      if (!FIELDS.contains(field)) {
        throw new InvalidRequestException("retention has no argument \"" + field + "\"");
      }
    }
    return arguments;
  }

  private static @Nullable RetentionRule parseRule(JsonNode arguments)
      throws InvalidRequestException {
    if (arguments.isEmpty()) {
      return null;
    }
    if (!arguments.path("prefix").isString()) {
      throw new InvalidRequestException(
          "prefix must be a string; an empty one matches every stream");
    }
    String prefix = arguments.path("prefix").asString();
    if (!prefix.isEmpty()) {
      InvalidRequestException.throwIfPresent(Names.checkName("prefix", prefix.getBytes(UTF_8)));
    }
    if (arguments.path("remove").asBoolean(false)) {
      return RetentionRule.createRemoval(prefix);
    }
    return new RetentionRule(
        prefix,
        TimeUnit.SECONDS.toMicros(readCount(arguments, "max_age_s")),
        readCount(arguments, "max_bytes"),
        readCount(arguments, "max_stream_bytes"));
  }

  private static long readCount(JsonNode arguments, String field) throws InvalidRequestException {
    JsonNode value = arguments.path(field);
    if (value.isMissingNode() || value.isNull()) {
      return 0;
    }
    if (!value.isIntegralNumber() || !value.canConvertToLong() || value.asLong() < 0) {
      throw new InvalidRequestException(field + " must be a non-negative integer, not " + value);
    }
    return value.asLong();
  }

  private static String formatRules(Collection<RetentionRule> rules) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode elements = json.putArray("rules");
    for (RetentionRule rule : rules) {
      elements
          .addObject()
          .put("prefix", rule.prefix())
          .put("max_age_s", TimeUnit.MICROSECONDS.toSeconds(rule.maxAgeMicros()))
          .put("max_bytes", rule.maxBytes())
          .put("max_stream_bytes", rule.maxStreamBytes());
    }
    return json.toString();
  }
}
