package io.tandemlog.server.partition.retention;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * The checkpointed, untrimmed records of one rule in one partition.
 *
 * @param addedBytes all bytes that were ever counted, so that two measurements show what is new
 */
record RuleSize(SizeHistogram histogram, long addedBytes) {
  static RuleSize read(ByteBuf input) {
    return new RuleSize(SizeHistogram.read(input), Wire.readVarint(input));
  }

  void write(ByteBuf output) {
    histogram.write(output);
    Wire.writeVarint(output, addedBytes);
  }
}
