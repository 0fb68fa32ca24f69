package io.tandemlog.server.node;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.control.balancing.PartitionMetrics;
import io.tandemlog.server.gateway.commit.KeyParser;
import io.tandemlog.server.gateway.connection.Gateway;
import io.tandemlog.server.gateway.connection.GatewaySample;
import io.tandemlog.server.gateway.follow.FollowMemory;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.kernel.activity.ActivityScope;
import io.tandemlog.server.kernel.schema.ActivityReport;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.messages.BackupCalls;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.UpstreamRequests;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.partition.PartitionHost;
import io.tandemlog.server.partition.PartitionMachine;
import io.tandemlog.server.partition.archive.ArchiveService;
import io.tandemlog.server.partition.backup.BackupService;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.partition.maintenance.Cleaner;
import io.tandemlog.server.partition.maintenance.RecordRepair;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.server.partition.retention.RetentionCoordinator;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.StateCodec;
import io.tandemlog.server.partition.upgrade.HashRuleDecider;
import io.tandemlog.server.replication.api.StateMachine;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The partitions and the gateway of one loop. Every method is called on that loop. */
public final class DataPlane implements PartitionMetrics {
  private final int loopCount;
  private final DataSettings settings;
  private final Gateway gateway;
  private final FollowMemory followMemory;
  private final RecentTrims recentTrims;
  private @Nullable PartitionHost partitions;
  private @Nullable UpstreamRequests upstream;
  private @Nullable ActivityReporter activityReporter;
  private @Nullable ArchiveService archive;

  public DataPlane(
      NodeLoop loop,
      int loopCount,
      AdminService admin,
      DataSettings settings,
      MemoryPool memory,
      FollowMemory followMemory,
      RecentTrims recentTrims) {
    this.recentTrims = recentTrims;
    this.followMemory = followMemory;
    this.loopCount = loopCount;
    this.settings = settings;
    gateway =
        new Gateway(
            loop,
            admin,
            memory,
            settings.admissionBytes() / loopCount,
            settings.clientBufferBytes() / loopCount);
  }

  /**
   * Starts to serve data, once the node belongs to a cluster and before any replica is opened.
   * Returns the factory for the state machines of this loop's partitions.
   */
  public StateMachine.Factory start(LoopContext context) {
    upstream = new UpstreamRequests(context);
    BackupCalls backupCalls = new BackupCalls(context);
    gateway.start(context, upstream, backupCalls, followMemory, new KeyParser(context.cluster()));
    archive =
        new ArchiveService(
            context, upstream, settings.maintenanceInterval(), settings.eraseDeadline());
    partitions =
        new PartitionHost(
            context,
            loopCount,
            settings,
            new RecordRepair(context, upstream),
            archive,
            recentTrims,
            followMemory.getLeaderBudget());
    partitions.start();
    BackupService backups = new BackupService(context, partitions, backupCalls);
    backups.registerHandlers();
    activityReporter = new ActivityReporter(context, gateway, backups);
    return partitions;
  }

  /** Starts to free log space. Called on loop 0, once its replicas are open. */
  public Cleaner startCleaner(Cleaner.LogOwner logOwner) {
    LoopContext context = requireNonNull(partitions).context;
    // The admission budget grows with the node's memory, and so with its rate of writes.
    long stepBytes = settings.admissionBytes() / 2;
    Cleaner.Settings cleanerSettings =
        new Cleaner.Settings(
            settings.maintenanceInterval().toNanos(),
            stepBytes,
            settings.eraseDeadline().toNanos());
    Cleaner cleaner = new Cleaner(context, logOwner, recentTrims, cleanerSettings);
    cleaner.start();
    return cleaner;
  }

  /** Starts the tasks that run whenever this node leads the controller. Called on loop 0. */
  public void startControllerTasks(PolicyStore policies) {
    LoopContext context = requireNonNull(partitions).context;
    new HashRuleDecider(context, requireNonNull(upstream), policies).start();
    requireNonNull(archive).startIdentityChecks(policies);
    new RetentionCoordinator(
            context,
            policies,
            settings.maintenanceInterval().toNanos(),
            settings.clientBufferBytes() / 2)
        .start();
  }

  /** Makes one attempt to replace a damaged record, if its partition has a replica here. */
  public void repairRecord(
      int partitionId, StreamName name, RecordLocation location, Runnable onFinished) {
    if (partitions != null) {
      partitions.repairRecord(partitionId, name, location, onFinished);
    } else {
      onFinished.run();
    }
  }

  /** Takes over a client's connection after its HELLO was validated, and sends WELCOME. */
  public void acceptClient(Connection connection, Hello hello, Access access) {
    gateway.acceptClient(connection, hello, access);
  }

  /** Passes the gateway's figures to {@code consumer}, in this or a later iteration. */
  public void collectGatewaySample(Consumer<GatewaySample> consumer) {
    gateway.collectSample(consumer);
  }

  /** See {@link Gateway#closeForStop}. */
  public void closeGatewayForStop(Runnable onDone) {
    gateway.closeForStop(onDone);
  }

  @Override
  public int getInDoubtCount(int partitionId) {
    PartitionState state = findState(partitionId);
    return state == null ? 0 : state.getTransactions().countUndecided();
  }

  /** Returns the number of transactions that are live in a partition. */
  public int getUnfinishedCount(int partitionId) {
    PartitionState state = findState(partitionId);
    return state == null ? 0 : state.getTransactions().getCount();
  }

  @Override
  public long getPublishedCount(int partitionId) {
    PartitionState state = findState(partitionId);
    return state == null ? 0 : state.getPublishedCount();
  }

  /** See {@link PartitionState#getLeaderRecordCount}. */
  public long getLeaderRecordCount(int partitionId) {
    PartitionState state = findState(partitionId);
    return state == null ? 0 : state.getLeaderRecordCount();
  }

  @Override
  public long getClockMicros(int partitionId) {
    PartitionState state = findState(partitionId);
    return state == null ? 0 : state.getClock();
  }

  @Override
  public TimelineStatus getTimelineStatus(int partitionId) {
    PartitionMachine machine = partitions == null ? null : partitions.find(partitionId);
    return machine == null ? TimelineStatus.VERIFIED : machine.getTimelineStatus();
  }

  @Override
  public boolean isRestoring(int partitionId) {
    PartitionState state = findState(partitionId);
    return state != null && state.getRestore().isBlocking();
  }

  @Override
  public ActivityReport createActivityReport(ActivityScope scope) {
    return requireNonNull(activityReporter).createReport(scope);
  }

  @Override
  public List<String> listArchiveProblems() {
    return archive == null ? List.of() : archive.listProblems();
  }

  /** Returns the submit time below which a partition's replica here has forgotten all ids. */
  public long getHorizonMicros(int partitionId) {
    PartitionState state = findState(partitionId);
    return state == null ? 0 : state.getClients().getHorizonMicros();
  }

  /** Returns the heap of the streams of a partition's replica here. Throws if some is uncharged. */
  public long measureStreamHeap(int partitionId) {
    PartitionState state = findState(partitionId);
    return state == null ? 0 : state.getStreams().measureHeap();
  }

  /** Returns a hash of a partition's replicated state, equal on replicas at one applied index. */
  public long computeStateHash(int partitionId) {
    PartitionState state = findState(partitionId);
    return state == null ? 0 : Names.hashName(StateCodec.encode(state));
  }

  private @Nullable PartitionState findState(int partitionId) {
    PartitionMachine machine = partitions == null ? null : partitions.find(partitionId);
    return machine == null ? null : machine.state;
  }
}
