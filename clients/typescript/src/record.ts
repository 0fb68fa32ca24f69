import { formatPosition, type History, type Stamp } from "./position.js";
import { decodeUtf8, type Reader } from "./wire.js";

export class StreamRecord {
  readonly type = "record";
  readonly stream: string;
  readonly offset: number;
  /** In microseconds of cluster time. */
  readonly timestamp: number;
  readonly transactionId: string;
  readonly sender: string;
  readonly headers: Record<string, string>;
  /** The length of the stored data, also in a follow with `headersOnly`. */
  readonly dataLength: number;
  readonly data: Uint8Array;
  readonly #history: History;

  /** @internal Reads RECORD from its offset on. `previous` ends with the record before. */
  constructor(reader: Reader, stream: string, isHeadersOnly: boolean, previous: History) {
    this.stream = stream;
    this.offset = reader.readVarint();
    this.timestamp = reader.readTimestamp();
    this.transactionId = `${BigInt.asUintN(64, reader.readInt64()).toString(16).padStart(16, "0")}-${reader.readVarint()}`;
    this.sender = reader.readString();
    this.headers = reader.readStringPairs();
    this.dataLength = reader.readVarint();
    this.data = reader.readRaw(isHeadersOnly ? 0 : this.dataLength);
    const stamp = {
      timestamp: this.timestamp,
      ordinal: getOrdinal(previous.stamp, this.timestamp),
      checksum: reader.readUint32(),
    };
    this.#history = { ...previous, endOffset: this.offset + 1, stamp };
  }

  /** `data`, decoded as UTF-8. */
  get text(): string {
    return decodeUtf8(this.data);
  }

  /** The position from which a later follow continues after this record. */
  get nextPosition(): string {
    return formatPosition(this.offset + 1, this.#history);
  }

  /** @internal */
  getHistory(): History {
    return this.#history;
  }
}

function getOrdinal(previous: Stamp, timestamp: number): number {
  if (previous.timestamp >= 0 && previous.timestamp !== timestamp) return 1;
  return previous.ordinal === 0 ? 0 : previous.ordinal + 1;
}
