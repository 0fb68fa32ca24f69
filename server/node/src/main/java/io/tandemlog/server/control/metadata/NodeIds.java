package io.tandemlog.server.control.metadata;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;

/** Encodes short lists of node ids. */
public final class NodeIds {
  private NodeIds() {}

  public static IntList copyOf(List<Integer> ids) {
    return ids.isEmpty() ? IntList.of() : new IntImmutableList(ids);
  }

  public static IntList read(ByteBuf input) {
    int[] ids = new int[Wire.readLength(input)];
    Arrays.setAll(ids, _ -> Wire.readVarintAsInt(input));
    return ids.length == 0 ? IntList.of() : new IntImmutableList(ids);
  }

  public static void write(ByteBuf output, List<Integer> ids) {
    Wire.writeVarint(output, ids.size());
    for (int id : ids) {
      Wire.writeVarint(output, id);
    }
  }
}
