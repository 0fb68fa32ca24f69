package io.tandemlog.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** A response of JSON lines whose size the request does not bound, charged as it grows. */
final class ResponseLines {
  private static final int PART_BYTES = 64 << 10;

  private final HttpCall call;

  // Unpooled heap memory needs no release when the request fails or its connection closes.
  private final List<byte[]> parts = new ArrayList<>();
  private final ByteBuf currentPart = Unpooled.buffer();
  private long unusedReservedBytes;

  /** {@code reservedBytes} is what the request has already reserved for its response. */
  ResponseLines(HttpCall call, long reservedBytes) {
    this.call = call;
    unusedReservedBytes = reservedBytes;
  }

  void addLine(Consumer<JsonGenerator> fieldWriter) {
    JsonOutput.writeLine(currentPart, fieldWriter);
    if (currentPart.readableBytes() >= PART_BYTES) {
      finishPart();
    }
  }

  void clearLines() {
    parts.forEach(part -> unusedReservedBytes += part.length);
    parts.clear();
    currentPart.clear();
  }

  void sendResponse() {
    finishPart();
    call.sendBody(
        HttpResponseStatus.OK,
        HttpCall.JSON_LINES,
        Unpooled.wrappedBuffer(parts.toArray(byte[][]::new)));
  }

  private void finishPart() {
    call.reserveMemory(Math.max(0, currentPart.readableBytes() - unusedReservedBytes));
    unusedReservedBytes = Math.max(0, unusedReservedBytes - currentPart.readableBytes());
    parts.add(ByteBufUtil.getBytes(currentPart));
    currentPart.clear();
  }
}
