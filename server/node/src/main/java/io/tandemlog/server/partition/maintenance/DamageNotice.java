package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;

/** Tells this node's scrub that a range of the log holds damaged records. */
record DamageNotice(long startPosition, long endPosition) {
  static final MessageType<DamageNotice> TYPE =
      MessageType.of(
          MessageId.DAMAGE_NOTICE,
          Lane.BULK,
          input -> new DamageNotice(input.readLong(), input.readLong()),
          (notice, output) -> output.writeLong(notice.startPosition).writeLong(notice.endPosition));
}
