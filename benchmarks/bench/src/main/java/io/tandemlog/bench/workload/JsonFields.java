package io.tandemlog.bench.workload;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Reads the fields of one JSON object. Errors name the field's path; null means absent. */
final class JsonFields {
  private final JsonNode object;
  private final String pathPrefix;

  /**
   * Wraps {@code object}.
   *
   * @throws IllegalArgumentException if it is no object, or has a field outside {@code knownNames}
   */
  JsonFields(JsonNode object, String path, String... knownNames) {
    if (!object.isObject()) {
      throw new IllegalArgumentException(
          (path.isEmpty() ? "the workload" : path) + " must be a JSON object");
    }
    this.object = object;
    this.pathPrefix = path.isEmpty() ? "" : path + ".";
    for (String name : object.propertyNames()) {
      if (!List.of(knownNames).contains(name)) {
        throw new IllegalArgumentException(
            "unknown field " + pathPrefix + name + "; expected " + String.join(", ", knownNames));
      }
    }
  }

  boolean has(String name) {
    return object.hasNonNull(name);
  }

  String getText(String name) {
    JsonNode value = getRequired(name);
    if (!value.isString()) {
      throw createError(name, "a string");
    }
    return value.asString();
  }

  long getLong(String name) {
    JsonNode value = getRequired(name);
    if (!value.isNumber() || !value.canConvertToExactIntegral() || !value.canConvertToLong()) {
      throw createError(name, "an integer");
    }
    return value.asLong();
  }

  int getInt(String name, int minimum, int maximum) {
    long value = getLong(name);
    if (value < minimum || value > maximum) {
      throw createError(name, "an integer from " + minimum + " to " + maximum);
    }
    return (int) value;
  }

  int getInt(String name, int minimum, int maximum, int defaultValue) {
    return has(name) ? getInt(name, minimum, maximum) : defaultValue;
  }

  double getNumber(String name, double minimum, double maximum) {
    JsonNode value = getRequired(name);
    if (!value.isNumber() || value.asDouble() < minimum || value.asDouble() > maximum) {
      throw createError(name, "a number from " + format(minimum) + " to " + format(maximum));
    }
    return value.asDouble();
  }

  double getNumber(String name, double minimum, double maximum, double defaultValue) {
    return has(name) ? getNumber(name, minimum, maximum) : defaultValue;
  }

  boolean getBoolean(String name, boolean defaultValue) {
    if (has(name) && !object.get(name).isBoolean()) {
      throw createError(name, "true or false");
    }
    return has(name) ? object.get(name).asBoolean() : defaultValue;
  }

  /** Returns one of {@code choices}; the first is the default. */
  String getChoice(String name, String... choices) {
    String value = has(name) ? getText(name) : choices[0];
    if (!List.of(choices).contains(value)) {
      throw createError(name, "one of " + String.join(", ", choices));
    }
    return value;
  }

  <E extends Enum<E>> E getEnum(String name, Class<E> type) {
    String[] choices =
        Arrays.stream(type.getEnumConstants())
            .map(constant -> constant.name().toLowerCase(Locale.ROOT))
            .toArray(String[]::new);
    return Enum.valueOf(type, getChoice(name, choices).toUpperCase(Locale.ROOT));
  }

  JsonFields getObject(String name, String... knownNames) {
    return new JsonFields(getRequired(name), pathPrefix + name, knownNames);
  }

  /** Returns the elements of an array of objects, or none if the field is absent. */
  List<JsonFields> getObjects(String name, String... knownNames) {
    List<JsonFields> elements = new ArrayList<>();
    if (has(name) && !object.get(name).isArray()) {
      throw createError(name, "an array");
    }
    for (JsonNode element : object.path(name)) {
      String path = pathPrefix + name + "[" + elements.size() + "]";
      elements.add(new JsonFields(element, path, knownNames));
    }
    return elements;
  }

  /** Rejects fields that have no meaning for {@code choice}, such as "the action kill". */
  void rejectFields(String choice, String... names) {
    for (String name : names) {
      if (has(name)) {
        throw createError(name, "no such field with " + choice);
      }
    }
  }

  JsonNode getRequired(String name) {
    if (!has(name)) {
      throw new IllegalArgumentException("missing field " + pathPrefix + name);
    }
    return object.get(name);
  }

  IllegalArgumentException createError(String name, String expectation) {
    return new IllegalArgumentException(
        pathPrefix + name + " is " + object.get(name) + "; expected " + expectation);
  }

  static String describeSyntaxError(JacksonException error) {
    String line = error.getLocation() == null ? "" : " at line " + error.getLocation().getLineNr();
    return "invalid JSON" + line + ": " + error.getOriginalMessage();
  }

  private static String format(double value) {
    return java.math.BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
  }
}
