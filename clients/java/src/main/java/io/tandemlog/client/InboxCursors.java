package io.tandemlog.client;

import java.util.Map;

/** A consumer group's cursors on one inbox. See docs/internals/consumer-groups.md. */
record InboxCursors(long position, long owner, long failures, long takeovers) {
  static InboxCursors read(GroupContext context, Map<String, Long> cursors) {
    return new InboxCursors(
        cursors.getOrDefault(context.options.group(), 0L),
        cursors.getOrDefault(context.ownerCursor, 0L),
        cursors.getOrDefault(context.failuresCursor, 0L),
        cursors.getOrDefault(context.takeoversCursor, 0L));
  }

  InboxCursors afterInputs(int inputCount) {
    return new InboxCursors(position + inputCount, owner, 0, 0);
  }

  InboxCursors afterFailure() {
    return new InboxCursors(position, owner, failures + 1, 0);
  }

  /** Starts a transaction that expects this position and owner, and stores {@code changed}. */
  Transaction.Builder createChange(GroupContext context, String inbox, InboxCursors changed) {
    Transaction.Builder builder =
        GroupContext.createBuilder(inbox)
            .expectCursor(inbox, context.options.group(), position)
            .expectCursor(inbox, context.ownerCursor, owner);
    if (changed.position != position) {
      builder.setCursor(inbox, context.options.group(), changed.position);
    }
    if (changed.owner != owner) {
      builder.setCursor(inbox, context.ownerCursor, changed.owner);
    }
    if (changed.failures != failures) {
      builder.setCursor(inbox, context.failuresCursor, changed.failures);
    }
    if (changed.takeovers != takeovers) {
      builder.setCursor(inbox, context.takeoversCursor, changed.takeovers);
    }
    return builder;
  }
}
