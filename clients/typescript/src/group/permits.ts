/**
 * A semaphore whose permits expire, so that an operation on an unavailable partition blocks no
 * other.
 */
export class ExpiringPermits {
  readonly #expiryMs: number;
  /** Two stacks form the queue. A Set takes linear time to find its first element after deletes. */
  #newWaiters: (() => void)[] = [];
  #oldWaiters: (() => void)[] = [];
  #freeCount: number;

  constructor(permitCount: number, expiryMs: number) {
    this.#freeCount = permitCount;
    this.#expiryMs = expiryMs;
  }

  /** Returns the function that releases the permit. */
  async acquirePermit(): Promise<() => void> {
    if (this.#freeCount > 0) this.#freeCount--;
    else await new Promise<void>((resolve) => this.#newWaiters.push(resolve));
    let isHeld = true;
    const releasePermit = () => {
      if (!isHeld) return;
      isHeld = false;
      clearTimeout(timer);
      if (this.#oldWaiters.length === 0)
        [this.#oldWaiters, this.#newWaiters] = [this.#newWaiters.reverse(), this.#oldWaiters];
      const waiter = this.#oldWaiters.pop();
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
