package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.FrameType;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Welcome;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Wires a client's state machines to its connection. Runs on the loop. */
final class ClientCore implements GatewayConnection.Listener {
  final GatewayConnection gateway;
  final CommitPipeline commits;
  final FollowTable follows;
  final WatchTable watches;
  final RequestTable requests;
  private final ClientContext context;
  private final long connectTimeoutNanos;
  private final Runnable onClosed;
  private final Map<Long, CompletableFuture<Void>> connectWaiters = new LinkedHashMap<>();
  private long nextWaiterId;
  private volatile CompletableFuture<Void> lastCommits = CompletableFuture.completedFuture(null);
  private volatile boolean isShutDown;

  /** {@code onClosed} runs on the loop once the client no longer needs the loop. */
  ClientCore(
      ClientContext context,
      ClientBuilder settings,
      byte[] identity,
      SubmissionBuffer buffer,
      Runnable onClosed) {
    this.context = context;
    this.onClosed = onClosed;
    connectTimeoutNanos = ClientContext.toNanos(settings.connectTimeout);
    gateway = new GatewayConnection(context, settings, identity, this);
    follows = new FollowTable(context, gateway, settings.deliveryBudgetBytes);
    watches = new WatchTable(context, gateway);
    commits = new CommitPipeline(context, gateway, buffer, follows::sendOpens, settings);
    requests = new RequestTable(context, gateway, ClientContext.toNanos(settings.requestTimeout));
  }

  void addConnectWaiter(CompletableFuture<Void> future) {
    long waiterId = nextWaiterId++;
    connectWaiters.put(waiterId, future);
    completeConnectWaiters();
    context.loop.schedule(
        connectTimeoutNanos,
        () -> {
          if (connectWaiters.remove(waiterId) != null) {
            ErrorDetail cause = gateway.getLastError();
            String message = "not connected after " + connectTimeoutNanos / 1_000_000 + " ms: ";
            context.fail(
                future, TandemException.ofFailure(cause.code(), message + cause.message()));
          }
        });
  }

  /** Fails all that is unfinished. May be called from any thread, any number of times. */
  void close(ErrorDetail reason, boolean isGraceful) {
    context.postShutdown(reason, () -> shutDown(reason, isGraceful));
  }

  /** Like {@link #close}, but first lets each commit call reach its result or its timeout. */
  void closeAfterCommits(ErrorDetail reason) {
    context.postShutdown(
        reason,
        () -> {
          // This ends the hosts of consumer groups, whose releases are then among the calls.
          watches.endAll(TandemException.ofFailure(reason));
          List<CompletableFuture<CommitResult>> calls = commits.listUnfinishedCalls();
          if (calls.isEmpty()) {
            shutDown(reason, true);
          } else {
            lastCommits = CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
            follows.endAll(TandemException.ofFailure(reason));
            // The results arrive on the socket, and a closed client refuses setReading(true).
            gateway.setReading(true);
            commits.setCallsEndedListener(() -> close(reason, true));
          }
        });
  }

  /** May be called from any thread. */
  boolean isShutDown() {
    return isShutDown;
  }

  /** Completes with the futures for which {@link #closeAfterCommits} has waited. */
  CompletableFuture<Void> whenLastCommitsComplete() {
    return lastCommits;
  }

  private void shutDown(ErrorDetail reason, boolean isGraceful) {
    if (isShutDown) {
      return;
    }
    isShutDown = true;
    TandemException error = TandemException.ofFailure(reason);
    connectWaiters.values().forEach(future -> context.fail(future, error));
    connectWaiters.clear();
    commits.close(reason);
    requests.close(reason);
    watches.endAll(error);
    follows.close(error);
    gateway.close(isGraceful);
    context.dispatcher.runWhenDrained(onClosed);
  }

  @Override
  public void onConnected(Welcome welcome) {
    commits.onConnected(welcome.commitWindowBytes());
    follows.deferSend();
    watches.onConnected();
    requests.sendQueued();
    completeConnectWaiters();
  }

  @Override
  public void onDisconnected() {
    commits.onDisconnected();
    follows.onDisconnected();
    watches.onDisconnected();
    requests.onDisconnected();
  }

  @Override
  public void onFrame(int frameType, ByteBuf body) {
    switch (frameType) {
      case FrameType.COMMIT_RESULT -> commits.onResult(body);
      case FrameType.COMMIT_WINDOW -> commits.onWindow(body);
      case FrameType.RESPONSE -> requests.onResponse(body);
      case FrameType.RECORD,
          FrameType.FOLLOW_OPENED,
          FrameType.FOLLOW_CAUGHT_UP,
          FrameType.FOLLOW_ENDED,
          FrameType.FOLLOW_CLOSED ->
          follows.onFrame(frameType, body);
      case FrameType.WATCH_NAMES, FrameType.WATCH_ENDED -> watches.onFrame(frameType, body);
      default -> throw new MalformedFrameException("unexpected frame type " + frameType);
    }
  }

  @Override
  public void onPartialFrame(ByteBuf received) {
    follows.onPartialFrame(received);
  }

  @Override
  public void onWritable() {
    commits.deferSend();
    follows.deferSend();
  }

  @Override
  public void onRejected(ErrorDetail error) {
    close(error, false);
  }

  /** Commits and requests end by their timeouts, but a follow has none. */
  @Override
  public void onReconnectRefused(ErrorDetail error) {
    TandemException reason = TandemException.ofFailure(error);
    watches.endAll(reason);
    follows.endAll(reason);
  }

  @Override
  public boolean isPipelining() {
    return commits.isPipelining();
  }

  @Override
  public boolean hasAdminRequests() {
    return requests.hasAdminRequests();
  }

  @Override
  public boolean hasUnansweredRequests() {
    return requests.hasUnansweredRequests();
  }

  @Override
  public boolean hasUnresolvedCommits() {
    return commits.hasUnresolvedCommits();
  }

  private void completeConnectWaiters() {
    if (gateway.isReady()) {
      connectWaiters
          .values()
          .forEach(future -> context.dispatcher.submitCompletion(() -> future.complete(null)));
      connectWaiters.clear();
    }
  }
}
