package io.tandemlog.server.partition;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.BudgetQueue;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LatencyTimeout;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.RestoreMark;
import io.tandemlog.server.kernel.WindowPolicy;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.server.kernel.schema.LastRecord;
import io.tandemlog.server.messages.FetchRefusal;
import io.tandemlog.server.messages.FetchRequest;
import io.tandemlog.server.messages.FetchResult;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.messages.RequestType;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.archive.ArchiveService;
import io.tandemlog.server.partition.backup.BackupService;
import io.tandemlog.server.partition.commit.CommittedPrepares;
import io.tandemlog.server.partition.commit.LeaderBudgets;
import io.tandemlog.server.partition.commit.LeaderServices;
import io.tandemlog.server.partition.commit.LeaderSettings;
import io.tandemlog.server.partition.commit.PeerWatermarks;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.server.partition.keys.KeyPolicy;
import io.tandemlog.server.partition.maintenance.RecordRepair;
import io.tandemlog.server.partition.maintenance.Scrubber;
import io.tandemlog.server.partition.read.FetchServer;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.server.partition.read.StreamHistory;
import io.tandemlog.server.partition.read.UndoQueue;
import io.tandemlog.server.partition.retention.IndexBuilder;
import io.tandemlog.server.partition.snapshot.LastRecords;
import io.tandemlog.server.partition.snapshot.PartitionExporter;
import io.tandemlog.server.partition.snapshot.PartitionImporter;
import io.tandemlog.server.partition.state.EvictedStreams;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.PublishedWrites;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.server.partition.timeline.TimelineVerifier;
import io.tandemlog.server.partition.upgrade.PartitionUpgrade;
import io.tandemlog.server.replication.api.DiscardCheck;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.SharedLog;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The partition replicas of one loop: creates them, and routes messages and events to them. */
public final class PartitionHost
    implements StateMachine.Factory, Messenger.Listener, ClusterView.Listener, BackupService.Host {

  private static final long MAX_UNDO_BYTES = 32 << 20;

  private static final long MAX_KEY_EXPIRY_NANOS = TimeUnit.MINUTES.toNanos(30);

  // Each checkpoint encodes a replica's idle clients on the loop.
  private static final long MAX_IDLE_CLIENT_BYTES = 12 << 20;
  private static final long MAX_REPLICA_IDLE_CLIENT_BYTES = 1 << 20;

  public final LoopContext context;
  final LeaderServices leaderServices;
  final UndoQueue undoQueue;
  final Budget subscriptionBudget;
  final BudgetQueue listingPages;
  final TimelineVerifier timelineVerifier;
  final ArchiveService archive;
  private final EvictedStreams evictedStreams;
  private final Budget waitingReadBudget;
  final ReplicaMemory memory;
  private final DataSettings settings;
  private final LeaderSettings leaderSettings;

  /** By partition id. */
  private @Nullable PartitionLeader[] leaders = {};

  private final int loopCount;
  private final Int2ObjectLinkedOpenHashMap<PartitionMachine> machines =
      new Int2ObjectLinkedOpenHashMap<>();
  private final BlockPool blocks = new BlockPool();
  private final FetchServer fetches;
  private final RecordRepair repair;

  public PartitionHost(
      LoopContext context,
      int loopCount,
      DataSettings settings,
      RecordRepair repair,
      ArchiveService archive,
      RecentTrims recentTrims,
      Budget subscriptionBudget) {
    evictedStreams = new EvictedStreams(settings.memory().evictedStreamBytes() / loopCount);
    this.subscriptionBudget = subscriptionBudget;
    this.repair = repair;
    this.archive = archive;
    this.context = context;
    this.settings = settings;
    this.loopCount = loopCount;
    leaderSettings =
        new LeaderSettings(
            (int) Math.min(256 << 10, settings.admissionBytes() / 16),
            settings.admissionBytes(),
            settings.clientBufferBytes() / loopCount,
            this::getIdleClientShareBytes,
            settings.maintenanceInterval().toNanos());
    leaderServices =
        new LeaderServices(
            leaderSettings,
            new PeerWatermarks(context.cluster()),
            new CommittedPrepares(context.loop()),
            new LeaderBudgets(context.memory(), settings.memory().transactionBytes() / loopCount),
            new LatencyTimeout(context.loop().getNanos()));
    undoQueue =
        new UndoQueue(
            context.loop(),
            Budget.createRoot(Math.min(leaderSettings.deliveryBudgetBytes() / 4, MAX_UNDO_BYTES), 0)
                .joinPool(context.memory()),
            recentTrims);
    waitingReadBudget =
        Budget.createRoot(leaderSettings.deliveryBudgetBytes(), 0).joinPool(context.memory());
    listingPages = new BudgetQueue(context.memory(), leaderSettings.deliveryBudgetBytes());
    memory = new ReplicaMemory(context, loopCount, settings.memory(), machines.values());
    timelineVerifier = new TimelineVerifier(context);
    fetches =
        new FetchServer(
            context,
            leaderSettings.deliveryBudgetBytes(),
            this::onDamagedRecord,
            this::getDamageRefusal,
            archive::reportReadFailure);
  }

  public void start() {
    Messenger messenger = context.messenger();
    LeaderRouter router = new LeaderRouter(this);
    PartitionLeader.registerHandlers(router);
    new CommitInbox(this, router).registerHandlers();

    messenger.register(FetchRequest.TYPE.messageType(), this::onFetch);
    timelineVerifier.registerHandlers();
    messenger.addListener(this);
    context.cluster().addListener(this);
    new IndexBuilder(
            context,
            () ->
                machines.values().stream()
                    .map(machine -> machine.state.getRetentionIndex())
                    .toList(),
            settings.maintenanceInterval().toNanos())
        .start();
    scheduleKeyExpiry();
  }

  @Override
  public long getExpiredKeyTimestamp(Replica replica) {
    return getKeyPolicy(replica).expiredTimestamp();
  }

  @Override
  public @Nullable PartitionMachine find(int partitionId) {
    return machines.get(partitionId);
  }

  @Nullable PartitionLeader findLeader(int partitionId) {
    return partitionId >= 0 && partitionId < leaders.length ? leaders[partitionId] : null;
  }

  void setLeader(int partitionId, @Nullable PartitionLeader leader) {
    if (partitionId >= leaders.length) {
      leaders = Arrays.copyOf(leaders, partitionId + 1);
    }
    leaders[partitionId] = leader;
  }

  void remove(PartitionMachine machine) {
    machines.remove(machine.state.getPartitionId(), machine);
    blocks.abandonBlocks();
  }

  KeyPolicy getKeyPolicy(Replica replica) {
    WindowPolicy policy = context.cluster().getWindowPolicy();
    Windows retained = policy.retained();
    return new KeyPolicy(
        context.cluster().getClusterMicros(),
        replica.getExpiredTimestamp(retained.keyMicros() + retained.getKeyGraceMicros()),
        policy.target().keyMicros(),
        getShare(settings.keyFilterBytes()));
  }

  /** An archived client expires once the horizon has passed its last submit time. */
  KeyPolicy getArchivePolicy(PartitionState state) {
    return new KeyPolicy(
        context.cluster().getClusterMicros(),
        Math.max(state.getClients().getHorizonMicros(), Long.MIN_VALUE + 1) - 1,
        context.cluster().getWindowPolicy().target().retryMicros(),
        getShare(settings.keyFilterBytes()) / 8);
  }

  @Override
  public Function<Replica, StateMachine> load(int groupId, KeyValueReader store) {
    StreamCache streams =
        new StreamCache(
            groupId,
            context.loop(),
            context.store(),
            memory::getCacheShareBytes,
            subscriptionBudget,
            waitingReadBudget,
            evictedStreams);
    PartitionState state = new PartitionState(groupId, streams, blocks);
    streams.inspectStore(store);
    state.getArchive().inspectTable(new UploadTable(store, groupId));
    PartitionUpgrade upgrade = PartitionUpgrade.restoreState(state, context.store());
    boolean isDiskRestored = RestoreMark.TIMELINES.isSet(store);
    return replica -> {
      timelineVerifier.restoredDisk.onMarkLoaded(isDiskRestored);
      PartitionMachine machine = new PartitionMachine(this, replica, state, upgrade);
      machines.put(groupId, machine);
      // The shares of the other partitions have become smaller.
      machines.values().forEach(PartitionMachine::releaseExcessMemory);
      machine.loadKeyFilters();
      return machine;
    };
  }

  @Override
  public StateMachine.SnapshotExporter openExporter(
      int groupId, KeyValueReader store, SharedLog log) {
    return new PartitionExporter(
        groupId, store, context.store(), log, this::reportDamageFromWorker);
  }

  @Override
  public void reportDamageFromWorker(int partitionId, StreamName name, RecordLocation location) {
    context.loop().execute(() -> onDamagedRecord(partitionId, name, location));
  }

  @Override
  public StateMachine.SnapshotImporter openImporter(int groupId) {
    return new PartitionImporter(groupId);
  }

  @Override
  public DiscardCheck createDiscardCheck(DiscardCheck.Subject replica) {
    return archive.createDiscardCheck(replica, this::reportDamageFromWorker);
  }

  @Override
  public Predicate<byte[]> createKeyFilter(HashRange range) {
    PartitionMap partitions = context.cluster().getPartitions();
    return key ->
        PartitionKeys.isInherited(key, name -> range.containsHash(partitions.getRoutingHash(name)));
  }

  @Override
  public StateMachine.LastRecordPage readLastRecords(
      int groupId, KeyValueReader store, byte @Nullable [] startKey) {
    return LastRecords.readPage(store, groupId, startKey);
  }

  @Override
  public List<LastRecord> listPublishedWrites(byte[] operations) {
    return PartitionUpgrade.isLegacyEntry(operations)
        ? List.of()
        : PublishedWrites.listWrites(operations);
  }

  @Override
  public boolean lacksChange(int groupId, KeyValueReader store, LastRecord record) {
    return LastRecords.lacksChange(store, groupId, record);
  }

  @Override
  public void onPartitionsRetired(IntList retiredIds) {
    timelineVerifier.onPartitionsRetired(retiredIds);
    for (PartitionMachine machine : List.copyOf(machines.values())) {
      if (machine.leader != null && !retiredIds.contains(machine.state.getPartitionId())) {
        machine.leader.getCommits().onPartitionsRetired();
      }
    }
  }

  @Override
  public void onPeerReset(int nodeId) {
    forEachLeader(leader -> leader.onPeerReset(nodeId));
  }

  @Override
  public void onDrained(int nodeId, Lane lane) {
    if (lane == Lane.DELIVERY) {
      forEachLeader(leader -> leader.onDeliveryLaneDrained(nodeId));
    }
  }

  @Override
  public void onRouteReset(int partitionId) {
    forEachLeader(leader -> leader.onRouteReset(partitionId));
  }

  /** Only a checkpoint deletes keys, and an idle partition has none unless it is requested. */
  private void scheduleKeyExpiry() {
    context
        .loop()
        .schedule(
            getKeyExpiryNanos(),
            () -> {
              for (PartitionMachine machine : machines.values()) {
                if (machine.hasExpiredKeys()) {
                  machine.replica.requestCheckpoint();
                }
              }
              scheduleKeyExpiry();
            });
  }

  private long getKeyExpiryNanos() {
    long windowMicros = context.cluster().getWindowPolicy().target().keyMicros();
    return Math.min(TimeUnit.MICROSECONDS.toNanos(windowMicros / 8), MAX_KEY_EXPIRY_NANOS);
  }

  private long getIdleClientShareBytes() {
    long nodeBytes = Math.min(settings.memory().streamCacheBytes() / 8, MAX_IDLE_CLIENT_BYTES);
    return Math.min(getShare(nodeBytes), MAX_REPLICA_IDLE_CLIENT_BYTES);
  }

  private long getShare(long nodeBudget) {
    return nodeBudget / ((long) loopCount * Math.max(1, machines.size()));
  }

  private void forEachLeader(Consumer<PartitionLeader> action) {
    for (PartitionMachine machine : machines.values()) {
      if (machine.leader != null) {
        action.accept(machine.leader);
      }
    }
  }

  private void onFetch(
      int sourceNodeId, int partitionId, RequestType.Request<FetchRequest> request) {
    PartitionMachine machine = machines.get(partitionId);
    RequestResponder<FetchResult> responder =
        FetchRequest.TYPE.createResponder(
            context.messenger(),
            sourceNodeId,
            partitionId,
            request,
            () -> machine == null ? 0 : machine.state.getClock());
    if (machine != null && machine.state.getRestore().isBlocking()) {
      responder.sendError(ErrorDetail.RESTORE_RUNNING);
    } else if (machine != null) {
      StreamHistory history = machine.leader == null ? null : machine.leader.getHistory();
      if (!LoadAdmission.refuseIfFull(
          context, machine.state.getStreams().isReadQueueFull(), responder)) {
        fetches.onFetch(machine.state, history, responder, request.body());
      }
    } else {
      context.cluster().reportMisrouted(sourceNodeId, partitionId);
      responder.sendError(ErrorCode.UNAVAILABLE, "this node has no open replica of the partition");
    }
  }

  private void onDamagedRecord(int partitionId, StreamName name, RecordLocation location) {
    if (location.isArchived()) {
      archive.reportDamagedRecord(partitionId, name, location.offset());
      return;
    }
    Scrubber.reportDamage(context, location.position(), location.position() + location.length());
    repairRecord(partitionId, name, location, () -> {});
  }

  private ErrorDetail getDamageRefusal(int partitionId, StreamName name, long offset) {
    PartitionMachine machine = machines.get(partitionId);
    return machine == null
        ? FetchRefusal.DAMAGED
        : repair.getRefusal(machine.replica, name, offset);
  }

  public void repairRecord(
      int partitionId, StreamName name, RecordLocation location, Runnable onFinished) {
    PartitionMachine machine = machines.get(partitionId);
    if (machine != null) {
      repair.repair(machine.replica, name, location, onFinished);
    } else {
      onFinished.run();
    }
  }
}
