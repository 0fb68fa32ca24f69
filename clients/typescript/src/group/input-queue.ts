import type { TandemError } from "../errors.js";
import type { Start } from "../position.js";
import type { StreamRecord } from "../record.js";
import { ChangeSignal } from "../signal.js";
import {
  type FollowEvent,
  Subscription,
  type SubscriptionOwner,
  type SubscriptionTable,
} from "../subscriptions.js";

/** The received inputs of one inbox. Its follow's credit bounds them. */
export class InputQueue implements SubscriptionOwner {
  readonly isHeadersOnly = false;
  readonly endsAtExpiry = true;
  /** It is small, because a host can have tens of thousands of inboxes with a backlog. */
  readonly byteWindow = 16 << 10;
  readonly subscription: Subscription;
  /** Why the follow has ended, after the queued inputs. */
  endError: TandemError | undefined;
  readonly #table: SubscriptionTable;
  readonly #inputs: [StreamRecord, (() => void) | undefined][] = [];
  readonly #changed = new ChangeSignal();
  #isClosed = false;

  constructor(table: SubscriptionTable, stream: string, start: Start) {
    this.#table = table;
    this.subscription = new Subscription(this, stream, start);
    table.openSubscription(this.subscription);
  }

  /** Returns undefined after the follow's end or `close`. */
  async takeInput(): Promise<StreamRecord | undefined> {
    while (this.#inputs.length === 0 && !this.#isClosed && !this.endError)
      await this.#changed.waitForChange();
    const [input, returnCredit] = this.#inputs.shift() ?? [];
    returnCredit?.();
    return input;
  }

  /** Returns the next inputs without removing them. */
  peekInputs(maxCount: number): StreamRecord[] {
    return this.#inputs.slice(0, maxCount).map(([input]) => input);
  }

  close(): void {
    this.#isClosed = true;
    this.#inputs.length = 0;
    this.#table.closeSubscription(this.subscription);
    this.#changed.notifyAll();
  }

  admitRecord(): boolean {
    return true;
  }

  addEvent(event: FollowEvent, _frameBytes?: number, onTaken?: () => void): void {
    if (event.type === "record") {
      this.#inputs.push([event, onTaken]);
      this.#changed.notifyAll();
    }
  }

  onEnded(_subscription: Subscription, error: TandemError): void {
    this.endError = error;
    this.#changed.notifyAll();
  }
}
