package io.tandemlog.server.node;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.control.ControlPlane;
import io.tandemlog.server.control.bootstrap.AdmissionListener;
import io.tandemlog.server.control.bootstrap.ClusterFounder;
import io.tandemlog.server.control.bootstrap.ClusterJoiner;
import io.tandemlog.server.control.bootstrap.MovedNodeBarrier;
import io.tandemlog.server.control.bootstrap.UnusableDisk;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.disk.ClusterBinding;
import io.tandemlog.server.control.disk.DiskNotNeededException;
import io.tandemlog.server.control.disk.RestoreDetection;
import io.tandemlog.server.control.disk.StoredIncarnation;
import io.tandemlog.server.control.disk.StoredMembership;
import io.tandemlog.server.gateway.follow.FollowMemory;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.ErasureStatus;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.RestoreMark;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.security.Authenticator;
import io.tandemlog.server.kernel.security.TokenAuthenticator;
import io.tandemlog.server.partition.maintenance.Cleaner;
import io.tandemlog.server.partition.maintenance.Scrubber;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.ReplicationNode;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.session.NodeIdentity;
import io.tandemlog.server.session.SessionLayer;
import io.tandemlog.storage.ContinuityMemory;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.DiskUsage;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.ReadOutageException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node, the same in production and in simulation. It starts in four steps: recover the disk,
 * join a cluster if the disk belongs to none, check with other nodes that the disk is not an old
 * copy, and open the replicas.
 *
 * <p>The host owns the loops and the storage. If an exception stops the node and {@link
 * #requiresQuarantine} is true for it, the host sets the data aside and starts a new node.
 */
public final class Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

  /** Lets the last acknowledgements and route updates leave before the sessions close. */
  private static final long STOP_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final List<? extends NodeLoop> loops;
  private final NodeLoop controlLoop;
  private final NodeStorage storage;
  private final ContinuityMemory continuityMemory;
  private final DoubleSupplier cpuWaitShare;
  private final NodeSettings settings;
  private final List<Counters> counters;
  private final List<DataPlane> dataPlanes;
  private final MemoryPool memory;
  private final FollowMemory followMemory;
  private final TokenAuthenticator authenticator;
  private final ConnectionAcceptor acceptor;

  /** Each element is read and written only on its own loop. */
  private final @Nullable ReplicationHost[] hosts;

  private volatile boolean isWarmingUp;

  // The remaining fields belong to loop 0.
  private @Nullable CommandHandler commands;
  private @Nullable ControlPlane controlPlane;
  private @Nullable SessionLayer sessionLayer;
  private @Nullable Scrubber scrubber;
  private @Nullable Cleaner cleaner;
  private int nodeId;
  private volatile int httpPort;
  private int openLoopCount;
  private boolean isStopping;

  public Node(
      List<? extends NodeLoop> loops,
      NodeStorage storage,
      ContinuityMemory continuityMemory,
      DoubleSupplier cpuWaitShare,
      NodeSettings settings) {
    this.cpuWaitShare = cpuWaitShare;
    this.continuityMemory = continuityMemory;
    this.loops = List.copyOf(loops);
    this.storage = storage;
    this.settings = settings;
    controlLoop = loops.getFirst();
    counters = loops.stream().map(_ -> new Counters()).toList();
    memory = new MemoryPool(settings.memoryPoolBytes());
    followMemory = new FollowMemory(memory, settings.data().followBytes());
    RecentTrims recentTrims = new RecentTrims();
    dataPlanes =
        loops.stream()
            .map(
                loop ->
                    new DataPlane(
                        loop,
                        loops.size(),
                        getAdminService(),
                        settings.data(),
                        memory,
                        followMemory,
                        recentTrims))
            .toList();
    hosts = new ReplicationHost[loops.size()];
    authenticator = new TokenAuthenticator(settings.authenticator());
    acceptor =
        new ConnectionAcceptor(
            loops,
            counters,
            settings.sessions(),
            authenticator,
            (loopIndex, connection, hello, access) ->
                dataPlanes.get(loopIndex).acceptClient(connection, hello, access));
  }

  /**
   * Returns whether {@code failure}, which stopped a node, means that a majority of the cluster
   * does not need its data. The host then calls {@link NodeStorage#quarantine} and starts a new
   * node on new loops.
   */
  public static boolean requiresQuarantine(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof DiskNotNeededException) {
        return true;
      }
    }
    return false;
  }

  /** Starts the node in the background. May be called on any thread. */
  public void start() {
    controlLoop.execute(
        () -> {
          long newDiskId = controlLoop.getRandom().nextLong();
          runStartStep(() -> recoverDisk(newDiskId), Runnable::run);
        });
  }

  /**
   * Sends the clients away, hands over the leaderships, and runs {@code onStopped} on loop 0. The
   * host then closes the loops and the storage. A stalled disk blocks the stop, which the host
   * limits with its stop timeout. May be called on any thread.
   */
  public void stop(Runnable onStopped) {
    controlLoop.execute(
        () -> {
          isStopping = true;
          Runnable linger = () -> controlLoop.schedule(STOP_LINGER_NANOS, onStopped);
          ReplicationHost host = hosts[0];
          ControlPlane plane = controlPlane;
          if (plane == null || host == null) {
            closeGateways(() -> {});
            linger.run();
            return;
          }
          plane.beginStop(
              () ->
                  closeGateways(
                      () -> {
                        plane.endStop();
                        // The checkpoint only shortens the next start.
                        host.checkpointNode(linger);
                      }));
        });
  }

  /** Runs {@code onDone} on loop 0, once every loop has sent its clients away. */
  private void closeGateways(Runnable onDone) {
    int[] remainingCount = {loops.size()};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            onDone.run();
          }
        };
    runOnEachLoop(
        index -> dataPlanes.get(index).closeGatewayForStop(() -> controlLoop.execute(countDown)));
  }

  /**
   * While {@code isWarmingUp} is true, an empty node joins no cluster, and a node of a busy cluster
   * requests no leaderships and no clients. May be called on any thread.
   */
  public void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  /** Returns whether the node recovers its disk, or has a replica that lags. Called on loop 0. */
  public boolean isCatchingUp() {
    return controlPlane == null ? commands == null : controlPlane.isCatchingUp();
  }

  /** See {@link ControlPlane#hasRejoined}. Called on loop 0. */
  public boolean hasRejoined() {
    return controlPlane != null && controlPlane.hasRejoined();
  }

  /** Returns the handler of a connection that the loop has accepted. Called on that loop. */
  public ConnectionHandler createConnectionHandler(int loopIndex) {
    return acceptor.createHandler(loopIndex);
  }

  /**
   * Like {@link #createConnectionHandler}, for a tunnel, which also counts against {@code limit}.
   */
  public ConnectionHandler createTunnelHandler(
      int loopIndex, ConnectionAcceptor.ClientLimit limit) {
    return acceptor.createHandler(loopIndex, limit);
  }

  /** Like {@link #createConnectionHandler}, for a client whose owner limits their count itself. */
  public ConnectionHandler createInProcessHandler(int loopIndex) {
    return acceptor.createInProcessHandler(loopIndex);
  }

  /** Returns the node's id, or 0 while it has none. Called on loop 0. */
  public int getNodeId() {
    return nodeId;
  }

  /** Returns whether every loop has opened its replicas. Called on loop 0. */
  public boolean isServing() {
    return openLoopCount == loops.size();
  }

  /** Returns what checks the secret and the tokens. May be used on any thread. */
  public Authenticator getAuthenticator() {
    return authenticator;
  }

  /** May be called on any thread. */
  public MemoryPool getMemoryPool() {
    return memory;
  }

  /** Sets the port to which the status pages of other nodes link. May be called on any thread. */
  public void setHttpPort(int port) {
    httpPort = port;
  }

  /** The caller checks rights; see {@code Access.checkCommand}. */
  public AdminService getAdminService() {
    return (command, argumentsJson, reply) ->
        controlLoop.execute(
            () ->
                CommandException.runStep(
                    reply, () -> executeCommand(command, argumentsJson, reply)));
  }

  /** Returns a loop's view of the cluster, or null while the node has no id. Called on loop 0. */
  public @Nullable ClusterView getClusterView(int loopIndex) {
    return controlPlane == null ? null : controlPlane.getView(loopIndex);
  }

  /** Returns null while the node has no id. Called on loop 0. */
  public @Nullable PolicyStore getPolicyStore() {
    return controlPlane == null ? null : controlPlane.getPolicyStore();
  }

  /** The result belongs to that loop. */
  public Counters getCounters(int loopIndex) {
    return counters.get(loopIndex);
  }

  /** The result belongs to that loop. */
  public DataPlane getDataPlane(int loopIndex) {
    return dataPlanes.get(loopIndex);
  }

  /** Called on that loop. */
  public List<ReplicaStatus> getReplicaStatuses(int loopIndex) {
    ReplicationHost host = hosts[loopIndex];
    return host == null ? List.of() : host.getStatuses();
  }

  /** Returns a loop's replicas, or null until they are open. The result belongs to that loop. */
  public @Nullable ReplicationHost getReplicationHost(int loopIndex) {
    return hosts[loopIndex];
  }

  /** Returns null while the node has no id. Called on loop 0. */
  public @Nullable SessionLayer getSessionLayer() {
    return sessionLayer;
  }

  /** Returns the number of open sessions that are relayed, or direct. Called on loop 0. */
  public int countSessions(boolean isRelayed) {
    return sessionLayer == null ? 0 : sessionLayer.countSessions(isRelayed);
  }

  /** May be called on any thread. */
  public DiskUsage getDiskUsage() {
    return storage.getDiskUsage();
  }

  /** Called on loop 0. */
  public ScrubStatus getScrubStatus() {
    return scrubber == null ? ScrubStatus.NOT_STARTED : scrubber.getStatus();
  }

  /** Called on loop 0. */
  public ErasureStatus getErasureStatus() {
    return cleaner == null ? ErasureStatus.NONE_PENDING : cleaner.getErasureStatus();
  }

  private void executeCommand(String command, String argumentsJson, AdminService.Reply reply) {
    if (commands == null) {
      throw new CommandException(ErrorCode.UNAVAILABLE, "the node is recovering its data");
    }
    commands.executeCommand(command, JsonObject.parse(argumentsJson), reply);
  }

  /** Blocks, and returns the next step of the start. */
  private Runnable recoverDisk(long newDiskId) {
    ClusterIdentity cluster =
        settings.cluster().isKnown() ? settings.cluster() : ClusterBinding.readLabel(storage);
    try {
      ClusterBinding binding = ClusterBinding.readFrom(storage);
      if (binding != null) {
        binding.checkSettings(
            settings.cluster(), settings.advertisedAddress(), settings.joinAddresses());
        if (storage.isFileCopy()) {
          binding.checkFileCopy(settings.advertisedAddress(), settings.joinAddresses());
        }
      }
      RecoveredDisk disk =
          RecoveredDisk.recoverDisk(
                  storage,
                  loops.size(),
                  settings.replication(),
                  memory,
                  newDiskId,
                  controlLoop::getWallMicros)
              .bindToAddress(storage, settings.advertisedAddress(), newDiskId);
      return binding == null
          ? () -> awaitAdmission(disk, cluster)
          : () -> restartMember(disk, binding);
    } catch (CorruptionException e) {
      return () -> reportUnusableDisk(newDiskId, cluster, e).start();
    } catch (ReadOutageException e) {
      return () -> retryRecovery(newDiskId, cluster, e);
    }
  }

  private void retryRecovery(long newDiskId, ClusterIdentity cluster, ReadOutageException cause) {
    UnusableDisk disk =
        commands instanceof UnusableDisk reported
            ? reported
            : reportUnusableDisk(newDiskId, cluster, cause);
    disk.awaitNextAttempt(
        acceptsReadErrors ->
            runStartStep(
                () -> {
                  if (acceptsReadErrors) {
                    storage.acceptReadErrors();
                  }
                  return recoverDisk(newDiskId);
                },
                Runnable::run));
  }

  private UnusableDisk reportUnusableDisk(
      long newDiskId, ClusterIdentity cluster, RuntimeException cause) {
    UnusableDisk disk =
        new UnusableDisk(createServices(newDiskId, cluster), String.valueOf(cause.getMessage()));
    commands = disk;
    acceptor.setMemberListener(disk::addAddress);
    return disk;
  }

  private NodeServices createServices(long diskId, ClusterIdentity cluster) {
    return new NodeServices(
        loops,
        counters,
        storage,
        new NodeDescription(diskId, settings.advertisedAddress(), settings.zone()),
        settings.joinAddresses(),
        cluster,
        controlLoop.getRandom().nextLong(1, Long.MAX_VALUE),
        authenticator,
        this::getScrubStatus,
        this::getErasureStatus,
        followMemory::getFreeBytes,
        cpuWaitShare,
        () -> httpPort,
        () -> isWarmingUp);
  }

  /** Joins {@code cluster}, or founds a new one if that is {@link ClusterIdentity#NONE}. */
  private void awaitAdmission(RecoveredDisk disk, ClusterIdentity cluster) {
    NodeServices services = createServices(disk.identity().diskId(), cluster);
    StoredIncarnation incarnation =
        new StoredIncarnation(
            cluster.incarnationId(), settings.advertisedAddress(), settings.joinAddresses());
    AdmissionListener listener =
        (assignedId, metadata, onDurable) ->
            runStartStep(
                () -> {
                  incarnation.writeTo(storage.getStore());
                  return disk.storeMembership(storage, assignedId, metadata);
                },
                memberDisk ->
                    openMember(
                        memberDisk,
                        new ClusterBinding(assignedId, metadata, incarnation, false),
                        onDurable));
    if (cluster.isKnown()) {
      ClusterJoiner joiner = new ClusterJoiner(services, listener);
      commands = joiner;
      acceptor.setMemberListener(joiner::onMemberSeen);
      joiner.start();
    } else {
      ClusterFounder founder =
          new ClusterFounder(
              services, settings.control().messageVersions().getMaxFormatLevel(), listener);
      commands = founder;
      acceptor.setMemberListener(founder::onMemberSeen);
      founder.start();
    }
  }

  private void restartMember(RecoveredDisk disk, ClusterBinding binding) {
    Runnable open = () -> openMember(disk, binding, _ -> {});
    if (binding.isUnconfirmedMove(settings.advertisedAddress())) {
      authenticator.getPlaintextPolicy().setFormatLevel(binding.metadata().formatLevel());
      MovedNodeBarrier barrier =
          new MovedNodeBarrier(
              createServices(disk.identity().diskId(), binding.getCluster()), binding, open);
      nodeId = binding.nodeId();
      commands = barrier;
      barrier.start();
    } else {
      open.run();
    }
  }

  private void openMember(
      RecoveredDisk disk, ClusterBinding binding, Consumer<CommandHandler> onStarted) {
    NodeServices services = createServices(disk.identity().diskId(), binding.getCluster());
    String address = settings.advertisedAddress();
    runStartStep(
        () -> {
          StoredMembership membership =
              disk.openMembership(storage, continuityMemory, services.startId(), binding, address);
          RestoreDetection.markIfRestored(storage, membership, binding.isConfirmed());
          // The proofs are withdrawn first, because the next start sees no new address.
          binding.storeSettings(storage, address, settings.joinAddresses());
          services
              .authenticator()
              .getTokenVersions()
              .setUnverified(RestoreMark.TOKENS.isSet(storage.getStore()));
          return membership;
        },
        membership -> {
          startMember(services, disk, membership);
          onStarted.accept(requireNonNull(commands));
        });
  }

  private void startMember(NodeServices services, RecoveredDisk disk, StoredMembership membership) {
    nodeId = membership.identity().nodeId();
    LOGGER.info("Starting as node {} of cluster {}", nodeId, services.cluster());
    SessionLayer sessions =
        new SessionLayer(
            loops,
            counters,
            new NodeIdentity(
                services.cluster(),
                nodeId,
                services.self().diskId(),
                services.startId(),
                settings.advertisedAddress()),
            settings.sessions(),
            authenticator);
    sessions.getClusterTime().raiseTo(disk.replication().getRecoveredClusterMicros());
    ControlPlane control =
        new ControlPlane(
            services, settings.control(), settings.data().getWindows(), sessions, membership);
    controlPlane = control;
    sessionLayer = sessions;
    commands = control.getCommands();
    control.start(() -> runOnEachLoop(index -> openLoop(index, control, sessions, disk)));
    acceptor.attachSessions(sessions);
  }

  private void openLoop(
      int index, ControlPlane control, SessionLayer sessions, RecoveredDisk disk) {
    ReplicationNode replication = disk.replication();
    LoopContext context =
        new LoopContext(
            loops.get(index),
            sessions.getMessenger(index),
            control.getView(index),
            storage.getLog(),
            replication.getStore(),
            counters.get(index),
            memory,
            settings.replication().getTransferBytes() / loops.size());
    DataPlane dataPlane = dataPlanes.get(index);
    ReplicationHost host =
        control.openReplicas(context, replication, dataPlane, dataPlane.start(context));
    hosts[index] = host;
    if (index == 0) {
      dataPlane.startControllerTasks(control.getPolicyStore());
      cleaner = dataPlane.startCleaner(new NodeLogOwner(replication, host, disk.store()));
      scrubber =
          new Scrubber(
              context, settings.scrub(), new NodeScrubTarget(loops, dataPlanes, replication, host));
      scrubber.start();
    }
    sessions.completeRegistration(index);
    controlLoop.execute(
        () -> {
          openLoopCount++;
          if (isServing()) {
            LOGGER.info("Node {} is serving", nodeId);
            control.onServing();
          }
        });
  }

  private <T> void runStartStep(Supplier<T> work, Consumer<T> nextStep) {
    controlLoop.runInStoreOrder(
        work,
        result -> {
          if (!isStopping) {
            nextStep.accept(result);
          }
        });
  }

  private void runOnEachLoop(IntConsumer task) {
    IntStream.range(0, loops.size())
        .forEach(index -> loops.get(index).execute(() -> task.accept(index)));
  }
}
