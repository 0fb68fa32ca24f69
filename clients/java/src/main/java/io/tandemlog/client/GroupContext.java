package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the parts of a consumer group's host share. They run on the client's loop, as do the
 * callbacks here. None is called once the host or the client has ended.
 */
final class GroupContext {
  static final Logger LOG = LoggerFactory.getLogger(GroupMember.class);

  /** It does not follow the client's setting, with which a commit might never get its result. */
  static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long PERMIT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  final TandemClient client;
  final ClientCore core;
  final ClientContext clientContext;
  final GroupOptions options;
  final InputHandler handler;
  final String prefix;
  final String membersStream;
  final InboxCursors.Names cursorNames;
  final AttemptScheduler attempts;
  final AttemptMemory inputMemory;
  final AttemptMemory replyMemory;

  /** For the retries of replies that have stalled, so that no other reply waits behind them. */
  final AttemptMemory retryMemory;

  private final CommitSubmitter commits;

  /** Chosen on the loop, when the host starts. */
  long hostId;

  /** By host id, the heartbeat count in the latest round. */
  Map<Long, Long> members = Map.of();

  /** Whether another member has been silent since this host's first round. */
  boolean hasUnconfirmedMember;

  long roundCount;
  boolean isEnded;
  boolean hasDiscardedReply;

  /** Set by the isolated attempt, which takes its counts back if this host is removed. */
  Runnable removalListener = () -> {};

  /** What the replies that wait for an outage or a quota may still take. */
  long freeStalledBytes;

  // Without these, a heartbeat would wait behind an operation of every inbox.
  final ExpiringPermits claimPermits = new ExpiringPermits(this, 512, PERMIT_PERIOD_NANOS);
  final ExpiringPermits commitPermits = new ExpiringPermits(this, 1024, PERMIT_PERIOD_NANOS);

  GroupContext(
      TandemClient client,
      ClientCore core,
      CommitSubmitter commits,
      AttemptScheduler attempts,
      String prefix,
      GroupOptions options,
      InputHandler handler) {
    this.client = client;
    this.core = core;
    this.commits = commits;
    this.attempts = attempts;
    this.prefix = prefix;
    this.options = options;
    this.handler = handler;
    clientContext = core.follows.context;
    membersStream = options.getMembersStream(prefix);
    cursorNames = new InboxCursors.Names(options.group());
    inputMemory = new AttemptMemory(core.follows.budget.getLimitBytes());
    replyMemory = new AttemptMemory(Math.max(1, commits.getOutageShareBytes()));
    retryMemory = new AttemptMemory(Math.max(1, commits.getOutageShareBytes() / 2));
    freeStalledBytes = commits.getOutageShareBytes();
  }

  /** Only a prefix within {@code consumer-groups/} selects the streams of other groups. */
  boolean isInbox(String stream) {
    String ownPart = prefix.startsWith(GroupOptions.STREAM_PREFIX) ? options.group() + "/" : "";
    return !stream.startsWith(GroupOptions.STREAM_PREFIX + ownPart)
        && !stream.equals(options.deadLetterStream());
  }

  /** Returns whether {@code error} says nothing about the operation that got it. */
  static boolean isTransient(TandemException error) {
    return error.isRetryable()
        || error.getCode() == ErrorCode.EXPIRED
        || error.getCode() == ErrorCode.HISTORY_CHANGED;
  }

  /** Returns whether a handler's failure is a transient error of a client, or results from one. */
  static boolean hasTransientCause(Throwable failure) {
    Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Throwable cause = failure; cause != null && visited.add(cause); cause = cause.getCause()) {
      if (cause instanceof TandemException error && isTransient(error) && !isLostPosition(error)) {
        return true;
      }
    }
    return false;
  }

  /** A follow's {@code HISTORY_CHANGED} is permanent. A commit's has an unknown outcome. */
  private static boolean isLostPosition(TandemException error) {
    return error.getCode() == ErrorCode.HISTORY_CHANGED && error.isOutcomeKnown();
  }

  static Transaction.Builder createBuilder(String sender) {
    return Transaction.builder().sender(sender).ordered(false);
  }

  /** May be called from any thread. */
  void post(Runnable task) {
    clientContext.post(() -> runUnlessEnded(task));
  }

  void schedule(long delayNanos, Runnable task) {
    clientContext.loop.schedule(delayNanos, () -> runUnlessEnded(task));
  }

  void stat(String stream, Consumer<StreamState> onResult, Consumer<TandemException> onError) {
    whenDone(client.stat(stream), onResult, onError);
  }

  long getConnectionNumber() {
    return core.commits.getConnectionNumber();
  }

  /** See {@link CommitSubmitter#submitForHost}. Its future also completes after the host's end. */
  CompletableFuture<CommitResult> submit(Transaction transaction, long timeoutNanos) {
    return submit(transaction, timeoutNanos, CommitSubmitter.ANY_CONNECTION);
  }

  /** A closing client still accepts {@code transaction}, so that the host can release inboxes. */
  private CompletableFuture<CommitResult> submit(
      Transaction transaction, long timeoutNanos, long connectionNumber) {
    return core.isShutDown()
        ? CompletableFuture.failedFuture(clientContext.createClosedError())
        : commits.submitForHost(transaction, timeoutNanos, connectionNumber);
  }

  void commit(
      Transaction transaction, Consumer<CommitResult> onResult, Consumer<TandemException> onError) {
    whenDone(submit(transaction, COMMIT_TIMEOUT_NANOS), onResult, onError);
  }

  /** Sends {@code transaction} on no other connection than {@code connectionNumber}. */
  void commitOnInbox(
      Transaction transaction,
      long connectionNumber,
      long timeoutNanos,
      Consumer<CommitResult> onResult,
      Consumer<TandemException> onError) {
    commitPermits.acquire(
        release ->
            whenDone(
                submit(transaction, timeoutNanos, connectionNumber),
                result -> {
                  release.run();
                  onResult.accept(result);
                },
                error -> {
                  release.run();
                  onError.accept(error);
                }));
  }

  <T> void whenDone(
      CompletableFuture<T> future, Consumer<T> onResult, Consumer<TandemException> onError) {
    var unused =
        future.whenComplete(
            (result, error) ->
                post(
                    error == null
                        ? () -> onResult.accept(result)
                        : () -> onError.accept(TandemException.unwrap(error))));
  }

  private void runUnlessEnded(Runnable task) {
    if (!isEnded) {
      task.run();
    }
  }
}
