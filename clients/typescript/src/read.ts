import type { GatewayConnection } from "./connection.js";
import type { ConsumerContext } from "./consumer.js";
import { createTimeoutError, TandemError } from "./errors.js";
import { MAX_SNAPSHOT_COUNT, resolveStart, type SnapshotEntry, type StatePage } from "./listing.js";
import { type History, type Start, StartKind, UNKNOWN_STAMP } from "./position.js";
import type { StreamRecord } from "./record.js";
import { ChangeSignal } from "./signal.js";
import { type FollowEvent, Subscription, type SubscriptionOwner } from "./subscriptions.js";

const MAX_OPEN_RANGES = 2048;
/** The estimated memory of a queued record, beside its frame. */
const RECORD_OVERHEAD_BYTES = 512;

export interface ReadQuery {
  start: Start;
  end: Start;
  limitPerStream: number;
  timeoutMs: number;
}

/** Yields the pages of a new snapshot, whose states resolve `bounds`. */
export type SnapshotSource = (bounds: Start[]) => AsyncIterable<StatePage>;

/** The unread records of one stream. `history` ends where the read does. */
interface Range {
  stream: string;
  offset: number;
  history: History;
}

/** The follow of one range, with the records that it has received. */
class RangeQueue implements SubscriptionOwner {
  readonly isHeadersOnly = false;
  readonly endsAtExpiry = false;
  readonly byteWindow = 1 << 20;
  readonly subscription: Subscription;
  readonly records: [record: StreamRecord, byteCount: number, onTaken?: () => void][] = [];
  endError: TandemError | undefined;

  constructor(
    readonly range: Range,
    readonly snapshot: NonNullable<SubscriptionOwner["snapshot"]>,
    readonly onChanged: (addedBytes: number) => void,
  ) {
    const start = { kind: StartKind.OFFSET, value: range.offset };
    this.subscription = new Subscription(this, range.stream, start);
  }

  admitRecord(): boolean {
    return true;
  }

  addEvent(event: FollowEvent, frameBytes = 0, onTaken?: () => void): void {
    if (event.type !== "record") return;
    this.records.push([event, frameBytes + RECORD_OVERHEAD_BYTES, onTaken]);
    this.onChanged(frameBytes + RECORD_OVERHEAD_BYTES);
  }

  onEnded(_subscription: Subscription, error: TandemError): void {
    this.endError = error;
    this.onChanged(0);
  }
}

/** Yields the records of snapshots stream by stream. Later streams open ahead, within the buffer. */
export class SnapshotReader {
  readonly #gateway: GatewayConnection;
  readonly #context: ConsumerContext;
  readonly #query: ReadQuery;
  /** In reverse order. */
  #unopened: Range[] = [];
  readonly #opened: RangeQueue[] = [];
  /** The limits of `#opened` that follow from the buffer and from the token. */
  #bufferOpenLimit = MAX_OPEN_RANGES;
  #tokenOpenLimit = MAX_OPEN_RANGES;
  #isContinued = false;
  #hasYielded = false;
  /** Whether a start is invalid in the snapshot itself, so that another would not help. */
  #isStartInvalid = false;
  #queuedBytes = 0;
  #receivedCount = 0;
  readonly #changed = new ChangeSignal();
  #closeReason: TandemError | undefined;

  constructor(gateway: GatewayConnection, context: ConsumerContext, query: ReadQuery) {
    this.#gateway = gateway;
    this.#context = context;
    this.#query = query;
  }

  /**
   * A leader serves a snapshot's records after a trim, but not after a delete or an election. The
   * read then takes a new snapshot, unless it has yielded a record.
   */
  async *iterateRecords(source: SnapshotSource): AsyncGenerator<StreamRecord, void> {
    this.#context.consumers.add(this);
    try {
      for (let snapshotCount = 1; ; snapshotCount++) {
        try {
          for await (const page of source([this.#query.start, this.#query.end])) {
            this.#planPage(page);
            for (let queue = this.#openAhead(); queue; queue = this.#openAhead()) {
              const error = queue.endError;
              const record = this.#takeRecord(queue);
              if (record) yield record;
              else if (!error) await this.#waitForRecord(queue);
              else if (error.code === "LIMIT_EXCEEDED") this.#reduceTokenOpenLimit(error);
              else throw error;
            }
          }
          return;
        } catch (error) {
          if (snapshotCount === MAX_SNAPSHOT_COUNT || !this.#canRestartAfter(error)) throw error;
          this.#closeRangesFrom(0);
        }
      }
    } finally {
      this.#context.consumers.delete(this);
      this.#closeRangesFrom(0);
    }
  }

  /** Fails the iteration, because an early end would look like a complete snapshot. */
  close(error = new TandemError("CLIENT_CLOSED", "the client is closed")): void {
    this.#closeReason = error;
    this.#changed.notifyAll();
  }

  #canRestartAfter(error: unknown): boolean {
    const code = error instanceof TandemError ? error.code : undefined;
    const isStateLost = code === "OFFSET_TRIMMED" || code === "SNAPSHOT_EXPIRED";
    return isStateLost && !this.#hasYielded && !this.#isStartInvalid;
  }

  #planPage({ timestamp, entries }: StatePage): void {
    this.#gateway.raiseSeenTimestamp(timestamp);
    this.#unopened = entries
      .map((entry) => this.#planRange(entry))
      .filter((range) => range.offset < range.history.endOffset)
      .reverse();
  }

  #planRange({ stream, state, branch, timeOffsets }: SnapshotEntry): Range {
    const { start, end, limitPerStream } = this.#query;
    const resolveBound = (bound: Start, timeOffset = 0) =>
      bound.kind === StartKind.TIME ? timeOffset : resolveStart(state, bound);
    const boundOffset = resolveBound(end, timeOffsets.at(-1));
    state.nextOffset = Math.max(state.firstOffset, Math.min(state.nextOffset, boundOffset));
    const offset = resolveBound(start, timeOffsets[0]);
    if (offset < 0) {
      const message = `cursor "${start.cursor}" of stream "${stream}" is ${offset}, which is no offset`;
      throw new TandemError("INVALID_REQUEST", message, { stream, actualValue: BigInt(offset) });
    }
    if (offset < state.firstOffset) {
      this.#isStartInvalid = true;
      throw new TandemError(
        "OFFSET_TRIMMED",
        `offset ${offset} of stream "${stream}" is ${state.isDeleted ? "deleted" : "trimmed"}; its first offset is ${state.firstOffset}`,
        { stream, actualValue: BigInt(state.firstOffset) },
      );
    }
    const endOffset = Math.min(state.nextOffset, offset + limitPerStream);
    const clusterId = this.#gateway.clusterId;
    return { stream, offset, history: { clusterId, branch, endOffset, stamp: UNKNOWN_STAMP } };
  }

  /** Returns the queue of the current range, if any remains. */
  #openAhead(): RangeQueue | undefined {
    if (this.#closeReason) throw this.#closeReason;
    while (this.#opened.length < Math.min(this.#bufferOpenLimit, this.#tokenOpenLimit)) {
      const range = this.#unopened.pop();
      if (!range) break;
      const isPrefetch = this.#opened.length > 0;
      const snapshot = { history: range.history, isPrefetch, isContinued: this.#isContinued };
      const queue = new RangeQueue(range, snapshot, this.#onQueueChanged);
      this.#opened.push(queue);
      this.#context.subscriptions.openSubscription(queue.subscription);
    }
    const [queue] = this.#opened;
    if (queue) queue.snapshot.isPrefetch = false;
    return queue;
  }

  #takeRecord(queue: RangeQueue): StreamRecord | undefined {
    const [record, byteCount = 0, returnCredit] = queue.records.shift() ?? [];
    if (!record) return undefined;
    this.#hasYielded = true;
    this.#queuedBytes -= byteCount;
    if (++queue.range.offset < queue.range.history.endOffset) {
      returnCredit?.();
    } else {
      this.#opened.shift();
      this.#context.subscriptions.closeSubscription(queue.subscription);
      if (2 * this.#queuedBytes < this.#context.bufferLimitBytes) this.#bufferOpenLimit++;
    }
    return record;
  }

  /** A full buffer drops the last ranges. Only its credit limits the current one. */
  readonly #onQueueChanged = (addedBytes: number): void => {
    this.#queuedBytes += addedBytes;
    this.#receivedCount++;
    while (this.#queuedBytes > this.#context.bufferLimitBytes && this.#opened.length > 1) {
      this.#bufferOpenLimit = this.#opened.length - 1;
      this.#closeRangesFrom(this.#bufferOpenLimit);
    }
    this.#changed.notifyAll();
  };

  async #waitForRecord({ range }: RangeQueue): Promise<void> {
    const [receivedCount, timeoutMs] = [this.#receivedCount, this.#query.timeoutMs];
    await this.#changed.waitForChange(timeoutMs);
    if (receivedCount === this.#receivedCount && !this.#closeReason) {
      const operation = `the read of stream "${range.stream}"`;
      throw createTimeoutError(operation, timeoutMs, this.#gateway.lastError, true);
    }
  }

  /** Opens fewer ranges after `error`, or throws it if the read cannot continue with fewer. */
  #reduceTokenOpenLimit(error: TandemError): void {
    const isOnlyRange = this.#tokenOpenLimit === 1;
    if (isOnlyRange && (this.#isContinued || !this.#hasYielded)) throw error;
    // It waits only with one follow, because its others could hold the room that it waits for.
    this.#isContinued = isOnlyRange;
    this.#tokenOpenLimit = Math.max(1, this.#opened.length >> 1);
    this.#closeRangesFrom(0);
  }

  #closeRangesFrom(index: number): void {
    for (const queue of this.#opened.splice(index).reverse()) {
      this.#context.subscriptions.closeSubscription(queue.subscription);
      for (const [, byteCount] of queue.records) this.#queuedBytes -= byteCount;
      this.#unopened.push(queue.range);
    }
  }
}
