package io.tandemlog.client;

import java.util.Map;

/**
 * A consumer group's cursors on one inbox. See docs/internals/consumer-groups.md.
 *
 * @param takeovers only hosts of release 0.3.0 raise it
 * @param countedEndOffset the offset after the input to which the counts belong, or 0 without
 *     counts
 */
record InboxCursors(
    long position,
    long owner,
    long failures,
    long takeovers,
    long suspectAttempts,
    long isolatedAttempts,
    long countedEndOffset) {

  /** The names of one group's cursors. */
  record Names(
      String position,
      String owner,
      String failures,
      String takeovers,
      String suspectAttempts,
      String isolatedAttempts,
      String countedEndOffset) {
    Names(String group) {
      this(
          group,
          group + "/owner",
          group + "/failures",
          group + "/takeovers",
          group + "/suspect-attempts",
          group + "/isolated-attempts",
          group + "/counted");
    }
  }

  static InboxCursors read(Names names, Map<String, Long> cursors) {
    return new InboxCursors(
        cursors.getOrDefault(names.position, 0L),
        cursors.getOrDefault(names.owner, 0L),
        cursors.getOrDefault(names.failures, 0L),
        cursors.getOrDefault(names.takeovers, 0L),
        cursors.getOrDefault(names.suspectAttempts, 0L),
        cursors.getOrDefault(names.isolatedAttempts, 0L),
        cursors.getOrDefault(names.countedEndOffset, 0L));
  }

  static InboxCursors withoutCounts(long position, long owner) {
    return new InboxCursors(position, owner, 0, 0, 0, 0, 0);
  }

  /** Returns these cursors if their counts belong to the input at {@code offset}, and else none. */
  InboxCursors getCountsAt(long offset) {
    return countedEndOffset == offset + 1 ? this : withoutCounts(offset, owner);
  }

  InboxCursors withCounts(long failureCount, long suspectCount, long isolatedCount) {
    long endOffset = failureCount != 0 || suspectCount != 0 ? position + 1 : 0;
    return new InboxCursors(
        position, owner, failureCount, 0, suspectCount, isolatedCount, endOffset);
  }

  /** Starts a transaction that expects this position and owner, and stores {@code changed}. */
  Transaction.Builder createChange(Names names, String inbox, InboxCursors changed) {
    Transaction.Builder builder =
        GroupContext.createBuilder(inbox)
            .expectCursor(inbox, names.position, position)
            .expectCursor(inbox, names.owner, owner);
    setIfChanged(builder, inbox, names.position, position, changed.position);
    setIfChanged(builder, inbox, names.owner, owner, changed.owner);
    setIfChanged(builder, inbox, names.failures, failures, changed.failures);
    setIfChanged(builder, inbox, names.takeovers, takeovers, changed.takeovers);
    setOrRemove(builder, inbox, names.suspectAttempts, suspectAttempts, changed.suspectAttempts);
    setOrRemove(builder, inbox, names.isolatedAttempts, isolatedAttempts, changed.isolatedAttempts);
    setOrRemove(builder, inbox, names.countedEndOffset, countedEndOffset, changed.countedEndOffset);
    return builder;
  }

  private static void setIfChanged(
      Transaction.Builder builder, String inbox, String name, long oldValue, long newValue) {
    if (newValue != oldValue) {
      builder.setCursor(inbox, name, newValue);
    }
  }

  private static void setOrRemove(
      Transaction.Builder builder, String inbox, String name, long oldValue, long newValue) {
    if (newValue == 0 && oldValue != 0) {
      builder.removeCursor(inbox, name);
    } else {
      setIfChanged(builder, inbox, name, oldValue, newValue);
    }
  }
}
