package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.RaftMessage;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.replication.api.ReplicationListener;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.server.replication.log.Continuity;
import io.tandemlog.server.replication.log.LogPins;
import io.tandemlog.server.replication.log.LogSync;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.transfer.BulkScheduler;
import io.tandemlog.server.replication.transfer.ExportSlots;
import io.tandemlog.server.replication.transfer.ReloadQueue;
import io.tandemlog.server.replication.transfer.TransferReader;
import io.tandemlog.server.replication.wire.RaftEnvelope;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceRefusedException;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the replicas of one loop share. */
final class HostServices {
  private static final long SPACE_POLL_NANOS = 250_000_000;

  final NodeLoop loop;
  final Messenger messenger;
  final ClusterView cluster;
  final SharedLog log;
  final KeyValueStore store;
  final Counters counters;
  final ReplicationSettings settings;
  final IntFunction<StateMachine.Factory> factories;
  final ReplicationListener listener;
  final LogSync logSync;
  final BulkScheduler bulkScheduler;
  final TransferReader transferReader;
  final ReplicationNode node;
  final Budget budget;
  final Continuity continuity;

  /** What exports and lagging followers read. The cleaner overrides these to save the disk. */
  final LogPins readPins = new LogPins();

  /** Like {@link #importPins}, but only up to the end that the log had at this start. */
  final LogPins recoveredLogPins = new LogPins();

  /** The view generations of the running exports, in place of positions. */
  final LogPins exportPins = new LogPins();

  /** Imported records that the index may not refer to yet. */
  final LogPins importPins = new LogPins();

  final Checkpointer checkpointer;

  final ReloadQueue reloads;

  /** Every group that this node has or once had, by id. */
  final NavigableMap<Integer, ReplicaGroup> groups = new TreeMap<>();

  /** Indexes {@link #groups} for the lookup that every message needs. */
  final Int2ObjectOpenHashMap<ReplicaGroup> groupsById = new Int2ObjectOpenHashMap<>();

  /** Scratch space for the header of a record. */
  final ByteBuf headerBuffer = Unpooled.buffer();

  final ExportSlots exportSlots = new ExportSlots();

  final AncestorReplay ancestorReplay;

  HostServices(
      LoopContext context,
      ReplicationNode node,
      Budget budget,
      IntFunction<StateMachine.Factory> factories,
      ReplicationListener listener) {
    this.loop = context.loop();
    this.messenger = context.messenger();
    this.cluster = context.cluster();
    this.log = context.log();
    this.store = context.store();
    this.counters = context.counters();
    this.node = node;
    this.budget = budget;
    this.settings = node.settings;
    this.factories = factories;
    this.listener = listener;
    this.continuity = node.getContinuity();
    this.logSync = new LogSync(loop, log, continuity);
    this.bulkScheduler =
        new BulkScheduler(context, settings.catchUpBytesPerSecond() / node.getLoopCount());
    this.reloads =
        new ReloadQueue(
            context.largeReads(),
            context.memory(),
            settings.getTransferBytes() / 2 / node.getLoopCount());
    this.checkpointer = new Checkpointer(context, settings, groups.values(), node.rounds);
    this.transferReader = new TransferReader(context, bulkScheduler, node.transferBudget);
    this.ancestorReplay = new AncestorReplay(this);
  }

  ReplicaGroup addGroup(GroupState state) {
    ReplicaGroup group = new ReplicaGroup(this, state);
    groupsById.put(state.groupId, group);
    groups.put(state.groupId, group);
    return group;
  }

  /** Returns the group. One that this node has never had has no member yet. */
  ReplicaGroup getOrAddGroup(int groupId) {
    ReplicaGroup group = groupsById.get(groupId);
    if (group == null) {
      group = addGroup(new GroupState(groupId, budget));
      group.state.isRemoved = true;
    }
    return group;
  }

  /** An age mark alone starts no checkpoint, or an idle node would never stop writing them. */
  void markDirty(GroupState state, int recordType) {
    if (recordType == RecordType.AGE_MARK) {
      state.isDirty = true;
    } else {
      markDirty(state);
    }
  }

  void markDirty(GroupState state) {
    state.isDirty = true;
    checkpointer.noteChange();
  }

  void send(int nodeId, int groupId, RaftMessage message) {
    RaftEnvelope.send(messenger, nodeId, groupId, message);
  }

  /**
   * Runs {@code writer} on the store worker, and passes its next start key or null to {@code
   * onWritten}. If the ledger refuses the page, it runs {@code retry} later instead.
   */
  void writePage(
      Supplier<byte @Nullable []> writer, Consumer<byte @Nullable []> onWritten, Runnable retry) {
    loop.<Runnable>runInStoreOrder(
        () -> {
          try {
            byte[] nextKey = writer.get();
            return () -> onWritten.accept(nextKey);
          } catch (SpaceRefusedException _) {
            return () -> retryWhenSampled(retry);
          }
        },
        Runnable::run);
  }

  /** Runs {@code retry} of a job that lacks space after a pause, and a new sample of the disk. */
  void retryWhenSampled(Runnable retry) {
    counters.increment("replication.waited_for_store_space");
    loop.schedule(
        SPACE_POLL_NANOS, () -> runMaintenance(loop, log.getSpaceLedger()::sampleSpace, retry));
  }

  /** Runs {@code work} on the store worker, then {@code completion} on the loop. */
  static void runMaintenance(NodeLoop loop, Runnable work, Runnable completion) {
    loop.runInStoreOrder(
        () -> {
          work.run();
          return true;
        },
        _ -> completion.run());
  }
}
