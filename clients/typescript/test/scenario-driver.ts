/** Runs the calls of clients/scenarios on the TypeScript client. */
import { createInterface } from "node:readline";
import {
  type Client,
  connect,
  type Follow,
  type StreamRecord,
  TandemError,
  Transaction,
} from "../src/node.js";

interface Operation {
  name: string;
  stream: string;
  text: string;
  cursor: string;
  value: number;
  expected_offset?: number;
}

interface TransactionFields {
  id: number;
  idempotency_key?: string;
  sender?: string;
  ordered?: boolean;
  operations: Operation[];
}

interface Call {
  id: number;
  name: string;
  client: number;
  follow: number;
  servers: string[];
  timeout_ms: number;
  silence_timeout_ms: number;
  credential: string;
  fail_fast: boolean;
  submission_buffer_bytes: number;
  follow_buffer_bytes: number;
  transaction: TransactionFields;
  stream: string;
  streams: string[];
  start: string;
  offset: number;
  limit: number;
  count: number;
}

const clients = new Map<number, Client>();
const transactions = new Map<number, Transaction>();
const follows = new Map<number, Follow>();
const loops = new WeakMap<Follow, AsyncIterator<StreamRecord>>();

function getTransaction(fields: TransactionFields): Transaction {
  const { id, idempotency_key: idempotencyKey, sender, ordered } = fields;
  const earlier = transactions.get(id);
  if (earlier) return earlier;
  const transaction = new Transaction({ idempotencyKey, sender, ordered });
  for (const { name, stream, text, cursor, value, expected_offset } of fields.operations) {
    if (name === "append") transaction.append(stream, text, { expectedOffset: expected_offset });
    if (name === "set_cursor") transaction.setCursor(stream, cursor, value);
    if (name === "remove_cursor") transaction.removeCursor(stream, cursor);
  }
  transactions.set(id, transaction);
  return transaction;
}

/** Leaving a loop closes its follow, so the next call continues this loop unless it has thrown. */
async function takeRecords(follow: Follow, count: number): Promise<object[]> {
  const loop = loops.get(follow) ?? follow[Symbol.asyncIterator]();
  loops.delete(follow);
  const records = [];
  while (records.length < count) {
    const next = await loop.next();
    if (next.done) break;
    records.push({ offset: next.value.offset, next_position: next.value.nextPosition });
  }
  loops.set(follow, loop);
  return records;
}

async function runCall(call: Call): Promise<unknown> {
  const client = clients.get(call.client) as Client;
  switch (call.name) {
    case "connect": {
      const settings = {
        timeoutMs: call.timeout_ms,
        silenceTimeoutMs: call.silence_timeout_ms,
        credential: call.credential,
        failFast: call.fail_fast,
        submissionBufferBytes: call.submission_buffer_bytes,
        followBufferBytes: call.follow_buffer_bytes,
      };
      clients.set(call.client, await connect(call.servers, settings));
      return;
    }
    case "commit": {
      const transaction = getTransaction(call.transaction);
      const result = await client.commit(transaction, { timeoutMs: call.timeout_ms });
      const { timestamp, offsets, isDuplicate } = result;
      return { timestamp, offsets, is_duplicate: isDuplicate };
    }
    case "discard_failed":
      return client.discardFailed(call.stream);
    case "wait_writable":
      return client.waitWritable();
    case "stat":
      return void (await client.stat(call.stream));
    case "trim":
      return void (await client.trim(call.stream, call.offset));
    case "delete":
      return void (await client.delete(call.stream));
    case "read": {
      const options = { from: call.start, limitPerStream: call.limit };
      const records = [];
      for await (const { stream, offset } of client.read(call.streams, options))
        records.push([stream, offset]);
      return records;
    }
    case "follow":
      return void follows.set(call.follow, client.follow(call.stream, { from: call.start }));
    case "take_records":
      return takeRecords(follows.get(call.follow) as Follow, call.count);
    case "close_follow":
      return follows.get(call.follow)?.close();
    case "close":
      return client.close();
    case "abort":
      // This client has no abort, so its running calls go on until their timeouts.
      return void client?.close();
    default:
      throw new RangeError(`unknown call ${call.name}`);
  }
}

function describeError(error: unknown): object {
  if (!(error instanceof TandemError)) throw error;
  const { code, message, stream, condition, actualValue, isOutcomeKnown } = error;
  const details = { actual_value: Number(actualValue), is_outcome_known: isOutcomeKnown };
  return { error: { code, message, stream, condition, ...details } };
}

createInterface({ input: process.stdin }).on("line", async (line) => {
  const call: Call = JSON.parse(line);
  const outcome = await runCall(call).then((result) => ({ result }), describeError);
  console.log(JSON.stringify({ id: call.id, ...outcome }));
});
