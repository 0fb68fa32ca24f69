import { ChangeSignal } from "../signal.js";
import { Transaction } from "../transaction.js";
import { CALL_OPTIONS, type GroupContext, hasCode, isTransient } from "./context.js";

const ROUND_MS = 500;
/** The gateway refuses at once, but an unavailable partition delays any other result. */
const RIGHTS_TIMEOUT_MS = 2000;
/** Stands for the empty prefix, which is no name. Only a grant on all names is likely to cover it. */
const UNGRANTED_NAME = "~";

/** A host's heartbeats, and its view of the other hosts of its group. */
export class Membership {
  readonly #context: GroupContext;
  readonly #roundDue = new ChangeSignal();
  #silentRounds = new Map<number, number>();
  #heartbeatCount = 0;
  readonly #onReverted: () => void;
  /** The latest known value of this host's cursor, and the connection that has shown it. */
  #stored = { value: 0, connectionNumber: 0 };
  #isLeaving = false;
  #isStopped = false;

  constructor(context: GroupContext, onReverted: () => void) {
    this.#onReverted = onReverted;
    this.#context = context;
  }

  /** Ends after `stopRounds`, or with an error that no later round can overcome. */
  async runRounds(onRound: () => void): Promise<void> {
    await this.#checkRights();
    while (!this.#isStopped) {
      const wasLeaving = this.#isLeaving;
      try {
        await this.#runRound();
        onRound();
      } catch (error) {
        if (!isTransient(error)) throw error;
      }
      if (!this.#isStopped && wasLeaving === this.#isLeaving)
        await this.#roundDue.waitForChange(ROUND_MS);
    }
  }

  startLeaving(): void {
    this.#isLeaving = true;
    this.#roundDue.notifyAll();
  }

  stopRounds(): void {
    this.#isStopped = true;
    this.#roundDue.notifyAll();
  }

  createRemoval(hostId: number): Transaction {
    return this.#createTransaction().removeCursor(this.#context.membersStream, `${hostId}`);
  }

  #createTransaction(): Transaction {
    return new Transaction({ sender: this.#context.membersStream, ordered: false });
  }

  /** A grant covers all inboxes only if it covers the stream whose name is the prefix. */
  async #checkRights(): Promise<void> {
    const context = this.#context;
    const stream = context.prefix || UNGRANTED_NAME;
    const probe = new Transaction({ sender: stream, ordered: false });
    probe.expectCursor(stream, context.cursorNames.owner, -1);
    const throwIfDenied = (error: unknown) => {
      if (hasCode(error, "PERMISSION_DENIED")) throw error;
    };
    await Promise.all([
      context.client.stat(stream, { timeoutMs: RIGHTS_TIMEOUT_MS }).catch(throwIfDenied),
      context.commitTransaction(probe, undefined, RIGHTS_TIMEOUT_MS).catch(throwIfDenied),
    ]);
  }

  async #runRound(): Promise<void> {
    const context = this.#context;
    await this.#sendHeartbeat();
    const { cursors } = await context.client.stat(context.membersStream, CALL_OPTIONS);
    const members = new Map<number, bigint>();
    const silentRounds = new Map<number, number>();
    for (const [name, count] of cursors) {
      if (count === 0n || !/^[1-9]\d{0,15}$/.test(name)) continue;
      const hostId = Number(name);
      const silentCount =
        context.members.get(hostId) === count ? (this.#silentRounds.get(hostId) ?? 0) + 1 : 0;
      const isSilent =
        silentCount * ROUND_MS >= context.options.hostTimeoutMs && hostId !== context.hostId;
      if (!(isSilent && (await this.#removeMember(hostId, count)))) {
        members.set(hostId, count);
        silentRounds.set(hostId, silentCount);
      }
    }
    this.#silentRounds = silentRounds;
    context.members = members;
    context.hasUnconfirmedMember = [...silentRounds].some(
      ([hostId, count]) => hostId !== context.hostId && count === context.roundCount,
    );
    context.roundCount++;
  }

  async #sendHeartbeat(): Promise<void> {
    const { membersStream, hostId, options } = this.#context;
    const count = ++this.#heartbeatCount;
    const value = this.#isLeaving ? -count : count;
    const heartbeat = this.#createTransaction()
      .expectCursor(membersStream, `${hostId}`, this.#stored.value)
      .setCursor(membersStream, `${hostId}`, value);
    try {
      await this.#context.commitTransaction(heartbeat);
      this.#observeValue(value);
    } catch (error) {
      if (hasCode(error, "CONDITION_FAILED")) {
        this.#observeValue(Number(error.actualValue));
        if (!this.#isStopped) await this.#sendHeartbeat();
      } else if (hasCode(error, "LIMIT_EXCEEDED")) {
        options.logger.warn(`${membersStream} has no room for this host`, error);
      } else {
        throw error;
      }
    }
  }

  /** A revert of all machines with their memory starts no history, but lowers the value. */
  #observeValue(value: number): void {
    const { connectionNumber } = this.#context.commits;
    const isLower = Math.abs(value) < Math.abs(this.#stored.value);
    if (isLower && connectionNumber !== this.#stored.connectionNumber) this.#onReverted();
    if (value === 0) this.#context.onRemoved?.();
    this.#stored = { value, connectionNumber };
  }

  async #removeMember(hostId: number, count: bigint): Promise<boolean> {
    const { membersStream, options } = this.#context;
    const removal = this.createRemoval(hostId).expectCursor(membersStream, `${hostId}`, count);
    const isRemoved = await this.#context.commitTransaction(removal).then(
      () => true,
      () => false,
    );
    if (isRemoved) options.logger.warn(`host ${hostId} of ${membersStream} has timed out`);
    return isRemoved;
  }
}
