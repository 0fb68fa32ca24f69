package io.tandemlog.server.node;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.control.ControlPlane;
import io.tandemlog.server.control.bootstrap.ClusterJoiner;
import io.tandemlog.server.control.bootstrap.StoredIncarnation;
import io.tandemlog.server.control.bootstrap.UnusableDisk;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.disk.DiskNotNeededException;
import io.tandemlog.server.control.disk.StoredMembership;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.security.Authenticator;
import io.tandemlog.server.kernel.security.TokenAuthenticator;
import io.tandemlog.server.partition.maintenance.Cleaner;
import io.tandemlog.server.partition.maintenance.Scrubber;
import io.tandemlog.server.replication.ReplicaStatus;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.ReplicationNode;
import io.tandemlog.server.session.NodeIdentity;
import io.tandemlog.server.session.SessionLayer;
import io.tandemlog.storage.ContinuityMemory;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.DiskUsage;
import io.tandemlog.storage.NodeStorage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node, the same in production and in simulation. It starts in four steps: recover the disk,
 * join a cluster if the disk belongs to none, check with other nodes that the disk is not an old
 * copy, and open the replicas.
 *
 * <p>Methods are called on the loop, unless they say otherwise. The host owns the loop and the
 * storage. If an exception stops the node and {@link #requiresQuarantine} is true for it, the host
 * sets the data aside and starts a new node.
 */
public final class Node {
  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

  /** Lets the last acknowledgements and route updates leave before the sessions close. */
  private static final long STOP_LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final NodeLoop loop;
  private final NodeStorage storage;
  private final ContinuityMemory continuityMemory;
  private final NodeSettings settings;
  private final Counters counters = new Counters();
  private final DataPlane dataPlane;
  private final TokenAuthenticator authenticator;
  private final ConnectionAcceptor acceptor;

  private @Nullable ReplicationHost host;
  private @Nullable CommandHandler commands;
  private @Nullable ControlPlane controlPlane;
  private @Nullable SessionLayer sessionLayer;
  private @Nullable Scrubber scrubber;
  private int nodeId;

  private boolean isStopping;

  public Node(
      NodeLoop loop,
      NodeStorage storage,
      ContinuityMemory continuityMemory,
      NodeSettings settings) {
    this.continuityMemory = continuityMemory;
    this.loop = loop;
    this.storage = storage;
    this.settings = settings;
    dataPlane = new DataPlane(loop, getAdminService(), settings.data());
    authenticator = new TokenAuthenticator(settings.authenticator());
    acceptor =
        new ConnectionAcceptor(
            loop, counters, settings.sessions(), authenticator, dataPlane::acceptClient);
  }

  /**
   * Returns whether {@code failure}, which stopped a node, means that a majority of the cluster
   * does not need its data. The host then calls {@link NodeStorage#quarantine} and starts a new
   * node on a new loop.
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
    loop.execute(
        () -> {
          long newDiskId = loop.getRandom().nextLong();
          runStartStep(() -> recoverDisk(newDiskId), Runnable::run);
        });
  }

  /**
   * Sends the clients away, hands over the leaderships, and runs {@code onStopped} on the loop. The
   * host then closes the threads and the storage. A stalled disk blocks the stop, which the host
   * limits with its stop timeout. May be called on any thread.
   */
  public void stop(Runnable onStopped) {
    loop.execute(
        () -> {
          isStopping = true;
          Runnable linger = () -> loop.schedule(STOP_LINGER_NANOS, onStopped);
          ReplicationHost openHost = host;
          if (controlPlane == null || openHost == null) {
            linger.run();
          } else {
            // The checkpoint only shortens the next start.
            controlPlane.stop(() -> openHost.checkpointNode(linger));
          }
          dataPlane.sendGoAwayToAll("the node is stopping");
        });
  }

  /** Returns the handler of a connection that the loop has accepted. */
  public ConnectionHandler createConnectionHandler() {
    return acceptor.createHandler();
  }

  /** Returns the node's id, or 0 while it has none. */
  public int getNodeId() {
    return nodeId;
  }

  /** Returns whether the node has opened its replicas. */
  public boolean isServing() {
    return host != null;
  }

  /** Returns what checks the secret and the tokens. May be used on any thread. */
  public Authenticator getAuthenticator() {
    return authenticator;
  }

  /** The caller checks rights; see {@code Access.checkCommand}. */
  public AdminService getAdminService() {
    return (command, argumentsJson, reply) ->
        loop.execute(
            () ->
                CommandException.runStep(
                    reply, () -> executeCommand(command, argumentsJson, reply)));
  }

  /** Returns the view of the cluster, or null while the node has no id. */
  public @Nullable ClusterView getClusterView() {
    return controlPlane == null ? null : controlPlane.getView();
  }

  public Counters getCounters() {
    return counters;
  }

  public DataPlane getDataPlane() {
    return dataPlane;
  }

  public List<ReplicaStatus> getReplicaStatuses() {

    return host == null ? List.of() : host.getStatuses();
  }

  /** Returns the replicas, or null until they are open. */
  public @Nullable ReplicationHost getReplicationHost() {
    return host;
  }

  /** Returns null while the node has no id. */
  public @Nullable SessionLayer getSessionLayer() {
    return sessionLayer;
  }

  /** Returns the number of open sessions that are relayed, or direct. */
  public int countSessions(boolean isRelayed) {
    return sessionLayer == null ? 0 : sessionLayer.countSessions(isRelayed);
  }

  /** May be called on any thread. */
  public DiskUsage getDiskUsage() {
    return storage.getDiskUsage();
  }

  public ScrubStatus getScrubStatus() {
    return scrubber == null ? ScrubStatus.NOT_STARTED : scrubber.getStatus();
  }

  private void executeCommand(String command, String argumentsJson, AdminService.Reply reply) {
    if (commands == null) {
      throw new CommandException(ErrorCode.UNAVAILABLE, "the node is recovering its data");
    }
    commands.executeCommand(command, JsonObject.parse(argumentsJson), reply);
  }

  /** Blocks, and returns the next step of the start. */
  private Runnable recoverDisk(long newDiskId) {
    try {
      RecoveredDisk disk = RecoveredDisk.recoverDisk(storage, settings.replication(), newDiskId);
      return () -> onRecovered(disk, _ -> {});
    } catch (CorruptionException e) {
      return () -> {
        UnusableDisk unusableDisk =
            new UnusableDisk(createServices(newDiskId), String.valueOf(e.getMessage()));
        commands = unusableDisk;
        acceptor.setMemberListener(unusableDisk::addAddress);
        unusableDisk.start();
      };
    }
  }

  private NodeServices createServices(long diskId) {
    return new NodeServices(
        loop,
        counters,
        storage,
        new NodeDescription(diskId, settings.advertisedAddress(), settings.zone()),
        settings.joinAddresses(),
        loop.getRandom().nextLong(1, Long.MAX_VALUE),
        authenticator,
        this::getScrubStatus);
  }

  private void onRecovered(RecoveredDisk disk, Consumer<CommandHandler> onMemberStarted) {
    NodeServices services = createServices(disk.identity().diskId());
    if (disk.metadata() != null) {
      runStartStep(
          () ->
              new MemberDisk(
                  disk.openMembership(storage, continuityMemory, services.startId()),
                  StoredIncarnation.readFrom(storage.getStore())),
          memberDisk -> {
            startMember(services, disk.replication(), memberDisk);
            onMemberStarted.accept(requireNonNull(commands));
          });
      return;
    }
    ClusterJoiner joiner =
        new ClusterJoiner(
            services,
            (assignedId, metadata, incarnationId, onDurable) ->
                runStartStep(
                    () -> {
                      StoredIncarnation.ofNewMember(incarnationId, settings.advertisedAddress())
                          .writeTo(storage.getStore());
                      return disk.storeMembership(storage, assignedId, metadata);
                    },
                    memberDisk -> onRecovered(memberDisk, onDurable)));
    commands = joiner;
    acceptor.setMemberListener(joiner::onMemberSeen);
    joiner.start();
  }

  private record MemberDisk(StoredMembership membership, StoredIncarnation incarnation) {}

  private void startMember(NodeServices services, ReplicationNode replication, MemberDisk disk) {
    StoredMembership membership = disk.membership();
    nodeId = membership.identity().nodeId();
    LOGGER.info(
        "Starting as node {} of cluster {}", nodeId, membership.metadata().formatClusterId());
    SessionLayer sessions =
        new SessionLayer(
            loop,
            counters,
            new NodeIdentity(
                membership.metadata().clusterId(),
                nodeId,
                services.self().diskId(),
                services.startId(),
                settings.advertisedAddress()),
            settings.sessions(),
            settings.authenticator());
    sessions.getClusterTime().raiseTo(replication.getRecoveredClusterMicros());
    ControlPlane control =
        new ControlPlane(services, settings.control(), sessions, membership, disk.incarnation());
    controlPlane = control;
    sessionLayer = sessions;
    commands = control.getCommands();
    control.start(() -> openReplicas(control, sessions, replication));
    acceptor.attachSessions(sessions);
  }

  private void openReplicas(
      ControlPlane control, SessionLayer sessions, ReplicationNode replication) {
    LoopContext context =
        new LoopContext(
            loop,
            sessions.getMessenger(),
            control.getView(),
            storage.getLog(),
            storage.getStore(),
            counters);
    ReplicationHost openHost =
        control.openReplicas(context, replication, dataPlane, dataPlane.start(context));
    host = openHost;
    dataPlane.startRetentionCoordinator(control.getPolicyStore());
    dataPlane.startCleaner(new LogOwner(replication, openHost));
    scrubber =
        new Scrubber(
            context, settings.scrub(), new NodeScrubTarget(loop, dataPlane, replication, openHost));
    scrubber.start();
    sessions.completeRegistration();
    LOGGER.info("Node {} is serving", nodeId);
    control.onServing();
  }

  private record LogOwner(ReplicationNode replication, ReplicationHost host)
      implements Cleaner.LogOwner {
    @Override
    public long getLowestNeededPosition() {
      return replication.getLowestNeededPosition();
    }

    @Override
    public long getLowestReadPosition() {
      return replication.getLowestReadPosition();
    }

    @Override
    public void setUnreferencedPosition(long position) {
      replication.setUnreferencedPosition(position);
    }

    @Override
    public void checkpointNode(Runnable onDurable) {
      host.checkpointNode(onDurable);
    }
  }

  private <T> void runStartStep(Supplier<T> work, Consumer<T> nextStep) {
    loop.runInStoreOrder(
        work,
        result -> {
          if (!isStopping) {
            nextStep.accept(result);
          }
        });
  }
}
