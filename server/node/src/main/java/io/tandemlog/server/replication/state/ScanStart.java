package io.tandemlog.server.replication.state;

import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.storage.SharedLog;

/**
 * Where the search for a lost replica's entries starts. The log had no gap from {@code position} on
 * while the replica's term had {@code recoveryNumber}. Until that number rises, no later gap can
 * hide a record that has replaced a committed entry.
 */
public record ScanStart(long position, int recoveryNumber) {
  /** Returns the replica's stored value if that still holds, or else the end of the last gap. */
  public static ScanStart findCurrent(SharedLog log, GroupState state) {
    int recoveryNumber = RecoveryNumbers.getNumber(state.hardState.term());
    return state.scanStart != null && state.scanStart.recoveryNumber == recoveryNumber
        ? state.scanStart
        : new ScanStart(log.hasReleasedRecords() ? log.getStartPosition() : 0, recoveryNumber);
  }
}
