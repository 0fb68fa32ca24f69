import { ChangeSignal } from "../signal.js";
import { Transaction } from "../transaction.js";
import { CALL_OPTIONS, type GroupContext, hasCode, isTransient } from "./context.js";

const ROUND_MS = 500;

/** A host's heartbeats, and its view of the other hosts of its group. */
export class Membership {
  readonly #context: GroupContext;
  readonly #roundDue = new ChangeSignal();
  #silentRounds = new Map<number, number>();
  #heartbeatCount = 0;
  #isLeaving = false;
  #isStopped = false;

  constructor(context: GroupContext) {
    this.#context = context;
  }

  /** Ends after `stopRounds`, or with an error that no later round can overcome. */
  async runRounds(onRound: () => void): Promise<void> {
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
    context.roundCount++;
  }

  async #sendHeartbeat(): Promise<void> {
    const { membersStream, hostId, options } = this.#context;
    const count = ++this.#heartbeatCount;
    try {
      await this.#context.commitTransaction(
        this.#createTransaction().setCursor(
          membersStream,
          `${hostId}`,
          this.#isLeaving ? -count : count,
        ),
      );
    } catch (error) {
      if (!hasCode(error, "LIMIT_EXCEEDED")) throw error;
      options.logger.warn(`${membersStream} has no room for this host`, error);
    }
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
