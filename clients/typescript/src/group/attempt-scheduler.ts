import { FifoQueue } from "./fifo-queue.js";

const MIN_QUEUED_LEVEL = 2;
const MIN_ISOLATED_LEVEL = 3;
const MIN_PRIORITY_LEVEL = 5;
const SUSPECTS_PER_SLOT = 8;
/** It exceeds the longest wait between two reads of an inbox, so that no suspect is missed. */
const GATHER_MS = 1500;
const MIN_PERIOD_MS = 10_000;
const MAX_PERIOD_DOUBLINGS = 10;
/** An isolated attempt withdraws its count in this time, before other attempts start. */
const WITHDRAWAL_MS = 2000;

/** The suspects of one level. It exists while one of them waits or has an unexpired slot. */
class SuspectQueue {
  readonly waiters = new FifoQueue<AttemptSlot>();
  requestCount = 0;
  admittedCount = 0;
  isGathering = true;

  constructor(readonly level: number) {}

  isIsolating(): boolean {
    return this.level >= MIN_ISOLATED_LEVEL && this.requestCount <= SUSPECTS_PER_SLOT;
  }
}

export class AttemptSlot {
  isGranted = false;
  isIsolated = false;
  isReleased = false;
  /** Set while it counts as admitted in that queue. */
  queue: SuspectQueue | undefined;
  timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    readonly level: number,
    readonly onGranted: () => void,
  ) {}

  /** Returns for how long it may delay other attempts. */
  getPeriodMs(): number {
    const doublings = Math.min(Math.max(this.level - MIN_ISOLATED_LEVEL, 0), MAX_PERIOD_DOUBLINGS);
    return MIN_PERIOD_MS * 2 ** doublings;
  }
}

/** Decides when a host starts attempts, by "Suspects" in docs/internals/consumer-groups.md. */
export class AttemptScheduler {
  readonly #queues = new Map<number, SuspectQueue>();
  #runningCount = 0;
  /** While this slot waits for the running attempts or runs, the others are blocked. */
  #isolatedSlot: AttemptSlot | undefined;
  readonly #blockedSlots: AttemptSlot[] = [];

  /** `level` is the input's count of attempts as a suspect, with this one, or 0. */
  requestSlot(level: number, onGranted: () => void): AttemptSlot {
    const slot = new AttemptSlot(level, onGranted);
    if (level < MIN_QUEUED_LEVEL) {
      this.#admitSlot(slot);
    } else {
      const queue = this.#queues.get(level) ?? this.#addQueue(level);
      queue.waiters.addItem(slot);
      queue.requestCount++;
      this.#admitSuspects();
    }
    return slot;
  }

  /** Ends the attempt, or the wait for it. Later calls do nothing. */
  releaseSlot(slot: AttemptSlot): void {
    if (slot.isReleased) return;
    slot.isReleased = true;
    clearTimeout(slot.timer);
    if (slot.isGranted) this.#runningCount--;
    this.#unblockOthers(slot);
    if (this.#isolatedSlot && this.#runningCount === 0) this.#grantSlot(this.#isolatedSlot);
  }

  #addQueue(level: number): SuspectQueue {
    const queue = new SuspectQueue(level);
    this.#queues.set(level, queue);
    setTimeout(() => {
      queue.isGathering = false;
      this.#admitSuspects();
    }, GATHER_MS);
    return queue;
  }

  /** The end of one queue can give any other its turn. */
  #admitSuspects(): void {
    let queueCount: number;
    do {
      queueCount = this.#queues.size;
      for (const queue of [...this.#queues.values()].sort((a, b) => a.level - b.level))
        if (!queue.isGathering && this.#hasTurn(queue)) this.#admitWaiters(queue);
    } while (this.#queues.size < queueCount);
  }

  /**
   * The lower levels go first, because their inputs are less likely to kill the host. From
   * `MIN_PRIORITY_LEVEL` they have prevented an isolation, so the isolated suspects go first.
   */
  #hasTurn(queue: SuspectQueue): boolean {
    const isolatingLevels = [...this.#queues.values()]
      .filter((each) => each.isIsolating())
      .map((each) => each.level);
    return Math.max(...isolatingLevels) >= MIN_PRIORITY_LEVEL
      ? queue.level === Math.min(...isolatingLevels)
      : !queue.isIsolating() || queue.level === Math.min(...this.#queues.keys());
  }

  #admitWaiters(queue: SuspectQueue): void {
    while (queue.admittedCount * SUSPECTS_PER_SLOT < queue.requestCount) {
      // A fatal input that was always the last would take all the others to each next level.
      const slot = queue.level % 2 ? queue.waiters.takeNewestItem() : queue.waiters.takeItem();
      if (!slot) break;
      if (slot.isReleased) continue;
      queue.admittedCount++;
      slot.queue = queue;
      slot.isIsolated = queue.isIsolating();
      this.#admitSlot(slot);
    }
    if (queue.admittedCount === 0) this.#queues.delete(queue.level);
  }

  #admitSlot(slot: AttemptSlot): void {
    if (slot.isReleased) return;
    if (this.#isolatedSlot) {
      this.#blockedSlots.push(slot);
      return;
    }
    if (slot.isIsolated) this.#isolatedSlot = slot;
    if (slot.isIsolated && this.#runningCount > 0)
      slot.timer = setTimeout(() => this.#grantSlot(slot), slot.getPeriodMs());
    else this.#grantSlot(slot);
  }

  #grantSlot(slot: AttemptSlot): void {
    if (slot.isGranted) return;
    slot.isGranted = true;
    // A death beside an attempt that has outlasted the wait counts against neither input.
    slot.isIsolated &&= this.#runningCount === 0;
    this.#runningCount++;
    clearTimeout(slot.timer);
    if (slot.queue)
      slot.timer = setTimeout(() => this.#unblockOthers(slot), slot.getPeriodMs() + WITHDRAWAL_MS);
    slot.onGranted();
  }

  #unblockOthers(slot: AttemptSlot): void {
    if (this.#isolatedSlot === slot) {
      this.#isolatedSlot = undefined;
      // The other attempts go first, so that consecutive isolations do not starve them.
      const blockedSlots = this.#blockedSlots.splice(0);
      blockedSlots.sort((first, second) => Number(first.isIsolated) - Number(second.isIsolated));
      for (const blockedSlot of blockedSlots) this.#admitSlot(blockedSlot);
    }
    const queue = slot.queue;
    if (queue) {
      slot.queue = undefined;
      queue.admittedCount--;
      this.#admitSuspects();
    }
  }
}
