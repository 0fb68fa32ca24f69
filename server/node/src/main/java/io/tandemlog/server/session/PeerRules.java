package io.tandemlog.server.session;

import io.tandemlog.server.kernel.MessageVersions;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes may have a session with this one. No message of any other node reaches a
 * handler. Immutable, and read on every loop.
 *
 * @param nextNodeId above every node id that {@code metadataVersion} has assigned
 * @param diskIds the disk id of each member, by node id
 * @param versions the message versions that this node offers
 */
public record PeerRules(
    long metadataVersion, int nextNodeId, Map<Integer, Long> diskIds, MessageVersions versions) {
  static final PeerRules WITHOUT_METADATA = new PeerRules(0, 0, Map.of(), MessageVersions.BUILD);

  @Nullable PeerRefusal findRefusal(PeerHandshake peer) {
    PeerHandshake.Origin origin = peer.origin();

    // An id that only older metadata has assigned is from a history that a recovery discarded.
    boolean isMember =
        peer.sourceNodeId() < nextNodeId
            ? Long.valueOf(origin.diskId()).equals(diskIds.get(peer.sourceNodeId()))
            : origin.metadataVersion() >= metadataVersion;
    if (!isMember) {
      return PeerRefusal.NOT_MEMBER;
    }
    return versions.overlaps(origin.versions()) ? null : PeerRefusal.NO_COMMON_VERSION;
  }
}
