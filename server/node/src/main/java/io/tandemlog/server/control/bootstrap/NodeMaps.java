package io.tandemlog.server.control.bootstrap;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Encodes maps whose keys are node ids. */
final class NodeMaps {
  private NodeMaps() {}

  static <T> Map<Integer, T> read(ByteBuf input, Function<ByteBuf, T> valueReader) {
    Map<Integer, T> values = new TreeMap<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      values.put(Wire.readVarintAsInt(input), valueReader.apply(input));
    }
    return values;
  }

  static <T> void write(
      ByteBuf output, Map<Integer, T> values, BiConsumer<T, ByteBuf> valueWriter) {
    Wire.writeVarint(output, values.size());
    values.forEach(
        (nodeId, value) -> {
          Wire.writeVarint(output, nodeId);
          valueWriter.accept(value, output);
        });
  }
}
