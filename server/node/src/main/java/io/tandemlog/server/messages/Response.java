package io.tandemlog.server.messages;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a request.
 *
 * @param clockMicros at or above the timestamp of every change that the response reveals, except
 *     for records, which have their own
 * @param result empty after an error. Only the request's {@link RequestType} can decode it.
 */
record Response(
    int partitionId, long token, long clockMicros, @Nullable ErrorDetail error, ByteBuf result) {
  static final MessageType<Response> TYPE =
      MessageType.ofView(MessageId.RESPONSE, Lane.DELIVERY, () -> Response::read, Response::write);

  private static Response read(ByteBuf input) {
    Response response =
        new Response(
            Wire.readVarintAsInt(input),
            input.readLong(),
            input.readLong(),
            input.readBoolean() ? ErrorDetail.read(input) : null,
            input);
    if (response.error != null) {
      Decoder.checkEnd(input);
    }
    return response;
  }

  private void write(ByteBuf output) {
    Wire.writeVarint(output, partitionId);
    output.writeLong(token).writeLong(clockMicros).writeBoolean(error != null);
    if (error != null) {
      error.write(output);
    } else if (result.isReadable()) {
      output.writeBytes(result);
    }
  }
}
