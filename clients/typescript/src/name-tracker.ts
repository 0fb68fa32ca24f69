import type { TandemError } from "./errors.js";
import type { Announcement, NameWatch, WatchTable } from "./watches.js";

const MIN_REOPEN_NAME_COUNT = 4096;

export interface NameListener {
  readonly needsStartOffsets?: boolean;
  /**
   * Reports a new name. After `NameTracker.markEnded` it reports the name again if that is used
   * again, or if its history may have changed.
   */
  onStreamFound(stream: string, firstOffset: number, nextOffset: number, isInitial: boolean): void;
  /** Reports that every stream which existed at the start has been found. */
  onListed(): void;
  onWatchFailed(error: TandemError): void;
  /** Reports that a partition may have lost records, as in a restore or a recovery. */
  onHistoryChanged?(): void;
  /** Reports that the stream is deleted or has expired. It can come much later. */
  onStreamForgotten?(stream: string): void;
  /** Returns true to keep the name, although its stream no longer exists. */
  isFollowing(stream: string): boolean;
}

interface NameEntry {
  /** The latest watch that has announced the name. */
  watchId: number;
  /** The highest next offset that was announced since the name was last reported again. */
  nextOffset: number;
  /** The offset after the last record, if its follow has ended there. */
  endOffset: number;
  /** Whether its history may have changed since it was last reported. */
  needsCheck: boolean;
}

/** Reports each stream once, by the rules of "Name watches" in docs/reference/protocol.md. */
export class NameTracker implements NameWatch {
  hasCaughtUp = false;
  readonly needsStartOffsets: boolean;
  state: Uint8Array = new Uint8Array();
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
    this.needsStartOffsets = listener.needsStartOffsets ?? false;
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

  onName({ stream, firstOffset, nextOffset, isInitial }: Announcement, watchId: number): void {
    const entry = this.#entries.get(stream);
    if (entry) {
      entry.watchId = watchId;
      entry.nextOffset = Math.max(entry.nextOffset, nextOffset);
      this.#reportIfReused(stream, entry);
      return;
    }
    this.#addEntry(stream, watchId, nextOffset);
    this.#listener.onStreamFound(stream, firstOffset, nextOffset, isInitial);
    if (this.#entries.size >= this.#reopenNameCount) {
      // Only a new watch shows which of the remembered streams no longer exist.
      this.#reopenNameCount = Number.POSITIVE_INFINITY;
      this.#watches.openWatch(this);
    }
  }

  onHistoryChanged(): void {
    this.#listener.onHistoryChanged?.();
    for (const [stream, entry] of this.#entries) {
      entry.needsCheck = true;
      this.#reportIfReused(stream, entry);
    }
  }

  onCaughtUp(watchId: number): void {
    // A restore can bring a deleted stream back, so it forgets names only to bound its memory.
    if (this.#entries.size >= MIN_REOPEN_NAME_COUNT) {
      for (const [stream, entry] of this.#entries) {
        if (entry.watchId === watchId || this.#listener.isFollowing(stream)) continue;
        this.#entries.delete(stream);
        this.#listener.onStreamForgotten?.(stream);
      }
    }
    this.#reopenNameCount = Math.max(MIN_REOPEN_NAME_COUNT, 2 * this.#entries.size);
    this.hasCaughtUp = true;
    this.#listener.onListed();
  }

  onFailed(error: TandemError): void {
    this.#listener.onWatchFailed(error);
  }

  #addEntry(stream: string, watchId: number, nextOffset: number): void {
    this.#entries.set(stream, {
      watchId,
      nextOffset,
      endOffset: Number.POSITIVE_INFINITY,
      needsCheck: false,
    });
  }

  #reportIfReused(stream: string, entry: NameEntry): void {
    const { endOffset, nextOffset } = entry;
    if (nextOffset > endOffset || (entry.needsCheck && Number.isFinite(endOffset))) {
      entry.endOffset = Number.POSITIVE_INFINITY;
      entry.nextOffset = 0;
      entry.needsCheck = false;
      this.#listener.onStreamFound(stream, endOffset, Math.max(endOffset, nextOffset), false);
    }
  }
}
