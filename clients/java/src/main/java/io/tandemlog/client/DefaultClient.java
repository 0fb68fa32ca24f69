package io.tandemlog.client;

import io.tandemlog.protocol.BackupRoute;
import io.tandemlog.protocol.ClientIds;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.netty.NettyEventLoop;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements the public interface on application threads, by posting to {@link ClientCore}. */
final class DefaultClient implements TandemClient {
  private static final Logger LOG = LoggerFactory.getLogger(DefaultClient.class);
  private static final long CLOSE_TIMEOUT_SECONDS = 1;
  private static final ErrorDetail CLOSED =
      ErrorDetail.of(ErrorCode.CLIENT_CLOSED, "the client is closed");

  private final long commitTimeoutNanos;
  private final long requestTimeoutNanos;
  private final @Nullable NettyEventLoop ownedLoop;
  private final CountDownLatch closed = new CountDownLatch(1);
  private final ClientContext context;
  private final SubmissionBuffer buffer;
  private final ClientCore core;
  private final CommitSubmitter commits;
  private final RequestSubmitter requests;
  private final AttemptScheduler attempts;

  DefaultClient(ClientBuilder settings) {
    commitTimeoutNanos = ClientContext.toNanos(settings.commitTimeout);
    requestTimeoutNanos = ClientContext.toNanos(settings.requestTimeout);
    EventLoop loop = settings.eventLoop;
    if (loop == null) {
      ownedLoop = NettyEventLoop.start("tandem-client", this::onLoopFailure);
      loop = ownedLoop;
    } else {
      ownedLoop = null;
    }
    // An identity is a secret on a real network, and must follow from the seed in a simulation.
    byte[] identity = new byte[ClientIds.IDENTITY_BYTES];
    (loop instanceof NettyEventLoop ? new SecureRandom() : loop.getRandom()).nextBytes(identity);
    context = new ClientContext(loop, settings.handlerExecutor, settings.sharedTimestamp);
    buffer =
        new SubmissionBuffer(
            context, settings.submissionBufferBytes, settings.sharedSubmissionBytes);
    core = new ClientCore(context, settings, identity, buffer, this::releaseLoop);
    commits =
        new CommitSubmitter(
            ClientIds.deriveClientId(identity),
            context,
            buffer,
            core.commits,
            settings.getCompression());
    requests = new RequestSubmitter(context, core.requests, settings.pageBufferBytes);
    // Any other loop is that of a simulated process.
    attempts =
        loop instanceof NettyEventLoop
            ? AttemptScheduler.PROCESS
            : new AttemptScheduler(loop::schedule);
    context.post(core.gateway::start);
  }

  @Override
  public long getClientId() {
    return core.gateway.getClientId();
  }

  @Override
  public @Nullable String getGatewayAddress() {
    return core.gateway.getGatewayAddress();
  }

  @Override
  public CompletableFuture<Void> whenConnected() {
    CompletableFuture<Void> future = new CompletableFuture<>();
    return context.postOrFail(future, () -> core.addConnectWaiter(future));
  }

  @Override
  public CompletableFuture<CommitResult> commit(Transaction transaction) {
    return submit(transaction, commitTimeoutNanos);
  }

  @Override
  public CompletableFuture<CommitResult> commit(Transaction transaction, Duration timeout) {
    return submit(
        transaction, ClientContext.toNanos(ClientBuilder.checkPositive("timeout", timeout)));
  }

  @Override
  public CompletableFuture<CommitResult> commitWhenWritable(Transaction transaction)
      throws InterruptedException {
    while (true) {
      CompletableFuture<CommitResult> future = commits.trySubmit(transaction, commitTimeoutNanos);
      if (future != null) {
        return future;
      }
      try {
        buffer.whenWritable().get(commitTimeoutNanos, TimeUnit.NANOSECONDS);
      } catch (ExecutionException | TimeoutException e) {
        return submit(transaction, commitTimeoutNanos);
      }
    }
  }

  @Override
  public void discardFailed(String sender) {
    core.commits.stoppedSenders.discardGap(sender, context::post);
  }

  @Override
  public boolean isWritable() {
    return buffer.isWritable();
  }

  @Override
  public CompletableFuture<Void> whenWritable() {
    return buffer.whenWritable();
  }

  @Override
  public Follow follow(String stream, FollowOptions options, FollowHandler handler) {
    HandlerFollow follow = new HandlerFollow(core.follows, stream, options, handler);
    follow.start();
    return follow;
  }

  @Override
  public FollowSet createFollowSet(FollowHandler handler) {
    return new HandlerFollowSet(core.follows, handler);
  }

  @Override
  public PrefixFollow followPrefix(String prefix, FollowOptions options, FollowHandler handler) {
    HandlerPrefixFollow follow = new HandlerPrefixFollow(core, prefix, options, handler);
    follow.start(Map.of(), /* isResumed= */ false);
    return follow;
  }

  @Override
  public PrefixFollow followPrefix(
      String prefix,
      FollowOptions options,
      Map<String, Position> positions,
      FollowHandler handler) {
    HandlerPrefixFollow follow = new HandlerPrefixFollow(core, prefix, options, handler);
    follow.start(positions, /* isResumed= */ true);
    return follow;
  }

  @Override
  public GroupMember consume(String prefix, GroupOptions options, InputHandler handler) {
    Objects.requireNonNull(handler, "handler");
    GroupHost host =
        new GroupHost(
            new GroupContext(this, core, commits, attempts, prefix, options, handler), requests);
    host.start();
    return host;
  }

  @Override
  public Flow.Publisher<StreamRecord> createPublisher(String stream, FollowOptions options) {
    return FollowSubscription.createPublisher(core.follows, stream, options);
  }

  @Override
  public RecordIterator createIterator(String stream, FollowOptions options) {
    IteratorFollow follow = new IteratorFollow(core.follows, stream, options);
    follow.start();
    return follow;
  }

  @Override
  public CompletableFuture<Snapshot> read(
      List<String> streams,
      Position start,
      Position end,
      long limitPerStream,
      Consumer<StreamRecord> consumer) {
    return createRead(new ReadCall.Query(start, end, limitPerStream), consumer)
        .readStreams(List.copyOf(streams), /* needsAllValues= */ true);
  }

  @Override
  public CompletableFuture<Snapshot> readRecords(
      List<String> streams,
      Position start,
      Position end,
      long limitPerStream,
      Consumer<StreamRecord> consumer) {
    return createRead(new ReadCall.Query(start, end, limitPerStream), consumer)
        .readStreams(List.copyOf(streams), /* needsAllValues= */ false);
  }

  @Override
  public CompletableFuture<Long> readPrefix(
      String prefix,
      Position start,
      Position end,
      long limitPerStream,
      Consumer<StreamRecord> consumer) {
    return createRead(new ReadCall.Query(start, end, limitPerStream), consumer).readPrefix(prefix);
  }

  @Override
  public CompletableFuture<List<StreamLag>> listLags(String prefix, String cursorName, int limit) {
    ClientBuilder.checkAtLeast("limit", limit, 1);
    return PrefixScan.listLags(requests, prefix, Position.cursor(cursorName), limit);
  }

  private ReadCall createRead(ReadCall.Query query, Consumer<StreamRecord> consumer) {
    return new ReadCall(requests, core.follows, requestTimeoutNanos, query, consumer);
  }

  @Override
  public CompletableFuture<Void> statInPages(
      List<String> streams, ObjIntConsumer<List<StreamState>> pageConsumer) {
    return requests.statInPages(streams, pageConsumer);
  }

  @Override
  public CompletableFuture<StreamPage> listPage(
      String prefix, String after, int limit, ListingSnapshot snapshot) {
    return requests.listPage(prefix, after, limit, snapshot);
  }

  @Override
  public CompletableFuture<Long> listAll(
      String prefix, String after, long limit, Consumer<List<StreamSummary>> pageConsumer) {
    ClientBuilder.checkAtLeast("limit", limit, 0);
    return limit == 0
        ? CompletableFuture.completedFuture(0L)
        : PrefixScan.listStreams(
            requests, new PageQueue.Query(prefix, after, limit, null), pageConsumer);
  }

  @Override
  public CompletableFuture<StreamState> deleteListed(StreamSummary stream) {
    return requests.deleteListed(stream);
  }

  @Override
  public CompletableFuture<StreamState> trim(String stream, long offset) {
    return requests.trim(stream, offset);
  }

  @Override
  public CompletableFuture<StreamState> delete(String stream) {
    return requests.delete(stream);
  }

  @Override
  public CompletableFuture<Long> deletePrefix(String prefix) {
    if (prefix.isEmpty()) {
      throw new IllegalArgumentException("prefix is empty, which would delete every stream");
    }
    return PrefixScan.deleteStreams(requests, prefix);
  }

  @Override
  public CompletableFuture<String> explain(String stream) {
    return requests.explain(stream);
  }

  @Override
  public CompletableFuture<String> admin(String command, String argumentsJson) {
    return requests.admin(command, argumentsJson);
  }

  @Override
  public CompletableFuture<byte[]> sendBackupRequest(BackupRoute route, byte[] request) {
    return requests.sendBackupRequest(route, request);
  }

  @Override
  public void setReading(boolean isReading) {
    context.post(() -> core.gateway.setReading(isReading));
  }

  @Override
  public void reconnect() {
    context.post(core.gateway::reconnect);
  }

  @Override
  public ClientStatistics getStatistics() {
    return context.statistics;
  }

  @Override
  public void abort() {
    core.close(CLOSED, false);
    if (ownedLoop != null) {
      awaitShutdown(ownedLoop);
    }
  }

  @Override
  public void close() {
    core.closeAfterCommits(CLOSED);
    if (context.loop instanceof NettyEventLoop loop) {
      awaitShutdown(loop);
    }
  }

  /**
   * Waits for the shutdown, so that the last frames leave before the process exits. The wait for
   * handlers is bounded, because the caller may be one of them.
   */
  private void awaitShutdown(NettyEventLoop loop) {
    if (loop.inEventLoop()) {
      return;
    }
    try {
      boolean isLastWait = false;
      while (!isLastWait && !loop.isStopped()) {
        isLastWait = core.isShutDown();
        isLastWait |= closed.await(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      }
      core.whenLastCommitsComplete().get(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LOG.debug("one of the last commits has failed, or its future is still being completed", e);
    } catch (InterruptedException e) {
      core.close(CLOSED, true);
      Thread.currentThread().interrupt();
    }
  }

  private CompletableFuture<CommitResult> submit(Transaction transaction, long timeoutNanos) {
    CompletableFuture<CommitResult> future = commits.trySubmit(transaction, timeoutNanos);
    return future != null ? future : CommitSubmitter.refuse(transaction, buffer.createFullError());
  }

  private void releaseLoop() {
    closed.countDown();
    if (ownedLoop != null) {
      ownedLoop.close();
    }
  }

  private void onLoopFailure(Throwable failure) {
    LOG.error("the client's event loop failed", failure);
    core.close(ErrorDetail.of(ErrorCode.CLIENT_CLOSED, "the client failed: " + failure), false);
    // The loop runs nothing more, so the shutdown runs here, or callers would wait forever.
    try {
      context.drainInbox();
    } finally {
      context.dispatcher.flush();
      closed.countDown();
    }
  }
}
