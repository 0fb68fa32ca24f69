const MOVE_DELAY_MS = 400;
const ROUND_INTERVAL_MS = 4000;
const MAX_ROUND_DOUBLINGS = 6;
const MAX_MOVES_PER_ROUND = 8;
/** Refused follows are retried continually, so this long without a refusal ends a shortage. */
const RESET_INTERVAL_MS = 30_000;
/** A client stays while at least this part of its refused follows opens during each delay. */
const PROGRESS_DIVISOR = 32;
/** It also stays while this many open during each delay, because a move repeats every opening. */
const SUFFICIENT_REOPENED_COUNT = 2048;

export interface FollowCounts {
  refusedCount: number;
  openCount: number;
}

/**
 * Decides when to leave a gateway that has no room for the client's follows. The client tries the
 * nodes in rounds, with growing intervals between them, because every node may be full. A round
 * ends on the node that has opened the most follows.
 */
export class FollowRefusals {
  #lastRefusalMs = 0;
  #moveMs: number | undefined;
  #moveCount = 0;
  #previousRefusedCount = 0;
  #hasRefusedOpenedFollow = false;
  #bestAddress: string | undefined;
  #bestOpenCount = 0;

  onDisconnected(): void {
    this.#moveMs = undefined;
  }

  /**
   * Records the refusals since the last retry, and returns a move if the client should leave
   * `address`. A move without a `targetAddress` goes to any other node.
   */
  recordRefusals(
    address: string,
    addressCount: number,
    { refusedCount, openCount }: FollowCounts,
    hasRefusedOpenedFollow: boolean,
  ): { targetAddress: string | undefined } | undefined {
    const nowMs = performance.now();
    const roundSize = Math.min(addressCount, MAX_MOVES_PER_ROUND);
    if (nowMs - this.#lastRefusalMs > RESET_INTERVAL_MS) {
      this.#moveCount = 0;
      this.#moveMs = undefined;
    }
    this.#lastRefusalMs = nowMs;
    const isRoundStart = this.#moveCount % roundSize === 0;
    if (this.#moveMs === undefined) {
      const doublingCount = Math.min(this.#moveCount / roundSize - 1, MAX_ROUND_DOUBLINGS);
      const delayMs =
        isRoundStart && this.#moveCount > 0 ? ROUND_INTERVAL_MS << doublingCount : MOVE_DELAY_MS;
      // Of two clients that crowd each other out, one should leave first.
      this.#moveMs = nowMs + delayMs * (1 + Math.random());
      this.#previousRefusedCount = refusedCount;
      this.#hasRefusedOpenedFollow = false;
    }
    this.#hasRefusedOpenedFollow ||= hasRefusedOpenedFollow;
    if (nowMs < this.#moveMs) return undefined;
    this.#moveMs = undefined;
    const reopenedCount = this.#previousRefusedCount - refusedCount;
    // A search interrupts every open follow, which a minority of new ones does not justify.
    if (
      reopenedCount > Math.min(refusedCount / PROGRESS_DIVISOR, SUFFICIENT_REOPENED_COUNT) ||
      (isRoundStart && !this.#hasRefusedOpenedFollow && refusedCount <= openCount)
    )
      return undefined;
    if (isRoundStart || openCount >= this.#bestOpenCount) {
      this.#bestOpenCount = openCount;
      this.#bestAddress = openCount > 0 ? address : undefined;
    }
    const isRoundEnd = ++this.#moveCount % roundSize === 0;
    const targetAddress = isRoundEnd ? this.#bestAddress : undefined;
    return targetAddress === address ? undefined : { targetAddress };
  }
}
