package io.tandemlog.server.partition.commit;

import java.util.ArrayDeque;

/**
 * One sender's consecutive transactions that their coordinator holds for a predecessor.
 *
 * <p>A transaction whose participant votes last is <em>serial</em>: its successor waits for a round
 * trip to that participant. If several are held, the coordinator <em>releases</em> them: it
 * withholds its own votes, and tells the participants to vote first, so that their round trips
 * overlap. It does so only when it logs one of them, and only up to the first transaction that
 * lacks a vote. So no participant gives up its right to abort, or blocks its stream, for a
 * coordinator that has failed, or for an earlier receiver whose vote is late. See {@code
 * journal/decisions/released-chains.md}.
 */
final class HeldChain {
  /** With a single serial transaction, there are no round trips to overlap. */
  private static final int MIN_RELEASED_COUNT = 2;

  private final ArrayDeque<Attempt> attempts = new ArrayDeque<>(MIN_RELEASED_COUNT);

  /** Adds a held attempt of its coordinator to the end. */
  void addAttempt(Attempt attempt) {
    attempts.add(attempt);
  }

  /** Must precede the PREPARE row of {@code first}, after which it may vote. */
  void releaseParticipants(Attempt first, CommitMessages messages) {
    while (!attempts.isEmpty() && !isHeld(attempts.element())) {
      attempts.remove();
    }
    if (!isSerial(first)
        || attempts.stream().filter(HeldChain::isSerial).limit(MIN_RELEASED_COUNT).count()
            < MIN_RELEASED_COUNT) {
      return;
    }
    for (Attempt attempt : attempts) {
      if (isSerial(attempt)) {
        attempt.setLastVoter();
        messages.sendRelease(attempt);
      } else if (isHeld(attempt) && !attempt.votes.allHaveAnyFlag(PeerVotes.VOTED)) {
        return;
      }
    }
  }

  private static boolean isSerial(Attempt attempt) {
    return isHeld(attempt) && !attempt.isLastVoter() && attempt.votes.getCount() > 0;
  }

  /** A held attempt has sent no vote, and so may still become the last voter. */
  private static boolean isHeld(Attempt attempt) {
    return attempt.stage == Attempt.Stage.HELD;
  }
}
