package io.tandemlog.server.replication;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.replication.api.SplitPoint;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.state.SnapshotHeader;
import io.tandemlog.server.replication.store.MirroringStore;
import io.tandemlog.server.replication.store.TableMirror;
import io.tandemlog.storage.SpaceCharge;
import io.tandemlog.storage.SpaceLedger;
import io.tandemlog.storage.SpaceLedger.Job;
import org.jspecify.annotations.Nullable;

/**
 * Creates this node's replica of one child from its replica of the parent. It copies no record,
 * because the child's index refers to the same positions in the shared log.
 *
 * <p>The child is a removed replica while its tables are built, so a restart deletes them. It
 * exists once its first checkpoint is durable, and the parent stays until then. So a crash at any
 * step leaves a parent from which the child can be built again, or the whole child. Unless it says
 * otherwise, a method runs on the parent's loop.
 */
final class ChildBuilder {
  private final HostServices host;
  private final HostServices childHost;
  private final GroupMember parent;
  private final int childId;
  private final Cause cause;
  private final MirroringStore store;
  private final TableMirror mirror;
  private boolean isSpaceConfirmed = true;
  private boolean isCopied;
  private boolean isFinishing;

  enum Cause {
    SPLIT,
    /**
     * The group has run elsewhere, and lost all its replicas. The new replica replaces an empty
     * one, and has no voters until {@code recover} restarts it.
     */
    RECOVERY,
    /** The new replica replaces one that has lost its tables, for an {@link AncestorReplay}. */
    REPLAY
  }

  /** The group to build, which for a recovery may be any descendant of the parent. */
  record Target(int id, HashRange range, Cause cause) {}

  ChildBuilder(HostServices host, HostServices childHost, GroupMember parent, Target child) {
    this.host = host;
    this.childHost = childHost;
    this.parent = parent;
    childId = child.id();
    cause = child.cause();
    store = host.node.getStore();
    mirror =
        new TableMirror(
            parent.group.state.groupId,
            childId,
            host.factories.apply(childId).createKeyFilter(child.range()));
  }

  void start() {
    if (cause == Cause.RECOVERY) {
      host.counters.increment("split.lost_child_rebuilt");
    }
    childHost.loop.execute(this::reserveChild);
  }

  /** Returns whether the child's tables follow the parent's, so that a split is quick. */
  boolean isReady() {
    return isCopied && !isCancelled();
  }

  boolean isCancelled() {
    return mirror.isCancelled();
  }

  /** Must precede a change of the parent's tables that does not come from its state machine. */
  void cancel() {
    mirror.cancel();
    childHost.loop.execute(() -> childHost.getOrAddGroup(childId).releaseReservation(mirror));
  }

  /** Installs the child, if its tables are copied and the parent has applied its split. */
  void finishIfSealed() {
    SplitPoint point = parent.replica.getSplitPoint();
    if (isReady() && !isFinishing && point != null) {
      isFinishing = true;
      host.checkpointer.checkpointGroup(parent.group, () -> finishMirror(point));
    }
  }

  /** Runs on the child's loop. */
  private void reserveChild() {
    childHost
        .getOrAddGroup(childId)
        .reserveTables(
            mirror,
            /* replacesEmptyReplica= */ cause != Cause.SPLIT,
            () ->
                host.loop.execute(
                    () ->
                        HostServices.runMaintenance(
                            host.loop,
                            () -> store.addMirror(mirror),
                            () -> copyPages(mirror.getStartKey()))));
  }

  /** A sealed parent serves nothing until it has its children, so they may use the reserve. */
  private void copyPages(byte[] startKey) {
    boolean isSealed = parent.replica.getSplitPoint() != null;
    SpaceLedger.Reservation reservation = isSealed ? null : parent.splitSpace.getReservation();
    if (isCancelled()) {
      return;
    } else if (!isSealed && !isSpaceConfirmed) {
      cancel();
      return;
    }
    host.writePage(
        () -> copyPage(startKey, reservation),
        nextKey -> {
          if (nextKey != null) {
            copyPages(nextKey);
          } else {
            host.checkpointer.checkpointGroup(parent.group, this::flushCopy);
          }
        },
        () -> copyPages(startKey));
  }

  /** Runs on the store worker. */
  private byte @Nullable [] copyPage(
      byte[] startKey, SpaceLedger.@Nullable Reservation reservation) {
    if (reservation == null) {
      SpaceCharge charge = host.log.getSpaceLedger().getAccount(Job.REPLICA_CREATION);
      return mirror.copyPage(store, charge, startKey);
    }
    byte[] nextKey = mirror.copyPage(store, reservation, startKey);
    isSpaceConfirmed = reservation.confirmBytes();
    return nextKey;
  }

  /**
   * The checkpoint and the flush of the installation, for which writes wait, then have little to
   * do.
   */
  private void flushCopy() {
    HostServices.runMaintenance(
        host.loop,
        store::flush,
        () -> {
          isCopied = true;
          finishIfSealed();
        });
  }

  private void finishMirror(SplitPoint point) {
    GroupState state = parent.group.state;
    if (isCancelled() || state.checkpointIndex < point.base().index()) {
      cancel();
      return;
    }
    // The parent's terms let the child recognize a replica of the parent whose log has forked.
    SnapshotHeader header =
        new SnapshotHeader(
            state.raftLog.captureSnapshotImage(
                point.base(),
                cause == Cause.RECOVERY ? Configuration.EMPTY : point.configuration()),
            state.ageMarks);
    host.loop.runInStoreOrder(
        () -> store.finishMirror(mirror),
        isComplete -> {
          if (isComplete) {
            childHost.loop.execute(
                () ->
                    childHost
                        .getOrAddGroup(childId)
                        .installChild(mirror, state.groupId, header, cause == Cause.REPLAY));
          }
        });
  }
}
