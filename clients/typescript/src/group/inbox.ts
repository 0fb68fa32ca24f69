import { TandemError } from "../errors.js";
import { type Start, StartKind } from "../position.js";
import { Attempt } from "./attempt.js";
import type { Reservation } from "./attempt-memory.js";
import { CALL_OPTIONS, type GroupContext, isTransient } from "./context.js";
import { createChange, createCursors, createRelease, readCursors } from "./cursors.js";
import { InboxState, MIN_WAIT_MS, StaleFollowError } from "./inbox-state.js";
import { InputQueue, resolveStart } from "./input-queue.js";

const ERROR_DELAY_MS = 5000;
/** How long a granted reservation waits for its input to arrive again. */
const RESERVATION_MS = 5000;
/** An inbox waits behind the others for memory at its first input, and then once in this many. */
const INPUTS_PER_TURN = 64;

/**
 * Follows one stream of a group, as docs/internals/consumer-groups.md defines. It holds an input
 * only during an attempt. After any other outcome it follows its stream again.
 */
export class Inbox {
  readonly state: InboxState;
  isBusy = false;
  #queue: InputQueue | undefined;
  #end: { endOffset: number | undefined } | undefined;
  /** Whether the position must be checked before the next follow. */
  #isCheckDue = false;
  /** Set from the wait for memory until the input has arrived again. */
  #reservation: Reservation | undefined;
  #reservationTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(context: GroupContext, stream: string, isInitial: boolean) {
    this.state = new InboxState(context, stream, isInitial);
  }

  /** Starts at the first change. Returns the end of the stream, or undefined after a stop. */
  async consumeInputs(): Promise<{ endOffset: number | undefined } | undefined> {
    const state = this.state;
    await state.changed.waitForChange();
    try {
      while (!state.isStopped && !this.#end) {
        this.isBusy = true;
        await this.#takeStep().catch((error) => this.#closeQueue(this.#reportError(error)));
      }
    } finally {
      this.#closeQueue();
    }
    if (!this.#end && !state.context.isEnded) await this.releaseOwnership(CALL_OPTIONS.timeoutMs);
    return this.#end;
  }

  /** If this fails, the next host claims the inbox after the handover's timeout. */
  async releaseOwnership(timeoutMs: number): Promise<void> {
    const { context, stream, mayBeOwner } = this.state;
    if (!mayBeOwner) return;
    const release = createRelease(context.cursorNames, stream, context.hostId);
    await context.commitOnInbox(release, undefined, timeoutMs).catch(() => {});
  }

  async #takeStep(): Promise<void> {
    const state = this.state;
    if (state.isStale) {
      state.isStale = false;
      this.#isCheckDue ||= state.lastSubmitted !== undefined;
      this.#closeQueue();
    }
    const queue = this.#queue;
    if (!queue) {
      await this.#openQueue();
    } else if (queue.opening) {
      const { offset, isPastTail } = queue.opening;
      queue.opening = undefined;
      await this.#onFollowOpened(offset, isPastTail);
    } else if (queue.peekInput()) {
      const attempt = this.#createAttempt(queue);
      if (attempt && !(await attempt.consumeInput())) this.#closeQueue();
    } else if (queue.endError) {
      await this.#onFollowEnded(queue.endError, queue.subscription.getNextOffset());
    } else {
      this.isBusy = false;
      queue.requestInput();
      await state.changed.waitForChange();
    }
  }

  async #openQueue(): Promise<void> {
    const state = this.state;
    const { context, stream, retryDelayMs } = state;
    state.retryDelayMs = 0;
    if (retryDelayMs > 0) await state.sleep(retryDelayMs);
    const isDeleted = this.#isCheckDue && !state.isStopped && !(await this.#checkPosition());
    this.#isCheckDue = false;
    const reservation = this.#reservation;
    if (reservation) {
      await state.waitUntil(() => reservation.isGranted);
      this.#reservationTimer = setTimeout(() => reservation.release(), RESERVATION_MS);
    }
    const start: Start = isDeleted
      ? { kind: StartKind.EARLIEST, value: 0 }
      : { kind: StartKind.CURSOR, value: 0, cursor: context.cursorNames.position };
    if (!state.isStopped) this.#queue = new InputQueue(context, stream, start, state.changed);
  }

  #closeQueue(minDelayMs = 0): void {
    const state = this.state;
    this.#queue?.close();
    this.#releaseReservation();
    this.#queue = state.cursors = undefined;
    state.skippedEndOffset = 0;
    state.retryDelayMs = Math.max(state.retryDelayMs, minDelayMs);
  }

  #releaseReservation(): void {
    clearTimeout(this.#reservationTimer);
    this.#reservation?.release();
    this.#reservation = undefined;
  }

  #createAttempt(queue: InputQueue): Attempt | undefined {
    const state = this.state;
    const input = queue.peekInput();
    const hasPriority = this.#reservation !== undefined || queue.takenCount % INPUTS_PER_TURN !== 0;
    queue.removeInput();
    if (!input || input.record.offset < state.skippedEndOffset) return undefined;
    state.unansweredOffset ??= input.record.offset;
    this.#releaseReservation();
    const memory = state.context.inputMemory;
    const reservation = memory.tryReserve(input.byteCount, hasPriority);
    if (reservation) return new Attempt(state, queue, input.record, reservation);
    this.#closeQueue();
    this.#reservation = memory.requestReservation(input.byteCount, this.#notifyChange);
    return undefined;
  }

  /** A closure in `#createAttempt` could keep the input in memory. */
  readonly #notifyChange = () => this.state.changed.notifyAll();

  async #onFollowOpened(offset: number, isPastTail: boolean): Promise<void> {
    const state = this.state;
    if (isPastTail) {
      this.#isCheckDue = true;
      throw new StaleFollowError();
    }
    if (state.unansweredOffset !== undefined && state.unansweredOffset < offset) {
      // Another host has answered that input, or it has expired.
      await state.readState();
      state.unansweredOffset = undefined;
    }
  }

  async #onFollowEnded(error: TandemError, endOffset: number | undefined): Promise<void> {
    const state = this.state;
    this.#closeQueue();
    if (error.code === "STREAM_CLOSED" || error.code === "STREAM_DELETED") {
      if (state.unansweredOffset !== undefined) await state.readState();
      this.#end = { endOffset };
    } else if (error.code === "OFFSET_TRIMMED") {
      state.unansweredOffset ??= endOffset;
      this.#isCheckDue = true;
    } else {
      throw error;
    }
  }

  /** Moves the position to the first input that needs a reply. Returns false after a delete. */
  async #checkPosition(): Promise<boolean> {
    const { context, stream, lastSubmitted } = this.state;
    const connectionNumber = context.commits.connectionNumber;
    const state = await this.state.readState();
    if (state.isDeleted) return false;
    const stored = readCursors(context.cursorNames, state.cursors);
    const position = this.state.getPosition(state);
    let corrected = Math.min(Math.max(position, state.firstOffset), state.nextOffset);
    const isOwnPosition = stored.owner === context.hostId && corrected === position;
    if (lastSubmitted && isOwnPosition && position <= lastSubmitted.endOffset) {
      // The records that have replaced lost inputs are newer than those inputs.
      const start = { kind: StartKind.TIME, value: lastSubmitted.timestamp + 1 };
      const offset = await resolveStart(context, stream, start, CALL_OPTIONS.timeoutMs);
      corrected = Math.min(corrected, offset ?? corrected);
    }
    if (corrected !== position) {
      // The warning comes first, because a commit with an unknown outcome is not repeated.
      context.options.logger.warn(
        corrected > position
          ? `offsets ${position} to ${corrected - 1} of "${stream}" were trimmed before they were consumed`
          : `position ${position} of "${stream}" is past the answered inputs, and moves back to ${corrected}`,
      );
      const changed = createCursors(corrected, stored.owner);
      const change = createChange(context.cursorNames, stream, stored, changed);
      await context.commitOnInbox(change, connectionNumber);
    }
    this.state.lastSubmitted = this.state.unansweredOffset = undefined;
    return true;
  }

  /** Returns the delay before the next try. Throws an error that must end the host. */
  #reportError(error: unknown): number {
    const { context, stream } = this.state;
    if (error instanceof StaleFollowError) return MIN_WAIT_MS;
    if (!(error instanceof TandemError)) throw error;
    if (error.code === "PERMISSION_DENIED" && error.stream === stream) throw error;
    const isExpected =
      error.code === "CONDITION_FAILED" ||
      error.code === "CLIENT_CLOSED" ||
      (error.code === "STREAM_DELETED" && error.stream === stream);
    if (error.code === "HISTORY_CHANGED") {
      this.#isCheckDue = true;
      this.state.unansweredOffset = undefined;
      context.options.logger.warn(`replies of "${stream}" may be lost or repeated`, error);
    } else if (!isExpected && !isTransient(error)) {
      context.options.logger.warn(`cannot consume "${stream}", and will try again`, error);
      return ERROR_DELAY_MS;
    }
    return MIN_WAIT_MS;
  }
}
