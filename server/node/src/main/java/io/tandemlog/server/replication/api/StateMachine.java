package io.tandemlog.server.replication.api;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.schema.LastRecord;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The replicated state of one Raft group. Called only on the group's loop. */
public interface StateMachine {
  /** Announces an entry that will probably be applied soon, so that its state can be loaded. */
  default void prefetch(byte[] operations) {}

  /**
   * Applies a committed entry. Raft's own entries are not passed, so indexes have gaps. Returns
   * false, with nothing changed, if it must first load state: it then calls {@link
   * Replica#resumeApply}, and gets the same entry again.
   *
   * @param payloadPosition the position of the entry's payload in this node's shared log
   */
  boolean apply(long index, byte[] operations, long payloadPosition);

  /** This replica is the active leader: it has applied every entry of earlier terms. */
  void onLeaderStart();

  /**
   * Returns whether the active leader handles messages, so that routes may lead to it. It is called
   * again after every change of the replica, until it returns true.
   */
  default boolean tryStartServing() {
    return true;
  }

  void onLeaderStop();

  /** A proposal that was refused may now succeed. */
  void onProposeReady();

  /**
   * Asks an active leader to call {@link Replica#proposeSplit} soon, and returns what it waits for.
   * The caller repeats the request.
   */
  default String requestSplit(PartitionSplit split) {
    throw new UnsupportedOperationException("group " + split.parentId() + " cannot split");
  }

  /**
   * Like {@link #requestSplit}, for a group whose other replicas have finished {@code split}. This
   * leader never serves, and no other group answers it.
   */
  default void sealRetiredGroup(PartitionSplit split) {
    throw new UnsupportedOperationException("group " + split.parentId() + " cannot split");
  }

  /** Captures the state at the applied index. At most one checkpoint is in progress. */
  Checkpoint startCheckpoint();

  /** This replica was removed or is being replaced. No call follows. */
  default void close() {}

  /** State that is on its way to the store. */
  interface Checkpoint {
    /** Writes the state, on a worker. The batch also records the applied index. */
    void write(KeyValueStore.Batch batch);

    /** Runs on the loop once the write is visible in the store. */
    void onWritten();
  }

  /** Creates state machines and copies their stored state between nodes. Runs on workers. */
  interface Factory {
    /** Reads the group's last checkpoint, if any, and returns a constructor to call on the loop. */
    Function<Replica, StateMachine> load(int groupId, KeyValueReader store);

    /** Starts to export the checkpoint in {@code store} with the log data that it refers to. */
    SnapshotExporter openExporter(int groupId, KeyValueReader store, SharedLog log);

    /** Starts to import a snapshot. Does not block. */
    SnapshotImporter openImporter(int groupId);

    /** Runs on the group's loop. The caller closes a check before it creates the group's next. */
    default DiscardCheck createDiscardCheck(DiscardCheck.Subject replica) {
      return DiscardCheck.NONE;
    }

    /**
     * Returns which keys of its parent's tables a child with {@code range} gets. Does not block.
     */
    default Predicate<byte[]> createKeyFilter(HashRange range) {
      return _ -> true;
    }

    /** Reads a page of the group's checkpoint. A null {@code startKey} selects the first. */
    default LastRecordPage readLastRecords(
        int groupId, KeyValueReader store, byte @Nullable [] startKey) {
      return new LastRecordPage(List.of(), null);
    }

    /** Returns the changes in an unapplied entry that hold even if it is never committed. */
    default List<LastRecord> listPublishedWrites(byte[] operations) {
      return List.of();
    }

    /** Returns whether the checkpoint of {@code groupId} lacks another replica's change. */
    default boolean lacksChange(int groupId, KeyValueReader store, LastRecord record) {
      return false;
    }
  }

  /** The last records of some streams. {@code nextKey} is null in the last page. */
  @SuppressWarnings("ArrayRecordComponent")
  record LastRecordPage(List<LastRecord> records, byte @Nullable [] nextKey) {}

  /** Produces the parts of a snapshot in order. */
  interface SnapshotExporter {
    /** Adds to {@code part} until it is full. Returns false after the last part. */
    boolean exportPart(SnapshotPart part);
  }

  /** Consumes the log data of a snapshot's parts in order. */
  interface SnapshotImporter {
    /** Stores the index entries for {@code data}, which is in the log at {@code position}. */
    void importLogData(ByteBuf data, long position, KeyValueStore.Batch batch);

    /**
     * Overwrites the placeholders of {@link SnapshotPart#reportDamage} in {@code data} with the
     * records that the old replica has intact. Blocks.
     */
    default void restoreRecords(ByteBuf data, KeyValueReader store, SharedLog log) {}
  }
}
