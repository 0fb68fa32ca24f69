import { TandemError } from "../errors.js";
import { type History, StartKind } from "../position.js";
import type { StreamRecord } from "../record.js";
import { getBufferBytes, Transaction } from "../transaction.js";
import { encodeUtf8 } from "../wire.js";
import type { Reservation } from "./attempt-memory.js";
import type { AttemptSlot } from "./attempt-scheduler.js";
import { type BackgroundHeartbeat, getBackgroundId } from "./background-heartbeat.js";
import {
  CALL_OPTIONS,
  type GroupContext,
  hasCode,
  hasTransientCause,
  isTransient,
} from "./context.js";
import {
  areCursorsEqual,
  type Cursors,
  createChange,
  createCursors,
  readCursors,
} from "./cursors.js";
import { type InboxState, type InputId, MIN_WAIT_MS, StaleFollowError } from "./inbox-state.js";
import { type InputQueue, resolveStart } from "./input-queue.js";

const HANDOVER_ROUNDS = 60;
const MAX_ISOLATED_ATTEMPTS = 2;
const MAX_WAIT_MS = 1000;
const MAX_RETRY_DELAY_MS = 60_000;
/** A transaction that takes longer waits for an outage or a quota, and so is stalled. */
const STALL_MS = 5000;
const DISCARDED_REPLY_DELAY_MS = 30_000;
const HEARTBEAT_RETRY_MS = 5000;
const MAX_ERROR_CHARACTERS = 1000;
const MAX_COPIED_HEADER_BYTES = 60_000;

/** The claim and the attempt for one input, as docs/internals/consumer-groups.md defines them. */
export class Attempt {
  readonly #inbox: InboxState;
  readonly #context: GroupContext;
  readonly #queue: InputQueue;
  readonly #offset: number;
  readonly #inputId: InputId;
  /** Names the batch's last input. */
  #endHistory: History;
  #batch: StreamRecord[];
  readonly #reservations: Reservation[];
  #reservedReplyBytes = 0;
  /** It stays set after an error of that check, which says nothing about the reply. */
  #isCheckingInput = false;
  #isolationTimer: ReturnType<typeof setTimeout> | undefined;
  #hasIsolationEnded = false;
  #backgroundHeartbeat: BackgroundHeartbeat | undefined;

  constructor(inbox: InboxState, queue: InputQueue, input: StreamRecord, reservation: Reservation) {
    this.#inbox = inbox;
    this.#context = inbox.context;
    this.#queue = queue;
    this.#offset = input.offset;
    this.#inputId = { endOffset: input.offset + 1, timestamp: input.timestamp };
    this.#endHistory = input.getHistory();
    this.#batch = [input];
    this.#reservations = [reservation];
  }

  /** Returns whether the position is past the input, so that the follow can go on. */
  async consumeInput(): Promise<boolean> {
    const inbox = this.#inbox;
    const known = inbox.cursors;
    inbox.cursors = undefined;
    try {
      const cursors = known?.position === this.#offset ? known : await this.#claimInbox();
      if (cursors) await this.#runAsOwner(cursors);
    } finally {
      this.#dropInputs();
      await this.#releaseSlot();
    }
    const isConsumed = this.#offset < inbox.skippedEndOffset;
    if (isConsumed) {
      inbox.unansweredOffset = inbox.exhaustedInput = undefined;
      inbox.postponementCount = inbox.discardedReplyBytes = 0;
      inbox.hasReplyStalled = false;
      inbox.hasHeartbeatFailed = false;
    }
    return isConsumed;
  }

  /** Returns undefined if the input has been consumed, or the inbox is stopped. */
  async #claimInbox(): Promise<Cursors | undefined> {
    const [inbox, context] = [this.#inbox, this.#context];
    const firstRound = context.roundCount;
    for (let waitMs = MIN_WAIT_MS; !inbox.isStopped; waitMs = Math.min(2 * waitMs, MAX_WAIT_MS)) {
      const connectionNumber = context.commits.connectionNumber;
      const state = await inbox.readState();
      const stored = readCursors(context.cursorNames, state.cursors);
      const position = inbox.getPosition(state);
      if (state.isDeleted || this.#offset > position) throw new StaleFollowError();
      // An expiry has removed the position that was past the earlier inputs.
      inbox.skippedEndOffset = Math.max(position, state.startOffset);
      if (this.#offset < inbox.skippedEndOffset) return undefined;
      const hasLiveOwner = stored.owner !== context.hostId && context.members.has(stored.owner);
      const isHandover = hasLiveOwner && context.roundCount - firstRound < HANDOVER_ROUNDS;
      if (isHandover || this.#isOwnerBlocked(stored) || this.#awaitsOtherSuspects(stored)) {
        await inbox.sleep(waitMs);
        continue;
      }
      const claimed = await this.#commitClaim(stored, connectionNumber);
      // An expiry also leaves these cursors at 0, so only another read can exclude one.
      if (stored.position !== 0 || stored.owner !== 0) return claimed;
    }
    return undefined;
  }

  /** Returns whether the owner runs an isolated attempt, which may block its heartbeats. */
  #isOwnerBlocked({ countedEndOffset, suspectAttempts, owner }: Cursors): boolean {
    const { hostId, members } = this.#context;
    const isSuspect = countedEndOffset === this.#offset + 1 && suspectAttempts > 0;
    return isSuspect && owner !== hostId && members.has(getBackgroundId(owner));
  }

  /** A silent member may be a dead predecessor, whose suspects must be scheduled with this one. */
  #awaitsOtherSuspects(stored: Cursors): boolean {
    const { hasUnconfirmedMember, members } = this.#context;
    const isTakeover = stored.owner !== 0 && !members.has(stored.owner);
    const isSuspect = stored.countedEndOffset === this.#offset + 1 && stored.suspectAttempts > 0;
    const willRun = stored.isolatedAttempts < MAX_ISOLATED_ATTEMPTS;
    return hasUnconfirmedMember && isTakeover && isSuspect && willRun;
  }

  /** Returns undefined if the inbox is stopped, or the input has become a dead letter. */
  async #commitClaim(stored: Cursors, connectionNumber: number): Promise<Cursors | undefined> {
    const inbox = this.#inbox;
    const { cursorNames: names, hostId, members, membersStream, options } = this.#context;
    const { failures, suspectAttempts, isolatedAttempts } =
      stored.countedEndOffset === this.#offset + 1 ? stored : createCursors(0, 0);
    const isTakeover = stored.owner !== 0 && stored.owner !== hostId && !members.has(stored.owner);
    if (isTakeover && isolatedAttempts >= MAX_ISOLATED_ATTEMPTS) {
      const reason = `its host died during ${isolatedAttempts} attempts that ran alone`;
      await this.#commitDeadLetter(stored, reason);
      return undefined;
    }
    if (isTakeover || (failures > 0 && stored.owner !== hostId))
      inbox.unbatchedEndOffset = this.#offset + options.maxBatchSize;
    let claimed = createCursors(this.#offset, hostId, failures);
    if (isTakeover) {
      const { level, isIsolated } = await this.#acquireSlot(suspectAttempts + 1);
      const isolatedCount = isolatedAttempts + Number(isIsolated);
      claimed = createCursors(this.#offset, hostId, failures, level, isolatedCount);
    }
    if (inbox.isStopped) return undefined;
    if (!areCursorsEqual(claimed, stored)) {
      const claim = createChange(names, inbox.stream, stored, claimed);
      claim.expectCursor(inbox.stream, names.failures, stored.failures);
      if (isTakeover) {
        claim.expectCursor(inbox.stream, names.isolatedAttempts, stored.isolatedAttempts);
        claim.expectCursor(membersStream, `${stored.owner}`, 0);
      }
      inbox.mayBeOwner = true;
      await this.#context.commitOnInbox(claim, connectionNumber);
    }
    // If the isolation has ended before the claim, the next claim must remove its count.
    if (this.#hasIsolationEnded) throw new StaleFollowError();
    return claimed;
  }

  /** Returns once the slot is granted, or the inbox is stopped. */
  async #acquireSlot(level: number): Promise<AttemptSlot> {
    const { attempts, options } = this.#context;
    // An isolated slot would stop the other inboxes at each further failure.
    if (level > 0 && this.#inbox.hasHeartbeatFailed) await this.#startBackgroundHeartbeat();
    const slot = attempts.requestSlot(level, () => this.#inbox.changed.notifyAll());
    this.#inbox.slot = slot;
    await this.#inbox.waitUntil(() => slot.isGranted);
    if (slot.isGranted && slot.isIsolated) {
      options.logger.warn(
        `${this.#describeInput()} was in progress when several hosts died, and runs alone`,
      );
      const endMs = performance.now() + slot.getPeriodMs();
      if (!this.#backgroundHeartbeat) await this.#startBackgroundHeartbeat();
      const remainingMs = Math.max(0, endMs - performance.now());
      // The higher level lets the other suspects run first, even if this handler hangs.
      this.#isolationTimer = setTimeout(() => this.#endIsolation(level + 1), remainingMs);
      this.#context.onRemoved = () => this.#endIsolationUnlessOwner();
    }
    return slot;
  }

  async #startBackgroundHeartbeat(): Promise<void> {
    const { hostId, membersStream, options, startBackgroundHeartbeat } = this.#context;
    try {
      const cursorName = `${getBackgroundId(hostId)}`;
      this.#backgroundHeartbeat = startBackgroundHeartbeat(membersStream, cursorName);
      if ((await this.#backgroundHeartbeat?.started) !== false) return;
    } catch (error) {
      options.logger.warn(`${this.#describeInput()} runs without background heartbeats`, error);
      return;
    }
    // Without those heartbeats, a handler that blocks would count as this host's death.
    this.#inbox.hasHeartbeatFailed = true;
    this.#inbox.retryDelayMs = HEARTBEAT_RETRY_MS;
    options.logger.warn(
      `${this.#describeInput()} waits for a second connection for heartbeats; check the token's max-connections`,
    );
    throw new StaleFollowError();
  }

  /** The handler has returned, so this input is no suspect, and prevents no other's isolation. */
  async #releaseStalledSlot(slot: AttemptSlot): Promise<void> {
    const { attempts } = this.#context;
    this.#hasIsolationEnded = true;
    this.#backgroundHeartbeat?.stop();
    if (!slot.isIsolated) attempts.releaseSlot(slot);
    if (slot.level > 0) await this.#withdrawCounts(0);
    attempts.releaseSlot(slot);
  }

  async #releaseSlot(): Promise<void> {
    clearTimeout(this.#isolationTimer);
    const hasCounts = this.#isolationTimer && !this.#inbox.cursors;
    if (hasCounts && !this.#context.isEnded) await this.#withdrawCounts(0);
    this.#hasIsolationEnded = true;
    this.#backgroundHeartbeat?.stop();
    if (this.#inbox.slot) this.#context.attempts.releaseSlot(this.#inbox.slot);
    this.#inbox.slot = undefined;
  }

  /** A handler that blocks gets this host removed, but keeps its inbox. */
  async #endIsolationUnlessOwner(): Promise<void> {
    const { client, cursorNames, hostId } = this.#context;
    if (this.#hasIsolationEnded) return;
    const state = await client.stat(this.#inbox.stream, CALL_OPTIONS).catch(() => undefined);
    if (state?.cursors.get(cursorNames.owner) !== BigInt(hostId)) this.#endIsolation(0);
  }

  #endIsolation(suspectAttempts: number): void {
    if (!this.#hasIsolationEnded) this.#withdrawCounts(suspectAttempts);
    this.#hasIsolationEnded = true;
  }

  /** Records that this host has survived the input, even if it is no longer the owner. */
  async #withdrawCounts(suspectAttempts: number): Promise<void> {
    const [stream, names] = [this.#inbox.stream, this.#context.cursorNames];
    const withdrawal = new Transaction({ sender: stream, ordered: false })
      .expectCursor(stream, names.position, this.#offset)
      .removeCursor(stream, names.isolatedAttempts);
    if (suspectAttempts === 0) withdrawal.removeCursor(stream, names.suspectAttempts);
    else withdrawal.setCursor(stream, names.suspectAttempts, suspectAttempts);
    await this.#context.commitTransaction(withdrawal).catch(() => {});
  }

  async #runAsOwner(cursors: Cursors): Promise<void> {
    const inbox = this.#inbox;
    const { options } = this.#context;
    const { endOffset, timestamp, reason = "" } = inbox.exhaustedInput ?? {};
    if (endOffset === this.#inputId.endOffset && timestamp === this.#inputId.timestamp)
      return this.#commitDeadLetter(cursors, reason);
    if (cursors.failures >= options.maxAttempts)
      return this.#commitDeadLetter(cursors, `${cursors.failures} attempts have failed`);
    if (inbox.discardedReplyBytes > 0) await this.#reserveReplyMemory();
    if (!inbox.slot) await this.#acquireSlot(0);
    if (inbox.isStopped) return;
    this.#extendBatch();
    const answered = createCursors(this.#endHistory.endOffset, cursors.owner);
    const outcome = await this.#callHandler(cursors, answered);
    const failure =
      outcome instanceof Transaction ? await this.#commitReply(outcome, answered) : outcome;
    if (!failure) return;
    if (hasTransientCause(failure.cause)) {
      inbox.retryDelayMs = this.#getRetryDelayMs(++inbox.postponementCount);
      options.logger.warn(`${this.#describeInput()} waits for the cluster`, failure.cause);
      return;
    }
    inbox.unbatchedEndOffset = Math.max(inbox.unbatchedEndOffset, answered.position);
    if (answered.position === this.#offset + 1) await this.#recordFailure(cursors, failure.cause);
  }

  /** Returns once there is room for the reply that was discarded, or the inbox is stopped. */
  async #reserveReplyMemory(): Promise<void> {
    const inbox = this.#inbox;
    this.#reservedReplyBytes = inbox.discardedReplyBytes;
    inbox.discardedReplyBytes = 0;
    const memory = inbox.hasReplyStalled ? this.#context.retryMemory : this.#context.replyMemory;
    const reservation = memory.requestReservation(this.#reservedReplyBytes, () =>
      inbox.changed.notifyAll(),
    );
    this.#reservations.push(reservation);
    await inbox.waitUntil(() => reservation.isGranted);
  }

  /** Adds the received inputs that may share the transaction. */
  #extendBatch(): void {
    const { inputMemory, options } = this.#context;
    const maxCount = this.#offset < this.#inbox.unbatchedEndOffset ? 1 : options.maxBatchSize;
    while (this.#batch.length < maxCount) {
      const input = this.#queue.peekInput();
      const reservation = input && inputMemory.tryReserve(input.byteCount, true);
      if (!reservation) return;
      this.#queue.removeInput();
      this.#batch.push(input.record);
      this.#reservations.push(reservation);
      this.#endHistory = input.record.getHistory();
    }
  }

  /** Returns the reply, why the handler has failed, or undefined if the reply was discarded. */
  async #callHandler(
    cursors: Cursors,
    answered: Cursors,
  ): Promise<Transaction | { cause: unknown } | undefined> {
    const context = this.#context;
    await context.waitForHandlerStart();
    const reply = createChange(context.cursorNames, this.#inbox.stream, cursors, answered);
    try {
      for (const input of this.#batch) await context.options.handler(input, reply);
      return this.#tryChargeReply(reply) ? reply : undefined;
    } catch (cause) {
      return { cause };
    }
  }

  #tryChargeReply(reply: Transaction): boolean {
    const context = this.#context;
    const replyBytes = getBufferBytes(reply.encodeContent());
    if (replyBytes <= this.#reservedReplyBytes) return true;
    const reservation = context.replyMemory.tryReserve(replyBytes - this.#reservedReplyBytes, true);
    if (reservation) {
      this.#reservations.push(reservation);
      return true;
    }
    if (!context.hasDiscardedReply) {
      context.hasDiscardedReply = true;
      context.options.logger.warn(
        "replies exceed half of submissionBufferBytes, so some handlers will run again",
      );
    }
    this.#inbox.discardedReplyBytes = replyBytes;
    return false;
  }

  /** Returns why the reply has failed. Throws an error that is not the inputs' fault. */
  async #commitReply(
    reply: Transaction,
    answered: Cursors,
  ): Promise<{ cause: unknown } | undefined> {
    try {
      await this.#commitOutcome(reply, answered);
      return undefined;
    } catch (cause) {
      if (isTransient(cause) || hasCode(cause, "CLIENT_CLOSED") || this.#isCheckingInput)
        throw cause;
      return { cause };
    }
  }

  async #recordFailure(cursors: Cursors, cause: unknown): Promise<void> {
    const inbox = this.#inbox;
    const { cursorNames, options } = this.#context;
    const failureCount = cursors.failures + 1;
    const isLast = failureCount >= options.maxAttempts;
    // The last failure is not stored, but this transaction shows that the host is the owner.
    const storedCount = isLast ? cursors.failures : failureCount;
    const failed = createCursors(this.#offset, cursors.owner, storedCount);
    await this.#commitForInput(createChange(cursorNames, inbox.stream, cursors, failed));
    options.logger.warn(`attempt ${failureCount} at ${this.#describeInput()} failed`, cause);
    if (isLast) inbox.exhaustedInput = { ...this.#inputId, reason: describeCause(cause) };
    else inbox.retryDelayMs = this.#getRetryDelayMs(failureCount);
  }

  #getRetryDelayMs(attemptCount: number): number {
    const delayMs = this.#context.options.retryDelayMs;
    return Math.min(delayMs * 2 ** (attemptCount - 1), Math.max(delayMs, MAX_RETRY_DELAY_MS));
  }

  /** No handler has seen this copy of the input, so it is as it was stored. */
  async #commitDeadLetter(cursors: Cursors, reason: string): Promise<void> {
    const { cursorNames, hostId, options } = this.#context;
    const advanced = createCursors(this.#offset + 1, hostId);
    const letter = createChange(cursorNames, this.#inbox.stream, cursors, advanced);
    for (const input of this.#batch) {
      const headers = createDeadLetterHeaders(input, reason);
      letter.append(options.deadLetterStream, input.data, { headers });
    }
    this.#inbox.mayBeOwner = true;
    await this.#commitOutcome(letter, advanced);
    options.logger.warn(`moved ${this.#describeInput()} to "${options.deadLetterStream}"`, reason);
  }

  async #commitOutcome(transaction: Transaction, advanced: Cursors): Promise<void> {
    const inbox = this.#inbox;
    const { endOffset, stamp } = this.#endHistory;
    inbox.lastSubmitted = { endOffset, timestamp: stamp.timestamp };
    await this.#commitForInput(transaction);
    inbox.cursors = advanced;
    inbox.skippedEndOffset = advanced.position;
  }

  /** Sends `transaction` only on connections on which the stream still has the inputs. */
  async #commitForInput(transaction: Transaction): Promise<void> {
    const [inbox, context, history] = [this.#inbox, this.#context, this.#endHistory];
    const end = { kind: StartKind.OFFSET, value: history.endOffset, history };
    let checkedNumber = this.#queue.getCheckedConnectionNumber();
    let stalledBytes = 0;
    try {
      while (!context.isEnded) {
        const connectionNumber = context.commits.connectionNumber;
        const timeoutMs = stalledBytes > 0 ? CALL_OPTIONS.timeoutMs : STALL_MS;
        try {
          this.#isCheckingInput = checkedNumber !== connectionNumber || inbox.isStale;
          if (this.#isCheckingInput) await resolveStart(context, inbox.stream, end, timeoutMs);
          this.#isCheckingInput = false;
          return await context.commitOnInbox(transaction, connectionNumber, timeoutMs);
        } catch (error) {
          if (!(error instanceof TandemError)) throw error;
          if (error.isRetryable && stalledBytes === 0) {
            this.#dropInputs();
            if (inbox.slot) this.#releaseStalledSlot(inbox.slot);
            const hasRoom = context.freeStalledBytes > 0;
            stalledBytes = transaction.encodeContent().body.length;
            context.freeStalledBytes -= stalledBytes;
            if (!hasRoom) {
              inbox.discardedReplyBytes = getBufferBytes(transaction.encodeContent());
              inbox.hasReplyStalled = true;
              inbox.retryDelayMs = DISCARDED_REPLY_DELAY_MS;
              throw error;
            }
          } else if (error.code !== "EXPIRED" && (inbox.isStopped || !error.isRetryable)) {
            throw error;
          }
        }
        checkedNumber = undefined;
        await inbox.sleep(MIN_WAIT_MS);
      }
      throw new TandemError("CLIENT_CLOSED", "the host has ended");
    } finally {
      context.freeStalledBytes += stalledBytes;
    }
  }

  #dropInputs(): void {
    this.#batch = [];
    for (const reservation of this.#reservations) reservation.release();
  }

  #describeInput(): string {
    return `offset ${this.#offset} of "${this.#inbox.stream}"`;
  }
}

function createDeadLetterHeaders(input: StreamRecord, reason: string): Record<string, string> {
  const headerBytes = Object.entries(input.headers).reduce(
    (sum, [name, value]) => sum + encodeUtf8(name + value).length + 6,
    0,
  );
  return {
    ...(headerBytes <= MAX_COPIED_HEADER_BYTES ? input.headers : {}),
    "dead-letter-stream": input.stream,
    "dead-letter-offset": `${input.offset}`,
    "dead-letter-sender": input.sender,
    "dead-letter-error": reason,
  };
}

/** A handler can throw any value, also one that has no conversion to a string. */
function describeCause(cause: unknown): string {
  try {
    return String(cause).slice(0, MAX_ERROR_CHARACTERS).toWellFormed();
  } catch {
    return `a value of the type ${typeof cause}`;
  }
}
