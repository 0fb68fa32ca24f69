import { TandemError } from "../errors.js";
import type { Start } from "../position.js";
import type { StreamRecord } from "../record.js";
import type { ChangeSignal } from "../signal.js";
import { type FollowEvent, Subscription, type SubscriptionOwner } from "../subscriptions.js";
import type { GroupContext } from "./context.js";

const SHARED_WINDOW_BYTES = 16 << 20;
const MAX_WINDOW_BYTES = 1 << 20;

export interface QueuedInput {
  record: StreamRecord;
  byteCount: number;
  returnCredit: (() => void) | undefined;
}

/**
 * The received inputs of one inbox. While the queues of its host are full, it takes only an input
 * that its inbox waits for. Otherwise it closes its subscription until it is empty.
 */
export class InputQueue implements SubscriptionOwner {
  readonly isHeadersOnly = false;
  readonly endsAtExpiry = true;
  /** It is small, because a host can have tens of thousands of inboxes with a backlog. */
  readonly byteWindow = 16 << 10;
  readonly subscription: Subscription;
  /** Set from the follow's first opening until the inbox has seen it. */
  opening: { offset: number; isPastTail: boolean } | undefined;
  /** Why the follow has ended, after the queued inputs. */
  endError: TandemError | undefined;
  takenCount = 0;
  readonly #context: GroupContext;
  readonly #inputs: QueuedInput[] = [];
  readonly #changed: ChangeSignal;
  #openedConnectionNumber: number | undefined;
  #isInputAwaited = true;
  #isPaused = false;

  constructor(context: GroupContext, stream: string, start: Start, changed: ChangeSignal) {
    this.#context = context;
    this.#changed = changed;
    context.openQueueCount++;
    this.subscription = new Subscription(this, stream, start);
    context.subscriptions.openSubscription(this.subscription);
  }

  peekInput(): QueuedInput | undefined {
    return this.#inputs[0];
  }

  removeInput(): void {
    const input = this.#inputs.shift();
    this.takenCount++;
    this.#context.freeQueueBytes += input?.byteCount ?? 0;
    input?.returnCredit?.();
  }

  /** Called when the queue is empty, and its inbox waits. */
  requestInput(): void {
    this.#isInputAwaited = true;
    if (this.#isPaused) this.#context.subscriptions.openSubscription(this.subscription);
    this.#isPaused = false;
  }

  /** Returns the latest connection on which the stream had all the received inputs, if any. */
  getCheckedConnectionNumber(): number | undefined {
    const isUnknown = this.#isPaused || this.endError?.code === "HISTORY_CHANGED";
    return isUnknown ? undefined : this.#openedConnectionNumber;
  }

  close(): void {
    this.#context.openQueueCount--;
    for (const { byteCount } of this.#inputs.splice(0)) this.#context.freeQueueBytes += byteCount;
    this.#context.subscriptions.closeSubscription(this.subscription);
  }

  /** With only `byteWindow`, a busy inbox would wait for its node before each batch. */
  getBusyByteWindow(): number {
    const shareBytes = Math.floor(SHARED_WINDOW_BYTES / this.#context.openQueueCount);
    return Math.max(this.byteWindow, Math.min(shareBytes, MAX_WINDOW_BYTES));
  }

  onPositionChecked(): void {
    this.#openedConnectionNumber = this.#context.commits.connectionNumber;
  }

  admitRecord(): boolean {
    this.#isPaused = !this.#isInputAwaited && this.#context.freeQueueBytes <= 0;
    return !this.#isPaused;
  }

  addEvent(event: FollowEvent, frameBytes = 0, onTaken?: () => void): void {
    if (event.type === "record") {
      this.#inputs.push({ record: event, byteCount: frameBytes, returnCredit: onTaken });
      this.#context.freeQueueBytes -= frameBytes;
      this.#isInputAwaited = false;
    } else if (event.type === "opened") {
      const isPastTail = event.offset > (this.subscription.start.history?.endOffset ?? 0);
      this.opening = { offset: event.offset, isPastTail };
    }
    this.#changed.notifyAll();
  }

  onEnded(_subscription: Subscription, error: TandemError): void {
    this.endError = error;
    this.#changed.notifyAll();
  }
}

/**
 * Returns the offset of `start`, or undefined if that is trimmed or the stream is deleted. Throws
 * HISTORY_CHANGED if the stream lacks the record that `start` names.
 */
export function resolveStart(
  { subscriptions }: GroupContext,
  stream: string,
  start: Start,
  timeoutMs: number,
): Promise<number | undefined> {
  return new Promise((resolve, reject) => {
    const finishFollow = (result: number | undefined | TandemError) => {
      clearTimeout(timer);
      subscriptions.closeSubscription(subscription);
      if (result instanceof TandemError) reject(result);
      else resolve(result);
    };
    const message = `a follow of "${stream}" has not opened within ${timeoutMs} ms`;
    const timer = setTimeout(() => finishFollow(new TandemError("TIMEOUT", message)), timeoutMs);
    const owner: SubscriptionOwner = {
      isHeadersOnly: true,
      endsAtExpiry: false,
      byteWindow: 0,
      admitRecord: () => false,
      addEvent: () => finishFollow(subscription.getNextOffset()),
      onEnded: (_subscription, error) =>
        finishFollow(["OFFSET_TRIMMED", "STREAM_DELETED"].includes(error.code) ? undefined : error),
    };
    const subscription = new Subscription(owner, stream, start);
    subscriptions.openSubscription(subscription);
  });
}
