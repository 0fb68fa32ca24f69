package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.schema.MemberSearchProto;
import java.util.Map;
import java.util.TreeMap;

/**
 * A request of {@link MemberSearch} if {@code addresses} is empty, and otherwise its answer.
 *
 * @param addresses by node id, where those peers of the sender run whose records are outdated
 */
record SearchMessage(Map<Integer, String> addresses) {
  static final MessageType<SearchMessage> TYPE =
      MessageType.ofProto(
          MessageId.MEMBER_SEARCH,
          Lane.CONTROL,
          MemberSearchProto.parser(),
          SearchMessage::fromProto,
          SearchMessage::toProto);

  static final SearchMessage REQUEST = new SearchMessage(Map.of());

  private static SearchMessage fromProto(MemberSearchProto proto) {
    Map<Integer, String> addresses = new TreeMap<>();
    proto.getMovedPeersList().forEach(peer -> addresses.put(peer.getNodeId(), peer.getAddress()));
    return new SearchMessage(addresses);
  }

  private MemberSearchProto toProto() {
    MemberSearchProto.Builder proto = MemberSearchProto.newBuilder();
    addresses.forEach(
        (nodeId, address) -> proto.addMovedPeersBuilder().setNodeId(nodeId).setAddress(address));
    return proto.build();
  }
}
