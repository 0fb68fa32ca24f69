import type { ConnectionListener, GatewayConnection } from "./connection.js";
import type { TandemError } from "./errors.js";
import { REFUSAL_DELAY_MS } from "./subscriptions.js";
import { FrameType, type Reader, Writer } from "./wire.js";

const [INITIAL_FLAG, CAUGHT_UP_FLAG, HISTORY_CHANGED_FLAG] = [1, 2, 4];
const STATE_TAG = 1;

export interface Announcement {
  stream: string;
  firstOffset: number;
  nextOffset: number;
  /** Whether the stream existed at the start. */
  isInitial: boolean;
}

/** Receives each name with `prefix` at least once for each `watchId`. */
export interface NameWatch {
  readonly prefix: string;
  /** Whether the `firstOffset` of a name that is not initial must be its start offset. */
  readonly needsStartOffsets: boolean;
  /** That of the latest WATCH_NAMES. The next watch continues from it. */
  state: Uint8Array;
  onHistoryChanged(): void;
  onName(announcement: Announcement, watchId: number): void;
  onCaughtUp(watchId: number): void;
  onFailed(error: TandemError): void;
}

/** Keeps the name watches open on the current connection. */
export class WatchTable implements ConnectionListener {
  readonly #gateway: GatewayConnection;
  /** The id of each watch on the current connection, or 0. */
  readonly #idsByWatch = new Map<NameWatch, number>();
  readonly #watchesById = new Map<number, NameWatch>();
  #lastId = 0;

  constructor(gateway: GatewayConnection) {
    this.#gateway = gateway;
  }

  /** Opens `watch`, or replaces it if it is open. */
  openWatch(watch: NameWatch): void {
    this.closeWatch(watch);
    const id = this.#gateway.isReady ? ++this.#lastId : 0;
    this.#idsByWatch.set(watch, id);
    if (id !== 0) {
      this.#watchesById.set(id, watch);
      const value = new Writer().writeByte(Number(watch.needsStartOffsets)).writeBytes(watch.state);
      const body = new Writer().writeVarints(id).writeString(watch.prefix);
      body.writeTaggedField(STATE_TAG, value.getBytes());
      this.#gateway.sendFrame(FrameType.WATCH_OPEN, body);
    }
  }

  closeWatch(watch: NameWatch): void {
    const id = this.#idsByWatch.get(watch) ?? 0;
    this.#idsByWatch.delete(watch);
    if (this.#watchesById.delete(id))
      this.#gateway.sendFrame(FrameType.WATCH_CLOSE, new Writer().writeVarints(id));
  }

  onConnected(): void {
    for (const watch of [...this.#idsByWatch.keys()]) this.openWatch(watch);
  }

  onDisconnected(): void {
    this.#watchesById.clear();
  }

  onReconnectRefused(refusal: TandemError): void {
    for (const watch of [...this.#idsByWatch.keys()]) {
      this.closeWatch(watch);
      watch.onFailed(refusal);
    }
  }

  onClosed(): void {
    this.#idsByWatch.clear();
    this.#watchesById.clear();
  }

  onFrame(type: number, reader: Reader): void {
    if (type !== FrameType.WATCH_NAMES && type !== FrameType.WATCH_ENDED) return;
    const id = reader.readVarint();
    const watch = this.#watchesById.get(id);
    if (!watch) return;
    if (type === FrameType.WATCH_ENDED) {
      this.#onEnded(watch, id, reader.readError());
      return;
    }
    const flags = reader.readByte();
    const announcements = reader.readList(() => ({
      stream: reader.readString(),
      firstOffset: reader.readVarint(),
      nextOffset: reader.readVarint(),
      isInitial: (flags & INITIAL_FLAG) !== 0,
    }));
    watch.state = reader.readBytes();
    for (const announcement of announcements) watch.onName(announcement, id);
    if (flags & HISTORY_CHANGED_FLAG) watch.onHistoryChanged();
    if (flags & CAUGHT_UP_FLAG) watch.onCaughtUp(id);
  }

  #onEnded(watch: NameWatch, id: number, error: TandemError): void {
    this.#watchesById.delete(id);
    if (!error.isRetryable) {
      this.closeWatch(watch);
      watch.onFailed(error);
      return;
    }
    setTimeout(() => {
      if (this.#idsByWatch.get(watch) === id) this.openWatch(watch);
    }, REFUSAL_DELAY_MS);
  }
}
