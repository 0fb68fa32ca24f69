package io.tandemlog.server.partition.index;

import io.tandemlog.server.messages.StreamName;

/** Learns of records that this node's log has damaged or lost. */
public interface DamageListener {
  void onDamagedRecord(int partitionId, StreamName name, RecordLocation location);
}
