package io.tandemlog.server.partition.commit;

import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.operation.Prepare;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.server.partition.state.StreamPrefetcher;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Extends a {@link StreamPrefetcher} to a batch of attempts, which may be of several partitions.
 */
public final class AttemptPrefetcher {
  static final int CAPACITY = 64;

  private final StreamPrefetcher streams;
  private final ArrayReader reader = new ArrayReader();
  private final @Nullable Attempt[] attempts = new Attempt[CAPACITY];
  private int count;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  public AttemptPrefetcher(StreamPrefetcher streams) {
    this.streams = streams;
  }

  /** Adds the attempt with which a search for the id starts, if there is one. */
  void addId(AttemptTable table, long clientId, long sequence) {
    int slot = table.getFirstSlot(clientId, sequence);
    checksum += table.getKey(slot);
    addAttempt(table.getAttempt(slot));
  }

  /** Adds what executing {@code prepare} reads first: its id's slot and its first stream. */
  void addPrepare(AttemptTable table, StreamCache cache, Prepare prepare) {
    checksum += table.getKey(table.getFirstSlot(prepare.clientId, prepare.sequence));
    if (prepare.writeCount > 0) {
      streams.addName(cache, reader.wrap(prepare.getEncoded(), prepare.getWritesIndex()));
    }
  }

  void addAttempt(@Nullable Attempt attempt) {
    attempts[count] = attempt;
    if (++count == CAPACITY) {
      loadWithWrites();
    }
  }

  /** Loads the added attempts with their first writes and streams, and empties the batch. */
  public void loadWithWrites() {
    long sum = loadFields();
    for (int i = 0; i < count; i++) {
      Attempt attempt = attempts[i];
      sum += attempt == null || attempt.writes.length == 0 ? 0 : attempt.writes[0].prefetchFields();
    }
    for (int i = 0; i < count; i++) {
      Attempt attempt = attempts[i];
      if (attempt != null && attempt.writes.length > 0) {
        streams.addStream(attempt.writes[0].stream);
      }
    }
    streams.loadStreams();
    clearBatch(sum);
  }

  /** Loads up to {@link #CAPACITY} of the first attempts of {@code queue}, without their writes. */
  void loadFirst(ArrayDeque<Attempt> queue) {
    for (Iterator<Attempt> next = queue.iterator(); next.hasNext() && count < CAPACITY; ) {
      attempts[count++] = next.next();
    }
    clearBatch(loadFields());
  }

  private long loadFields() {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Attempt attempt = attempts[i];
      sum +=
          attempt == null
              ? 0
              : attempt.getSequence()
                  + attempt.outcomeEntry
                  + attempt.gatewayNodeId
                  + attempt.offsets.length;
    }
    for (int i = 0; i < count; i++) {
      Attempt attempt = attempts[i];
      sum += attempt == null ? 0 : attempt.votes.getCount() + attempt.writes.length;
    }
    return sum;
  }

  private void clearBatch(long sum) {
    checksum = sum;
    Arrays.fill(attempts, 0, count, null);
    count = 0;
  }
}
