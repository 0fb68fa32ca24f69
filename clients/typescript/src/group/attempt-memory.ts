import { FifoQueue } from "./fifo-queue.js";

/** Small items have a budget of their own, so that slow handlers of large ones do not stop them. */
const MAX_SMALL_ITEM_BYTES = 16 << 10;
const MAX_BLOCKED_ROUNDS = 120;

class Budget {
  usedBytes = 0;
  /** The host's rounds with waiters since the last grant to one of them. */
  blockedRoundCount = 0;
  readonly waiters = new FifoQueue<[Reservation, () => void]>();

  constructor(readonly limitBytes: number) {}

  grantWaiters(): void {
    while (this.usedBytes < this.limitBytes) {
      const waiter = this.waiters.takeItem();
      if (!waiter) return;
      const [reservation, onGranted] = waiter;
      this.blockedRoundCount = 0;
      if (!reservation.isReleased) {
        reservation.grant();
        onGranted();
      }
    }
  }
}

export class Reservation {
  isGranted = false;
  isReleased = false;
  readonly #budget: Budget;
  readonly #byteCount: number;

  constructor(budget: Budget, byteCount: number) {
    this.#budget = budget;
    this.#byteCount = byteCount;
  }

  grant(): void {
    this.isGranted = true;
    this.#budget.usedBytes += this.#byteCount;
  }

  /** Returns the bytes, or ends the wait for them. Later calls do nothing. */
  release(): void {
    const wasHeld = this.isGranted && !this.isReleased;
    this.isReleased = true;
    if (wasHeld) {
      this.#budget.usedBytes -= this.#byteCount;
      this.#budget.grantWaiters();
    }
  }
}

/**
 * Bounds the inputs, or the replies, that a host holds. One of any size fits while its budget is
 * below the limit.
 */
export class AttemptMemory {
  readonly #smallBudget: Budget;
  readonly #largeBudget: Budget;

  constructor(limitBytes: number) {
    this.#smallBudget = new Budget(limitBytes);
    this.#largeBudget = new Budget(limitBytes);
  }

  /** With `hasPriority`, it passes the waiters by using a quarter more than the limit. */
  tryReserve(byteCount: number, hasPriority: boolean): Reservation | undefined {
    const budget = this.#getBudget(byteCount);
    if (budget.usedBytes >= (hasPriority ? 1.25 : 1) * budget.limitBytes) return undefined;
    const reservation = new Reservation(budget, byteCount);
    reservation.grant();
    return reservation;
  }

  /** Grants the requests in their order, at once or later. */
  requestReservation(byteCount: number, onGranted: () => void): Reservation {
    const budget = this.#getBudget(byteCount);
    const reservation = new Reservation(budget, byteCount);
    budget.waiters.addItem([reservation, onGranted]);
    budget.grantWaiters();
    return reservation;
  }

  /** Called once in each round of the host. Returns true once if requests have waited too long. */
  checkBlocked(): boolean {
    return [this.#smallBudget, this.#largeBudget]
      .map((budget) => !budget.waiters.isEmpty() && ++budget.blockedRoundCount)
      .includes(MAX_BLOCKED_ROUNDS);
  }

  #getBudget(byteCount: number): Budget {
    return byteCount > MAX_SMALL_ITEM_BYTES ? this.#largeBudget : this.#smallBudget;
  }
}
