package io.tandemlog.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.core.DataMessages;
import io.tandemlog.server.operation.RetentionRule;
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
 */
final class RetentionCommand {
  private static final Set<String> FIELDS =
      Set.of("prefix", "remove", "max_age_s", "max_bytes", "max_stream_bytes");

  private RetentionCommand() {}

  static void execute(ClientRequest request, String argumentsJson, GatewayServices services)
      throws InvalidRequestException {
    RetentionRule rule = parseRule(argumentsJson);
    int partitionCount = rule == null ? 1 : services.context().cluster().getPartitionCount();
    int[] remainingCount = {partitionCount};
    for (int partitionId = 0; partitionId < partitionCount; partitionId++) {
      request.ask(
          partitionId,
          DataMessages.RETENTION,
          output -> {
            Wire.writeVarint(output, rule == null ? 0 : 1);
            if (rule != null) {
              rule.write(output, 0);
            }
          },
          result -> {
            if (--remainingCount[0] == 0) {
              request.succeedWithJson(formatRules(result));
            }
          });
    }
  }

  private static @Nullable RetentionRule parseRule(String argumentsJson)
      throws InvalidRequestException {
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
        TimeUnit.SECONDS.toMicros(readLimit(arguments, "max_age_s")),
        readLimit(arguments, "max_bytes"),
        readLimit(arguments, "max_stream_bytes"));
  }

  private static long readLimit(JsonNode arguments, String field) throws InvalidRequestException {
    JsonNode value = arguments.path(field);
    if (value.isMissingNode() || value.isNull()) {
      return 0;
    }
    if (!value.isIntegralNumber() || !value.canConvertToLong() || value.asLong() < 0) {
      throw new InvalidRequestException(field + " must be a non-negative integer, not " + value);
    }
    return value.asLong();
  }

  private static String formatRules(ByteBuf result) {
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode rules = json.putArray("rules");
    for (int remaining = Wire.readLength(result); remaining > 0; remaining--) {
      RetentionRule rule = RetentionRule.read(result);
      rules
          .addObject()
          .put("prefix", rule.prefix())
          .put("max_age_s", TimeUnit.MICROSECONDS.toSeconds(rule.maxAgeMicros()))
          .put("max_bytes", rule.maxBytes())
          .put("max_stream_bytes", rule.maxStreamBytes());
    }
    return json.toString();
  }
}
