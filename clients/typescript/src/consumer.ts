import type { TandemError } from "./errors.js";
import { ChangeSignal } from "./signal.js";
import type {
  FollowEvent,
  Subscription,
  SubscriptionOwner,
  SubscriptionTable,
} from "./subscriptions.js";

/** The estimated memory of a queued event, beside its frame. */
const EVENT_OVERHEAD_BYTES = 512;

export interface ConsumerContext {
  subscriptions: SubscriptionTable;
  /** The client's open follows and reads. */
  consumers: Set<{ close(error?: TandemError): void }>;
  bufferLimitBytes: number;
}

interface QueueNode {
  event: FollowEvent;
  byteCount: number;
  onTaken: (() => void) | undefined;
  next?: QueueNode;
}

/**
 * The queue between some subscriptions and the loop that iterates over them. While it is full, a
 * subscription that receives a record is closed, so its backlog stays in the log. While any is
 * paused in that way, the others pause instead of getting more credit, so that all take turns.
 */
export abstract class Consumer implements SubscriptionOwner {
  /** @internal */
  abstract readonly endsAtExpiry: boolean;
  /** @internal */
  readonly isHeadersOnly: boolean;
  /** @internal */
  readonly byteWindow = 1 << 20;
  protected readonly context: ConsumerContext;
  readonly #pausedSubscriptions = new Set<Subscription>();
  /** The paused ones that have queued no record since they last resumed. They resume first. */
  readonly #starvedSubscriptions = new Set<Subscription>();
  readonly #resumedWithoutRecord = new WeakSet<Subscription>();
  #head: QueueNode | undefined;
  #tail: QueueNode | undefined;
  #queuedBytes = 0;
  readonly #changed = new ChangeSignal();
  #isOpened = false;
  #isClosed = false;
  #error: TandemError | undefined;

  constructor(context: ConsumerContext, isHeadersOnly: boolean) {
    this.context = context;
    this.isHeadersOnly = isHeadersOnly;
    context.consumers.add(this);
  }

  /** Waits until the start is fixed. From the tail, every later commit is then delivered. */
  async waitOpened(): Promise<void> {
    while (!this.#isOpened && !this.#isClosed) await this.#changed.waitForChange();
    if (!this.#isOpened && this.#error) throw this.#error;
  }

  /** Ends the iteration, with `error` if it is given. Leaving a `for await` loop also closes. */
  close(error?: TandemError): void {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.#error = error;
    this.#head = this.#tail = undefined;
    this.#pausedSubscriptions.clear();
    this.#starvedSubscriptions.clear();
    this.context.consumers.delete(this);
    this.closeSubscriptions();
    this.#changed.notifyAll();
  }

  /** @internal */
  admitRecord(subscription: Subscription): boolean {
    const hasRoom = this.#queuedBytes < this.context.bufferLimitBytes;
    const isFirstRecord = this.#resumedWithoutRecord.delete(subscription);
    if (!hasRoom)
      (isFirstRecord ? this.#starvedSubscriptions : this.#pausedSubscriptions).add(subscription);
    return hasRoom;
  }

  /** @internal */
  admitCredit(subscription: Subscription): boolean {
    const isAdmitted = this.#pausedSubscriptions.size + this.#starvedSubscriptions.size === 0;
    if (!isAdmitted) this.#pausedSubscriptions.add(subscription);
    return isAdmitted;
  }

  /** @internal */
  addEvent(event: FollowEvent, frameBytes = 0, onTaken?: () => void): void {
    const node = { event, byteCount: frameBytes && frameBytes + EVENT_OVERHEAD_BYTES, onTaken };
    if (this.#tail) this.#tail.next = node;
    this.#head ??= node;
    this.#tail = node;
    this.#queuedBytes += node.byteCount;
    this.#changed.notifyAll();
  }

  /** @internal */
  abstract onEnded(subscription: Subscription, error: TandemError): void;

  protected abstract closeSubscriptions(): void;

  protected markOpened(): void {
    this.#isOpened = true;
    this.#changed.notifyAll();
  }

  protected async *iterateEvents(): AsyncGenerator<FollowEvent, void> {
    try {
      while (!this.#isClosed) {
        const node = this.#head;
        if (node) {
          this.#head = node.next;
          if (!node.next) this.#tail = undefined;
          this.#queuedBytes -= node.byteCount;
          node.onTaken?.();
          if (2 * this.#queuedBytes <= this.context.bufferLimitBytes) this.#resumeSubscriptions(1);
          yield node.event;
        } else {
          this.#resumeSubscriptions(Number.POSITIVE_INFINITY);
          await this.#changed.waitForChange();
        }
      }
      if (this.#error) throw this.#error;
    } finally {
      this.close();
    }
  }

  #resumeSubscriptions(maxCount: number): void {
    let count = 0;
    for (const subscriptions of [this.#starvedSubscriptions, this.#pausedSubscriptions]) {
      for (const subscription of subscriptions) {
        if (count++ === maxCount) return;
        subscriptions.delete(subscription);
        this.#resumedWithoutRecord.add(subscription);
        this.context.subscriptions.openSubscription(subscription);
      }
    }
  }
}
