package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import java.time.Duration;
import java.util.Map;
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
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(60);

  private static final long PERMIT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long LAST_TAKEOVER_NANOS = TimeUnit.SECONDS.toNanos(10);

  final TandemClient client;
  final ClientCore core;
  final ClientContext clientContext;
  final GroupOptions options;
  final InputHandler handler;
  final String membersStream;
  final String ownerCursor;
  final String failuresCursor;
  final String takeoversCursor;

  /** Chosen on the loop, when the host starts. */
  long hostId;

  /** By host id, the heartbeat count in the latest round. */
  Map<Long, Long> members = Map.of();

  long roundCount;
  boolean isEnded;

  /** Held for the attempt that decides whether an input kills its hosts. */
  final ExpiringPermits lastTakeoverPermits = new ExpiringPermits(this, 1, LAST_TAKEOVER_NANOS);

  // Without these, a heartbeat would wait behind an operation of every inbox.
  final ExpiringPermits claimPermits = new ExpiringPermits(this, 512, PERMIT_PERIOD_NANOS);
  final ExpiringPermits commitPermits = new ExpiringPermits(this, 1024, PERMIT_PERIOD_NANOS);

  GroupContext(
      TandemClient client,
      ClientCore core,
      String prefix,
      GroupOptions options,
      InputHandler handler) {
    this.client = client;
    this.core = core;
    this.options = options;
    this.handler = handler;
    clientContext = core.follows.context;
    membersStream = options.getMembersStream(prefix);
    ownerCursor = options.group() + "/owner";
    failuresCursor = options.group() + "/failures";
    takeoversCursor = options.group() + "/takeovers";
  }

  /** Returns whether {@code error} says nothing about the operation that got it. */
  static boolean isTransient(TandemException error) {
    return error.isRetryable()
        || error.getCode() == ErrorCode.EXPIRED
        || error.getCode() == ErrorCode.HISTORY_CHANGED;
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

  void commit(
      Transaction transaction, Consumer<CommitResult> onResult, Consumer<TandemException> onError) {
    if (client.isWritable()) {
      whenDone(client.commit(transaction, COMMIT_TIMEOUT), onResult, onError);
    } else {
      whenDone(client.whenWritable(), unused -> commit(transaction, onResult, onError), onError);
    }
  }

  private <T> void whenDone(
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
