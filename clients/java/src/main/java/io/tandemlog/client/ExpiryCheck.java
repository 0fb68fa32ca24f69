package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Warns of the inboxes that have expired with inputs that the consumer group has not answered, even
 * while no host ran. Runs on the loop.
 */
final class ExpiryCheck {
  /** The host with this slot checks for the whole group. */
  static final int SLOT = 0;

  private static final String CURSOR_NAME = "reported";
  private static final int PAGE_STREAMS = 1000;
  private static final int INTERVAL_ROUNDS = 1200;
  private static final int RETRY_ROUNDS = 60;

  private final GroupContext context;
  private final RequestSubmitter requests;
  private final String stream;
  private long dueRound;
  private long connectionNumber;
  private boolean isRunning;

  ExpiryCheck(GroupContext context, RequestSubmitter requests) {
    this.context = context;
    this.requests = requests;
    stream = GroupOptions.STREAM_PREFIX + context.options.group() + "/expired/" + context.prefix;
  }

  /** {@code hasSlot} says that {@link #SLOT} is assigned to this host. */
  void onRound(boolean hasSlot) {
    boolean hasReconnected = connectionNumber != context.getConnectionNumber();
    if (!hasSlot) {
      dueRound = 0;
    } else if (!isRunning && (hasReconnected || context.roundCount >= dueRound)) {
      isRunning = true;
      connectionNumber = context.getConnectionNumber();
      context.stat(
          stream,
          state -> listPage("", state.cursors().getOrDefault(CURSOR_NAME, 0L), Long.MAX_VALUE),
          this::onError);
    }
  }

  /** The pages before {@code afterName} have every expiry up to {@code listedTimestamp}. */
  private void listPage(String afterName, long reportedTimestamp, long listedTimestamp) {
    context.whenDone(
        requests.listExpired(
            context.prefix, afterName, PAGE_STREAMS, context.options.group(), reportedTimestamp),
        page -> {
          List<StreamSummary> streams = page.streams();
          reportInboxes(streams);
          long timestamp = Math.min(listedTimestamp, page.snapshot().timestamp());
          if (streams.size() == PAGE_STREAMS) {
            listPage(streams.get(PAGE_STREAMS - 1).name(), reportedTimestamp, timestamp);
          } else {
            context.commit(
                GroupContext.createBuilder(stream)
                    .setCursor(stream, CURSOR_NAME, timestamp)
                    .build(),
                result -> endCheck(INTERVAL_ROUNDS),
                this::onError);
          }
        },
        this::onError);
  }

  private void reportInboxes(List<StreamSummary> streams) {
    String inboxes =
        streams.stream()
            .filter(expired -> context.isInbox(expired.name()))
            .map(expired -> "\"" + expired.name() + "\" at offset " + expired.nextOffset())
            .collect(Collectors.joining(", "));
    if (!inboxes.isEmpty()) {
      GroupContext.LOG.warn(
          "inboxes have expired with inputs that group \"{}\" has not answered: {}",
          context.options.group(),
          inboxes);
    }
  }

  private void onError(TandemException error) {
    boolean isTransient = GroupContext.isTransient(error);
    // A cluster at format level 1 keeps no expiries.
    boolean isExpected =
        error.getCode() == ErrorCode.UNSUPPORTED_VERSION
            || error.getCode() == ErrorCode.CLIENT_CLOSED;
    if (!isTransient && !isExpected) {
      GroupContext.LOG.warn("cannot check for expired inboxes, and will try again", error);
    }
    endCheck(isTransient ? RETRY_ROUNDS : INTERVAL_ROUNDS);
  }

  private void endCheck(int delayRounds) {
    isRunning = false;
    dueRound = context.roundCount + delayRounds;
  }
}
