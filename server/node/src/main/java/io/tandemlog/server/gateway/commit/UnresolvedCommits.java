package io.tandemlog.server.gateway.commit;

import it.unimi.dsi.fastutil.longs.Long2IntAVLTreeMap;

/**
 * The content digests of one connection's transactions that were answered without an outcome. A
 * successor can cross such an answer. Its coordinator needs the digest, because it may know a
 * cloned client's transaction under the same id and submit time.
 */
final class UnresolvedCommits {
  private static final int MAX_COUNT = 1024;

  /** Aborts the successor of a transaction that was not forwarded, unless digests collide. */
  private static final int UNMATCHED_DIGEST = 1;

  private final Long2IntAVLTreeMap digestsBySequence = new Long2IntAVLTreeMap();
  private long highestDroppedSequence;

  /** Forgets the sequences that the client has just sent again or has finished. */
  void recordTransmission(long sequence, long watermark) {
    if (!digestsBySequence.isEmpty()) {
      digestsBySequence.remove(sequence);
      dropFinished(watermark);
    }
  }

  void dropFinished(long watermark) {
    digestsBySequence.headMap(watermark).clear();
  }

  void recordUnknownOutcome(GatewayCommit commit) {
    addDigest(commit.sequence(), commit.contentDigest());
  }

  void recordRefusal(long sequence) {
    addDigest(sequence, UNMATCHED_DIGEST);
  }

  /** Returns the digest for a successor of {@code sequence}, or 0 if that needs no check. */
  int getDigest(long sequence) {
    return digestsBySequence.getOrDefault(
        sequence, sequence <= highestDroppedSequence ? UNMATCHED_DIGEST : 0);
  }

  private void addDigest(long sequence, int digest) {
    digestsBySequence.put(sequence, digest);
    if (digestsBySequence.size() > MAX_COUNT) {
      long lowestSequence = digestsBySequence.firstLongKey();
      digestsBySequence.remove(lowestSequence);
      highestDroppedSequence = Math.max(highestDroppedSequence, lowestSequence);
    }
  }
}
