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

/** A host's heartbeats, and its view of the other hosts of its consumer group. */
final class GroupMembership {
  private static final long ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final Pattern HOST_ID = Pattern.compile("[1-9][0-9]{0,15}");

  private final GroupContext context;
  private final String stream;
  private final Runnable roundListener;
  private final Consumer<TandemException> failureListener;
  private final long maxSilentRounds;
  private Map<Long, Long> silentRounds = Map.of();
  private long heartbeatCount;
  private boolean isLeaving;
  private boolean isInRound;

  GroupMembership(
      GroupContext context, Runnable roundListener, Consumer<TandemException> failureListener) {
    this.context = context;
    this.roundListener = roundListener;
    this.failureListener = failureListener;
    stream = context.membersStream;
    maxSilentRounds = (context.options.hostTimeout().toNanos() + ROUND_NANOS - 1) / ROUND_NANOS;
  }

  void startRound() {
    isInRound = true;
    heartbeatCount++;
    long value = isLeaving ? -heartbeatCount : heartbeatCount;
    context.commit(
        GroupContext.createBuilder(stream)
            .setCursor(stream, Long.toString(context.hostId), value)
            .build(),
        result -> readMembers(value),
        error -> {
          if (error.getCode() == ErrorCode.LIMIT_EXCEEDED) {
            GroupContext.LOG.warn("{} has no room for this host: {}", stream, error.getMessage());
            readMembers(value);
          } else {
            onRoundFailed(error);
          }
        });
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
