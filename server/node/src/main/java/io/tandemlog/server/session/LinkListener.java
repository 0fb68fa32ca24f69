package io.tandemlog.server.session;

import io.tandemlog.protocol.ErrorDetail;
import org.jspecify.annotations.Nullable;

/** Receives the state of this node's sessions, on loop 0. */
public interface LinkListener {
  /** A session was established. It precedes the session's messages to loop 0. */
  default void onConnected(int nodeId, String advertisedAddress) {}

  /** An established session ended, or a direct dial failed. Failed dials repeat this. */
  default void onDisconnected(int nodeId, Cause cause) {}

  /** The node, which was dialed at {@code address}, refused a session. Redials repeat this. */
  default void onRefused(int nodeId, String address, PeerRefusal refusal) {}

  /** A direct dial to {@code address} failed. {@code error} is the answer, if there was one. */
  default void onDialFailed(int nodeId, String address, @Nullable ErrorDetail error) {}

  /** The member at {@code advertisedAddress} has dialed another node at this node's address. */
  default void onMisdirectedDial(int nodeId, String advertisedAddress) {}

  /** Why a node is not connected. */
  enum Cause {
    /** The remote side closed the connection: its process ended, or it reset the session. */
    CLOSED,
    /** A dial failed before its timeout: nothing listens, or a different node does. */
    REFUSED,
    /** The node did not answer in time, or the node that relayed the session was lost. */
    TIMED_OUT,
    /** This node ended the session: on request, on a full queue, or on malformed input. */
    RESET_LOCALLY
  }
}
