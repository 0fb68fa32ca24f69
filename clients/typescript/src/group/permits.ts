import { FifoQueue } from "./fifo-queue.js";

/**
 * A semaphore whose permits expire, so that an operation on an unavailable partition blocks no
 * other.
 */
export class ExpiringPermits {
  readonly #expiryMs: number;
  readonly #waiters = new FifoQueue<() => void>();
  #freeCount: number;

  constructor(permitCount: number, expiryMs: number) {
    this.#freeCount = permitCount;
    this.#expiryMs = expiryMs;
  }

  /** Returns the function that releases the permit. */
  async acquirePermit(): Promise<() => void> {
    if (this.#freeCount > 0) this.#freeCount--;
    else await new Promise<void>((resolve) => this.#waiters.addItem(resolve));
    let isHeld = true;
    const releasePermit = () => {
      if (!isHeld) return;
      isHeld = false;
      clearTimeout(timer);
      const waiter = this.#waiters.takeItem();
      if (waiter) waiter();
      else this.#freeCount++;
    };
    const timer = setTimeout(releasePermit, this.#expiryMs);
    return releasePermit;
  }

  async runWithPermit<T>(operation: () => Promise<T>): Promise<T> {
    const releasePermit = await this.acquirePermit();
    return operation().finally(releasePermit);
  }
}
