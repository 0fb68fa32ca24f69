package io.tandemlog.server.session;

import io.tandemlog.server.kernel.Lane;

/** How long a message may wait for others to share its packet, in ascending order of that time. */
enum Urgency {
  /** It is never held. */
  IMMEDIATE,

  /** An exchange waits for four such hops, and they use only the few links to replica peers. */
  REPLICATION,

  NORMAL,

  /** No client waits for it. */
  DEFERRABLE;

  private static final int LAST_REPLICATION_TYPE = 31;

  static Urgency classifyMessage(Lane lane, int messageType, boolean isDeferrable) {
    if (lane == Lane.CONTROL) {
      return IMMEDIATE;
    }
    if (messageType <= LAST_REPLICATION_TYPE) {
      return REPLICATION;
    }
    return isDeferrable ? DEFERRABLE : NORMAL;
  }

  Urgency selectMoreUrgent(Urgency other) {
    return compareTo(other) <= 0 ? this : other;
  }
}
