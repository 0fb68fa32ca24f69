import type { StreamState } from "../requests.js";
import { ChangeSignal } from "../signal.js";
import type { AttemptSlot } from "./attempt-scheduler.js";
import { CALL_OPTIONS, type GroupContext } from "./context.js";
import type { Cursors } from "./cursors.js";

export const MIN_WAIT_MS = 100;

/** The follow is not at the position, or its stream is deleted. */
export class StaleFollowError extends Error {}

/** Tells an input from one that has its offset after a restore. */
export interface InputId {
  endOffset: number;
  timestamp: number;
}

/** What an inbox and its attempts share. */
export class InboxState {
  /** Notified after any change that the inbox may wait for. */
  readonly changed = new ChangeSignal();
  isStopped = false;
  /** Whether the cluster may have lost data since the follow has opened. */
  isStale = false;
  mayBeOwner = false;
  /** As of this host's latest reply as the owner, or undefined if they must be read. */
  cursors: Cursors | undefined;
  /** The inputs below this offset have been consumed. */
  skippedEndOffset = 0;
  /** The inputs below this offset join no batch, because one of them may have failed. */
  unbatchedEndOffset = 0;
  /** The lowest offset that this host has received, and has not seen consumed. */
  unansweredOffset: number | undefined;
  /** The latest input whose reply or dead letter may have committed. */
  lastSubmitted: InputId | undefined;
  /** The input whose last attempt has failed, and why. Only its dead letter stores that. */
  exhaustedInput: (InputId & { reason: string }) | undefined;
  /** The consecutive attempts that an outage or a quota has ended. */
  postponementCount = 0;
  /** The size of a reply for which there was no memory. The next attempt reserves it first. */
  discardedReplyBytes = 0;
  /** Whether that reply was discarded after it had stalled. */
  hasReplyStalled = false;
  /** Whether an isolated attempt at this input has got no second connection. */
  hasHeartbeatFailed = false;
  /** That of the running attempt, for which other hosts of the process may wait. */
  slot: AttemptSlot | undefined;
  /** The wait before the next follow. */
  retryDelayMs = 0;
  #isExpiryUnobserved: boolean;

  /** `isInitial` says that the stream is older than this host's assignment of it. */
  constructor(
    readonly context: GroupContext,
    readonly stream: string,
    isInitial: boolean,
  ) {
    this.#isExpiryUnobserved = isInitial;
  }

  /** Returns the stream's state, and warns of inputs that a delete or an expiry removed. */
  async readState(): Promise<StreamState> {
    const { client, claimPermits, cursorNames, hostId, options } = this.context;
    const state = await claimPermits.runWithPermit(() => client.stat(this.stream, CALL_OPTIONS));
    const owner = state.cursors.get(cursorNames.owner);
    this.mayBeOwner ||= owner === BigInt(hostId);
    const endOffset = state.isDeleted ? state.nextOffset : state.startOffset;
    if (this.unansweredOffset !== undefined && this.unansweredOffset < endOffset) {
      options.logger.warn(
        `offsets ${this.unansweredOffset} to ${endOffset - 1} of "${this.stream}" were deleted or expired before this host answered them`,
      );
      this.unansweredOffset = undefined;
    } else if (this.#isExpiryUnobserved && state.startOffset > 0 && owner === undefined) {
      options.logger.warn(
        `"${this.stream}" has expired at offset ${state.startOffset}, and any inputs that waited then have no reply`,
      );
    }
    this.#isExpiryUnobserved = false;
    return state;
  }

  /** Returns the offset at which a follow from the position starts. */
  getPosition(state: StreamState): number {
    return Number(state.cursors.get(this.context.cursorNames.position) ?? state.startOffset);
  }

  /** Waits until `isSatisfied` returns true, or the inbox is stopped. */
  async waitUntil(isSatisfied: () => boolean): Promise<void> {
    while (!this.isStopped && !isSatisfied()) await this.changed.waitForChange();
  }

  /** Sleeps, but no longer than until the inbox is stopped. */
  async sleep(delayMs: number): Promise<void> {
    let hasElapsed = false;
    const timer = setTimeout(() => {
      hasElapsed = true;
      this.changed.notifyAll();
    }, delayMs);
    await this.waitUntil(() => hasElapsed);
    clearTimeout(timer);
  }
}
