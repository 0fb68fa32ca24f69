package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.control.metadata.NodeIds;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.function.IntPredicate;

/**
 * The members to which a node has no working direct link.
 *
 * @param relayedIds those that it reaches through a third node
 * @param unreachableIds those that do not answer its probes
 * @param isRelayEnabled whether it relays the sessions of other nodes
 */
public record LinkReport(IntList relayedIds, IntList unreachableIds, boolean isRelayEnabled) {
  public static LinkReport create(
      Collection<Integer> nodeIds,
      IntPredicate isUp,
      IntPredicate isRelayed,
      boolean isRelayEnabled) {
    LinkReport report = new LinkReport(new IntArrayList(), new IntArrayList(), isRelayEnabled);
    for (int nodeId : nodeIds) {
      if (!isUp.test(nodeId)) {
        report.unreachableIds.add(nodeId);
      } else if (isRelayed.test(nodeId)) {
        report.relayedIds.add(nodeId);
      }
    }
    return report;
  }

  static LinkReport read(ByteBuf input) {
    return new LinkReport(NodeIds.read(input), NodeIds.read(input), input.readBoolean());
  }

  void write(ByteBuf output) {
    NodeIds.write(output, relayedIds);
    NodeIds.write(output, unreachableIds);
    output.writeBoolean(isRelayEnabled);
  }
}
