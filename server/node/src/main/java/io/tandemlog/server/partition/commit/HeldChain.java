package io.tandemlog.server.partition.commit;

import java.util.ArrayDeque;

/**
 * One sender's consecutive transactions that their coordinator holds for a predecessor.
 *
 * <p>A transaction whose participant votes last is <em>serial</em>: its successor waits for a round
 * trip to that participant. If several are held, the coordinator <em>releases</em> them: it
 * withholds its own votes, and tells the participants to vote first, so that their round trips
 * overlap. It does so only when the chain advances. So no participant gives up its right to abort
 * for a coordinator that has failed, or that waits for a failed partition. See {@code
 * journal/decisions/released-chains.md}.
 */
final class HeldChain {
  /** With a single serial transaction, there are no round trips to overlap. */
  private static final int MIN_RELEASED_COUNT = 2;

  private final ArrayDeque<Attempt> serialAttempts = new ArrayDeque<>(MIN_RELEASED_COUNT);

  /** Adds a held attempt of its coordinator to the end. */
  void addAttempt(Attempt attempt) {
    if (!attempt.isLastVoter() && attempt.votes.getCount() > 0) {
      serialAttempts.add(attempt);
    }
  }

  /** Must precede the PREPARE row of each of the chain's attempts, after which it may vote. */
  void releaseParticipants(CommitMessages messages) {
    while (!serialAttempts.isEmpty() && !isHeld(serialAttempts.element())) {
      serialAttempts.remove();
    }
    if (serialAttempts.size() >= MIN_RELEASED_COUNT) {
      for (Attempt attempt : serialAttempts) {
        if (isHeld(attempt)) {
          attempt.setLastVoter();
          messages.sendRelease(attempt);
        }
      }
      serialAttempts.clear();
    }
  }

  /** A held attempt has sent no vote, and so may still become the last voter. */
  private static boolean isHeld(Attempt attempt) {
    return attempt.stage == Attempt.Stage.HELD;
  }
}
