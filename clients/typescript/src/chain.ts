import { ClockReading } from "./clock.js";
import type { TandemError } from "./errors.js";
import type { GapPosition } from "./stopped-senders.js";
import type { EncodedTransaction } from "./transaction.js";

export interface CommitResult {
  /** In microseconds of cluster time. */
  timestamp: number;
  /** One offset per append. */
  offsets: number[];
  /** Whether this is the result of an earlier transaction with the same idempotency key. */
  isDuplicate: boolean;
}

export type CommitOutcome = CommitResult | TandemError;

/**
 * "unsent" has no sequence. "unresolved" has an unknown outcome, and must be sent again. "aborted"
 * can never commit, but successors still name its sequence.
 */
type CommitState = "unsent" | "inFlight" | "unresolved" | "aborted";

let nextOrdinal = 0;

/** One submission of a transaction, across all the sequences that it takes. */
export class PendingCommit {
  /** The order of submission. */
  readonly ordinal = nextOrdinal++;
  state: CommitState = "unsent";
  sequence = 0;
  submitMicros = 0;
  chargedBytes = 0;
  isRetransmitted = false;
  /** Whether it ends as EXPIRED when the connection closes, and is not sent on the next one. */
  isBoundToConnection = false;
  readonly callTime = new ClockReading();
  /** The start of the first submission that may have committed its key. */
  firstCallTime = this.callTime;
  /** The time from `callTime` to the assignment of `sequence`. */
  pendingMillis = 0;
  /** The latest deadline of its calls, by `performance.now()`. */
  deadlineMs = 0;
  outcome: CommitOutcome | undefined;
  /** Whether a call has received `outcome`. */
  isReported = false;
  /** Set if it was dropped, and its sender waits for it. */
  gapPosition: GapPosition | undefined;
  readonly waiters = new Set<(outcome: CommitOutcome) => void>();
  previous: PendingCommit | undefined;
  next: PendingCommit | undefined;

  constructor(
    readonly content: EncodedTransaction,
    readonly chain: SenderChain,
    readonly owner: object,
  ) {}

  mayCommit(): boolean {
    return this.state === "inFlight" || this.state === "unresolved";
  }
}

export interface SequenceAllocator {
  assignSequence(commit: PendingCommit): void;
  finishSequence(sequence: number): void;
}

/**
 * A sender's unfinished transactions in submission order. An aborted one keeps its sequence until no
 * other can still commit: a successor that is sent again must name it, or could overtake it.
 */
export class SenderChain {
  head: PendingCommit | undefined;
  /** The limit of transmissions in flight. One more per answer doubles it in each round trip. */
  window = Number.POSITIVE_INFINITY;
  failureCount = 0;
  backoffTimer: ReturnType<typeof setTimeout> | undefined;
  lastError: TandemError | undefined;
  readonly counts: Record<CommitState, number> = {
    unsent: 0,
    inFlight: 0,
    unresolved: 0,
    aborted: 0,
  };
  readonly #sequences: SequenceAllocator;
  #tail: PendingCommit | undefined;
  /** Everything before this transaction is in flight or aborted. */
  #sendCursor: PendingCommit | undefined;
  /** By stream, the number of transactions with a sequence that change it, or check it. */
  readonly #changeCounts = new Map<string, number>();
  readonly #checkCounts = new Map<string, number>();

  constructor(
    readonly key: string | symbol,
    sequences: SequenceAllocator,
  ) {
    this.#sequences = sequences;
  }

  appendCommit(commit: PendingCommit): void {
    this.counts.unsent++;
    commit.previous = this.#tail;
    if (this.#tail) this.#tail.next = commit;
    this.head ??= commit;
    this.#tail = commit;
    this.#sendCursor ??= commit;
  }

  /** Returns the next transaction that may be sent now, marked as in flight. */
  pollSendable(): PendingCommit | undefined {
    let commit = this.#sendCursor;
    while (commit && (commit.state === "inFlight" || commit.state === "aborted"))
      commit = commit.next;
    this.#sendCursor = commit;
    if (!commit || this.backoffTimer) return undefined;
    // The head ignores the window, because the transactions that fill it may be waiting for it.
    if (this.counts.inFlight >= this.window && commit !== this.head) return undefined;
    if (commit.state === "unresolved") {
      commit.isRetransmitted = true;
    } else if (this.counts.aborted > 0 || this.#conflictsWithPredecessor(commit.content)) {
      return undefined;
    } else {
      this.#sequences.assignSequence(commit);
      this.#countStreamUses(commit.content, 1);
    }
    this.#setState(commit, "inFlight");
    return commit;
  }

  markUnresolved(commit: PendingCommit): void {
    this.#setState(commit, "unresolved");
    const cursor = this.#sendCursor;
    if (!cursor || cursor.state === "unsent" || commit.sequence < cursor.sequence) {
      this.#sendCursor = commit;
    }
  }

  markAborted(commit: PendingCommit): void {
    this.#setState(commit, "aborted");
    this.#renumberIfResolved();
  }

  removeCommit(commit: PendingCommit): void {
    this.#releaseSequence(commit);
    this.counts.unsent--;
    if (this.#sendCursor === commit) this.#sendCursor = commit.next;
    if (commit.previous) commit.previous.next = commit.next;
    else this.head = commit.next;
    if (commit.next) commit.next.previous = commit.previous;
    else this.#tail = commit.previous;
    commit.previous = commit.next = undefined;
    this.#renumberIfResolved();
  }

  /** Only the sender's own partition sees its order. */
  #conflictsWithPredecessor(content: EncodedTransaction): boolean {
    return (
      content.checkedStreams.some((stream) => this.#changeCounts.has(stream)) ||
      content.changedStreams.some((stream) => this.#checkCounts.has(stream))
    );
  }

  #countStreamUses(content: EncodedTransaction, delta: number): void {
    addCounts(this.#changeCounts, content.changedStreams, delta);
    addCounts(this.#checkCounts, content.checkedStreams, delta);
  }

  #renumberIfResolved(): void {
    const counts = this.counts;
    if (counts.aborted > 0 && counts.inFlight === 0 && counts.unresolved === 0) {
      for (let commit = this.head; commit && counts.aborted > 0; commit = commit.next) {
        this.#releaseSequence(commit);
      }
      this.#sendCursor = this.head;
      this.window = 1;
    }
  }

  #releaseSequence(commit: PendingCommit): void {
    if (commit.state !== "unsent") {
      this.#sequences.finishSequence(commit.sequence);
      this.#countStreamUses(commit.content, -1);
      this.#setState(commit, "unsent");
    }
  }

  #setState(commit: PendingCommit, state: CommitState): void {
    this.counts[commit.state]--;
    this.counts[state]++;
    commit.state = state;
  }
}

function addCounts(counts: Map<string, number>, streams: string[], delta: number): void {
  for (const stream of streams) {
    const count = (counts.get(stream) ?? 0) + delta;
    if (count === 0) counts.delete(stream);
    else counts.set(stream, count);
  }
}
