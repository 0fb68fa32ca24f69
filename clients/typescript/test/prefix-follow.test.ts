/** A prefix follow against a scripted gateway, without a node. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { GatewayConnection } from "../src/connection.js";
import { ERROR_CODES, type ErrorCode } from "../src/errors.js";
import { encodeHistory, parsePosition, StartKind, UNKNOWN_STAMP } from "../src/position.js";
import { PrefixFollow } from "../src/prefix-follow.js";
import { SubscriptionTable } from "../src/subscriptions.js";
import { WatchTable } from "../src/watches.js";
import { FrameType, Reader, Writer } from "../src/wire.js";
import { createRange } from "./records.js";

const HISTORY_CHANGED_FLAG = 4;

interface OpenFollow {
  id: number;
  stream: string;
  startKind: number;
  offset: number;
  recordCredit: number;
  hasHistory: boolean;
  isAnswered: boolean;
}

class ScriptedGateway {
  readonly isReady = true;
  readonly follows = new Map<number, OpenFollow>();
  readonly #subscriptions = new SubscriptionTable(this as unknown as GatewayConnection);
  readonly #watches = new WatchTable(this as unknown as GatewayConnection);

  followPrefix(from: string, bufferLimitBytes = 1 << 20): PrefixFollow {
    const context = {
      subscriptions: this.#subscriptions,
      consumers: new Set<never>(),
      bufferLimitBytes,
    };
    return new PrefixFollow(context, this.#watches, "", parsePosition(from), new Map(), false);
  }

  raiseSeenTimestamp(): void {}

  sendFrame(type: number, body: Writer): void {
    const reader = new Reader(body.getBytes());
    const id = reader.readVarint();
    if (type === FrameType.FOLLOW_CLOSE) this.follows.delete(id);
    const follow = this.follows.get(id);
    if (type === FrameType.FOLLOW_CREDIT && follow) follow.recordCredit += reader.readVarint();
    if (type !== FrameType.FOLLOW_OPEN) return;
    const [stream, _flags, startKind] = [reader.readString(), reader.readByte(), reader.readByte()];
    const [offset, _cursor] = [reader.readVarint(), reader.readString()];
    const [recordCredit, _byteCredit] = [reader.readVarint(), reader.readVarint()];
    const hasHistory = reader.hasRemaining();
    this.follows.set(id, {
      id,
      stream,
      startKind,
      offset,
      recordCredit,
      hasHistory,
      isAnswered: false,
    });
  }

  announceNames(streams: string[], firstOffset: number, flags = 0): void {
    const body = new Writer().writeVarints(1).writeByte(flags).writeVarints(streams.length);
    for (const stream of streams)
      body.writeString(stream).writeVarints(firstOffset, firstOffset + 1);
    this.#receiveFrame(FrameType.WATCH_NAMES, body.writeString(""));
  }

  getOnlyFollow(): OpenFollow {
    const [follow, ...others] = this.follows.values();
    assert.ok(follow && others.length === 0);
    return follow;
  }

  sendRecords(follow: OpenFollow, maxCount: number): void {
    const { id, offset } = follow;
    if (!follow.isAnswered) {
      follow.isAnswered = true;
      const history = {
        clusterId: 1n,
        branch: new Uint8Array(),
        endOffset: offset,
        stamp: UNKNOWN_STAMP,
      };
      const opened = new Writer()
        .writeVarints(id, offset)
        .writeInt64(-1)
        .writeVarints(0)
        .writeUint32(0);
      this.#receiveFrame(FrameType.FOLLOW_OPENED, opened.writeRaw(encodeHistory(history)));
    }
    for (let count = 0; count < maxCount && follow.recordCredit > 0; count++) {
      follow.recordCredit--;
      const record = new Writer()
        .writeVarints(id, follow.offset++)
        .writeInt64(1)
        .writeInt64(1);
      record.writeVarints(1).writeString("sender").writeString("").writeString("x").writeUint32(0);
      this.#receiveFrame(FrameType.RECORD, record);
    }
  }

  endFollow({ id }: OpenFollow, code: ErrorCode): void {
    const body = new Writer().writeVarints(id, ERROR_CODES.indexOf(code));
    body.writeString("").writeString("").writeString("").writeInt64(0);
    this.#receiveFrame(FrameType.FOLLOW_ENDED, body);
  }

  #receiveFrame(type: number, body: Writer): void {
    const bytes = new Writer().writeByte(type).writeRaw(body.getBytes()).getBytes();
    for (const table of [this.#subscriptions, this.#watches])
      table.onFrame(type, new Reader(bytes, 1));
  }
}

test("a new stream of a follow from a time starts at its start offset", () => {
  const gateway = new ScriptedGateway();
  gateway.followPrefix("time:0");
  gateway.announceNames(["a"], 7);
  const { startKind, offset } = gateway.getOnlyFollow();
  assert.deepEqual([startKind, offset], [StartKind.OFFSET, 7]);
});

test("an ended stream is checked after each change of history", async () => {
  const gateway = new ScriptedGateway();
  const follow = gateway.followPrefix("earliest");
  gateway.announceNames(["a"], 0);
  gateway.sendRecords(gateway.getOnlyFollow(), 1);
  gateway.endFollow(gateway.getOnlyFollow(), "STREAM_CLOSED");
  for (const code of ["STREAM_CLOSED", "HISTORY_CHANGED"] as const) {
    gateway.announceNames([], 0, HISTORY_CHANGED_FLAG);
    const check = gateway.getOnlyFollow();
    assert.deepEqual([check.offset, check.hasHistory], [1, true]);
    gateway.sendRecords(check, 0);
    gateway.endFollow(check, code);
  }

  const events: string[] = [];
  for await (const event of follow) {
    events.push(event.type === "ended" ? event.error.code : event.type);
    if (events.length === 4) break;
  }
  assert.deepEqual(events, ["opened", "record", "STREAM_CLOSED", "HISTORY_CHANGED"]);
});

test("a checked stream that gets a record is opened again", async () => {
  const gateway = new ScriptedGateway();
  const follow = gateway.followPrefix("earliest");
  gateway.announceNames(["a"], 0);
  gateway.sendRecords(gateway.getOnlyFollow(), 1);
  gateway.endFollow(gateway.getOnlyFollow(), "STREAM_CLOSED");
  gateway.announceNames([], 0, HISTORY_CHANGED_FLAG);
  gateway.sendRecords(gateway.getOnlyFollow(), 2);
  gateway.endFollow(gateway.getOnlyFollow(), "STREAM_CLOSED");

  const events: string[] = [];
  for await (const event of follow) {
    events.push("offset" in event ? `${event.type}@${event.offset}` : event.type);
    if (events.filter((type) => type === "ended").length === 2) break;
  }
  assert.deepEqual(events.slice(3), ["opened@1", "record@1", "record@2", "ended"]);
});

test("a refusal at the limit is final only if no follow has ended since", async () => {
  const gateway = new ScriptedGateway();
  const follow = gateway.followPrefix("earliest");
  gateway.announceNames(["closed", "refused"], 0);
  const [closed, refused] = gateway.follows.values();
  assert.ok(closed && refused);
  gateway.endFollow(refused, "LIMIT_EXCEEDED");
  gateway.endFollow(closed, "STREAM_CLOSED");
  gateway.endFollow(gateway.getOnlyFollow(), "LIMIT_EXCEEDED");

  const events: string[] = [];
  for await (const event of follow) {
    if (event.type === "ended" && events.push(event.error.code) === 2) break;
  }
  assert.deepEqual(events, ["STREAM_CLOSED", "LIMIT_EXCEEDED"]);
});

test("streams with endless backlogs take turns", async () => {
  const gateway = new ScriptedGateway();
  // The buffer holds the credit of three streams, and half of it that of one and a half.
  const follow = gateway.followPrefix("earliest", 3 * 1024 * 600);
  const streams = createRange(8).map(String);
  gateway.announceNames(streams, 0);
  const sendAllRecords = () => {
    for (const open of [...gateway.follows.values()]) gateway.sendRecords(open, 1024);
  };
  sendAllRecords();

  const counts = new Map<string, number>();
  let takenCount = 0;
  for await (const event of follow) {
    if (event.type === "record") counts.set(event.stream, (counts.get(event.stream) ?? 0) + 1);
    if (++takenCount === 30_000) break;
    sendAllRecords();
  }
  assert.deepEqual(
    streams.filter((stream) => (counts.get(stream) ?? 0) < 1024),
    [],
  );
});
