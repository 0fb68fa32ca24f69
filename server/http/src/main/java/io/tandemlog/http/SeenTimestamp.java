package io.tandemlog.http;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.ClusterTime;
import io.tandemlog.server.node.runtime.Server;
import java.util.concurrent.atomic.AtomicLong;

/** The highest timestamp that this node's HTTP callers have seen. Their commits get higher ones. */
final class SeenTimestamp {
  static final String HEADER = "Tandem-Timestamp";
  static final String PARAMETER = "seen_timestamp";

  final AtomicLong micros = new AtomicLong();
  private final Server server;

  SeenTimestamp(Server server) {
    this.server = server;
  }

  /** Adopts a caller's timestamp, unless leaders would then refuse the other callers' commits. */
  void raiseTo(long timestamp) {
    if (timestamp <= micros.get()) {
      return;
    }
    var sessions = server.getNode().getSessionLayer();
    long nowMicros =
        sessions == null ? ClusterTime.UNKNOWN : sessions.getClusterTime().readMicros();
    if (timestamp > nowMicros + ClusterTime.MAX_TIMESTAMP_LEAD_MICROS) {
      throw new HttpError(
          ErrorCode.UNAVAILABLE,
          PARAMETER + " " + timestamp + " is far ahead of this node's cluster time " + nowMicros);
    }
    micros.accumulateAndGet(timestamp, Math::max);
  }
}
