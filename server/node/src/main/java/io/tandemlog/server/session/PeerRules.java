package io.tandemlog.server.session;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which nodes may have a session with this one. No message of any other node reaches a
 * handler. Immutable, and read on every loop.
 *
 * @param incarnationId the id that a peer must have too, or {@link #NO_INCARNATION}
 * @param nextNodeId above every node id that {@code metadataVersion} has assigned
 * @param diskIds the disk id of each member, by node id
 */
public record PeerRules(
    long incarnationId,
    long metadataVersion,
    int nextNodeId,
    Map<Integer, Long> diskIds,
    List<String> joinAddresses) {
  /** The id of the incarnation that {@code init} creates. Later ones are positive. */
  public static final long FIRST_INCARNATION = 0;

  /** A node with this incarnation id dials no node, and accepts none. */
  public static final long NO_INCARNATION = -1;

  static final PeerRules WITHOUT_METADATA =
      new PeerRules(FIRST_INCARNATION, 0, 0, Map.of(), List.of());

  /**
   * Returns whether an empty node at {@code address} should join this cluster. A later incarnation
   * may be a copy, which dials the original's addresses for its absent members.
   */
  boolean invitesAddress(@Nullable String address) {
    return incarnationId == FIRST_INCARNATION
        || (address != null && joinAddresses.contains(address));
  }

  @Nullable PeerRefusal findRefusal(PeerHandshake peer) {
    PeerHandshake.Origin origin = peer.origin();
    if (incarnationId == NO_INCARNATION || origin.incarnationId() != incarnationId) {
      return PeerRefusal.OTHER_INCARNATION;
    }
    // An id that only older metadata has assigned is from a history that a recovery discarded.
    boolean isMember =
        peer.sourceNodeId() < nextNodeId
            ? Long.valueOf(origin.diskId()).equals(diskIds.get(peer.sourceNodeId()))
            : origin.metadataVersion() >= metadataVersion;
    return isMember ? null : PeerRefusal.NOT_MEMBER;
  }
}
