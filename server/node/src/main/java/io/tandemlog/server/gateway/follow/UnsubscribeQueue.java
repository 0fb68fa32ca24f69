package io.tandemlog.server.gateway.follow;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.FollowMessages.Unsubscribe;
import io.tandemlog.server.messages.StreamName;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;

/**
 * Cancels one loop's ended subscriptions at their leaders, as fast as the sessions take the
 * messages. A subscription that waits here still counts in the node's {@link FollowMemory}.
 */
final class UnsubscribeQueue implements Messenger.Listener {
  private final LoopContext context;
  private final Budget budget;
  private final Int2ObjectLinkedOpenHashMap<ObjectLinkedOpenHashSet<StreamName>> namesByPartition =
      new Int2ObjectLinkedOpenHashMap<>();

  UnsubscribeQueue(LoopContext context, FollowMemory memory) {
    this.context = context;
    budget = memory.createConnectionBudget();
  }

  /** Cancels the subscription at the partition's leader, now or once its session has room. */
  void add(int partitionId, StreamName name) {
    if (!trySend(context.cluster().getLeader(partitionId), partitionId, name)
        && namesByPartition
            .computeIfAbsent(partitionId, _ -> new ObjectLinkedOpenHashSet<>())
            .add(name)) {
      budget.chargeBytes(getHeapBytes(name));
    }
  }

  /** Called for a new subscription, which a waiting message would cancel. */
  void remove(int partitionId, StreamName name) {
    ObjectLinkedOpenHashSet<StreamName> names = namesByPartition.get(partitionId);
    if (names != null && names.remove(name)) {
      budget.releaseBytes(getHeapBytes(name));
    }
  }

  /** Returns false if the session is congested. {@link ClusterView#NO_NODE} needs no message. */
  boolean trySend(int nodeId, int partitionId, StreamName name) {
    if (nodeId == ClusterView.NO_NODE) {
      return true;
    }
    Messenger messenger = context.messenger();
    if (messenger.isCongested(nodeId, Lane.DELIVERY)) {
      return false;
    }
    messenger.send(
        nodeId, partitionId, Unsubscribe.TYPE, new Unsubscribe(context.loop().getIndex(), name));
    return true;
  }

  /** Sends the partition's waiting messages until the session to its leader is congested. */
  void sendWaiting(int partitionId) {
    ObjectLinkedOpenHashSet<StreamName> names = namesByPartition.get(partitionId);
    if (names == null) {
      return;
    }
    int nodeId = context.cluster().getLeader(partitionId);
    while (!names.isEmpty() && trySend(nodeId, partitionId, names.first())) {
      budget.releaseBytes(getHeapBytes(names.removeFirst()));
    }
    if (names.isEmpty()) {
      namesByPartition.remove(partitionId);
    }
  }

  @Override
  public void onDrained(int nodeId, Lane lane) {
    if (lane == Lane.DELIVERY && !namesByPartition.isEmpty()) {
      for (int partitionId : namesByPartition.keySet().toIntArray()) {
        sendWaiting(partitionId);
      }
    }
  }

  private static int getHeapBytes(StreamName name) {
    return FollowMemory.FOLLOW_BYTES + FollowMemory.getNameBytes(name);
  }
}
