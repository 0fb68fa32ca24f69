package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.json.StreamFormat;
import io.tandemlog.protocol.Utf8;
import io.tandemlog.protocol.Wire;
import java.io.OutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes JSON objects into buffers, with one generator per thread. */
final class JsonOutput extends OutputStream {
  private static final JsonFactory FACTORY = JsonFactory.builder().rootValueSeparator("").build();
  private static final ThreadLocal<JsonOutput> INSTANCE = ThreadLocal.withInitial(JsonOutput::new);

  private static final int MIN_ESTIMATED_BYTES = 256 << 10;

  private final JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), this);
  private ByteBuf target = Unpooled.EMPTY_BUFFER;

  static void writeObject(ByteBuf target, Consumer<JsonGenerator> fieldWriter) {
    JsonOutput output = INSTANCE.get();
    output.target = target;
    try {
      output.json.writeStartObject();
      fieldWriter.accept(output.json);
      output.json.writeEndObject();
      output.json.flush();
    } catch (RuntimeException | Error e) {
      // The generator holds part of this caller's object, which must not reach the next caller.
      INSTANCE.remove();
      throw e;
    }
  }

  /** Writes the fields of {@code record}, for a field writer of {@link #writeObject}. */
  static void writeRecord(JsonGenerator json, StreamRecord record) {
    Wire.reserveBytes(INSTANCE.get().target, estimateEncodedBytes(record.getData()));
    StreamFormat.writeRecord(json, record);
  }

  /** Without an estimate, a buffer would grow in steps that each keep two large copies. */
  private static int estimateEncodedBytes(byte[] data) {
    if (data.length < MIN_ESTIMATED_BYTES) {
      return data.length;
    } else if (!Utf8.isValid(data, 0, data.length)) {
      return Math.ceilDiv(data.length, 3) * 4;
    }
    int encodedBytes = 0;
    for (byte value : data) {
      encodedBytes +=
          switch (value) {
            case '"', '\\', '\b', '\t', '\n', '\f', '\r' -> 2;
            default -> value >= 0 && value < ' ' ? 6 : 1;
          };
    }
    return encodedBytes;
  }

  static void writeLine(ByteBuf target, Consumer<JsonGenerator> fieldWriter) {
    writeObject(target, fieldWriter);
    target.writeByte('\n');
  }

  @Override
  public void write(int value) {
    target.writeByte(value);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    target.writeBytes(bytes, offset, length);
  }
}
