/** The vectors that the Java and the Python client's tests also read. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { encodeHello } from "../src/connection.js";
import { ERROR_CODES, TandemError } from "../src/errors.js";
import { formatPosition, parsePosition, UNKNOWN_STAMP } from "../src/position.js";
import { StreamRecord } from "../src/record.js";
import { readState } from "../src/requests.js";
import { Transaction } from "../src/transaction.js";
import { FrameSplitter, Reader, Writer } from "../src/wire.js";
import { PROJECT_DIRECTORY } from "./local-cluster.js";

// JSON.parse would round the integers of 19 digits.
const vectors = JSON.parse(
  readFileSync(`${PROJECT_DIRECTORY}/api/protocol/test-vectors/wire.json`, "utf8").replace(
    /: (-?\d{19})\b/g,
    ': "$1"',
  ),
);

const formatHex = (bytes: Uint8Array) => Buffer.from(bytes).toString("hex");
const createReader = (hex: string) => new Reader(Buffer.from(hex, "hex"));

function buildTransaction(vector: typeof vectors): Transaction {
  const transaction = new Transaction({
    idempotencyKey: vector.idempotency_key,
    sender: vector.sender,
  });
  for (const { operation, stream, name, value, ...rest } of vector.operations) {
    const operations: Record<string, () => Transaction> = {
      append: () =>
        transaction.append(stream, rest.data, {
          headers: rest.headers,
          expectedOffset: rest.expected_offset,
        }),
      expect_cursor: () => transaction.expectCursor(stream, name, BigInt(value)),
      set_cursor: () => transaction.setCursor(stream, name, BigInt(value)),
      remove_cursor: () => transaction.removeCursor(stream, name),
      set_metadata: () => transaction.setMetadata(stream, rest.metadata),
      trim: () => transaction.trim(stream, rest.offset),
      close: () => transaction.close(stream),
    };
    assert.ok(operations[operation]?.());
  }
  return transaction;
}

test("encodes transactions as the other clients do", () => {
  for (const vector of vectors.transactions) {
    const { body, taggedFields } = buildTransaction(vector).encodeContent();
    assert.deepEqual(
      [formatHex(body), formatHex(taggedFields)],
      [vector.hex, vector.tagged_hex ?? ""],
      vector.name,
    );
  }
  for (const vector of vectors.invalid_transactions) {
    assert.throws(
      () => buildTransaction(vector).encodeContent(),
      { code: vector.error },
      vector.name,
    );
  }
});

test("encodes varints and HELLO", () => {
  for (const { value, hex } of vectors.varints.filter(
    ({ value }: { value: unknown }) => typeof value === "number",
  )) {
    assert.equal(formatHex(new Writer().writeVarints(value).getBytes()), hex);
    assert.equal(createReader(hex).readVarint(), value);
  }
  for (const { cluster_id, credential, identity, hex } of vectors.hellos) {
    assert.equal(
      formatHex(
        encodeHello(BigInt(cluster_id), credential, Buffer.from(identity, "hex")).getBytes(),
      ),
      hex,
    );
  }
});

test("decodes errors and states", () => {
  for (const { code, wire_code, is_retryable } of vectors.error_codes) {
    assert.deepEqual(
      [ERROR_CODES[wire_code], new TandemError(code, "").isRetryable],
      [code, is_retryable],
    );
  }
  for (const vector of vectors.errors) {
    const { code, message, stream, condition, actualValue } = createReader(vector.hex).readError();
    assert.deepEqual(
      { code, message, stream, condition, actual_value: Number(actualValue), hex: vector.hex },
      vector,
    );
  }
  for (const vector of vectors.states) {
    assert.deepEqual(readState(createReader(vector.hex)), {
      firstOffset: vector.first_offset,
      nextOffset: vector.next_offset,
      isDeleted: vector.is_deleted,
      isClosed: vector.is_closed ?? false,
      cursors: new Map(
        Object.entries<number>(vector.cursors).map(([name, value]) => [name, BigInt(value)]),
      ),
      metadata: vector.metadata ?? {},
      startOffset: vector.start_offset ?? 0,
    });
  }
});

test("decodes records, and rejects each truncation of one", () => {
  const history = { clusterId: 1n, branch: new Uint8Array(), endOffset: 0, stamp: UNKNOWN_STAMP };
  // The client does not ask for compressed records.
  for (const vector of vectors.records.filter(
    ({ name }: { name: string }) => name !== "compressed",
  )) {
    const readRecord = (hex: string) =>
      new StreamRecord(createReader(hex), "a", vector.is_headers_only, history);
    const { offset, timestamp, transactionId, sender, headers, text, dataLength } = readRecord(
      vector.hex,
    );
    assert.deepEqual(
      {
        ...vector,
        offset,
        timestamp,
        transaction_id: transactionId,
        sender,
        headers,
        data: text,
        data_length: dataLength,
      },
      vector,
    );
    for (let length = 0; length < vector.hex.length; length += 2) {
      assert.throws(() => readRecord(vector.hex.slice(0, length)), { code: "MALFORMED_FRAME" });
    }
  }
});

test("parses and formats positions", () => {
  for (const { text, hex } of vectors.histories) {
    const { value, history } = parsePosition(`7@${text}`);
    assert.ok(history);
    assert.equal(formatPosition(value, history), `7@${hex ?? text}`);
  }
  for (const position of [
    "",
    "-1",
    "last:",
    "last:1@00",
    1.5,
    ...vectors.invalid_histories.map((text: string) => `7@${text}`),
  ]) {
    assert.throws(() => parsePosition(position), RangeError, `${position}`);
  }
});

test("splits frames at every chunk size", () => {
  const bytes = new Writer()
    .writeFrame(4, new Writer())
    .writeFrame(5, new Writer().writeString("abc"))
    .getBytes();
  for (let chunkBytes = 1; chunkBytes <= bytes.length; chunkBytes++) {
    const splitter = new FrameSplitter();
    const frames: Uint8Array[] = [];
    for (let index = 0; index < bytes.length; index += chunkBytes) {
      frames.push(...splitter.splitFrames(bytes.subarray(index, index + chunkBytes)));
    }
    assert.deepEqual(frames.map(formatHex), ["04", "0503616263"]);
  }
  assert.throws(() => [...new FrameSplitter().splitFrames(Buffer.from("HTTP/1.1"))], {
    code: "MALFORMED_FRAME",
  });
});

test("interleaved writers keep their own bytes, and a record keeps no chunk", () => {
  const writers = [0, 1, 2].map(() => ({ writer: new Writer(), texts: [] as string[] }));
  for (let index = 0; index < 600; index++) {
    for (const [writerIndex, { writer, texts }] of writers.entries()) {
      texts.push(`${writerIndex}é€😀`.repeat(index % 7 === 0 ? index : index % 3));
      writer.writeString(texts.at(-1) ?? "").writeInt64(-index);
    }
  }
  for (const { writer, texts } of writers) {
    const reader = new Reader(writer.getBytes());
    for (const [index, text] of texts.entries())
      assert.deepEqual([reader.readString(), reader.readInt64()], [text, BigInt(-index)]);
  }
  const chunk = Buffer.from(new Writer().writeFrame(1, new Writer().writeString("ab")).getBytes());
  const [frame = chunk] = new FrameSplitter().splitFrames(chunk);
  assert.equal(new Reader(frame, 1).readBytes().buffer.byteLength, 2);
});
