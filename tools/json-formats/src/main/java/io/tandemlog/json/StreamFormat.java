package io.tandemlog.json;

import io.tandemlog.client.StreamLag;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Utf8;
import java.util.Base64;
import java.util.Map;
import tools.jackson.core.JsonGenerator;

/** Writes the JSON fields of records and stream states. */
public final class StreamFormat {
  private StreamFormat() {}

  /** A record that was fetched without its data gets {@code data_length} instead. */
  public static void writeRecord(JsonGenerator json, StreamRecord record) {
    json.writeStringProperty("stream", record.getStream());
    json.writeNumberProperty("offset", record.getOffset());
    json.writeStringProperty("timestamp", Long.toString(record.getTimestamp()));
    json.writeStringProperty("transaction", record.getTransactionId());
    json.writeStringProperty("sender", record.getSender());
    json.writeStringProperty("next_position", record.getNextPosition().toString());
    Map<String, String> headers = record.getHeaders();
    if (!headers.isEmpty()) {
      json.writeObjectPropertyStart("headers");
      headers.forEach(json::writeStringProperty);
      json.writeEndObject();
    }
    byte[] data = record.getData();
    if (data.length != record.getDataLength()) {
      json.writeNumberProperty("data_length", record.getDataLength());
    } else if (Utf8.isValid(data, 0, data.length)) {
      json.writeName("data");
      json.writeUTF8String(data, 0, data.length);
    } else {
      json.writeName("data_base64");
      byte[] encoded = Base64.getEncoder().encode(data);
      json.writeRawUTF8String(encoded, 0, encoded.length);
    }
  }

  public static void writeOffsets(
      JsonGenerator json, String stream, long firstOffset, long nextOffset) {
    json.writeStringProperty("stream", stream);
    json.writeNumberProperty("first_offset", firstOffset);
    json.writeNumberProperty("next_offset", nextOffset);
  }

  public static void writeState(JsonGenerator json, String stream, StreamState state) {
    writeOffsets(json, stream, state.firstOffset(), state.nextOffset());
    json.writeStringProperty("state", getStateLabel(state));
    json.writeBooleanProperty("closed", state.isClosed());
    json.writeObjectPropertyStart("metadata");
    state.metadata().forEach(json::writeStringProperty);
    json.writeEndObject();
    json.writeObjectPropertyStart("cursors");
    state.cursors().forEach((name, value) -> JsonNumbers.writeExactProperty(json, name, value));
    json.writeEndObject();
  }

  public static void writeLag(JsonGenerator json, StreamLag lag) {
    json.writeStringProperty("stream", lag.stream());
    json.writeNumberProperty("next_offset", lag.nextOffset());
    JsonNumbers.writeExactProperty(json, "cursor", lag.cursor());
    JsonNumbers.writeExactProperty(json, "lag", lag.lag());
    json.writeNumberProperty("first_offset", lag.firstOffset());
  }

  public static String getStateLabel(StreamState state) {
    if (state.isDeleted()) {
      return "deleted";
    }
    return state.nextOffset() == state.startOffset() ? "empty" : "active";
  }
}
