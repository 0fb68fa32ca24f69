package io.tandemlog.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Utf8;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;

/**
 * Parses one line of {@code commit} input. It is strict, because a misspelled condition or key that
 * was ignored would write a wrong record. A null optional field counts as absent.
 */
public final class TransactionParser {
  /** Its parsers keep every name in a shared table, so it accepts only short names. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(StreamReadConstraints.builder().maxNameLength(128).build())
          .build();

  /** Its parsers keep no name, and are slower. */
  private static final JsonFactory LONG_NAME_FACTORY =
      FACTORY
          .rebuild()
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNameLength(Limits.MAX_RECORD_HEADER_BYTES).build())
          .build();

  private static final int MAX_QUOTED_CHARACTERS = 200;

  /** Data frames write 4 as 4.0. With more digits, the writer's double may have been rounded. */
  private static final Pattern WHOLE_DECIMAL = Pattern.compile("-?[0-9]{1,15}\\.0+");

  /** The strings of a longer line are decoded in parts. */
  private static final int MAX_BUFFERED_LINE_BYTES = 64 << 10;

  private final JsonParser json;
  private final int lineBytes;
  private final Transaction.Builder builder = Transaction.builder();

  /** The array and the element being parsed, for error messages. */
  private String arrayName = "";

  private int elementIndex;

  /** A lower bound of the size of the records and headers so far. */
  private long payloadBytes;

  private TransactionParser(JsonParser json, int lineBytes) {
    this.lineBytes = lineBytes;
    this.json = json;
  }

  public static Transaction parseLine(byte[] bytes, int offset, int length)
      throws MalformedLineException {
    return parseBuilder(bytes, offset, length, null).build();
  }

  /** Parses a transaction whose idempotency key, if it has one, must equal {@code externalKey}. */
  public static Transaction.Builder parseBuilder(
      byte[] bytes, int offset, int length, @Nullable String externalKey)
      throws MalformedLineException {
    if (!Utf8.isValid(bytes, offset, length)) {
      throw new MalformedLineException("the line is not valid UTF-8");
    }
    try {
      try (JsonParser json =
          FACTORY.createParser(ObjectReadContext.empty(), bytes, offset, length)) {
        return new TransactionParser(json, length).parseTransaction(externalKey);
      } catch (StreamConstraintsException _) {
        try (JsonParser json =
            LONG_NAME_FACTORY.createParser(ObjectReadContext.empty(), bytes, offset, length)) {
          return new TransactionParser(json, length).parseTransaction(externalKey);
        }
      }
    } catch (UnexpectedEndOfInputException e) {
      throw new MalformedLineException(
          "invalid JSON: the line ends inside a value; expected one whole object per line");
    } catch (JacksonException e) {
      String location =
          e.getLocation() == null ? "" : " at column " + e.getLocation().getColumnNr();
      throw new MalformedLineException(
          "invalid JSON" + location + ": " + abbreviate(e.getOriginalMessage()));
    }
  }

  private Transaction.Builder parseTransaction(@Nullable String externalKey)
      throws MalformedLineException {
    String key = externalKey;
    json.nextToken();
    checkToken(JsonToken.START_OBJECT, "the line", "a JSON object");
    int operationCount = 0;
    for (String field = nextField(); field != null; field = nextField()) {
      switch (field) {
        case "appends" -> operationCount += parseArray(field, Limits.MAX_TRANSACTION_RECORDS);
        case "cursors" -> operationCount += parseArray(field, Limits.MAX_TRANSACTION_CURSORS);
        case "close", "metadata", "trims" ->
            operationCount += parseArray(field, Limits.MAX_TRANSACTION_STREAMS);
        case "idempotency_key" -> key = readName(field).orElse(key);
        case "sender" -> readName(field).ifPresent(builder::sender);
        case "ordered" -> builder.ordered(readBoolean(field, true));
        default ->
            throw rejectField(
                field,
                "appends, cursors, close, metadata, trims, idempotency_key, sender or ordered");
      }
    }
    if (json.nextToken() != null) {
      throw new MalformedLineException(
          "the line has more than one JSON value; expected LF or CRLF after each transaction");
    } else if (operationCount == 0) {
      throw new MalformedLineException(
          "the transaction has no appends and no cursors, close, metadata or trims");
    }
    if (externalKey != null && !externalKey.equals(key)) {
      throw rejectValue(
          "idempotency_key", "differs from the request's key \"" + abbreviate(externalKey) + "\"");
    }
    if (key != null) {
      builder.idempotencyKey(key);
    }
    return builder;
  }

  private int parseArray(String field, int maxLength) throws MalformedLineException {
    if (isNull()) {
      return 0;
    }
    checkToken(JsonToken.START_ARRAY, field, "an array");
    arrayName = field;
    for (elementIndex = 0; json.nextToken() != JsonToken.END_ARRAY; elementIndex++) {
      if (elementIndex == maxLength) {
        throw new MalformedLineException(
            ErrorCode.LIMIT_EXCEEDED,
            "the number of " + field + " exceeds the limit of " + maxLength);
      }
      if (field.equals("close")) {
        builder.close(readString(""));
        continue;
      }
      checkToken(JsonToken.START_OBJECT, "", "an object");
      switch (field) {
        case "appends" -> parseAppend();
        case "cursors" -> parseCursor();
        case "metadata" -> parseMetadata();
        default -> parseTrim();
      }
    }
    arrayName = "";
    return elementIndex;
  }

  private void parseAppend() throws MalformedLineException {
    String stream = null;
    byte[] data = null;
    Long expectedOffset = null;
    Map<String, String> headers = Map.of();
    for (String field = nextField(); field != null; field = nextField()) {
      switch (field) {
        case "stream" -> stream = readName(field).orElse(null);
        case "data", "data_base64" -> {
          if (!isNull()) {
            if (data != null) {
              throw rejectValue("", "has both data and data_base64");
            }
            data =
                field.equals("data")
                    ? readUtf8(field, "record", Limits.MAX_RECORD_DATA_BYTES)
                    : readBase64(field);
            addPayloadBytes(data.length);
          }
        }
        case "expected_offset" -> expectedOffset = readInteger(field);
        case "headers" -> headers = readStrings(field, "headers", Limits.MAX_RECORD_HEADER_BYTES);
        default ->
            throw rejectField(field, "stream, data, data_base64, expected_offset or headers");
      }
    }
    if (stream == null) {
      throw rejectValue("stream", "is missing");
    } else if (data == null) {
      throw rejectValue("", "has neither data nor data_base64");
    } else if (expectedOffset != null && expectedOffset < 0) {
      throw rejectValue("expected_offset", "is " + expectedOffset + "; expected at least 0");
    }
    builder.appendWithoutCopy(stream, data, headers);
    if (expectedOffset != null) {
      builder.expectOffset(expectedOffset);
    }
  }

  private void parseCursor() throws MalformedLineException {
    String stream = null;
    String name = null;
    Long expectedValue = null;
    Long newValue = null;
    boolean isRemoval = false;
    for (String field = nextField(); field != null; field = nextField()) {
      switch (field) {
        case "stream" -> stream = readName(field).orElse(null);
        case "name" -> name = readName(field).orElse(null);
        case "expect" -> expectedValue = readCursorValue(field);
        case "set" -> newValue = readCursorValue(field);
        case "remove" -> isRemoval = readBoolean(field, false);
        default -> throw rejectField(field, "stream, name, expect, set or remove");
      }
    }
    if (stream == null || name == null) {
      throw rejectValue(stream == null ? "stream" : "name", "is missing");
    } else if (expectedValue == null && newValue == null && !isRemoval) {
      throw rejectValue("", "has neither expect nor set nor remove");
    } else if (newValue != null && isRemoval) {
      throw rejectValue("", "has both set and remove");
    }
    if (expectedValue != null) {
      builder.expectCursor(stream, name, expectedValue);
    }
    if (newValue != null) {
      builder.setCursor(stream, name, newValue);
    } else if (isRemoval) {
      builder.removeCursor(stream, name);
    }
  }

  private void parseMetadata() throws MalformedLineException {
    String stream = null;
    Map<String, String> values = null;
    for (String field = nextField(); field != null; field = nextField()) {
      switch (field) {
        case "stream" -> stream = readName(field).orElse(null);
        case "set" ->
            values =
                isNull()
                    ? null
                    : readStrings(field, "metadata's names and values", Limits.MAX_METADATA_BYTES);
        default -> throw rejectField(field, "stream or set");
      }
    }
    if (stream == null || values == null) {
      throw rejectValue(stream == null ? "stream" : "set", "is missing");
    }
    builder.setMetadata(stream, values);
  }

  private void parseTrim() throws MalformedLineException {
    String stream = null;
    Long offset = null;
    for (String field = nextField(); field != null; field = nextField()) {
      switch (field) {
        case "stream" -> stream = readName(field).orElse(null);
        case "offset" -> offset = readInteger(field);
        default -> throw rejectField(field, "stream or offset");
      }
    }
    if (stream == null || offset == null) {
      throw rejectValue(stream == null ? "stream" : "offset", "is missing");
    }
    builder.trim(stream, offset);
  }

  private boolean readBoolean(String field, boolean defaultValue) throws MalformedLineException {
    if (isNull()) {
      return defaultValue;
    } else if (json.currentToken() == JsonToken.VALUE_FALSE) {
      return false;
    }
    checkToken(JsonToken.VALUE_TRUE, field, "true or false");
    return true;
  }

  /** Reads an object of strings. It stops early if they exceed {@code maxBytes}. */
  private Map<String, String> readStrings(String field, String quantity, int maxBytes)
      throws MalformedLineException {
    Map<String, String> values = new HashMap<>();
    if (!isNull()) {
      checkToken(JsonToken.START_OBJECT, field, "an object");
      int minBytes = 0;
      for (String name = nextField(); name != null; name = nextField()) {
        if (minBytes > maxBytes) {
          throw new MalformedLineException(
              ErrorCode.LIMIT_EXCEEDED,
              "the " + quantity + " exceed the limit of " + maxBytes + " bytes");
        }
        String value = readString(field + "." + abbreviate(name));
        values.put(name, value);
        minBytes += name.length() + value.length() + 2;
      }
      addPayloadBytes(minBytes);
    }
    return values;
  }

  /** Moves to the value of the object's next field and returns its name, or null at the end. */
  private @Nullable String nextField() {
    String name = json.nextName();
    if (name != null) {
      json.nextToken();
    }
    return name;
  }

  private boolean isNull() {
    return json.currentToken() == JsonToken.VALUE_NULL;
  }

  private Optional<String> readName(String field) throws MalformedLineException {
    if (isNull()) {
      return Optional.empty();
    }
    String name = readString(field);
    if (name.isEmpty()) {
      throw rejectValue(field, "is empty");
    }
    return Optional.of(name);
  }

  /** Reads a string other than a record's data. A header's value is the longest valid one. */
  private String readString(String field) throws MalformedLineException {
    String quantity = field.startsWith("headers.") ? "header" : field;
    return new String(readUtf8(field, quantity, Limits.MAX_RECORD_HEADER_BYTES), UTF_8);
  }

  /** Never builds a long {@code String}, which takes up to ten times its size in UTF-8. */
  private byte[] readUtf8(String field, String quantity, int maxBytes)
      throws MalformedLineException {
    checkToken(JsonToken.VALUE_STRING, field, "a string");
    Utf8Collector text = new Utf8Collector(maxBytes);
    if (lineBytes <= MAX_BUFFERED_LINE_BYTES) {
      text.write(json.getString());
    } else {
      json.readString(text);
    }
    if (text.findUnpairedSurrogate() >= 0) {
      throw rejectValue(
          field, "has an unpaired surrogate at index " + text.findUnpairedSurrogate());
    }
    checkSize(quantity, text.getByteCount(), maxBytes);
    return text.toByteArray();
  }

  private void addPayloadBytes(int byteCount) throws MalformedLineException {
    payloadBytes += byteCount;
    checkSize("transaction", payloadBytes, Limits.MAX_TRANSACTION_BYTES);
  }

  private static void checkSize(String quantity, long byteCount, int maxBytes)
      throws MalformedLineException {
    if (byteCount > maxBytes) {
      ErrorDetail error = ErrorDetail.ofLimit(quantity + " size in bytes", byteCount, maxBytes);
      throw new MalformedLineException(error.code(), error.message());
    }
  }

  private byte[] readBase64(String field) throws MalformedLineException {
    byte[] text = readUtf8(field, field, 2 * Limits.MAX_RECORD_DATA_BYTES);
    int length = 0;
    for (byte character : text) {
      if (character != '\n' && character != '\r') {
        text[length++] = character;
      }
    }
    text = length == text.length ? text : Arrays.copyOf(text, length);
    try {
      return Base64.getDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw rejectValue(field, "is not base64: " + e.getMessage());
    }
  }

  /** Also accepts a decimal string, which is how JavaScript keeps all 64 bits. */
  private @Nullable Long readCursorValue(String field) throws MalformedLineException {
    if (json.currentToken() != JsonToken.VALUE_STRING) {
      return readInteger(field);
    }
    String text = readString(field);
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw rejectValue(field, "is \"" + abbreviate(text) + "\"; expected a signed 64-bit integer");
    }
  }

  private @Nullable Long readInteger(String field) throws MalformedLineException {
    if (isNull()) {
      return null;
    }
    if (json.currentToken() == JsonToken.VALUE_NUMBER_FLOAT
        && WHOLE_DECIMAL.matcher(json.getString()).matches()) {
      return (long) json.getDoubleValue();
    }
    checkToken(JsonToken.VALUE_NUMBER_INT, field, "an integer");
    if (json.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      throw rejectValue(field, "is outside the range of a signed 64-bit integer");
    }
    return json.getLongValue();
  }

  private void checkToken(JsonToken expectedToken, String field, String expectedType)
      throws MalformedLineException {
    if (json.currentToken() != expectedToken) {
      String actualType =
          switch (json.currentToken()) {
            case null -> "empty";
            case START_OBJECT -> "an object";
            case START_ARRAY -> "an array";
            case VALUE_STRING -> "a string";
            default -> abbreviate(json.getString());
          };
      throw rejectValue(field, "is " + actualType + "; expected " + expectedType);
    }
  }

  private MalformedLineException rejectField(String field, String knownFields) {
    return rejectValue(abbreviate(field), "is an unknown field; expected " + knownFields);
  }

  private MalformedLineException rejectValue(String field, String problem) {
    String element = arrayName.isEmpty() ? "" : arrayName + "[" + elementIndex + "]";
    String separator = element.isEmpty() || field.isEmpty() ? "" : ".";
    return new MalformedLineException(element + separator + field + " " + problem);
  }

  private static String abbreviate(String text) {
    return text.codePointCount(0, text.length()) <= MAX_QUOTED_CHARACTERS
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CHARACTERS)) + "...";
  }
}
