package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tandemlog.client.Position;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Utf8;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The parameters of a query string, a JSON body or a WebSocket message. Bad ones throw {@link
 * HttpError}.
 */
final class Parameters {
  /**
   * The token limit bounds the tree, which can be many times larger than its text. Canonical names
   * would stay in a table that all parsers share.
   */
  private static final JsonMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
                  .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(2)
                          .maxStringLength(HttpSettings.UNCHARGED_BYTES)
                          .maxTokenCount(2L * Limits.MAX_STAT_STREAMS + 100)
                          .build())
                  .build())
          .build();

  private final JsonNode values;
  private final boolean isQuery;

  private Parameters(JsonNode values, boolean isQuery) {
    this.values = values;
    this.isQuery = isQuery;
  }

  /**
   * Takes values with one character for each byte. The repeatable query parameter {@code stream}
   * becomes the array {@code streams}.
   */
  static Parameters fromQuery(Map<String, List<String>> query) {
    ObjectNode values = JsonNodeFactory.instance.objectNode();
    query.forEach(
        (name, encodedTexts) -> {
          List<String> texts =
              encodedTexts.stream()
                  .map(text -> RequestChecks.decodeUtf8("parameter " + name, text))
                  .toList();
          if (name.equals("stream")) {
            texts.forEach(values.putArray("streams")::add);
          } else if (name.equals("streams")) {
            throw HttpError.ofInvalidRequest(
                "parameter streams is unknown in a query; expected stream=NAME for each stream");
          } else if (texts.size() > 1) {
            throw HttpError.ofInvalidRequest("parameter " + name + " is given more than once");
          } else {
            values.put(name, texts.getFirst());
          }
        });
    return new Parameters(values, true);
  }

  static Parameters fromJson(ByteBuf text) {
    byte[] bytes = ByteBufUtil.getBytes(text);
    if (!Utf8.isValid(bytes, 0, bytes.length)) {
      throw HttpError.ofInvalidRequest("invalid JSON: the text is not valid UTF-8");
    }
    JsonNode values;
    try {
      values = MAPPER.readTree(bytes);
    } catch (JacksonException e) {
      throw HttpError.ofInvalidRequest("invalid JSON: " + e.getOriginalMessage());
    }
    if (!values.isObject()) {
      throw HttpError.ofInvalidRequest("invalid JSON: expected an object");
    }
    return new Parameters(values, false);
  }

  /** Refuses other names, because an ignored misspelling would return the wrong records. */
  Parameters checkNames(String... knownNames) {
    List<String> known = List.of(knownNames);
    for (String name : values.propertyNames()) {
      if (!known.contains(name)) {
        throw HttpError.ofInvalidRequest(
            "parameter "
                + formatName(name)
                + " is unknown; expected "
                + (known.isEmpty()
                    ? "none"
                    : String.join(", ", known.stream().map(this::formatName).toList())));
      }
    }
    return this;
  }

  /** Returns {@code name} as the caller writes it. */
  private String formatName(String name) {
    return isQuery && name.equals("streams") ? "stream" : name;
  }

  boolean hasValue(String name) {
    return values.hasNonNull(name);
  }

  List<String> getStreams() {
    JsonNode streams = values.path("streams");
    if (!streams.isArray() || !streams.valueStream().allMatch(JsonNode::isString)) {
      throw HttpError.ofInvalidRequest(
          "expected stream=NAME in a query, or \"streams\": [NAME, ...] in JSON");
    }
    return streams.valueStream().map(JsonNode::stringValue).toList();
  }

  String getSingleStream() {
    List<String> streams = getStreams();
    if (streams.size() != 1) {
      throw HttpError.ofInvalidRequest(
          "the request names " + streams.size() + " streams; expected 1");
    }
    return streams.getFirst();
  }

  String getString(String name, String defaultValue) {
    return hasValue(name) ? convertToText(name, values.path(name)) : defaultValue;
  }

  long getLong(String name, long defaultValue, long minimum, long maximum) {
    return hasValue(name) ? parseLong(name, getString(name, ""), minimum, maximum) : defaultValue;
  }

  boolean getBoolean(String name) {
    String text = getString(name, "false");
    if (!text.equals("true") && !text.equals("false")) {
      throw HttpError.ofInvalidRequest(name + " is \"" + text + "\"; expected true or false");
    }
    return text.equals("true");
  }

  /** Returns the parameter {@code from}. */
  Position getStart() {
    return getPosition("from", "earliest");
  }

  Position getPosition(String name, String defaultValue) {
    try {
      return Position.parse(getString(name, defaultValue));
    } catch (IllegalArgumentException e) {
      throw HttpError.ofInvalidRequest(name + ": " + e.getMessage());
    }
  }

  /** Returns the parameter {@code offsets}, an object from stream names to offsets. */
  Map<String, Position> getOffsets() {
    Map<String, Position> offsets = new LinkedHashMap<>();
    if (hasValue("offsets") && !values.path("offsets").isObject()) {
      throw HttpError.ofInvalidRequest("offsets is not an object from stream names to offsets");
    }
    values
        .path("offsets")
        .forEachEntry(
            (stream, value) -> {
              String name = "offsets." + stream;
              offsets.put(stream, parseOffset(name, convertToText(name, value), 0));
            });
    return offsets;
  }

  /**
   * Parses {@code OFFSET} or {@code OFFSET@HISTORY}, and returns the position {@code distance}
   * after it.
   */
  static Position parseOffset(String name, String text, int distance) {
    String[] parts = text.split("@", 2);
    long offset = parseLong(name, parts[0], -distance, Long.MAX_VALUE - distance) + distance;
    try {
      return parts.length == 1 ? Position.offset(offset) : Position.offset(offset, parts[1]);
    } catch (IllegalArgumentException e) {
      throw HttpError.ofInvalidRequest(name + ": " + e.getMessage());
    }
  }

  static long parseLong(String name, String text, long minimum, long maximum) {
    String expectation = "an integer";
    try {
      long value = Long.parseLong(text);
      if (value >= minimum && value <= maximum) {
        return value;
      }
      expectation = value < minimum ? "at least " + minimum : "at most " + maximum;
    } catch (NumberFormatException _) {
      // Reported below, like a value out of range.
    }
    throw HttpError.ofInvalidRequest(name + " is \"" + text + "\"; expected " + expectation);
  }

  private static String convertToText(String name, JsonNode value) {
    if (value.isContainer()) {
      throw HttpError.ofInvalidRequest(name + " is an array or an object; expected a single value");
    }
    return value.asString();
  }
}
