package io.tandemlog.checker.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a client reported for one submission. */
public sealed interface Outcome {
  /** A result, with one offset per append. */
  record Committed(long timestamp, List<Long> offsets, boolean isDuplicate) implements Outcome {}

  /** The key already belongs to other content, which committed at {@code originalTimestamp}. */
  record KeyMismatch(long originalTimestamp) implements Outcome {}

  /** A condition on {@code stream} failed: a cursor's, or the expected offset if there is none. */
  record ConditionFailed(String stream, @Nullable String cursorName, long actualValue)
      implements Outcome {}

  record StreamDeleted(String stream) implements Outcome {}

  /** Any other definite failure: nothing was or will be written. */
  record Refused(String description) implements Outcome {}

  /** The transaction may have committed, or may still commit. */
  record Unknown(String description) implements Outcome {}
}
