package io.tandemlog.server.control.bootstrap;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import java.util.Map;
import java.util.TreeMap;

/**
 * A request of {@link MemberSearch} if {@code addresses} is empty, and otherwise its answer.
 *
 * @param addresses by node id, where those peers of the sender run whose records are outdated
 */
record SearchMessage(Map<Integer, String> addresses) {
  static final MessageType<SearchMessage> TYPE =
      MessageType.of(
          MessageId.MEMBER_SEARCH, Lane.CONTROL, SearchMessage::read, SearchMessage::write);

  static final SearchMessage REQUEST = new SearchMessage(Map.of());

  private static SearchMessage read(ByteBuf input) {
    Map<Integer, String> addresses = new TreeMap<>();
    for (int count = Wire.readLength(input); count > 0; count--) {
      addresses.put(Wire.readVarintAsInt(input), Wire.readString(input));
    }
    return new SearchMessage(addresses);
  }

  private void write(ByteBuf output) {
    Wire.writeVarint(output, addresses.size());
    addresses.forEach(
        (nodeId, address) -> {
          Wire.writeVarint(output, nodeId);
          Wire.writeString(output, address);
        });
  }
}
