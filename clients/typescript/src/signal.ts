/** Wakes the tasks that wait for a change. */
export class ChangeSignal {
  #waiters: Set<() => void> | undefined;

  /** Resolves at the next `notifyAll`, or after `timeoutMs` if that is given. */
  waitForChange(timeoutMs?: number): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.#waiters?.delete(wake);
        resolve();
      };
      const timer = timeoutMs === undefined ? undefined : setTimeout(wake, timeoutMs);
      this.#waiters ??= new Set();
      this.#waiters.add(wake);
    });
  }

  notifyAll(): void {
    for (const wake of this.#waiters ?? []) wake();
  }
}
