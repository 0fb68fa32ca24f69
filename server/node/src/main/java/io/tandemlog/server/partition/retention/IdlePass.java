package io.tandemlog.server.partition.retention;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.LastExpiry.IdleState;
import io.tandemlog.server.partition.index.StreamAttributes;
import io.tandemlog.server.partition.index.StreamValueCodec;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Selects the idle streams of a partition, a page at a time, on a worker. */
final class IdlePass {
  private static final int PAGE_STREAM_COUNT = 512;

  private final ArrayDeque<Range> ranges = new ArrayDeque<>();
  private IdleIndex.@Nullable Entry lastEntry;

  private record Range(NameRange names, long cutoff) {}

  /** {@code stateBytes} is the size of the stored value, if the stream's row will keep that. */
  record Candidate(StreamName name, int stateBytes, IdleState stored) {}

  /** The stored values of {@code candidates} have had no change above {@code cutoff}. */
  record Page(long cutoff, List<Candidate> candidates) {}

  /** {@code cutoffs} maps an age to the highest timestamp whose publications have that age. */
  IdlePass(RetentionPolicy policy, LongUnaryOperator cutoffs) {
    NameRange.listIdleRanges(policy)
        .forEach(
            (names, rule) -> {
              long cutoff = cutoffs.applyAsLong(rule.maxIdleMicros());
              if (cutoff > 0) {
                ranges.add(new Range(names, cutoff));
              }
            });
  }

  boolean isFinished() {
    return ranges.isEmpty();
  }

  Page selectStreams(IdleIndex index) {
    while (!ranges.isEmpty()) {
      Range range = ranges.element();
      List<IdleIndex.Entry> entries =
          index.listEntries(range.names, lastEntry, range.cutoff, PAGE_STREAM_COUNT);
      lastEntry = entries.size() == PAGE_STREAM_COUNT ? entries.getLast() : null;
      if (lastEntry == null) {
        ranges.remove();
      }
      if (!entries.isEmpty()) {
        return new Page(
            range.cutoff, entries.stream().map(entry -> createCandidate(index, entry)).toList());
      }
    }
    return new Page(0, List.of());
  }

  /** An expiry drops the state without loading it. An unknown activity only gets a timestamp. */
  private static Candidate createCandidate(IdleIndex index, IdleIndex.Entry entry) {
    boolean keepsState = entry.timestamp() == StreamAttributes.UNKNOWN_ACTIVITY;
    byte[] stored = index.readStoredValue(entry.name());
    return stored == null
        ? new Candidate(entry.name(), 0, new IdleState(entry.timestamp(), ByteString.EMPTY))
        : new Candidate(
            entry.name(),
            keepsState ? stored.length : 0,
            IdleState.read(StreamValueCodec.decode(stored)));
  }
}
