package io.tandemlog.server.replication;

import io.tandemlog.server.kernel.schema.LastRecord;
import io.tandemlog.server.replication.api.DiscardCheck;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.EntryReader;
import io.tandemlog.server.replication.state.GroupState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Access to the last records of one loop's replicas, which can show a fork before a replica is
 * removed. Called on that loop. A callback is dropped if its replica is replaced or removed.
 */
public final class ReplicaRecords {
  /** A fork extends to the end of the log, so its last writes show it. */
  private static final int MAX_UNAPPLIED_WRITE_COUNT = 512;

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

  /**
   * Returns whether the replica, if any, has no data that the other replicas may have given up, and
   * otherwise continues its {@link DiscardCheck}. The caller repeats the call.
   */
  public boolean allowsRemoval(int groupId) {
    GroupMember member = findMember(groupId);
    return member == null
        || member.discardGuard.allowsDiscard(
            new ReplicaSplits(host).mustFreeTables()
                ? DiscardCheck.Urgency.NODE
                : DiscardCheck.Urgency.NOTHING);
  }

  /** Reads a page of the replica's last changes. A null {@code startKey} selects the first. */
  public void readPage(
      int groupId, byte @Nullable [] startKey, Consumer<StateMachine.LastRecordPage> onRead) {
    GroupMember member = findMember(groupId);
    if (member != null) {
      host.checkpointer.checkpointGroup(
          member.group, () -> readStore(member, createPageReader(member, startKey), onRead));
    }
  }

  /**
   * Returns a blocking reader of a page of the replica's checkpoint. The first page also has the
   * writes that only its unapplied entries publish, as the last entry of an idle follower does.
   */
  Supplier<StateMachine.LastRecordPage> createPageReader(
      GroupMember member, byte @Nullable [] startKey) {
    GroupState state = member.group.state;
    StateMachine.Factory factory = host.factories.apply(state.groupId);
    long endIndex = state.entries.locations.getEndIndex();
    EntryLocations unapplied =
        state.entries.locations.copyRange(
            startKey == null ? state.appliedIndex + 1 : endIndex, endIndex);
    return () -> {
      StateMachine.LastRecordPage page =
          factory.readLastRecords(state.groupId, host.store, startKey);
      List<LastRecord> records = readLastWrites(factory, state.groupId, unapplied);
      records.addAll(page.records());
      return new StateMachine.LastRecordPage(records, page.nextKey());
    };
  }

  /** Blocks. */
  private List<LastRecord> readLastWrites(
      StateMachine.Factory factory, int groupId, EntryLocations locations) {
    List<LastRecord> writes = new ArrayList<>();
    for (long index = locations.getEndIndex() - 1;
        index >= locations.getFirstIndex() && writes.size() < MAX_UNAPPLIED_WRITE_COUNT;
        index--) {
      EntryReader.readOperations(
              host.log, groupId, locations.copyRange(index, index + 1), /* maxHeapBytes= */ 0)
          .stream()
          .filter(operations -> !operations.isInternal())
          .flatMap(operations -> factory.listPublishedWrites(operations.bytes).reversed().stream())
          .limit(MAX_UNAPPLIED_WRITE_COUNT - writes.size())
          .forEach(writes::add);
    }
    return writes;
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
    Predicate<LastRecord> lossTest = record -> factory.lacksChange(groupId, host.store, record);
    Runnable comparison =
        () -> readStore(member, () -> records.stream().anyMatch(lossTest), onCompared);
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
