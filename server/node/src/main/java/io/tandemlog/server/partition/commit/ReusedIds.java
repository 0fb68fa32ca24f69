package io.tandemlog.server.partition.commit;

import io.tandemlog.server.messages.operation.Prepare;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * The PREPAREs that a coordinator has refused because another transaction has their id. Their
 * successors must abort: they would take that transaction for their predecessor, and overtake the
 * real one.
 */
final class ReusedIds {
  private static final int MAX_CLIENT_COUNT = 1024;

  /** By client id, least recently refused first. */
  private final Long2LongLinkedOpenHashMap highestSequences = new Long2LongLinkedOpenHashMap(2);

  void recordRefusal(Prepare prepare) {
    highestSequences.putAndMoveToLast(
        prepare.clientId, Math.max(prepare.sequence, highestSequences.get(prepare.clientId)));
    if (highestSequences.size() > MAX_CLIENT_COUNT) {
      highestSequences.removeFirstLong();
    }
  }

  boolean mayFollowRefusal(Prepare prepare) {
    return prepare.getPreviousSequence() != 0
        && prepare.getPreviousSequence() <= highestSequences.get(prepare.clientId);
  }
}
