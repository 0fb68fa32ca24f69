package io.tandemlog.server.control.command;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.AdminService;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/**
 * The arguments or the result of an administrative command. It uses only Jackson's streaming API,
 * because it runs on a loop, which loading the data binder would stall.
 */
public final class JsonObject {
  /** Canonical names would stay in a table that all parsers share, however long they are. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES).build();

  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  /**
   * Parses the fields that are scalars or arrays of scalars. A blank text is an empty object.
   *
   * @throws CommandException if {@code json} is not an object
   */
  public static JsonObject parse(String json) {
    JsonObject object = new JsonObject();
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), json.isBlank() ? "{}" : json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw CommandException.ofInvalid("the arguments must be a JSON object");
      }
      while (parser.nextToken() == JsonToken.PROPERTY_NAME) {
        object.put(parser.currentName(), readValue(parser));
      }
    } catch (JacksonException e) {
      throw CommandException.ofInvalid(
          "the arguments are not valid JSON: " + e.getOriginalMessage());
    }
    return object;
  }

  /**
   * {@code value} is null, a string, a boolean, an integer, a BigDecimal, an object, or a list of
   * those.
   */
  public JsonObject put(String name, @Nullable Object value) {
    fields.put(name, value);
    return this;
  }

  public Set<String> getNames() {
    return fields.keySet();
  }

  public @Nullable Object get(String name) {
    return fields.get(name);
  }

  public long getLong(String name) {
    return getField(name, Long.class, "an integer");
  }

  public int getInt(String name, int defaultValue, int minValue, int maxValue) {
    if (get(name) == null) {
      return defaultValue;
    }
    long value = getLong(name);
    if (value < minValue || value > maxValue) {
      throw CommandException.ofInvalid(
          "\"%s\" is %d, expected %d to %d".formatted(name, value, minValue, maxValue));
    }
    return (int) value;
  }

  /** Returns the argument of {@link AdminService.Reply#requestRepeat}, or 0 in a first call. */
  public long getBaseVersion() {
    return get(AdminService.BASE_VERSION) == null ? 0 : getLong(AdminService.BASE_VERSION);
  }

  public String getString(String name) {
    return getField(name, String.class, "a string");
  }

  public List<String> getStrings(String name) {
    List<?> elements = getField(name, List.class, "an array of strings");
    if (!elements.stream().allMatch(String.class::isInstance)) {
      throw CommandException.ofInvalid("\"" + name + "\" has an element that is not a string");
    }
    return elements.stream().map(String.class::cast).toList();
  }

  /** An absent field is false. */
  public boolean getBoolean(String name) {
    return get(name) != null && getField(name, Boolean.class, "true or false");
  }

  @Override
  public String toString() {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), text)) {
      writeValue(generator, this);
    }
    return text.toString();
  }

  private <T> T getField(String name, Class<T> type, String expected) {
    Object value = get(name);
    if (!type.isInstance(value)) {
      throw CommandException.ofInvalid(
          "\"%s\" is %s, expected %s".formatted(name, value, expected));
    }
    return type.cast(requireNonNull(value));
  }

  private static @Nullable Object readValue(JsonParser parser) {
    if (parser.nextToken() != JsonToken.START_ARRAY) {
      return readScalar(parser);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(readScalar(parser));
    }
    return elements;
  }

  private static @Nullable Object readScalar(JsonParser parser) {
    return switch (parser.currentToken()) {
      case VALUE_STRING -> parser.getString();
      case VALUE_NUMBER_INT -> parser.getLongValue();
      case VALUE_NUMBER_FLOAT -> parser.getDoubleValue();
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_NULL -> null;
      default -> {
        parser.skipChildren();
        yield List.of();
      }
    };
  }

  private static void writeValue(JsonGenerator generator, @Nullable Object value) {
    switch (value) {
      case null -> generator.writeNull();
      case Boolean flag -> generator.writeBoolean(flag);
      case BigDecimal decimal -> generator.writeNumber(decimal);
      case Number number -> generator.writeNumber(number.longValue());
      case Collection<?> elements -> {
        generator.writeStartArray();
        elements.forEach(element -> writeValue(generator, element));
        generator.writeEndArray();
      }
      case JsonObject object -> {
        generator.writeStartObject();
        object.fields.forEach((name, field) -> writeValue(generator.writeName(name), field));
        generator.writeEndObject();
      }
      default -> generator.writeString(value.toString());
    }
  }
}
