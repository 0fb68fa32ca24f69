package io.tandemlog.bench.load;

import io.tandemlog.bench.workload.Exchange;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The senders of one host that wait for an unavailable partition, and their exchanges that the
 * client has not accepted yet. The host's other senders pass those. Not thread-safe.
 */
final class BlockedSenders {
  private record Deferred(Exchange exchange, boolean touchesOutage) {}

  private final RunContext context;
  private final ArrayDeque<Deferred> queue = new ArrayDeque<>();
  private final Int2IntOpenHashMap queuedCountsBySender = new Int2IntOpenHashMap();

  /** Each sender's last submitted exchange with a stream on an unavailable partition. */
  private final Int2ObjectMap<PendingExchange> blockersBySender = new Int2ObjectOpenHashMap<>();

  BlockedSenders(RunContext context) {
    this.context = context;
  }

  /** Queues {@code exchange} and returns true if it, or its sender, waits for an outage to end. */
  boolean deferIfAffected(Exchange exchange) {
    int sender = exchange.getSender();
    PendingExchange blocker = blockersBySender.get(sender);
    boolean touchesOutage = touchesOutage(exchange);
    if (!touchesOutage
        && queuedCountsBySender.get(sender) == 0
        && (blocker == null || blocker.isFinished())) {
      return false;
    }
    queue.addLast(new Deferred(exchange.markAffected(), touchesOutage));
    queuedCountsBySender.addTo(sender, 1);
    return true;
  }

  @Nullable Exchange peekFirst() {
    return queue.isEmpty() ? null : queue.getFirst().exchange();
  }

  /** Removes the first exchange. {@code submission} is null if it was abandoned. */
  void removeFirst(@Nullable PendingExchange submission) {
    Deferred first = queue.removeFirst();
    queuedCountsBySender.addTo(first.exchange().getSender(), -1);
    if (submission != null && first.touchesOutage()) {
      blockersBySender.put(first.exchange().getSender(), submission);
    }
  }

  private boolean touchesOutage(Exchange exchange) {
    Outage outage = context.settings.outage();
    return outage.isActive()
        && IntStream.range(0, exchange.getAppendCount())
            .anyMatch(
                index -> outage.containsStream(context.getStreamName(exchange.getStream(index))));
  }
}
