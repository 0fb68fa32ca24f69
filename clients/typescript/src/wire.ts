/** The encoding of docs/reference/protocol.md. */
import { ERROR_CODES, TandemError } from "./errors.js";

export const FrameType = {
  HELLO: 1,
  WELCOME: 2,
  CONNECTION_ERROR: 3,
  PING: 4,
  PONG: 5,
  GOAWAY: 6,
  MOVE: 7,
  TIMESTAMP: 8,
  ADDRESSES: 9,
  COMMIT: 16,
  COMMIT_RESULT: 17,
  COMMIT_WINDOW: 18,
  FINISHED: 19,
  FOLLOW_OPEN: 32,
  FOLLOW_CREDIT: 33,
  FOLLOW_CLOSE: 34,
  DELIVERY_CREDIT: 35,
  FOLLOW_OPENED: 36,
  RECORD: 37,
  FOLLOW_CAUGHT_UP: 38,
  FOLLOW_ENDED: 39,
  FOLLOW_CLOSED: 40,
  WATCH_OPEN: 41,
  WATCH_CLOSE: 42,
  WATCH_NAMES: 43,
  WATCH_ENDED: 44,
  STAT: 48,
  LIST_STREAMS: 49,
  TRIM: 50,
  DELETE: 51,
  RESPONSE: 54,
} as const;

const MAX_FRAME_BYTES = 32 << 20;
const LENGTH_BYTES = 4;
const SLAB_BYTES = 8 << 10;
const MAX_SHARED_BYTES = SLAB_BYTES / 2;
const SPARE_BYTES = 64;
/** For each UTF-16 code unit. */
export const MAX_UTF8_EXPANSION = 3;
const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** The result can be a view of a shared buffer. */
export function encodeUtf8(text: string): Uint8Array {
  if (!text.isWellFormed()) {
    throw new TandemError(
      "INVALID_REQUEST",
      `a text has an unpaired surrogate at index ${text.search(/\p{Cs}/u)}, which UTF-8 cannot encode`,
    );
  }
  const capacity = MAX_UTF8_EXPANSION * text.length;
  if (capacity > MAX_SHARED_BYTES) return encoder.encode(text);
  const startIndex = reserveSlabBytes(capacity);
  slabIndex = startIndex + encoder.encodeInto(text, slab.subarray(startIndex)).written;
  return slab.subarray(startIndex, slabIndex);
}

export function decodeUtf8(bytes: Uint8Array): string {
  return decoder.decode(bytes);
}

/** Orders strings by their UTF-8 bytes, which differs from the order of their UTF-16 code units. */
export function compareUtf8(left: string, right: string): number {
  const [leftBytes, rightBytes] = [encodeUtf8(left), encodeUtf8(right)];
  const index = leftBytes.findIndex((byte, index) => byte !== rightBytes[index]);
  return index < 0
    ? leftBytes.length - rightBytes.length
    : (leftBytes[index] ?? 0) - (rightBytes[index] ?? -1);
}

/** Small writers share this buffer, because each ArrayBuffer is a native allocation. */
let slab = new Uint8Array(SLAB_BYTES);
let slabIndex = 0;

export class Writer {
  /** The writer owns the range from `#startIndex` to `#limitIndex` of these bytes. */
  #bytes = slab;
  #startIndex = 0;
  #index = 0;
  #limitIndex = 0;

  get length(): number {
    return this.#index - this.#startIndex;
  }

  writeByte(value: number): this {
    this.#reserveBytes(1);
    this.#bytes[this.#index++] = value;
    return this;
  }

  writeVarints(...values: number[]): this {
    for (let value of values) {
      for (; value >= 128; value = Math.floor(value / 128)) {
        this.writeByte((value % 128) | 128);
      }
      this.writeByte(value);
    }
    return this;
  }

  writeUint32(value: number): this {
    return this.writeByte(value >>> 24)
      .writeByte(value >>> 16)
      .writeByte(value >>> 8)
      .writeByte(value);
  }

  writeInt64(value: number | bigint): this {
    return typeof value === "number"
      ? this.writeUint32(Math.floor(value / 2 ** 32)).writeUint32(value)
      : this.writeUint32(Number(BigInt.asUintN(32, value >> 32n))).writeUint32(
          Number(BigInt.asUintN(32, value)),
        );
  }

  /** Writes `bytes` without their length. */
  writeRaw(bytes: Uint8Array): this {
    this.#reserveBytes(bytes.length);
    this.#bytes.set(bytes, this.#index);
    this.#index += bytes.length;
    return this;
  }

  writeBytes(bytes: Uint8Array): this {
    return this.writeVarints(bytes.length).writeRaw(bytes);
  }

  writeString(text: string): this {
    return this.writeBytes(encodeUtf8(text));
  }

  writeTaggedField(tag: number, value: Uint8Array): this {
    return this.writeByte(tag).writeBytes(value);
  }

  writeFrame(type: number, body: Writer): this {
    return this.writeUint32(body.length + 1)
      .writeByte(type)
      .writeRaw(body.getBytes());
  }

  getBytes(): Uint8Array<ArrayBuffer> {
    return this.#bytes.subarray(this.#startIndex, this.#index);
  }

  #reserveBytes(count: number): void {
    if (this.#index + count <= this.#limitIndex) return;
    const length = this.length;
    const written = length > 0 ? this.getBytes() : undefined;
    const capacity = Math.max(2 * length, length + count + SPARE_BYTES);
    this.#startIndex = capacity > MAX_SHARED_BYTES ? 0 : reserveSlabBytes(capacity);
    this.#bytes = capacity > MAX_SHARED_BYTES ? new Uint8Array(capacity) : slab;
    if (written) this.#bytes.set(written, this.#startIndex);
    this.#index = this.#startIndex + length;
    this.#limitIndex = this.#startIndex + capacity;
  }
}

/** Returns the index of `count` unused bytes in `slab`, which it replaces if that is full. */
function reserveSlabBytes(count: number): number {
  if (slabIndex + count > SLAB_BYTES) [slab, slabIndex] = [new Uint8Array(SLAB_BYTES), 0];
  slabIndex += count;
  return slabIndex - count;
}

/** Throws a TandemError with the code MALFORMED_FRAME for a read past the end. */
export class Reader {
  readonly bytes: Uint8Array;
  #index: number;

  constructor(bytes: Uint8Array, index = 0) {
    this.bytes = bytes;
    this.#index = index;
  }

  readRemaining(): Uint8Array {
    return this.readRaw(this.bytes.length - this.#index);
  }

  hasRemaining(): boolean {
    return this.#index < this.bytes.length;
  }

  readByte(): number {
    return this.bytes[this.#advanceIndex(1)] ?? 0;
  }

  readVarint(): number {
    let value = 0;
    for (let factor = 1; factor < 2 ** 63; factor *= 128) {
      const byte = this.readByte();
      value += (byte & 127) * factor;
      if (byte < 128) return value;
    }
    throw new TandemError("MALFORMED_FRAME", "a varint has over 63 bits");
  }

  readUint32(): number {
    return (
      this.readByte() * 2 ** 24 + (this.readByte() << 16) + (this.readByte() << 8) + this.readByte()
    );
  }

  readInt64(): bigint {
    return (BigInt(this.readUint32() | 0) << 32n) | BigInt(this.readUint32());
  }

  /** Reads an i64 of microseconds, which a number holds exactly until the year 2255. */
  readTimestamp(): number {
    return (this.readUint32() | 0) * 2 ** 32 + this.readUint32();
  }

  /** Returns a copy, so that it does not keep the frame's whole chunk in memory. */
  readRaw(length: number): Uint8Array {
    return this.bytes.slice(this.#advanceIndex(length), this.#index);
  }

  readBytes(): Uint8Array {
    return this.readRaw(this.readVarint());
  }

  readString(): string {
    return decodeUtf8(this.#readView());
  }

  readList<T>(readElement: () => T): T[] {
    const elements: T[] = [];
    for (let count = this.readVarint(); count > 0; count--) elements.push(readElement());
    return elements;
  }

  /** Reads headers or metadata. */
  readStringPairs(): Record<string, string> {
    const reader = new Reader(this.#readView());
    const pairs: [string, string][] = [];
    while (reader.hasRemaining()) pairs.push([reader.readString(), reader.readString()]);
    return Object.fromEntries(pairs);
  }

  readError(): TandemError {
    return new TandemError(ERROR_CODES[this.readVarint()] ?? "UNKNOWN", this.readString(), {
      stream: this.readString(),
      condition: this.readString(),
      actualValue: this.readInt64(),
    });
  }

  #readView(): Uint8Array {
    return this.bytes.subarray(this.#advanceIndex(this.readVarint()), this.#index);
  }

  #advanceIndex(count: number): number {
    const remainingCount = this.bytes.length - this.#index;
    if (count > remainingCount) {
      throw new TandemError(
        "MALFORMED_FRAME",
        `length ${count} exceeds the ${remainingCount} remaining bytes`,
      );
    }
    this.#index += count;
    return this.#index - count;
  }
}

/** Splits a connection's bytes into frames, each of which starts with its type. */
export class FrameSplitter {
  /** The length or the frame that spans chunks. */
  #partial = new Uint8Array(LENGTH_BYTES);
  #filledCount = 0;
  #hasLength = false;

  /** A frame that lies within `chunk` is a view of it. */
  *splitFrames(chunk: Uint8Array): Generator<Uint8Array> {
    // The methods of a Node.js Buffer are slower, and its `slice` does not copy.
    const bytes = new Uint8Array(chunk.buffer, chunk.byteOffset, chunk.length);
    for (let index = 0; index < bytes.length;) {
      const startIndex = index + LENGTH_BYTES;
      if (this.#filledCount === 0 && !this.#hasLength && startIndex <= bytes.length) {
        const endIndex = startIndex + readFrameLength(new Reader(bytes, index));
        if (endIndex <= bytes.length) {
          index = endIndex;
          yield bytes.subarray(startIndex, endIndex);
          continue;
        }
      }
      const partial = this.#partial;
      const part = bytes.subarray(index, index + partial.length - this.#filledCount);
      partial.set(part, this.#filledCount);
      index += part.length;
      this.#filledCount += part.length;
      if (this.#filledCount < partial.length) return;
      this.#partial = new Uint8Array(
        this.#hasLength ? LENGTH_BYTES : readFrameLength(new Reader(partial)),
      );
      this.#filledCount = 0;
      this.#hasLength = !this.#hasLength;
      if (!this.#hasLength) yield partial;
    }
  }
}

function readFrameLength(reader: Reader): number {
  const length = reader.readUint32();
  if (length < 1 || length > MAX_FRAME_BYTES) {
    throw new TandemError(
      "MALFORMED_FRAME",
      `frame length is ${length}; check the port and the setting tls`,
    );
  }
  return length;
}
