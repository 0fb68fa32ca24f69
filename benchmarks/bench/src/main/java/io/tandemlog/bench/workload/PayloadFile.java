package io.tandemlog.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MappingIterator;
import tools.jackson.databind.json.JsonMapper;

/** Reads the results of a workload from a file of JSON lines. */
final class PayloadFile {
  private PayloadFile() {}

  /**
   * Returns the {@code text} field of each line in UTF-8.
   *
   * @throws IllegalArgumentException if there is none, or one is missing or exceeds {@code
   *     maxBytes}
   */
  static List<byte[]> readTexts(Path path, int maxBytes) {
    String prefix = "payload_file " + path.toAbsolutePath();
    List<byte[]> texts = new ArrayList<>();
    try (InputStream input = Files.newInputStream(path);
        MappingIterator<JsonNode> lines =
            JsonMapper.shared().readerFor(JsonNode.class).readValues(input)) {
      while (lines.hasNextValue()) {
        JsonNode field = lines.nextValue().path("text");
        byte[] text = field.isString() ? field.asString().getBytes(UTF_8) : null;
        if (text == null || text.length > maxBytes) {
          throw new IllegalArgumentException(
              "%s, line %d: expected a string field \"text\" of at most %d bytes"
                  .formatted(prefix, lines.currentLocation().getLineNr(), maxBytes));
        }
        texts.add(text);
      }
    } catch (JacksonException e) {
      throw new IllegalArgumentException(prefix + ": " + JsonFields.describeSyntaxError(e), e);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(prefix + " does not exist", e);
    } catch (IOException e) {
      throw new IllegalArgumentException(prefix + " cannot be read: " + e, e);
    }
    if (texts.isEmpty()) {
      throw new IllegalArgumentException(prefix + " has no lines");
    }
    return texts;
  }
}
