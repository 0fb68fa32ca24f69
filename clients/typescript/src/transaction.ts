import { TandemError } from "./errors.js";
import { checkLimit, checkName, checkRange, checkStreamName } from "./limits.js";
import { checkOptions, checkType, type OptionTypes } from "./options.js";
import { compareUtf8, encodeUtf8, Writer } from "./wire.js";

export const COMMIT_OVERHEAD_BYTES = 512;
const [EXPECT_FLAG, SET_FLAG, REMOVE_FLAG] = [1, 2, 4];
const [CLOSE_TAG, METADATA_TAG, TRIM_TAG] = [1, 3, 5];
const STREAM_CHANGES_TAG = 3;
const EMPTY_BYTES = new Uint8Array();

export interface TransactionOptions {
  /** Any later transaction with this sender and key returns this one's result. */
  idempotencyKey?: string;
  /** Scopes the order and the key. The default is the first stream appended to. */
  sender?: string;
  /** False exempts the transaction from its sender's order. */
  ordered?: boolean;
}

export interface AppendOptions {
  headers?: Record<string, string>;
  /** The offset that the record must get. */
  expectedOffset?: number;
}

export const TRANSACTION_OPTION_TYPES: OptionTypes<TransactionOptions> = {
  idempotencyKey: ["string"],
  sender: ["string"],
  ordered: ["boolean"],
};

export const APPEND_OPTION_TYPES: OptionTypes<AppendOptions> = {
  headers: ["object"],
  expectedOffset: ["number"],
};

export interface EncodedTransaction {
  /** The fields of COMMIT from `key` to `streams`. */
  body: Uint8Array;
  taggedFields: Uint8Array;
  sender: string;
  isOrdered: boolean;
  isKeyed: boolean;
  /** The streams other than the sender that it writes, and those on which it has a condition. */
  changedStreams: string[];
  checkedStreams: string[];
  appendLocations: [streamIndex: number, recordIndex: number][];
}

class StreamPart {
  expectedOffsetPlusOne = 0;
  readonly cursors = new Map<string, { flags: number; expect: bigint; set: bigint }>();
  readonly records: [headers: Uint8Array, data: Uint8Array][] = [];
  isClosed = false;
  metadata: Uint8Array | undefined;
  trimOffset: number | undefined;

  constructor(
    readonly name: string,
    readonly index: number,
  ) {}

  isChanged(): boolean {
    return this.records.length > 0 || this.#hasCursorFlag(SET_FLAG | REMOVE_FLAG);
  }

  /**
   * A close or a trim relies on the earlier appends, as a condition does. A later cursor may rely on
   * the room that a removal makes.
   */
  isChecked(): boolean {
    return (
      this.expectedOffsetPlusOne > 0 ||
      this.#hasCursorFlag(EXPECT_FLAG | REMOVE_FLAG) ||
      this.isClosed ||
      this.trimOffset !== undefined
    );
  }

  writeFields(writer: Writer): void {
    writer.writeString(this.name).writeVarints(this.expectedOffsetPlusOne, this.cursors.size);
    for (const [name, cursor] of [...this.cursors].sort(([a], [b]) => (a < b ? -1 : 1))) {
      writer
        .writeString(name)
        .writeByte(cursor.flags)
        .writeInt64(cursor.expect)
        .writeInt64(cursor.set);
    }
    writer.writeVarints(this.records.length);
    for (const [headers, data] of this.records) writer.writeBytes(headers).writeBytes(data);
  }

  encodeChanges(): Uint8Array {
    const writer = new Writer();
    if (this.isClosed) writer.writeTaggedField(CLOSE_TAG, EMPTY_BYTES);
    if (this.metadata) writer.writeTaggedField(METADATA_TAG, this.metadata);
    if (this.trimOffset !== undefined) {
      writer.writeTaggedField(TRIM_TAG, new Writer().writeVarints(this.trimOffset).getBytes());
    }
    return writer.getBytes();
  }

  #hasCursorFlag(mask: number): boolean {
    return [...this.cursors.values()].some((cursor) => cursor.flags & mask);
  }
}

/**
 * Appends, cursor operations and other changes that take effect together or not at all. One object
 * commits at most once, and cannot be changed after its first `Client.commit`.
 */
export class Transaction {
  readonly #key: string;
  readonly #isOrdered: boolean;
  readonly #parts = new Map<string, StreamPart>();
  readonly #appendLocations: [number, number][] = [];
  #sender: string | undefined;
  #firstCursorStream: string | undefined;
  #content: EncodedTransaction | undefined;

  constructor(options: TransactionOptions = {}) {
    const {
      idempotencyKey,
      sender,
      ordered = true,
    } = checkOptions(options, TRANSACTION_OPTION_TYPES);
    this.#key = idempotencyKey === undefined ? "" : checkName("idempotency key", idempotencyKey);
    this.#sender = sender === undefined ? undefined : checkStreamName(sender);
    this.#isOrdered = ordered;
  }

  /** Appends a record with a copy of `data`. A string is sent as UTF-8. */
  append(stream: string, data: string | Uint8Array, options: AppendOptions = {}): this {
    const { headers, expectedOffset } = checkOptions(options, APPEND_OPTION_TYPES);
    if (typeof data !== "string" && !(data instanceof Uint8Array)) {
      throw new TypeError(`data has the type ${typeof data}; expected a string or a Uint8Array`);
    }
    const bytes = typeof data === "string" ? encodeUtf8(data) : new Uint8Array(data);
    checkLimit("record size in bytes", bytes.length, 4 << 20);
    const encodedHeaders = headers ? encodeStringPairs("header", headers, 64 << 10) : EMPTY_BYTES;
    return this.#updatePart(stream, (part) => {
      const recordIndex = part.records.length;
      if (expectedOffset !== undefined) {
        // The protocol has one expected offset per stream: that of its first record.
        const valuePlusOne = checkRange("expectedOffset", expectedOffset, 0) - recordIndex + 1;
        if (valuePlusOne <= 0 || ![0, valuePlusOne].includes(part.expectedOffsetPlusOne)) {
          throw new TandemError(
            "INVALID_REQUEST",
            `expectedOffset ${expectedOffset} is impossible for record ${recordIndex} of stream "${stream}"`,
          );
        }
        part.expectedOffsetPlusOne = valuePlusOne;
      }
      this.#sender ??= stream;
      this.#appendLocations.push([part.index, recordIndex]);
      part.records.push([encodedHeaders, bytes]);
    });
  }

  /** Requires that the cursor has `value`. A new cursor is 0. */
  expectCursor(stream: string, name: string, value: number | bigint): this {
    return this.#addCursorOperation(stream, name, EXPECT_FLAG, value);
  }

  setCursor(stream: string, name: string, value: number | bigint): this {
    return this.#addCursorOperation(stream, name, SET_FLAG, value);
  }

  removeCursor(stream: string, name: string): this {
    return this.#addCursorOperation(stream, name, REMOVE_FLAG, 0);
  }

  /** Closes the stream after this transaction's records. Its follows end after the last one. */
  close(stream: string): this {
    return this.#updatePart(stream, (part) => {
      part.isClosed = true;
    });
  }

  /** Replaces all of the stream's metadata, which may have 4 KiB. */
  setMetadata(stream: string, metadata: Record<string, string>): this {
    return this.#updatePart(stream, (part) => {
      if (part.metadata) {
        throw new TandemError(
          "INVALID_REQUEST",
          `setMetadata is called twice for stream "${stream}"`,
        );
      }
      part.metadata = encodeStringPairs(
        "metadata",
        checkType("metadata", metadata, "object"),
        4 << 10,
      );
    });
  }

  /** Drops the records below `offset`, which must not include this transaction's own. */
  trim(stream: string, offset: number): this {
    return this.#updatePart(stream, (part) => {
      part.trimOffset = Math.max(checkRange("offset", offset, 0), part.trimOffset ?? 0);
    });
  }

  /** @internal The first call decides, because all transmissions must have the same bytes. */
  encodeContent(): EncodedTransaction {
    if (this.#content) return this.#content;
    const parts = [...this.#parts.values()];
    const sender =
      this.#sender ?? this.#firstCursorStream ?? [...this.#parts.keys()].sort(compareUtf8)[0];
    if (sender === undefined || parts.length === 0) {
      throw new TandemError("INVALID_REQUEST", "transaction has no append, cursor or other change");
    }
    const records = parts.flatMap((part) => part.records);
    const payloadBytes = records.reduce(
      (sum, [headers, data]) => sum + headers.length + data.length,
      0,
    );
    checkLimit("transaction size in bytes", payloadBytes, 16 << 20);
    checkLimit("stream count", parts.length, 1024);
    checkLimit("record count", records.length, 10_000);
    checkLimit(
      "cursor count",
      parts.reduce((sum, part) => sum + part.cursors.size, 0),
      1024,
    );
    const body = new Writer().writeString(this.#key).writeString(sender).writeVarints(parts.length);
    for (const part of parts) part.writeFields(body);
    const otherParts = parts.filter((part) => part.name !== sender);
    this.#content = {
      body: body.getBytes(),
      taggedFields: encodeTaggedFields(parts),
      sender,
      isOrdered: this.#isOrdered,
      isKeyed: this.#key !== "",
      changedStreams: otherParts.filter((part) => part.isChanged()).map((part) => part.name),
      checkedStreams: otherParts.filter((part) => part.isChecked()).map((part) => part.name),
      appendLocations: this.#appendLocations,
    };
    this.#parts.clear();
    return this.#content;
  }

  #addCursorOperation(stream: string, name: string, flag: number, value: number | bigint): this {
    checkName("cursor name", name);
    if (
      typeof value === "bigint" ? BigInt.asIntN(64, value) !== value : !Number.isSafeInteger(value)
    ) {
      throw new RangeError(`value is ${value}; expected a safe integer or a signed 64-bit bigint`);
    }
    return this.#updatePart(stream, (part) => {
      const cursor = part.cursors.get(name) ?? { flags: 0, expect: 0n, set: 0n };
      if (cursor.flags & (flag === EXPECT_FLAG ? flag : SET_FLAG | REMOVE_FLAG)) {
        throw new TandemError(
          "INVALID_REQUEST",
          `cursor "${name}" of stream "${stream}" is checked twice or changed twice`,
        );
      }
      cursor.flags |= flag;
      cursor[flag === EXPECT_FLAG ? "expect" : "set"] = BigInt(value);
      part.cursors.set(name, cursor);
      this.#firstCursorStream ??= stream;
    });
  }

  /** Adds a new part only if `update` does not throw. */
  #updatePart(stream: string, update: (part: StreamPart) => void): this {
    if (this.#content) throw new TypeError("the transaction cannot be changed after Client.commit");
    const part =
      this.#parts.get(stream) ?? new StreamPart(checkStreamName(stream), this.#parts.size);
    update(part);
    this.#parts.set(stream, part);
    return this;
  }
}

function encodeTaggedFields(parts: StreamPart[]): Uint8Array {
  const entries = parts
    .map((part) => [part.index, part.encodeChanges()] as const)
    .filter(([, changes]) => changes.length > 0);
  if (entries.length === 0) return EMPTY_BYTES;
  const value = new Writer().writeVarints(entries.length);
  for (const [index, changes] of entries) value.writeVarints(index).writeBytes(changes);
  return new Writer().writeTaggedField(STREAM_CHANGES_TAG, value.getBytes()).getBytes();
}

function encodeStringPairs(
  kind: string,
  values: Record<string, string>,
  maxBytes: number,
): Uint8Array {
  const writer = new Writer();
  for (const [name, value] of Object.entries(values).sort(([a], [b]) => compareUtf8(a, b))) {
    if (typeof value !== "string") {
      throw new TypeError(`${kind} "${name}" has the type ${typeof value}; expected a string`);
    }
    writer.writeString(name).writeString(value);
  }
  checkLimit(`${kind} size in bytes`, writer.length, maxBytes);
  return writer.getBytes();
}

/** Returns what `content` is charged against the submission buffer. */
export function getBufferBytes(content: EncodedTransaction): number {
  return content.body.length + content.taggedFields.length + COMMIT_OVERHEAD_BYTES;
}
