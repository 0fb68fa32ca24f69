package io.tandemlog.server.gateway.connection;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Hello;
import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.Welcome;
import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.gateway.commit.CommitBudget;
import io.tandemlog.server.gateway.commit.CommitFrame;
import io.tandemlog.server.gateway.commit.CommitScheduler;
import io.tandemlog.server.gateway.commit.CommitServices;
import io.tandemlog.server.gateway.commit.FullPartitions;
import io.tandemlog.server.gateway.commit.KeyParser;
import io.tandemlog.server.gateway.commit.QuotaGate;
import io.tandemlog.server.gateway.follow.ConnectionFollows;
import io.tandemlog.server.gateway.follow.FollowMemory;
import io.tandemlog.server.gateway.follow.FollowScan;
import io.tandemlog.server.gateway.follow.FollowService;
import io.tandemlog.server.gateway.output.Coalescer;
import io.tandemlog.server.gateway.output.OutputMonitor;
import io.tandemlog.server.gateway.request.ExplainRequests;
import io.tandemlog.server.gateway.request.RequestServices;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LatencyTimeout;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.Access;
import io.tandemlog.server.messages.BackupCalls;
import io.tandemlog.server.messages.UpstreamRequests;
import io.tandemlog.server.messages.operation.CommitProtocol;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The client connections of one loop. */
public final class Gateway {

  private static final String CUT_OFF_REASON =
      "the node is cut off from most of the cluster, or is stopping";
  private static final long WELCOME_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final int MAX_WELCOME_POLLS = 25;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  final NodeLoop loop;
  final AdminService admin;
  final CommitBudget budget;
  final OutputMonitor outputMonitor;
  final PartialFrames partialFrames;
  final Budget requestBudget;
  final Coalescer coalescer;
  @Nullable GatewayServices services;
  private final Long2ObjectLinkedOpenHashMap<ClientConnection> clients =
      new Long2ObjectLinkedOpenHashMap<>();
  private @Nullable ClientMover mover;
  private boolean isTickScheduled;

  public Gateway(
      NodeLoop loop, AdminService admin, MemoryPool memory, long budgetBytes, long bufferBytes) {
    outputMonitor = new OutputMonitor(loop, bufferBytes);
    partialFrames = new PartialFrames(loop, bufferBytes);
    requestBudget = Budget.createRoot(bufferBytes, Budget.UNLIMITED).joinPool(memory);
    this.loop = loop;
    this.admin = admin;
    coalescer = new Coalescer(loop);
    budget = new CommitBudget(budgetBytes, loop.getNanos());
  }

  /** Starts to serve data. Clients that connected earlier are asked to connect again. */
  public void start(
      LoopContext context,
      UpstreamRequests upstream,
      BackupCalls backupCalls,
      FollowMemory followMemory,
      KeyParser keyParser) {
    FollowService follows = new FollowService(context, upstream, outputMonitor, followMemory);
    CommitScheduler scheduler = new CommitScheduler(context, budget.getBudgetBytes());
    services =
        new GatewayServices(
            context,
            follows,
            new RequestServices(context, upstream, new ExplainRequests(context), backupCalls),
            new CommitServices(
                context,
                upstream,
                budget,
                scheduler,
                new FullPartitions(context, upstream),
                new QuotaGate(context),
                new LatencyTimeout(context.loop().getNanos()),
                new CommitFrame(context.cluster(), keyParser)));
    context.messenger().register(CommitProtocol.RESULT, (_, _, body) -> onResult(body));
    context
        .cluster()
        .addListener(
            new ClusterView.Listener() {
              @Override
              public void onRouteReset(int partitionId) {
                follows.onRouteReset(partitionId);
                scheduler.onRouteReset(partitionId);
                expectBacklog();
                for (ClientConnection client : clients.values()) {
                  if (client.commits != null) {
                    client.commits.onRouteReset(partitionId);
                  }
                }
              }

              @Override
              public void onPartitionsRetired(IntList retiredIds) {
                for (int partitionId : retiredIds) {
                  follows.onPartitionRetired(partitionId);
                  for (ClientConnection client : clients.values()) {
                    if (client.commits != null) {
                      client.commits.onPartitionRetired(partitionId);
                    }
                  }
                }
              }

              @Override
              public void onSuspicionEnded() {
                expectBacklog();
                for (ClientConnection client : clients.values()) {
                  if (client.commits != null) {
                    client.commits.announceAvailablePartitions();
                  }
                }
              }

              @Override
              public void onWritesRefused() {
                sendGoAwayToAll(CUT_OFF_REASON);
              }
            });
    mover = new ClientMover(context, clients.values());
    // A client leaves at GOAWAY, and its repeated init would find that the cluster already exists.
    for (ClientConnection client : clients.values()) {
      client.whenRequestsAnswered(
          () -> client.sendGoAway("the node has joined its cluster", getGatewayAddresses()));
    }
  }

  public void acceptClient(Connection connection, Hello hello, Access access) {
    ClientConnection client = new ClientConnection(this, connection, hello, access);
    if (services != null) {
      client.output.setTimestampSource(services.requests().upstream()::getSeenTimestamp);
    }
    ClientConnection replaced = clients.get(client.clientId);
    if (replaced != null) {
      replaced.closeWithError(
          ErrorDetail.of(ErrorCode.UNAVAILABLE, "the client has connected again"));
    }
    clients.put(client.clientId, client);
    connection.setHandler(client);
    connection.setMaxFrameBytes(Limits.MAX_FRAME_BYTES);
    sendWelcomeAfterElections(client, MAX_WELCOME_POLLS);
    scheduleTick();
  }

  /** Waits until a stopping node has moved the clients that it can, and sends the others away. */
  public void closeForStop(Runnable onDone) {
    if (mover != null && mover.hasClientsToShed()) {
      loop.schedule(TICK_NANOS, () -> closeForStop(onDone));
    } else {
      sendGoAwayToAll("the node is stopping");
      onDone.run();
    }
  }

  private void sendGoAwayToAll(String reason) {
    clients.values().forEach(client -> client.sendGoAway(reason, getGatewayAddresses()));
  }

  /** Passes the gateway's figures to {@code consumer}, in this or a later iteration. */
  public void collectSample(Consumer<GatewaySample> consumer) {
    List<ConnectionFollows> follows =
        clients.values().stream().map(client -> client.follows).filter(Objects::nonNull).toList();
    FollowScan.start(
        loop,
        follows,
        summary ->
            consumer.accept(
                new GatewaySample(
                    clients.size(), budget.getUsedBytes(), budget.latencies.copy(), summary)));
  }

  /**
   * Assigns a client to the leader of its placement key. Without one, only a client that {@code
   * isNew} is assigned: any other has been before, and must not take a turn.
   */
  Welcome createWelcome(ClientConnection client, boolean isNew) {
    ClusterView cluster = services == null ? null : services.context().cluster();
    KeyPlacement placement = client.placement;
    String leaderAddress = placement == null ? null : placement.findLeaderAddress();
    List<String> assigned = null;
    if (leaderAddress != null) {
      assigned = new ArrayList<>(getGatewayAddresses());
      assigned.remove(leaderAddress);
      assigned.addFirst(leaderAddress);
    } else if (cluster != null && isNew && (placement == null || !placement.isLeaderLocal())) {
      assigned = cluster.assignGateway();
    }
    return new Welcome(
        Hello.VERSION,
        assigned == null ? 0 : Welcome.ASSIGNS_GATEWAY,
        cluster == null ? 0 : cluster.getCluster().clusterId(),
        cluster == null ? 0 : cluster.getLocalNodeId(),
        getClusterMicros(),
        Math.toIntExact(
            client.commits == null
                ? budget.getWindowBytes(/* waitingBytes= */ 0)
                : client.commits.grantFirstWindow()),
        assigned == null ? getGatewayAddresses() : assigned,
        client.clientId,
        cluster == null ? 0 : cluster.getCluster().incarnationId());
  }

  long getClusterMicros() {
    return services == null
        ? loop.getWallMicros()
        : services.context().cluster().getClusterMicros();
  }

  void remove(ClientConnection client) {
    clients.remove(client.clientId, client);
  }

  /**
   * The clients of a dead node arrive just when its partitions elect leaders, and reopen all their
   * follows. That would triple the time of the elections, which every client waits for.
   */
  private void sendWelcomeAfterElections(ClientConnection client, int remainingPolls) {
    if (remainingPolls > 0
        && services != null
        && services.context().cluster().isElectionInProgress()) {
      loop.schedule(
          WELCOME_POLL_NANOS, () -> sendWelcomeAfterElections(client, remainingPolls - 1));
    } else {
      client.sendWelcome();
    }
  }

  private void expectBacklog() {
    budget.expectBacklog();
    for (ClientConnection client : clients.values()) {
      if (client.commits != null) {
        client.commits.updateWindow(loop.getNanos());
      }
    }
  }

  private List<String> getGatewayAddresses() {
    return services == null ? List.of() : services.context().cluster().getGatewayAddresses();
  }

  private void onResult(ByteBuf body) {
    ClientConnection client = clients.get(body.readLong());
    if (client != null && client.commits != null) {
      client.commits.onResult(body);
    }
  }

  private void scheduleTick() {
    if (!isTickScheduled && !clients.isEmpty()) {
      isTickScheduled = true;
      loop.schedule(TICK_NANOS, this::onTick);
    }
  }

  private void onTick() {
    isTickScheduled = false;
    long nowNanos = loop.getNanos();
    List<ClientConnection> current = List.copyOf(clients.values());
    if (services != null) {
      services.commits().scheduler().onTick();
    }
    LongSummaryStatistics peakBytes = new LongSummaryStatistics();
    for (ClientConnection client : current) {
      if (client.commits != null && client.commits.isActive(nowNanos)) {
        peakBytes.accept(client.commits.takePeakBytes());
      }
    }
    budget.updateShares(
        peakBytes,
        loop.getUtilization(),
        services == null ? 1 : services.context().cluster().getNodeCount(),
        nowNanos);
    current.forEach(client -> client.onTick(nowNanos));
    partialFrames.onTick();
    if (mover != null) {
      mover.reportChanges();
      mover.shedClients();
    }
    if (services != null && !services.context().cluster().isAcceptingWrites()) {
      current.stream()
          .filter(client -> client.shouldMove(nowNanos))
          .forEach(client -> client.sendGoAway(CUT_OFF_REASON, getGatewayAddresses()));
    }
    scheduleTick();
  }
}
