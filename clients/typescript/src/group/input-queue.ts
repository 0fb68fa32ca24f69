import type { TandemError } from "../errors.js";
import type { Start } from "../position.js";
import type { StreamRecord } from "../record.js";
import { ChangeSignal } from "../signal.js";
import { type FollowEvent, Subscription, type SubscriptionOwner } from "../subscriptions.js";
import type { GroupContext } from "./context.js";

const SHARED_WINDOW_BYTES = 16 << 20;
const MAX_WINDOW_BYTES = 1 << 20;

/** The received inputs of one inbox. Its follow's credit bounds them. */
export class InputQueue implements SubscriptionOwner {
  readonly isHeadersOnly = false;
  readonly endsAtExpiry = true;
  /** It is small, because a host can have tens of thousands of inboxes with a backlog. */
  readonly byteWindow = 16 << 10;
  readonly subscription: Subscription;
  /** Why the follow has ended, after the queued inputs. */
  endError: TandemError | undefined;
  readonly #context: GroupContext;
  readonly #inputs: [StreamRecord, (() => void) | undefined][] = [];
  readonly #changed = new ChangeSignal();
  #isClosed = false;

  constructor(context: GroupContext, stream: string, start: Start) {
    this.#context = context;
    context.openQueueCount++;
    this.subscription = new Subscription(this, stream, start);
    context.subscriptions.openSubscription(this.subscription);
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
    if (!this.#isClosed) this.#context.openQueueCount--;
    this.#isClosed = true;
    this.#inputs.length = 0;
    this.#context.subscriptions.closeSubscription(this.subscription);
    this.#changed.notifyAll();
  }

  /** With only `byteWindow`, a busy inbox would wait for its node before each batch. */
  getBusyByteWindow(): number {
    const shareBytes = Math.floor(SHARED_WINDOW_BYTES / this.#context.openQueueCount);
    return Math.max(this.byteWindow, Math.min(shareBytes, MAX_WINDOW_BYTES));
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
