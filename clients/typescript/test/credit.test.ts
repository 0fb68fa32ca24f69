/** The byte credit of a consumer group's inboxes, without a node. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Client } from "../src/client.js";
import { CommitPipeline } from "../src/commits.js";
import type { GatewayConnection } from "../src/connection.js";
import { GroupContext } from "../src/group/context.js";
import { InputQueue } from "../src/group/input-queue.js";
import { encodeHistory, StartKind, UNKNOWN_STAMP } from "../src/position.js";
import { ChangeSignal } from "../src/signal.js";
import { SubscriptionTable } from "../src/subscriptions.js";
import { FrameType, Reader, Writer } from "../src/wire.js";
import { createRange } from "./records.js";

test("a busy inbox gets its share of the host's window, and queues nothing above its limit", () => {
  let creditBytes = 16 << 10;
  const gateway = {
    isReady: true,
    raiseSeenTimestamp() {},
    sendFrame(type: number, body: Writer) {
      if (type !== FrameType.FOLLOW_CREDIT) return;
      const reader = new Reader(body.getBytes());
      const [_id, _recordCount] = [reader.readVarint(), reader.readVarint()];
      creditBytes += reader.readVarint();
    },
  };
  const table = new SubscriptionTable(gateway as unknown as GatewayConnection);
  const commits = new CommitPipeline(gateway as unknown as GatewayConnection, 1, false);
  const consumers = { subscriptions: table, consumers: new Set<never>(), bufferLimitBytes: 15_000 };
  const options = { group: "g", handler() {} };
  const context = new GroupContext({} as Client, commits, consumers, "", options);
  const openQueue = (index: number) =>
    new InputQueue(context, `${index}`, { kind: StartKind.EARLIEST, value: 0 }, new ChangeSignal());
  const receiveFrame = (type: number, body: Writer) => {
    const reader = new Reader(new Writer().writeByte(type).writeRaw(body.getBytes()).getBytes());
    table.onFrame(reader.readByte(), reader);
  };
  const queue = openQueue(0);
  const history = { clusterId: 1n, branch: new Uint8Array(), endOffset: 0, stamp: UNKNOWN_STAMP };
  const opened = new Writer().writeVarints(0, 0).writeInt64(-1).writeVarints(0).writeUint32(0);
  receiveFrame(FrameType.FOLLOW_OPENED, opened.writeRaw(encodeHistory(history)));
  const receiveInput = (offset: number) => {
    assert.ok(creditBytes > 0);
    const record = new Writer().writeVarints(0, offset).writeInt64(1).writeInt64(1).writeVarints(1);
    record.writeString("sender").writeString("").writeString("x".repeat(10_000)).writeUint32(0);
    creditBytes -= record.length;
    receiveFrame(FrameType.RECORD, record);
  };
  const deliverInput = (offset: number) => {
    receiveInput(offset);
    assert.equal(queue.peekInput()?.record.offset, offset);
    queue.removeInput();
  };

  deliverInput(0);
  assert.equal(creditBytes, 1 << 20);
  createRange(2000).forEach(openQueue);
  for (let offset = 1; offset < 200; offset++) deliverInput(offset);
  assert.equal(creditBytes, 16 << 10);

  receiveInput(200);
  receiveInput(201);
  creditBytes = 1;
  receiveInput(202);
  assert.equal(queue.subscription.getNextOffset(), 202);
  assert.equal(queue.subscription.openFollow, undefined);
});
