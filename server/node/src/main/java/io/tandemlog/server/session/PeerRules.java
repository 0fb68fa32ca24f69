package io.tandemlog.server.session;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes may have a session with this one. No message of any other node reaches a
 * handler. Immutable, and read on every loop.
 *
 * @param nextNodeId above every node id that {@code metadataVersion} has assigned
 * @param diskIds the disk id of each member, by node id
 */
public record PeerRules(long metadataVersion, int nextNodeId, Map<Integer, Long> diskIds) {
  static final PeerRules WITHOUT_METADATA = new PeerRules(0, 0, Map.of());

  @Nullable PeerRefusal findRefusal(PeerHandshake peer) {
    PeerHandshake.Origin origin = peer.origin();

    // An id that only older metadata has assigned is from a history that a recovery discarded.
    boolean isMember =
        peer.sourceNodeId() < nextNodeId
            ? Long.valueOf(origin.diskId()).equals(diskIds.get(peer.sourceNodeId()))
            : origin.metadataVersion() >= metadataVersion;
    return isMember ? null : PeerRefusal.NOT_MEMBER;
  }
}
