import { TandemError } from "../errors.js";
import { type Start, StartKind } from "../position.js";
import type { StreamRecord } from "../record.js";
import { ChangeSignal } from "../signal.js";
import { Transaction } from "../transaction.js";
import { encodeUtf8 } from "../wire.js";
import { CALL_OPTIONS, type GroupContext, hasCode, isTransient } from "./context.js";
import { InputQueue } from "./input-queue.js";

const HANDOVER_ROUNDS = 60;
const MAX_TAKEOVERS = 3;
const MIN_WAIT_MS = 100;
const MAX_WAIT_MS = 1000;
const ERROR_DELAY_MS = 5000;
const MAX_RETRY_DELAY_MS = 60_000;
const MAX_ERROR_CHARACTERS = 1000;
const MAX_COPIED_HEADER_BYTES = 60_000;

const CURSOR_KINDS = ["position", "owner", "failures", "takeovers"] as const;
type CursorKind = (typeof CURSOR_KINDS)[number];
type Cursors = Record<CursorKind, number>;

/** The follow is past the position, or its stream is deleted. */
class StaleFollowError extends Error {}

/** Consumes one stream of a group, as docs/internals/consumer-groups.md defines. */
export class Inbox {
  isStopped = false;
  readonly #context: GroupContext;
  readonly #stream: string;
  readonly #stopped = new ChangeSignal();
  #queue: InputQueue | undefined;
  /** As of this host's latest commit as the owner, or undefined if they must be read. */
  #cursors: Cursors | undefined;
  #mayBeOwner = false;
  #skippedEndOffset = 0;
  /** The inputs below this offset join no batch, because one of them may have failed. */
  #unbatchedEndOffset = 0;
  #releaseTakeoverPermit: (() => void) | undefined;

  constructor(context: GroupContext, stream: string) {
    this.#context = context;
    this.#stream = stream;
  }

  /** Makes `consumeInputs` return after the running attempt. */
  stop(): void {
    this.isStopped = true;
    this.#queue?.close();
    this.#stopped.notifyAll();
  }

  /** Returns the end of a stream that has ended, or undefined after `stop`. */
  async consumeInputs(): Promise<{ endOffset: number | undefined } | undefined> {
    const cursorStart: Start = {
      kind: StartKind.CURSOR,
      value: 0,
      cursor: this.#getCursorName("position"),
    };
    let start = cursorStart;
    while (!this.isStopped) {
      const queue = new InputQueue(this.#context, this.#stream, start);
      [this.#queue, this.#cursors, this.#skippedEndOffset, start] = [
        queue,
        undefined,
        0,
        cursorStart,
      ];
      try {
        for (let input = await queue.takeInput(); input; input = await queue.takeInput()) {
          await this.#consumeInput(input);
        }
        const error = queue.endError;
        if (this.isStopped || !error) break;
        if (error.code === "STREAM_CLOSED" || error.code === "STREAM_DELETED") {
          return { endOffset: queue.subscription.getNextOffset() };
        }
        if (error.code === "OFFSET_TRIMMED") start = { kind: StartKind.EARLIEST, value: 0 };
        else await this.#reportError(error);
      } catch (error) {
        if (!(error instanceof StaleFollowError)) throw error;
        await this.#sleep(MIN_WAIT_MS);
      } finally {
        queue.close();
      }
    }
    if (this.#mayBeOwner) await this.#releaseInbox();
    return undefined;
  }

  /** Returns once the position is past `input`, or the inbox is stopped. */
  async #consumeInput(input: StreamRecord): Promise<void> {
    const context = this.#context;
    let [waitMs, firstRound] = [MIN_WAIT_MS, context.roundCount];
    while (!this.isStopped && input.offset >= this.#skippedEndOffset) {
      let cursors = this.#cursors;
      let changed: Cursors | undefined;
      try {
        if (cursors?.position !== input.offset) {
          const isOverdue = context.roundCount - firstRound >= HANDOVER_ROUNDS;
          cursors = await context.claimPermits.runWithPermit(() =>
            this.#claimInbox(input, isOverdue),
          );
        }
        if (cursors && !this.isStopped) {
          changed = await this.#runAttempt(input, cursors);
          this.#skippedEndOffset = (changed ?? cursors).position;
          firstRound = context.roundCount;
        }
      } catch (error) {
        if (!(error instanceof TandemError)) throw error;
        await this.#reportError(error);
      } finally {
        this.#cursors = changed;
        this.#releaseTakeoverPermit?.();
      }
      if (input.offset < this.#skippedEndOffset) return;
      if (changed) {
        const delayMs = context.options.retryDelayMs;
        await this.#sleep(
          Math.min(delayMs * 2 ** (changed.failures - 1), Math.max(delayMs, MAX_RETRY_DELAY_MS)),
        );
      } else {
        await this.#sleep(waitMs);
        waitMs = Math.min(2 * waitMs, MAX_WAIT_MS);
      }
    }
  }

  /** Returns undefined if `input` has been consumed, or another host must release the inbox. */
  async #claimInbox(input: StreamRecord, isOverdue: boolean): Promise<Cursors | undefined> {
    if (this.isStopped) return undefined;
    const { client, hostId, membersStream, options } = this.#context;
    const state = await client.stat(this.#stream, CALL_OPTIONS);
    const getValue = (kind: CursorKind) =>
      Number(state.cursors.get(this.#getCursorName(kind)) ?? 0);
    const stored = Object.fromEntries(
      CURSOR_KINDS.map((kind) => [kind, getValue(kind)]),
    ) as Cursors;
    this.#mayBeOwner ||= stored.owner === hostId;
    if (state.isDeleted || input.offset > Math.max(stored.position, state.firstOffset))
      throw new StaleFollowError();
    // An expiry has removed the position that was past the earlier inputs.
    this.#skippedEndOffset = Math.max(stored.position, state.startOffset);
    if (input.offset < this.#skippedEndOffset) return undefined;
    const hasOtherOwner = stored.owner !== 0 && stored.owner !== hostId;
    const isTakeover = hasOtherOwner && !this.#context.members.has(stored.owner);
    if (isTakeover || stored.failures > 0)
      this.#unbatchedEndOffset = input.offset + options.maxBatchSize;
    if (hasOtherOwner && !isTakeover && !isOverdue) return undefined;
    if (stored.owner === hostId && input.offset === stored.position) return stored;
    const claimed =
      input.offset > stored.position
        ? { position: input.offset, owner: hostId, failures: 0, takeovers: 0 }
        : { ...stored, owner: hostId, takeovers: stored.takeovers + Number(isTakeover) };
    const claim = this.#createTransaction(stored, claimed).expectCursor(
      this.#stream,
      this.#getCursorName("failures"),
      stored.failures,
    );
    if (isTakeover) {
      claim.expectCursor(membersStream, `${stored.owner}`, 0);
      if (claimed.takeovers === MAX_TAKEOVERS) {
        this.#releaseTakeoverPermit = await this.#context.lastTakeoverPermits.acquirePermit();
      }
    }
    if (this.isStopped) return undefined;
    this.#mayBeOwner = true;
    await this.#commitTransaction(claim);
    if (stored.position > 0 && stored.position < input.offset) {
      options.logger.warn(
        `offsets ${stored.position} to ${input.offset - 1} of "${this.#stream}" were trimmed before they were consumed`,
      );
    }
    // An expiry also leaves these cursors at 0, so only another read shows if one came first.
    return stored.position === 0 && stored.owner === 0
      ? this.#claimInbox(input, isOverdue)
      : claimed;
  }

  /** Returns the cursors after a reply, a failure or a dead letter, or undefined if a batch fails. */
  async #runAttempt(input: StreamRecord, cursors: Cursors): Promise<Cursors | undefined> {
    const { maxAttempts, maxBatchSize, logger } = this.#context.options;
    if (cursors.takeovers > MAX_TAKEOVERS) {
      return this.#writeDeadLetter(
        input,
        cursors,
        `its host died or timed out during ${MAX_TAKEOVERS} attempts`,
      );
    }
    if (cursors.failures >= maxAttempts)
      return this.#writeDeadLetter(input, cursors, `${cursors.failures} attempts have failed`);
    const laterCount = input.offset < this.#unbatchedEndOffset ? 0 : maxBatchSize - 1;
    const batch = [input, ...(this.#queue?.peekInputs(laterCount) ?? [])];
    const answered = advanceCursors(cursors, batch.length);
    const failure = await this.#tryReply(batch, this.#createTransaction(cursors, answered));
    if (!failure) return answered;
    this.#unbatchedEndOffset = Math.max(this.#unbatchedEndOffset, answered.position);
    if (batch.length > 1) return undefined;
    if (cursors.failures + 1 >= maxAttempts)
      return this.#writeDeadLetter(input, cursors, failure.cause);
    const failed = { ...cursors, failures: cursors.failures + 1, takeovers: 0 };
    await this.#commitTransaction(this.#createTransaction(cursors, failed));
    logger.warn(
      `attempt ${failed.failures} at offset ${input.offset} of "${this.#stream}" failed`,
      failure.cause,
    );
    return failed;
  }

  /** Returns why the attempt has failed. Throws an error that is not the inputs' fault. */
  async #tryReply(
    batch: StreamRecord[],
    reply: Transaction,
  ): Promise<{ cause: unknown } | undefined> {
    try {
      for (const input of batch) await this.#context.options.handler(input, reply);
    } catch (cause) {
      return { cause };
    }
    try {
      await this.#commitTransaction(reply);
      return undefined;
    } catch (cause) {
      if (isTransient(cause) || hasCode(cause, "CLIENT_CLOSED")) throw cause;
      return { cause };
    }
  }

  async #writeDeadLetter(input: StreamRecord, cursors: Cursors, cause: unknown): Promise<Cursors> {
    const { deadLetterStream, logger } = this.#context.options;
    const headerBytes = Object.entries(input.headers).reduce(
      (sum, [name, value]) => sum + encodeUtf8(name + value).length + 6,
      0,
    );
    const headers = {
      ...(headerBytes <= MAX_COPIED_HEADER_BYTES ? input.headers : {}),
      "dead-letter-stream": input.stream,
      "dead-letter-offset": `${input.offset}`,
      "dead-letter-sender": input.sender,
      "dead-letter-error": describeCause(cause).slice(0, MAX_ERROR_CHARACTERS).toWellFormed(),
    };
    const advanced = advanceCursors(cursors, 1);
    await this.#commitTransaction(
      this.#createTransaction(cursors, advanced).append(deadLetterStream, input.data, { headers }),
    );
    logger.warn(
      `moved offset ${input.offset} of "${this.#stream}" to "${deadLetterStream}"`,
      cause,
    );
    return advanced;
  }

  /** If this fails, the next host claims the inbox after the handover's timeout. */
  async #releaseInbox(): Promise<void> {
    const name = this.#getCursorName("owner");
    const release = new Transaction({ sender: this.#stream, ordered: false })
      .expectCursor(this.#stream, name, this.#context.hostId)
      .setCursor(this.#stream, name, 0);
    await this.#commitTransaction(release).catch(() => {});
  }

  #getCursorName(kind: CursorKind): string {
    const group = this.#context.options.group;
    return kind === "position" ? group : `${group}/${kind}`;
  }

  #createTransaction(expected: Cursors, changed: Cursors): Transaction {
    const transaction = new Transaction({ sender: this.#stream, ordered: false });
    for (const kind of CURSOR_KINDS) {
      const name = this.#getCursorName(kind);
      if (kind === "position" || kind === "owner")
        transaction.expectCursor(this.#stream, name, expected[kind]);
      if (changed[kind] !== expected[kind])
        transaction.setCursor(this.#stream, name, changed[kind]);
    }
    return transaction;
  }

  /** Committing the same object again is a retry, and never a second copy. */
  async #commitTransaction(transaction: Transaction): Promise<void> {
    while (true) {
      try {
        return await this.#context.commitPermits.runWithPermit(() =>
          this.#context.commitTransaction(transaction),
        );
      } catch (error) {
        if (this.isStopped || !(error instanceof TandemError && error.isRetryable)) throw error;
      }
      await this.#sleep(MIN_WAIT_MS);
    }
  }

  async #reportError(error: TandemError): Promise<void> {
    const logger = this.#context.options.logger;
    const isExpected =
      error.code === "CONDITION_FAILED" ||
      error.code === "CLIENT_CLOSED" ||
      (error.code === "STREAM_DELETED" && error.stream === this.#stream);
    if (error.code === "HISTORY_CHANGED") {
      logger.warn(`replies of "${this.#stream}" may be lost or repeated`, error);
    } else if (!isExpected && !isTransient(error)) {
      logger.warn(`cannot consume "${this.#stream}", and will try again`, error);
      await this.#sleep(ERROR_DELAY_MS);
    }
    await this.#sleep(MIN_WAIT_MS);
  }

  /** Sleeps, but no longer than until `stop`. */
  async #sleep(delayMs: number): Promise<void> {
    if (!this.isStopped) await this.#stopped.waitForChange(delayMs);
  }
}

function advanceCursors({ position, owner }: Cursors, inputCount: number): Cursors {
  return { position: position + inputCount, owner, failures: 0, takeovers: 0 };
}

/** A handler can throw any value, also one that has no conversion to a string. */
function describeCause(cause: unknown): string {
  try {
    return String(cause);
  } catch {
    return `a value of the type ${typeof cause}`;
  }
}
