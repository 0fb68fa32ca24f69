package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A host's heartbeats, and its view of the other hosts of its consumer group. */
final class GroupMembership {
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RIGHTS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Stands for the empty prefix. Only a grant on all names is likely to cover it. */
  private static final String UNGRANTED_NAME = "~";

  private static final Pattern HOST_ID = Pattern.compile("[1-9][0-9]{0,15}");

  private final GroupContext context;
  private final String stream;
  private final Runnable roundListener;
  private final Runnable revertListener;
  private final Consumer<TandemException> failureListener;
  private final long maxSilentRounds;
  private Map<Long, Long> silentRounds = Map.of();
  private long heartbeatCount;

  // The latest known value of this host's cursor, and the connection that has shown it.
  private long storedValue;
  private long storedConnectionNumber;

  private int uncheckedRightCount;
  private boolean isLeaving;
  private boolean isInRound;

  GroupMembership(
      GroupContext context,
      Runnable roundListener,
      Runnable revertListener,
      Consumer<TandemException> failureListener) {
    this.revertListener = revertListener;
    this.context = context;
    this.roundListener = roundListener;
    this.failureListener = failureListener;
    stream = context.membersStream;
    maxSilentRounds = (context.options.hostTimeout().toNanos() + ROUND_NANOS - 1) / ROUND_NANOS;
  }

  /**
   * Starts the rounds, unless the host lacks a right on its inboxes. A grant covers all of them
   * only if it covers the stream whose name is the prefix.
   */
  void start() {
    String name = context.prefix.isEmpty() ? UNGRANTED_NAME : context.prefix;
    Transaction probe =
        GroupContext.createBuilder(name)
            .expectCursor(name, context.cursorNames.owner(), -1)
            .build();
    isInRound = true;
    uncheckedRightCount = 2;
    context.stat(name, state -> onRightChecked(null), this::onRightChecked);
    context.whenDone(
        context.submit(probe, RIGHTS_TIMEOUT_NANOS),
        result -> onRightChecked(null),
        this::onRightChecked);
    // The gateway refuses at once, but an unavailable partition delays any other result.
    context.schedule(RIGHTS_TIMEOUT_NANOS, this::startFirstRound);
  }

  private void onRightChecked(@Nullable TandemException error) {
    if (error != null && error.getCode() == ErrorCode.PERMISSION_DENIED) {
      failureListener.accept(error);
    } else if (--uncheckedRightCount == 0) {
      startFirstRound();
    }
  }

  private void startFirstRound() {
    if (heartbeatCount == 0) {
      startRound();
    }
  }

  private void startRound() {
    isInRound = true;
    heartbeatCount++;
    long value = isLeaving ? -heartbeatCount : heartbeatCount;
    context.commit(
        GroupContext.createBuilder(stream)
            .expectCursor(stream, Long.toString(context.hostId), storedValue)
            .setCursor(stream, Long.toString(context.hostId), value)
            .build(),
        result -> {
          observeValue(value);
          readMembers(value);
        },
        error -> {
          if (error.getCode() == ErrorCode.CONDITION_FAILED) {
            observeValue(error.getActualValue());
            startRound();
          } else if (error.getCode() == ErrorCode.LIMIT_EXCEEDED) {
            GroupContext.LOG.warn("{} has no room for this host: {}", stream, error.getMessage());
            readMembers(value);
          } else {
            onRoundFailed(error);
          }
        });
  }

  /** A revert of all machines with their memory starts no history, but lowers the value. */
  private void observeValue(long value) {
    long number = context.getConnectionNumber();
    if (Math.abs(value) < Math.abs(storedValue) && number != storedConnectionNumber) {
      revertListener.run();
    }
    if (value == 0) {
      context.removalListener.run();
    }
    storedValue = value;
    storedConnectionNumber = number;
  }

  void startLeaving() {
    isLeaving = true;
    if (!isInRound) {
      startRound();
    }
  }

  Transaction.Builder createRemoval(long hostId) {
    return GroupContext.createBuilder(stream).removeCursor(stream, Long.toString(hostId));
  }

  private void readMembers(long sentValue) {
    context.stat(stream, state -> onMembers(state, sentValue), this::onRoundFailed);
  }

  private void onMembers(StreamState state, long sentValue) {
    Map<Long, Long> members = new TreeMap<>();
    Map<Long, Long> previousRounds = silentRounds;
    silentRounds = new HashMap<>();
    Queue<Long> silentIds = new ArrayDeque<>();
    state
        .cursors()
        .forEach(
            (name, count) -> {
              if (count != 0 && HOST_ID.matcher(name).matches()) {
                members.put(Long.parseLong(name), count);
              }
            });
    members.forEach(
        (hostId, count) -> {
          boolean isUnchanged = count.equals(context.members.get(hostId));
          long rounds = isUnchanged ? previousRounds.getOrDefault(hostId, 0L) + 1 : 0;
          silentRounds.put(hostId, rounds);
          if (rounds >= maxSilentRounds && hostId != context.hostId) {
            silentIds.add(hostId);
          }
        });
    removeMembers(
        members,
        silentIds,
        () -> {
          context.members = members;
          context.hasUnconfirmedMember =
              members.keySet().stream()
                  .anyMatch(
                      id ->
                          id != context.hostId
                              && silentRounds.getOrDefault(id, 0L) == context.roundCount);
          context.roundCount++;
          roundListener.run();
          scheduleRound(isLeaving && sentValue > 0 ? 0 : ROUND_NANOS);
        });
  }

  private void removeMembers(Map<Long, Long> members, Queue<Long> silentIds, Runnable onDone) {
    Long hostId = silentIds.poll();
    if (hostId == null) {
      onDone.run();
      return;
    }
    long count = members.getOrDefault(hostId, 0L);
    context.commit(
        createRemoval(hostId).expectCursor(stream, hostId.toString(), count).build(),
        result -> {
          GroupContext.LOG.warn("host {} of {} has timed out", hostId, stream);
          members.remove(hostId);
          removeMembers(members, silentIds, onDone);
        },
        error -> removeMembers(members, silentIds, onDone));
  }

  private void onRoundFailed(TandemException error) {
    if (GroupContext.isTransient(error)) {
      scheduleRound(ROUND_NANOS);
    } else {
      failureListener.accept(error);
    }
  }

  private void scheduleRound(long delayNanos) {
    isInRound = false;
    long previousCount = heartbeatCount;
    context.schedule(
        delayNanos,
        () -> {
          if (heartbeatCount == previousCount) {
            startRound();
          }
        });
  }
}
