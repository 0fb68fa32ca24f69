package io.tandemlog.server.control;

import io.tandemlog.server.control.admin.DiskTrust;
import io.tandemlog.server.control.admin.GroupRecovery;
import io.tandemlog.server.control.admin.InitReplies;
import io.tandemlog.server.control.admin.JoinCommands;
import io.tandemlog.server.control.admin.MemberCommands;
import io.tandemlog.server.control.admin.NodeResolver;
import io.tandemlog.server.control.admin.RetentionCommand;
import io.tandemlog.server.control.admin.TokenCommands;
import io.tandemlog.server.control.admin.WindowsCommand;
import io.tandemlog.server.control.balancing.GatewayBalancer;
import io.tandemlog.server.control.balancing.LeaderLoadBalancer;
import io.tandemlog.server.control.balancing.LeadershipRequester;
import io.tandemlog.server.control.balancing.LocalReplicas;
import io.tandemlog.server.control.balancing.PartitionMetrics;
import io.tandemlog.server.control.balancing.ReplicaManager;
import io.tandemlog.server.control.bootstrap.MemberSearch;
import io.tandemlog.server.control.bootstrap.PeerAdmission;
import io.tandemlog.server.control.bootstrap.StartBarrier;
import io.tandemlog.server.control.clock.ClusterClock;
import io.tandemlog.server.control.command.CommandHandler;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.ControlSettings;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.controller.ControllerService;
import io.tandemlog.server.control.controller.ControllerStorage;
import io.tandemlog.server.control.controller.MetadataFreshness;
import io.tandemlog.server.control.controller.MovePermit;
import io.tandemlog.server.control.controller.QuotaReporter;
import io.tandemlog.server.control.controller.RestoredTokenVerifier;
import io.tandemlog.server.control.controller.RetentionService;
import io.tandemlog.server.control.controller.SplitComparison;
import io.tandemlog.server.control.controller.WindowService;
import io.tandemlog.server.control.disk.DiskNotNeededException;
import io.tandemlog.server.control.disk.DiskRollbackDetector;
import io.tandemlog.server.control.disk.StoredMembership;
import io.tandemlog.server.control.liveness.DelayMonitor;
import io.tandemlog.server.control.liveness.DiskTimeout;
import io.tandemlog.server.control.liveness.MinorityDetector;
import io.tandemlog.server.control.liveness.NodeDelay;
import io.tandemlog.server.control.liveness.PeerMonitor;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.liveness.ProbeState;
import io.tandemlog.server.control.liveness.ProgressMonitor;
import io.tandemlog.server.control.liveness.SlowNodeDetector;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.routing.AddressSampler;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.control.routing.LoopViews;
import io.tandemlog.server.control.routing.MovePacer;
import io.tandemlog.server.control.routing.NodeCondition;
import io.tandemlog.server.control.routing.RouteTable;
import io.tandemlog.server.control.status.DelayReport;
import io.tandemlog.server.control.status.LinkReport;
import io.tandemlog.server.control.status.NodeExclusion;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.RejoinCheck;
import io.tandemlog.server.control.status.RelayCheck;
import io.tandemlog.server.control.status.StatusCollector;
import io.tandemlog.server.control.status.ZoneWarnings;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.kernel.PolicyStore;
import io.tandemlog.server.kernel.Release;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.server.kernel.activity.ActivityScope;
import io.tandemlog.server.kernel.schema.ActivityReport;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.ReplicationNode;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.server.session.LinkListener;
import io.tandemlog.server.session.LinkListener.Cause;
import io.tandemlog.server.session.SessionLayer;
import io.tandemlog.storage.NodeStorage;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Wires the control plane of a member, and decides whether the node accepts writes. */
public final class ControlPlane {
  private static final Logger LOGGER = LoggerFactory.getLogger(ControlPlane.class);

  private static final long REACHABILITY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final NodeServices services;
  private final ControlSettings settings;
  private final SessionLayer sessions;
  private final ControlContext context;
  private final LoopViews views;
  private final MetadataService metadata;
  private final DiskRollbackDetector rollbackDetector;
  private final PeerAdmission admission;
  private final StartBarrier barrier;
  private final ClusterClock clock;
  private final RouteTable routes;
  private final ProbeService probes;
  private final PeerMonitor peers;
  private final MinorityDetector minority;
  private final DelayMonitor delays;
  private final ProgressMonitor progress;
  private final SlowNodeDetector slowNodeDetector;
  private final LeadershipRequester requester;
  private final ControllerService controller;
  private final RetentionService retention;
  private final QuotaReporter quotas;
  private final WindowService windows;
  private final SplitComparison splitComparison;
  private final RestoredTokenVerifier tokenVerifier;
  private final LocalReplicas replicas;
  private final StatusCollector collector;
  private final RejoinCheck rejoinCheck;
  private final RelayCheck relayCheck;
  private final MemberCommands commands;
  private final Map<Integer, String> addresses = new TreeMap<>();
  private final AddressSampler addressSampler;
  private BitSet peerIds = new BitSet();
  private boolean isServing;
  private boolean isStopping;
  private boolean isStopEnding;
  private long handoverStepNanos;
  private NodeCondition localCondition = NodeCondition.DOWN;
  private boolean isAcceptingWrites;
  private boolean isInMajority;
  private boolean isReachabilityStale;

  public ControlPlane(
      NodeServices services,
      ControlSettings settings,
      Windows windowSettings,
      SessionLayer sessions,
      StoredMembership membership) {
    this.services = services;
    this.settings = settings;
    this.sessions = sessions;
    services.authenticator().getTokenVersions().setCutOff(true);
    int nodeId = membership.identity().nodeId();
    context =
        new ControlContext(
            nodeId,
            services.getControlLoop(),
            sessions.getMessenger(0),
            services.counters().getFirst());
    addressSampler = new AddressSampler(context.loop().getRandom());
    MovePacer movePacer = new MovePacer(context.getNanos());
    views =
        new LoopViews(
            services.loops().stream()
                .map(
                    loop ->
                        new LoopView(
                            loop,
                            services.cluster(),
                            nodeId,
                            membership.metadata(),
                            sessions.getClusterTime(),
                            services.authenticator().getTokenVersions(),
                            windowSettings,
                            movePacer,
                            this::onMisrouted))
                .toList());
    metadata =
        new MetadataService(
            context, services.storage(), services.authenticator(), membership.metadata());
    rollbackDetector = new DiskRollbackDetector(context, services.storage(), membership);
    admission =
        new PeerAdmission(context, services, sessions, metadata, settings.messageVersions());
    barrier =
        new StartBarrier(
            context,
            membership,
            metadata,
            admission,
            new MemberSearch(context, services, sessions, metadata, admission));
    routes = new RouteTable(changes -> views.publishUpdate(view -> view.setRoutes(changes)));
    clock =
        new ClusterClock(
            context,
            settings,
            sessions.getClusterTime(),
            views,
            services.authenticator().getTokenVersions());
    probes =
        new ProbeService(
            context,
            routes,
            metadata,
            rollbackDetector,
            clock,
            sessions::isConnected,
            this::onReachabilityChanged);
    peers =
        new PeerMonitor(
            context, settings, views, sessions, metadata, rollbackDetector, this::onPeerSilent);
    minority = new MinorityDetector(context, probes);

    progress =
        new ProgressMonitor(
            context, services, new DiskTimeout(context, metadata, peers, settings.diskTimeout()));
    delays = new DelayMonitor(context, peers, sessions, progress, services.cpuWaitShare());
    slowNodeDetector = new SlowNodeDetector(nodeId, this::findZone, this::isUp);
    probes.setDelayListener(slowNodeDetector::recordDelay);
    requester =
        new LeadershipRequester(
            views.views().getFirst(),
            services.loops().size(),
            slowNodeDetector,
            new LeaderLoadBalancer(
                views.views().getFirst(), slowNodeDetector, this::transferForLoad));
    controller = new ControllerService(context, services, settings, metadata, routes, probes);
    retention = new RetentionService(context, routes, controller);
    quotas = new QuotaReporter(context, routes, views);
    windows = new WindowService(context, windowSettings, metadata, controller);
    splitComparison = new SplitComparison(context, routes, controller);
    MetadataFreshness freshness = new MetadataFreshness(context, routes, metadata, controller);
    services.authenticator().setFreshnessCheck(freshness);
    tokenVerifier = new RestoredTokenVerifier(context, services, metadata, controller, freshness);
    replicas = new LocalReplicas(services, probes, requester, this::updatePeers);
    collector = new StatusCollector(context, metadata, probes, this::collectReport);
    rejoinCheck = new RejoinCheck(context, collector, probes::isUp);
    relayCheck = new RelayCheck(context, collector, this::createLinkReport);
    TokenCommands tokens =
        new TokenCommands(context, services.authenticator(), metadata, controller, collector);
    commands =
        new MemberCommands(
            tokens,
            new DiskTrust(context, services.startId(), replicas, controller),
            new RetentionCommand(context, retention),
            new WindowsCommand(windows, collector),
            new GroupRecovery(context, routes, replicas, controller),
            nodeId,
            new JoinCommands(
                services,
                metadata,
                controller,
                barrier,
                admission,
                new InitReplies(context, services.cluster(), metadata, probes, collector)),
            new NodeResolver(metadata, admission, probes),
            metadata,
            controller,
            collector,
            () -> isInMajority);
  }

  /**
   * Contacts the other nodes, and runs {@code onDiskChecked} once every replica peer and controller
   * member that can be reached has confirmed that this disk is not an old copy.
   */
  public void start(Runnable onDiskChecked) {
    SessionEvents events = new SessionEvents();
    context.messenger().addListener(events);
    sessions.addLinkListener(events);
    context.messenger().register(MovePermit.TYPE, (_, _, permit) -> replicas.onMovePermit(permit));
    metadata.addListener(this::onMetadataChanged);
    context.runPeriodically(PeerMonitor.INTERVAL_NANOS, this::onTick);
    new GatewayBalancer(
            context, services, probes, replicas, requester, views.views().getFirst(), admission)
        .start();

    probes.getProbeStates().stream().filter(this::isWitness).forEach(probes::probeWithoutDialLimit);
    barrier.start(this::areWitnessesResolved, () -> rollbackDetector.countStart(onDiskChecked));
  }

  /** Returns the view of a loop. May be called on that loop. */
  public ClusterView getView(int loopIndex) {
    return views.views().get(loopIndex);
  }

  public CommandHandler getCommands() {
    return commands;
  }

  /** Returns the retention policy at this node's replica of the controller. */
  public PolicyStore getPolicyStore() {
    return retention;
  }

  /** Opens a loop's replicas, on that loop. */
  public ReplicationHost openReplicas(
      LoopContext loopContext,
      ReplicationNode replication,
      PartitionMetrics partitionMetrics,
      StateMachine.Factory partitions) {
    StateMachine.Factory controllerStorage = new ControllerStorage(controller);
    ReplicationHost host =
        replication.startHost(
            loopContext,
            groupId -> groupId == MessageTargets.CONTROLLER_GROUP ? controllerStorage : partitions,
            replicas.createListener());
    int loopIndex = loopContext.loop().getIndex();
    replicas.startManager(
        loopIndex,
        new ReplicaManager(
            views.views().get(loopIndex),
            services.loops().size(),
            host,
            partitionMetrics,
            loopContext,
            (permit, isFinished) ->
                context.loop().execute(() -> controller.reportMove(permit, isFinished)),
            report -> context.loop().execute(() -> controller.reportSplit(report))));
    return host;
  }

  /** Every loop has opened its replicas. */
  public void onServing() {
    isServing = true;
    ZoneWarnings.findWarnings(metadata.getMetadata())
        .forEach(warning -> LOGGER.warn("In this cluster, {}", warning));

    updateOwnState();
    probes.getProbeStates().stream().filter(this::isWitness).forEach(probes::requestProbe);
  }

  /** Starts to shed clients and leaderships, and runs {@code onDone} once the latter have left. */
  public void beginStop(Runnable onDone) {
    isStopping = true;
    updateOwnState();
    replicas.handOverLeaderships(onDone);
  }

  /** Refuses writes from now on. */
  public void endStop() {
    isStopEnding = true;
    updateOwnState();
  }

  /**
   * Returns whether a rollout may go on: every voter that this node must supply counts now, the
   * node depends on no single relay, and it has led again since its start.
   */
  public boolean hasRejoined() {
    return !isExcluded()
        && !requester.isVoterMissing()
        && rejoinCheck.isPassing(metadata.getLatestMetadata())
        && relayCheck.isPassing()
        && requester.hasRejoined();
  }

  private boolean isExcluded() {
    return !NodeExclusion.findExclusions(
            services.scrubStatus().get().isStoreUnverified(),
            progress.isDiskStalled(),
            createDelayReport(),
            isAcceptingWrites && !isStopping)
        .isEmpty();
  }

  public boolean isCatchingUp() {
    return requester.isCatchingUp();
  }

  private boolean areWitnessesResolved() {
    return probes.getProbeStates().stream()
        .allMatch(probeState -> probeState.isResolved() || !isWitness(probeState));
  }

  private boolean isWitness(ProbeState probeState) {
    return peerIds.get(probeState.nodeId)
        || metadata
            .getMetadata()
            .getPlacement(MessageTargets.CONTROLLER_GROUP)
            .isHostedBy(probeState.nodeId);
  }

  private void onMetadataChanged(ClusterMetadata current) {
    if (current.formatLevel() > settings.messageVersions().getMaxFormatLevel()) {
      throw new IllegalStateException(
          "the cluster has format level %d, but this build supports at most %d; run a newer build"
              .formatted(current.formatLevel(), settings.messageVersions().getMaxFormatLevel()));
    }
    if (current.isRetired(context.nodeId())) {
      if (current.findNodeAt(services.self().address()) != null) {
        throw new DiskNotNeededException(
            "node "
                + context.nodeId()
                + " was replaced by another disk at "
                + services.self().address());
      }
      LOGGER.warn(
          "Node {} was removed from the cluster. Stop it; empty its data directory to join again",
          context.nodeId());
      sessions.close();
    }
    for (int nodeId : List.copyOf(addresses.keySet())) {
      if (current.isRetired(nodeId)) {
        addresses.remove(nodeId);
        sessions.forgetNode(nodeId);
      }
    }
    for (NodeRecord node : current.nodes().values()) {
      if (node.id() != context.nodeId()
          && !current.isRetired(node.id())
          && !node.getAddress().equals(addresses.put(node.id(), node.getAddress()))) {
        sessions.setAddress(node.id(), node.getAddress());
      }
    }
    views.publishUpdate(view -> view.setMetadata(current));

    context.loop().getCycle().setNodeCount(current.nodes().size());
    slowNodeDetector.setToleranceFactor(context.loop().getCycle().getLengthFactor());
    probes.onMetadataChanged(current);
    clock.onMetadataChanged(current);
    quotas.onPolicyChanged(current.retention());
    replicas.reconcileReplicas();
    updatePeers();
    onReachabilityChanged();
  }

  private boolean isUp(int nodeId) {
    return probes.isUp(nodeId);
  }

  private void transferForLoad(LeaderLoadBalancer.Transfer transfer) {
    replicas.transferForLoad(transfer);
  }

  private void onPeerSilent(int nodeId) {
    probes.onPeerSilent(nodeId);
    sessions.checkDirectLink(nodeId);
  }

  private void updatePeers() {
    ClusterMetadata current = metadata.getMetadata();
    BitSet memberIds = new BitSet();
    replicas.addMembers(current, context.nodeId(), memberIds);
    peerIds = new BitSet();
    memberIds.stream()
        .filter(id -> id != context.nodeId() && !current.isRetired(id))
        .forEach(peerIds::set);
    rollbackDetector.setPeers(current, peerIds);
    peers.setRequiredPeers(peerIds);
  }

  private void onTick() {
    progress.onTick();
    long oldExtensionNanos = peers.getTimeoutExtensionNanos();
    peers.onTick();
    long extensionNanos = peers.getTimeoutExtensionNanos();
    if (extensionNanos != oldExtensionNanos) {
      sessions.setTimeoutExtensionNanos(extensionNanos);
      views.publishUpdate(view -> view.setTimeoutExtensionNanos(extensionNanos));
    }
    boolean hasBecomeSlow = updateDelay();
    requester.onTick(services.isWarmingUp().getAsBoolean());
    long newStepNanos = requester.getStepNanos();
    if (newStepNanos != handoverStepNanos) {
      handoverStepNanos = newStepNanos;
      views.publishUpdate(view -> view.setHandoverStepNanos(newStepNanos));
    }
    int timedOutCount = probes.checkTimeouts(extensionNanos);
    minority.onTick(metadata.getMetadata(), timedOutCount);
    if (timedOutCount > 0) {
      onReachabilityChanged();
    }
    updateOwnState();
    rejoinCheck.onTick(isExcluded(), requester.isVoterMissing(), peerIds);
    relayCheck.onTick(metadata.getMetadata().nodes().keySet(), peerIds);
    if (hasBecomeSlow) {
      replicas.startTransfers();
    }
    if (isServing) {
      windows.onTick();
      splitComparison.onTick();
      tokenVerifier.onTick(sessions::isConnected);
      controller.onTick();
    }
  }

  /** Returns whether this node has just become slow. */
  private boolean updateDelay() {
    NodeDelay delay =
        delays.measureDelay(
            requester.hasRejoined() && localCondition.isHealthy() && !localCondition.isAvoided());
    probes.setOwnDelay(delay);
    boolean wasSlow = slowNodeDetector.isSlow();
    slowNodeDetector.setLinkDelayMicros(delays.getLinkDelayMicros());
    slowNodeDetector.onTick(delay, context.getNanos());
    if (LOGGER.isDebugEnabled()) {
      LOGGER.debug(
          "Node {} has {} and {} leaderships; the medians are {} us, {}% of utilization and {}% of CPU wait",
          context.nodeId(),
          delay,
          views.views().getFirst().getLeaderCount(context.nodeId()),
          slowNodeDetector.getBaselineMicros(),
          slowNodeDetector.getMedianUtilizationPercent(),
          slowNodeDetector.getMedianCpuWaitPercent());
    }
    if (slowNodeDetector.isSlow() && !wasSlow) {
      context.counters().increment("cluster.node_became_slow");
      LOGGER.warn(
          "Node {} is slow, and sheds its leaderships and clients: its delay is {} us against a median of {} us, its CPU wait is {}% against {}%, and it loses {}% of its packets",
          context.nodeId(),
          delay.delayMicros(),
          slowNodeDetector.getBaselineMicros(),
          delay.cpuWaitPercent(),
          slowNodeDetector.getMedianCpuWaitPercent(),
          delays.getLossPerMille() / 10.0);
    } else if (wasSlow && !slowNodeDetector.isSlow()) {
      LOGGER.info("Node {} is no longer slow", context.nodeId());
    }
    return slowNodeDetector.isSlow() && !wasSlow;
  }

  private @Nullable String findZone(int nodeId) {
    NodeRecord node = metadata.getMetadata().nodes().get(nodeId);
    return node == null ? null : node.getZone();
  }

  /** The update visits every node, so a burst of changes shares one. */
  private void onReachabilityChanged() {
    if (!isReachabilityStale) {
      isReachabilityStale = true;
      context
          .loop()
          .schedule(
              REACHABILITY_DELAY_NANOS,
              () -> {
                isReachabilityStale = false;
                isInMajority = minority.isInMajority(metadata.getMetadata());
                services.authenticator().getTokenVersions().setCutOff(!isInMajority);
                updateOwnState();
                updateGatewayAddresses();
              });
    }
  }

  private void updateOwnState() {
    // A replica that has been opened works, although the node's other loops may not serve yet.
    NodeCondition newLocalCondition = createCondition(progress.canReplicate());
    if (!newLocalCondition.equals(localCondition)) {
      localCondition = newLocalCondition;
      views.publishUpdate(view -> view.setPeerState(context.nodeId(), newLocalCondition));
    }
    NodeCondition condition = createCondition(isServing && progress.canReplicate());
    peers.setOwnCondition(condition);
    if (probes.setOwnCondition(condition)) {
      // The witnesses include the controller's members, which place the replicas.
      probes.getProbeStates().stream().filter(this::isWitness).forEach(probes::requestProbe);
    }
    ClusterMetadata current = metadata.getMetadata();
    boolean hasLeft = admission.getExclusion() != null || current.isRetired(context.nodeId());
    if (hasLeft) {
      services.authenticator().getTokenVersions().markFrozen();
    }
    boolean isAccepting =
        isServing
            && !isStopEnding
            && !hasLeft
            && isInMajority
            && clock.isTimeKnown()
            && !progress.isLoopBlocked();
    if (isAccepting != isAcceptingWrites) {
      isAcceptingWrites = isAccepting;
      if (!isAccepting && !isStopping && !progress.isLoopBlocked()) {
        LOGGER.warn(
            "Refusing writes: node {} reaches under half of its cluster, or was removed",
            context.nodeId());
        context.counters().increment("cluster.writes_refused");
      }
      updateGatewayAddresses();
      views.publishUpdate(view -> view.setAcceptingWrites(isAccepting));
    }
  }

  private NodeCondition createCondition(boolean isWorking) {
    return new NodeCondition(
        isWorking,
        isStopping,
        services.storage().getLog().isNearlyFull(),
        progress.isDiskFaulty(),
        requester.getReadiness());
  }

  private void updateGatewayAddresses() {
    BitSet avoidedIds = probes.findAvoidedIds();
    AddressSampler.Sample sample =
        addressSampler.updateSample(
            metadata.getMetadata().nodes().values(),
            this::findUsableAddress,
            nodeId -> isInMajority && !avoidedIds.get(nodeId));
    if (sample != null) {
      views.publishUpdate(view -> view.setNodeAddresses(sample));
    }
    views.publishUpdate(view -> view.setAvoidedIds(avoidedIds));
  }

  private @Nullable String findUsableAddress(NodeRecord node) {
    boolean isUsable = node.id() == context.nodeId() ? isAcceptingWrites : probes.isUp(node.id());
    return isUsable ? admission.getAddress(node) : null;
  }

  /** Called on any loop. */
  private void onMisrouted(int nodeId) {
    context
        .loop()
        .execute(
            () -> {
              context.counters().increment("cluster.misrouted");
              probes.sendClaims(nodeId);
            });
  }

  private LinkReport createLinkReport() {
    return LinkReport.create(
        metadata.getMetadata().nodes().keySet(),
        probes::isUp,
        sessions::isRelayed,
        sessions.isRelayEnabled());
  }

  private DelayReport createDelayReport() {
    return new DelayReport(
        slowNodeDetector.getOwnDelay().delayMicros(),
        slowNodeDetector.getOwnDelay().cpuWaitPercent(),
        slowNodeDetector.isSlow(),
        requester.hasRejoined());
  }

  private void collectReport(ActivityScope scope, Consumer<NodeReport> consumer) {
    replicas.collectActivity(scope, activity -> completeReport(activity, consumer));
  }

  private void completeReport(ActivityReport activity, Consumer<NodeReport> consumer) {
    NodeStorage storage = services.storage();
    String disk =
        progress.isDiskStalled()
            ? NodeReport.DISK_STALLED
            : storage.getLog().isNearlyFull() ? NodeReport.DISK_NEARLY_FULL : "ok";
    boolean wasServing = isServing;
    // A revocation relies on this node having had these versions before it read its replicas'
    // terms.
    long latestVersion = metadata.getLatestVersion();
    long storedVersion = metadata.getMetadata().version();
    replicas.collectReport(
        loops ->
            consumer.accept(
                new NodeReport(
                    latestVersion,
                    storedVersion,
                    isAcceptingWrites && !isStopping,
                    routes.countUnrouted(metadata.getMetadata()),
                    disk,
                    storage.getDiskUsage(),
                    loops,
                    settings.messageVersions().getMaxFormatLevel(),
                    wasServing,
                    rollbackDetector.createReport(),
                    clock.createReport(),
                    services.scrubStatus().get(),
                    services.erasureStatus().get(),
                    createLinkReport(),
                    windows.getSettings(),
                    services.authenticator().getTokenVersions().isUnverified(),
                    createDelayReport(),
                    Release.VERSION,
                    activity)));
  }

  private final class SessionEvents implements Messenger.Listener, LinkListener {
    @Override
    public void onPeerReset(int nodeId) {
      probes.onContactLost(nodeId);
    }

    @Override
    public void onConnected(int nodeId, String advertisedAddress) {
      probes.onConnected(nodeId);
    }

    @Override
    public void onDisconnected(int nodeId, Cause cause) {
      // A direct dial can fail while a relayed session works.
      if (!sessions.isConnected(nodeId)) {
        peers.onSessionLost(nodeId);
        probes.onContactLost(nodeId);
        collector.onSessionLost(nodeId);
      }
    }
  }
}
