package io.tandemlog.simulator.scenarios;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.SimulatedHost;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The packets and the messages between the nodes of a cluster during one action. */
final class PeerTraffic {
  private static final int FIRST_MESSAGES_FRAME = 128;
  private static final int LAST_MESSAGES_FRAME = 131;
  private static final int PING_FRAME = 137;
  private static final int MESSAGE_HEADER_BYTES = 9;

  /** Each write to a socket counts as one packet. */
  long packetCount;

  long pingCount;

  /** The packets that each host has sent or received. */
  final Map<SimulatedHost, Integer> packetCountsByHost = new HashMap<>();

  final Map<MessageId, Long> messageCounts = new EnumMap<>(MessageId.class);

  private PeerTraffic() {}

  static PeerTraffic measureTraffic(Scenario scenario, Runnable action) {
    PeerTraffic traffic = new PeerTraffic();
    Set<SimulatedHost> hosts =
        scenario.cluster.getNodes().stream()
            .map(SimulatedNode::getHost)
            .collect(Collectors.toSet());
    scenario.network.setWriteObserver(
        (source, destination) -> {
          if (hosts.contains(source) && hosts.contains(destination)) {
            traffic.packetCount++;
            traffic.packetCountsByHost.merge(source, 1, Integer::sum);
            traffic.packetCountsByHost.merge(destination, 1, Integer::sum);
          }
        });
    scenario.network.setFrameObserver(
        (_, _, frameType, body) -> traffic.countFrame(frameType, body));
    action.run();
    scenario.network.setWriteObserver((_, _) -> {});
    scenario.network.setFrameObserver((_, _, _, _) -> {});
    return traffic;
  }

  long getMessageCount(MessageId id) {
    return messageCounts.getOrDefault(id, 0L);
  }

  private void countFrame(int frameType, ByteBuf body) {
    pingCount += frameType == PING_FRAME ? 1 : 0;
    if (frameType >= FIRST_MESSAGES_FRAME && frameType <= LAST_MESSAGES_FRAME) {
      for (int index = body.readerIndex();
          index < body.writerIndex();
          index += MESSAGE_HEADER_BYTES + body.getInt(index)) {
        MessageId id = MessageId.findByCode(body.getUnsignedByte(index + Integer.BYTES));
        messageCounts.merge(id, 1L, Long::sum);
      }
    }
  }
}
