package io.tandemlog.server.stream;

/** Learns of records that this node's log has damaged or lost. */
public interface DamageListener {
  void onDamagedRecord(int partitionId, StreamName name, long offset);
}
