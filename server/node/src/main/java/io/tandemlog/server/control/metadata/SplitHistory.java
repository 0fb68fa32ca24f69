package io.tandemlog.server.control.metadata;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;
import java.util.BitSet;

/**
 * The parents of a map's splits. A parent determines its split, so the union of two histories is a
 * valid one. The caller must not change the sets.
 *
 * @param finishedIds those of {@code startedIds} that have left the map
 */
public record SplitHistory(BitSet startedIds, BitSet finishedIds) {
  public static SplitHistory of(PartitionMap partitions) {
    SplitHistory history = new SplitHistory(new BitSet(), new BitSet());
    for (PartitionSplit split : partitions.getSplits().listSplits()) {
      history.startedIds.set(split.parentId());
      history.finishedIds.set(split.parentId(), !partitions.containsId(split.parentId()));
    }
    return history;
  }

  public static SplitHistory read(ByteBuf input) {
    return new SplitHistory(
        BitSet.valueOf(Wire.readBytes(input)), BitSet.valueOf(Wire.readBytes(input)));
  }

  public void write(ByteBuf output) {
    Wire.writeBytes(output, startedIds.toByteArray());
    Wire.writeBytes(output, finishedIds.toByteArray());
  }
}
