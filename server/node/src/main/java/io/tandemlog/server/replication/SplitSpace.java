package io.tandemlog.server.replication;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.SpaceLedger;
import org.jspecify.annotations.Nullable;

/**
 * The disk space for the tables of both children of one replica. They share one reservation,
 * because one child without the other is of no use. Called on the parent's loop.
 */
final class SplitSpace {
  /** Each child gets all idempotency keys, so its tables can be as large as the parent's. */
  private static final int COPY_COUNT = 2;

  private final HostServices host;
  private final GroupMember parent;
  private SpaceLedger.@Nullable Reservation reservation;
  private boolean isEstimating;

  SplitSpace(HostServices host, GroupMember parent) {
    this.host = host;
    this.parent = parent;
  }

  /** Returns null until {@link #requestReservation} has succeeded, and after a release. */
  SpaceLedger.@Nullable Reservation getReservation() {
    return reservation;
  }

  /** Runs {@code onReserved} later, if the disk has the space. */
  void requestReservation(Runnable onReserved) {
    if (isEstimating) {
      return;
    }
    isEstimating = true;
    int groupId = parent.group.state.groupId;
    host.loop.runInStoreOrder(
        () -> {
          host.log.getSpaceLedger().sampleSpace();
          return host.store.estimateBytes(
              StoreKeys.getTableStart(groupId, StoreKeys.FIRST_STATE_MACHINE_TABLE),
              StoreKeys.getTableStart(groupId + 1, 0));
        },
        tableBytes -> {
          isEstimating = false;
          if (parent.isClosed()) {
            return;
          }
          reservation =
              host.log
                  .getSpaceLedger()
                  .tryReserve(SpaceLedger.Job.SPLIT_PREPARATION, COPY_COUNT * tableBytes);
          if (reservation == null) {
            host.counters.increment("split.waited_for_disk_space");
          } else {
            onReserved.run();
          }
        });
  }

  void releaseReservation() {
    if (reservation != null) {
      reservation.close();
      reservation = null;
    }
  }
}
