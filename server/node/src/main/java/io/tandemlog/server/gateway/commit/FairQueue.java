package io.tandemlog.server.gateway.commit;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.ToIntFunction;

/**
 * Gives each flow an equal share of the bytes. It is self-clocked fair queueing, so a flow without
 * a backlog waits for about one item of each other flow.
 */
final class FairQueue<T> {
  private final Comparator<T> itemOrder;
  private final ToIntFunction<T> getBytes;
  private final Map<Object, Flow<T>> flowsByKey = new HashMap<>();
  private final TreeSet<Flow<T>> flows =
      new TreeSet<>(
          Comparator.<Flow<T>>comparingLong(flow -> flow.finishBytes)
              .thenComparingLong(flow -> flow.ordinal));

  /** The virtual time: the bytes that a flow with a permanent backlog would have been served. */
  private long servedBytes;

  private long nextOrdinal;

  private static final class Flow<T> {
    final Object key;
    final TreeSet<T> items;

    /** The virtual time of its next turn. */
    long finishBytes;

    long ordinal;

    Flow(Object key, Comparator<T> itemOrder) {
      this.key = key;
      items = new TreeSet<>(itemOrder);
    }
  }

  /** {@code itemOrder} applies within a flow. */
  FairQueue(Comparator<T> itemOrder, ToIntFunction<T> getBytes) {
    this.itemOrder = itemOrder;
    this.getBytes = getBytes;
  }

  boolean isEmpty() {
    return flows.isEmpty();
  }

  void addItem(Object flowKey, T item) {
    Flow<T> flow = flowsByKey.computeIfAbsent(flowKey, key -> new Flow<>(key, itemOrder));
    flow.items.add(item);
    if (flow.items.size() == 1) {
      scheduleTurn(flow);
    }
  }

  T takeItem() {
    Flow<T> flow = flows.removeFirst();
    servedBytes = flow.finishBytes;
    T item = flow.items.removeFirst();
    if (flow.items.isEmpty()) {
      flowsByKey.remove(flow.key);
    } else {
      scheduleTurn(flow);
    }
    return item;
  }

  /** Removes {@code item} if it is queued. */
  void removeItem(Object flowKey, T item) {
    Flow<T> flow = flowsByKey.get(flowKey);
    if (flow != null && flow.items.remove(item) && flow.items.isEmpty()) {
      flows.remove(flow);
      flowsByKey.remove(flowKey);
    }
  }

  private void scheduleTurn(Flow<T> flow) {
    flow.finishBytes = servedBytes + getBytes.applyAsInt(flow.items.first());
    flow.ordinal = nextOrdinal++;
    flows.add(flow);
  }
}
