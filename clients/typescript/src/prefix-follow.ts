import { Consumer, type ConsumerContext } from "./consumer.js";
import type { TandemError } from "./errors.js";
import { type Start, StartKind } from "./position.js";
import { type FollowEvent, Subscription } from "./subscriptions.js";
import type { Announcement, NameWatch, WatchTable } from "./watches.js";

const MIN_REOPEN_NAME_COUNT = 4096;

interface NameEntry {
  /** The latest watch that has announced the name, and the highest announced next offset. */
  watchId: number;
  nextOffset: number;
  /** The offset after the last record, if its follow has ended there. */
  endOffset: number;
  subscription?: Subscription | undefined;
}

/** The events of all streams with a prefix, by the rules of "Name watches" in docs/reference/protocol.md. */
export class PrefixFollow extends Consumer implements AsyncIterable<FollowEvent>, NameWatch {
  /** @internal */
  readonly endsAtExpiry = true;
  readonly prefix: string;
  readonly #watches: WatchTable;
  readonly #start: Start;
  readonly #entries = new Map<string, NameEntry>();
  #hasCaughtUp = false;
  #reopenNameCount = Number.POSITIVE_INFINITY;

  /** @internal */
  constructor(
    context: ConsumerContext,
    watches: WatchTable,
    prefix: string,
    start: Start,
    startsByStream: Map<string, Start>,
    isHeadersOnly: boolean,
  ) {
    super(context, isHeadersOnly);
    this.prefix = prefix;
    this.#watches = watches;
    this.#start = start;
    for (const [stream, streamStart] of startsByStream)
      this.#openStream(stream, this.#getEntry(stream), streamStart);
    watches.openWatch(this);
  }

  [Symbol.asyncIterator](): AsyncGenerator<FollowEvent, void> {
    return this.iterateEvents();
  }

  /** @internal */
  onName(announcement: Announcement, watchId: number): void {
    const { stream, firstOffset, nextOffset, isListed } = announcement;
    const isNew = !this.#entries.has(stream);
    const entry = this.#getEntry(stream);
    entry.watchId = watchId;
    entry.nextOffset = Math.max(entry.nextOffset, nextOffset);
    if (!isNew) {
      this.#openIfReused(stream, entry);
    } else if (isListed && !this.#hasCaughtUp) {
      this.#openStream(stream, entry, this.#getInitialStart(announcement));
    } else {
      // A later listing does not show how much of a new stream is trimmed already.
      this.#openStream(stream, entry, this.#getLaterStart(isListed ? 0 : firstOffset));
    }
    if (this.#entries.size >= this.#reopenNameCount) {
      // Only a new watch shows which of the remembered streams no longer exist.
      this.#reopenNameCount = Number.POSITIVE_INFINITY;
      this.#watches.openWatch(this);
    }
  }

  /** @internal */
  onCaughtUp(watchId: number): void {
    for (const [stream, entry] of this.#entries) {
      if (entry.watchId !== watchId && !entry.subscription) this.#entries.delete(stream);
    }
    this.#reopenNameCount = Math.max(MIN_REOPEN_NAME_COUNT, 2 * this.#entries.size);
    this.#hasCaughtUp = true;
    this.markOpened();
  }

  /** @internal */
  onEnded({ stream, history, start }: Subscription, error: TandemError): void {
    const entry = this.#getEntry(stream);
    entry.subscription = undefined;
    this.addEvent({ type: "ended", stream, error });
    if (error.code === "OFFSET_TRIMMED") {
      this.#openStream(stream, entry, { kind: StartKind.EARLIEST, value: 0 });
    } else if (error.code === "STREAM_CLOSED" || error.code === "STREAM_DELETED") {
      entry.endOffset = history || start.kind === StartKind.OFFSET ? start.value : entry.nextOffset;
      this.#openIfReused(stream, entry);
    }
  }

  protected closeSubscriptions(): void {
    this.#watches.closeWatch(this);
    for (const { subscription } of this.#entries.values()) {
      if (subscription) this.context.subscriptions.closeSubscription(subscription);
    }
    this.#entries.clear();
  }

  #getEntry(stream: string): NameEntry {
    const entry = this.#entries.get(stream) ?? {
      watchId: 0,
      nextOffset: 0,
      endOffset: Number.POSITIVE_INFINITY,
    };
    this.#entries.set(stream, entry);
    return entry;
  }

  #getInitialStart({ firstOffset, nextOffset }: Announcement): Start {
    const { kind, value } = this.#start;
    if (kind !== StartKind.TAIL && kind !== StartKind.LAST) return this.#start;
    return { kind: StartKind.OFFSET, value: Math.max(firstOffset, nextOffset - value) };
  }

  /** A stream that appears later starts at an offset, so that a trim is reported. */
  #getLaterStart(offset: number): Start {
    const { kind } = this.#start;
    return kind === StartKind.CURSOR || kind === StartKind.TIME
      ? this.#start
      : { kind: StartKind.OFFSET, value: offset };
  }

  #openIfReused(stream: string, entry: NameEntry): void {
    if (entry.nextOffset > entry.endOffset) {
      const start = this.#getLaterStart(entry.endOffset);
      // An ended follow must not be opened again for the same announcement.
      entry.nextOffset = entry.endOffset;
      this.#openStream(stream, entry, start);
    }
  }

  #openStream(stream: string, entry: NameEntry, start: Start): void {
    entry.endOffset = Number.POSITIVE_INFINITY;
    entry.subscription = new Subscription(this, stream, start);
    this.context.subscriptions.openSubscription(entry.subscription);
  }
}
