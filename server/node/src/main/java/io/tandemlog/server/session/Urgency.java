package io.tandemlog.server.session;

import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;

/** How long a message may wait for others to share its packet, in ascending order of that time. */
enum Urgency {
  /** It is never held. */
  IMMEDIATE,

  /** An exchange waits for four such hops, and they use only the few links to replica peers. */
  REPLICATION,

  NORMAL;

  static Urgency classifyMessage(Lane lane, MessageId id) {
    if (lane == Lane.CONTROL) {
      return IMMEDIATE;
    }
    if (id.isReplication()) {
      return REPLICATION;
    }
    return NORMAL;
  }

  Urgency selectMoreUrgent(Urgency other) {
    return compareTo(other) <= 0 ? this : other;
  }
}
