package io.tandemlog.server.replication;

import io.tandemlog.server.kernel.schema.LastRecord;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.api.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Access to the last records of one loop's replicas, which can show a fork before a replica is
 * removed. Called on that loop. A callback is dropped if its replica is replaced or removed.
 */
public final class ReplicaRecords {
  private final HostServices host;

  ReplicaRecords(HostServices host) {
    this.host = host;
  }

  /**
   * Returns a value that identifies the group's replica until it is replaced. It is null until the
   * replica has applied all the committed entries that it can.
   */
  public @Nullable Object findAppliedReplica(int groupId) {
    GroupMember member = findMember(groupId);
    if (member == null) {
      return null;
    }
    ReplicaStatus status = member.getStatus();
    boolean isApplied = status.appliedIndex() >= status.commitIndex() || status.lacksEntries();
    return member.integrity.isHalted() || (member.replica.isLoaded() && isApplied) ? member : null;
  }

  /** Reads a page of the applied state. A null {@code startKey} selects the first. */
  public void readPage(
      int groupId, byte @Nullable [] startKey, Consumer<StateMachine.LastRecordPage> onRead) {
    GroupMember member = findMember(groupId);
    StateMachine.Factory factory = host.factories.apply(groupId);
    if (member != null) {
      host.checkpointer.checkpointGroup(
          member.group,
          () ->
              readStore(
                  member, () -> factory.readLastRecords(groupId, host.store, startKey), onRead));
    }
  }

  /**
   * Reports whether the replica lacks one of {@code records}. It reports nothing unless the replica
   * is intact, and has applied the entry at {@code minIndex}.
   */
  public void compareRecords(
      int groupId, long minIndex, List<LastRecord> records, Consumer<Boolean> onCompared) {
    GroupMember member = findMember(groupId);
    if (member == null
        || !member.replica.isLoaded()
        || member.integrity.isHalted()
        || member.group.state.appliedIndex < Math.max(1, minIndex)) {
      return;
    }
    StateMachine.Factory factory = host.factories.apply(groupId);
    Runnable comparison =
        () ->
            readStore(
                member,
                () ->
                    records.stream()
                        .anyMatch(record -> factory.lacksRecord(groupId, host.store, record)),
                onCompared);
    if (member.group.state.checkpointIndex < minIndex) {
      host.checkpointer.checkpointGroup(member.group, comparison);
    } else {
      comparison.run();
    }
  }

  /** Saves the replica's entries as those of a fork, unless that is in progress. */
  public void saveEntries(int groupId, Runnable onSaved) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      member.archiveEntries(0, ForkArchiver.Outcome.REBUILD, onSaved);
    }
  }

  private <T> void readStore(GroupMember member, Supplier<T> reader, Consumer<T> onRead) {
    if (!member.isClosed()) {
      host.loop.runInStoreOrder(
          reader,
          result -> {
            if (!member.isClosed()) {
              onRead.accept(result);
            }
          });
    }
  }

  private @Nullable GroupMember findMember(int groupId) {
    ReplicaGroup group = host.groups.get(groupId);
    return group == null ? null : group.getMember();
  }
}
