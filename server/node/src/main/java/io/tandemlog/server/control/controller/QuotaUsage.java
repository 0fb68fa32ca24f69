package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/** The recent use of a quota. {@code storedBytes} is measured only if the quota limits it. */
public record QuotaUsage(long bytesPerSecond, long recordsPerSecond, long storedBytes) {
  static QuotaUsage read(ByteBuf input) {
    return new QuotaUsage(Wire.readVarint(input), Wire.readVarint(input), Wire.readVarint(input));
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, bytesPerSecond);
    Wire.writeVarint(output, recordsPerSecond);
    Wire.writeVarint(output, storedBytes);
  }
}
