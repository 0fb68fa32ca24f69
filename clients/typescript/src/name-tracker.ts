import type { TandemError } from "./errors.js";
import type { Announcement, NameWatch, WatchTable } from "./watches.js";

const MIN_REOPEN_NAME_COUNT = 4096;

export interface NameListener {
  /** Reports a new name, or one that is used again after `NameTracker.markEnded`. */
  onStreamFound(stream: string, firstOffset: number, nextOffset: number, isInitial: boolean): void;
  /** Reports that every stream which existed at the start has been found. */
  onListed(): void;
  onWatchFailed(error: TandemError): void;
  /** Returns true to keep the name, although its stream no longer exists. */
  isFollowing(stream: string): boolean;
}

interface NameEntry {
  /** The latest watch that has announced the name, and the highest announced next offset. */
  watchId: number;
  nextOffset: number;
  /** The offset after the last record, if its follow has ended there. */
  endOffset: number;
}

/** Reports each stream once, by the rules of "Name watches" in docs/reference/protocol.md. */
export class NameTracker implements NameWatch {
  hasCaughtUp = false;
  readonly #watches: WatchTable;
  readonly #listener: NameListener;
  readonly #entries = new Map<string, NameEntry>();
  #reopenNameCount = Number.POSITIVE_INFINITY;

  /** It does not report `knownNames` as new. */
  constructor(
    watches: WatchTable,
    readonly prefix: string,
    listener: NameListener,
    knownNames: Iterable<string> = [],
  ) {
    this.#watches = watches;
    this.#listener = listener;
    for (const stream of knownNames) this.#addEntry(stream, 0, 0);
    watches.openWatch(this);
  }

  listNames(): Iterable<string> {
    return this.#entries.keys();
  }

  /** Records that a follow has ended after the last record, or without `endOffset` before it opened. */
  markEnded(stream: string, endOffset: number | undefined): void {
    const entry = this.#entries.get(stream);
    if (entry) {
      entry.endOffset = endOffset ?? entry.nextOffset;
      this.#reportIfReused(stream, entry);
    }
  }

  close(): void {
    this.#watches.closeWatch(this);
    this.#entries.clear();
  }

  onName({ stream, firstOffset, nextOffset, isListed }: Announcement, watchId: number): void {
    const entry = this.#entries.get(stream);
    if (entry) {
      entry.watchId = watchId;
      entry.nextOffset = Math.max(entry.nextOffset, nextOffset);
      this.#reportIfReused(stream, entry);
      return;
    }
    this.#addEntry(stream, watchId, nextOffset);
    const isInitial = isListed && !this.hasCaughtUp;
    // A later listing does not show how much of a new stream is trimmed already.
    this.#listener.onStreamFound(
      stream,
      isListed && !isInitial ? 0 : firstOffset,
      nextOffset,
      isInitial,
    );
    if (this.#entries.size >= this.#reopenNameCount) {
      // Only a new watch shows which of the remembered streams no longer exist.
      this.#reopenNameCount = Number.POSITIVE_INFINITY;
      this.#watches.openWatch(this);
    }
  }

  onCaughtUp(watchId: number): void {
    for (const [stream, entry] of this.#entries) {
      if (entry.watchId !== watchId && !this.#listener.isFollowing(stream))
        this.#entries.delete(stream);
    }
    this.#reopenNameCount = Math.max(MIN_REOPEN_NAME_COUNT, 2 * this.#entries.size);
    this.hasCaughtUp = true;
    this.#listener.onListed();
  }

  onFailed(error: TandemError): void {
    this.#listener.onWatchFailed(error);
  }

  #addEntry(stream: string, watchId: number, nextOffset: number): void {
    this.#entries.set(stream, { watchId, nextOffset, endOffset: Number.POSITIVE_INFINITY });
  }

  #reportIfReused(stream: string, entry: NameEntry): void {
    const { endOffset, nextOffset } = entry;
    if (nextOffset > endOffset) {
      entry.endOffset = Number.POSITIVE_INFINITY;
      this.#listener.onStreamFound(stream, endOffset, nextOffset, false);
    }
  }
}
