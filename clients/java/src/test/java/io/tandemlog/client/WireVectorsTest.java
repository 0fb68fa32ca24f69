package io.tandemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StreamMetadata;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The vectors that the Python client's test_wire_vectors.py also reads. */
class WireVectorsTest {
  private static final int FRAME_HEADER_BYTES = 5;
  private static final JsonNode VECTORS =
      JsonMapper.shared().readTree(Path.of("../../api/protocol/test-vectors/wire.json"));

  @Test
  void encodesAndDecodesVarints() {
    for (JsonNode vector : getVectors("varints")) {
      ByteBuf output = Unpooled.buffer();
      Wire.writeVarint(output, vector.get("value").asLong());
      assertThat(output).isEqualTo(decodeHex(vector));
      assertThat(Wire.readVarint(output)).isEqualTo(vector.get("value").asLong());
    }
  }

  @Test
  void parsesHistories() {
    for (JsonNode vector : getVectors("histories")) {
      String text = vector.get("text").asString();
      HistoryToken token = HistoryToken.parse(text);
      assertThat(token).hasToString(vector.path("hex").asString(text));
      assertThat(token.getEndOffset()).isEqualTo(vector.get("end_offset").asLong());
      assertThat(token.getStamp())
          .isEqualTo(
              new RecordStamp(
                  vector.get("timestamp").asLong(),
                  vector.get("ordinal").asInt(),
                  vector.get("checksum").asInt()));
    }
    for (JsonNode text : getVectors("invalid_histories")) {
      assertThatIllegalArgumentException().isThrownBy(() -> Position.offset(0, text.asString()));
    }
  }

  @Test
  void encodesHello() {
    for (JsonNode vector : getVectors("hellos")) {
      ByteBuf output = Unpooled.buffer();
      byte[] identity = ByteBufUtil.decodeHexDump(vector.get("identity").asString());
      String credential = vector.get("credential").asString();
      Hello.ofClient(vector.get("cluster_id").asLong(), credential, identity).writeFrame(output);
      assertThat(output.skipBytes(FRAME_HEADER_BYTES)).isEqualTo(decodeHex(vector));
    }
  }

  @Test
  void encodesAndDecodesTaggedFields() {
    for (JsonNode vector : getVectors("tagged_fields")) {
      TaggedFields fields = TaggedFields.read(decodeHex(vector));
      ByteBuf output = Unpooled.buffer();
      for (var field : vector.get("values").properties()) {
        int tag = Integer.parseInt(field.getKey());
        byte[] bytes = ByteBufUtil.decodeHexDump(field.getValue().asString());
        assertThat(fields.findValue(tag)).isEqualTo(Unpooled.wrappedBuffer(bytes));
        TaggedFields.writeField(output, tag, value -> value.writeBytes(bytes));
      }
      assertThat(output).isEqualTo(decodeHex(vector));
    }
    for (JsonNode vector : getVectors("malformed_tagged_fields")) {
      assertThatThrownBy(() -> TaggedFields.read(decodeHex(vector)))
          .as(vector.get("name").asString())
          .isInstanceOf(MalformedFrameException.class);
    }
  }

  @Test
  void hasExactlyTheseErrorCodes() {
    assertThat(getVectors("error_codes")).hasSameSizeAs(ErrorCode.values());
    for (JsonNode vector : getVectors("error_codes")) {
      ErrorCode code = ErrorCode.fromWireCode(vector.get("wire_code").asInt());
      assertThat(code.name()).isEqualTo(vector.get("code").asString());
      assertThat(code.isRetryable()).isEqualTo(vector.get("is_retryable").asBoolean());
    }
  }

  @Test
  void decodesErrors() {
    for (JsonNode vector : getVectors("errors")) {
      assertThat(ErrorDetail.read(decodeHex(vector)))
          .isEqualTo(
              new ErrorDetail(
                  ErrorCode.valueOf(vector.get("code").asString()),
                  vector.get("message").asString(),
                  vector.get("stream").asString(),
                  vector.get("condition").asString(),
                  vector.get("actual_value").asLong()));
    }
  }

  @Test
  void decodesStates() {
    for (JsonNode vector : getVectors("states")) {
      assertThat(StreamState.read(decodeHex(vector)))
          .isEqualTo(
              new StreamState(
                  vector.get("first_offset").asLong(),
                  vector.get("next_offset").asLong(),
                  vector.get("is_deleted").asBoolean(),
                  convertToMap(vector.get("cursors"), JsonNode::asLong),
                  vector.path("is_closed").asBoolean(false),
                  StreamMetadata.copyOf(convertToMap(vector.path("metadata"), JsonNode::asString)),
                  vector.path("start_offset").asLong(0)));
    }
  }

  @Test
  void decodesRecords() {
    for (JsonNode vector : getVectors("records")) {
      ByteBuf body = decodeHex(vector);
      boolean isHeadersOnly = vector.get("is_headers_only").asBoolean();
      StreamRecord record =
          new StreamRecord(
              "a",
              Wire.readVarint(body),
              body,
              isHeadersOnly,
              new HistoryToken(1, new byte[0], 0, RecordStamp.START),
              0,
              1);
      assertThat(record.getOffset()).isEqualTo(vector.get("offset").asLong());
      assertThat(record.getTimestamp()).isEqualTo(vector.get("timestamp").asLong());
      assertThat(record.getTransactionId()).isEqualTo(vector.get("transaction_id").asString());
      assertThat(record.getSender()).isEqualTo(vector.get("sender").asString());
      assertThat(record.getHeaders())
          .isEqualTo(convertToMap(vector.get("headers"), JsonNode::asString));
      assertThat(record.getText()).isEqualTo(vector.get("data").asString());
      assertThat(record.getDataLength()).isEqualTo(vector.get("data_length").asInt());
    }
  }

  @Test
  void encodesTransactions() {
    for (JsonNode vector : getVectors("transactions")) {
      EncodedTransaction content = buildTransaction(vector).content;
      assertThat(ByteBufUtil.hexDump(content.body.fields))
          .as(vector.get("name").asString())
          .isEqualTo(vector.get("hex").asString());
      ByteBuf taggedFields = Unpooled.buffer();
      content.body.taggedFields.write(taggedFields);
      assertThat(ByteBufUtil.hexDump(taggedFields))
          .isEqualTo(vector.path("tagged_hex").asString(""));
      assertThat(content.toAppendOffsets(convertToLongs(vector.get("stream_offsets"))))
          .isEqualTo(convertToLongs(vector.get("append_offsets")));
    }
  }

  @Test
  void compressesTransactions() {
    for (JsonNode vector : getVectors("compressed_transactions")) {
      CommitBody body = buildTransaction(vector).content.body.compressRecords();
      ByteBuf output = Unpooled.buffer().writeBytes(body.fields);
      body.taggedFields.write(output);
      assertThat(ByteBufUtil.hexDump(output)).isEqualTo(vector.get("hex").asString());
      assertThat(body.savedBytes).isEqualTo(vector.get("saved_bytes").asInt());
    }
  }

  @Test
  void rejectsInvalidTransactions() {
    for (JsonNode vector : getVectors("invalid_transactions")) {
      assertThat(buildTransaction(vector).content.error)
          .as(vector.get("name").asString())
          .extracting(error -> error.code().name())
          .isEqualTo(vector.get("error").asString());
    }
  }

  private static Transaction buildTransaction(JsonNode vector) {
    Transaction.Builder builder = Transaction.builder();
    vector.optional("idempotency_key").map(JsonNode::asString).ifPresent(builder::idempotencyKey);
    vector.optional("sender").map(JsonNode::asString).ifPresent(builder::sender);
    for (JsonNode operation : vector.get("operations")) {
      String stream = operation.get("stream").asString();
      String name = operation.path("name").asString("");
      long value = operation.path("value").asLong(0);
      switch (operation.get("operation").asString()) {
        case "append" -> {
          byte[] data = operation.get("data").asString().getBytes(UTF_8);
          builder.append(stream, data, convertToMap(operation.path("headers"), JsonNode::asString));
          operation
              .optional("expected_offset")
              .map(JsonNode::asLong)
              .ifPresent(builder::expectOffset);
        }
        case "expect_cursor" -> builder.expectCursor(stream, name, value);
        case "set_cursor" -> builder.setCursor(stream, name, value);
        case "remove_cursor" -> builder.removeCursor(stream, name);
        case "close" -> builder.close(stream);
        case "trim" -> builder.trim(stream, operation.get("offset").asLong());
        case "set_metadata" ->
            builder.setMetadata(
                stream, convertToMap(operation.get("metadata"), JsonNode::asString));
        default -> throw new AssertionError("unknown operation " + operation);
      }
    }
    return builder.build();
  }

  private static List<JsonNode> getVectors(String kind) {
    List<JsonNode> vectors = VECTORS.get(kind).valueStream().toList();
    assertThat(vectors).isNotEmpty();
    return vectors;
  }

  private static ByteBuf decodeHex(JsonNode vector) {
    return Unpooled.wrappedBuffer(ByteBufUtil.decodeHexDump(vector.get("hex").asString()));
  }

  private static long[] convertToLongs(JsonNode array) {
    return array.valueStream().mapToLong(JsonNode::asLong).toArray();
  }

  private static <T> Map<String, T> convertToMap(JsonNode object, Function<JsonNode, T> converter) {
    Map<String, T> map = new LinkedHashMap<>();
    object.forEachEntry((name, value) -> map.put(name, converter.apply(value)));
    return map;
  }
}
