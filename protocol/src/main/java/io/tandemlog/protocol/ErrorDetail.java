package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;

/**
 * An error as it travels on the wire.
 *
 * @param stream the stream concerned, or empty
 * @param condition {@code expected_offset}, {@code cursor:NAME}, {@code idempotency_key} or empty
 * @param actualValue the value that the condition found; the first offset for a trimmed offset
 */
public record ErrorDetail(
    ErrorCode code, String message, String stream, String condition, long actualValue) {
  public static ErrorDetail of(ErrorCode code, String message) {
    return new ErrorDetail(code, message, "", "", 0);
  }

  public static ErrorDetail read(ByteBuf input) {
    return new ErrorDetail(
        ErrorCode.fromWireCode(Wire.readVarintAsInt(input)),
        Wire.readString(input),
        Wire.readString(input),
        Wire.readString(input),
        input.readLong());
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, code.getWireCode());
    Wire.writeString(output, message);
    Wire.writeString(output, stream);
    Wire.writeString(output, condition);
    output.writeLong(actualValue);
  }
}
