/** Placement keys, failing fast and quotas, against a scripted gateway. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import type { TandemError } from "../src/errors.js";
import { parsePosition } from "../src/position.js";
import { Transaction } from "../src/transaction.js";
import { FrameType, Writer } from "../src/wire.js";
import { FakeCluster, UNREACHABLE_ADDRESS, waitUntil } from "./fake-cluster.js";
import { createRange } from "./records.js";

test("moves to the leader of its placement key, and only with a key", async (context) => {
  const cluster = new FakeCluster("leader:1");
  assert.equal((await cluster.connectClient(context, {})).gatewayAddress, "first:1");
  const client = await cluster.connectClient(context, { placementKey: "k4" });
  assert.equal(client.gatewayAddress, "leader:1");
  assert.ok(cluster.lastHello.endsWith("\x02\x02k4"));
  cluster.commitMode = "ignore";
  const result = client.append("a{k4}", "x");
  await waitUntil(() => cluster.commitCount === 1);
  cluster.commitMode = "commit";
  cluster.sendFrame(FrameType.MOVE, new Writer().writeString("successor:1"));
  assert.deepEqual([(await result).offsets, client.gatewayAddress], [[0], "successor:1"]);
  await assert.rejects(cluster.connectClient(context, { placementKey: "{k4}" }), /braces/);
});

test("stays at a reachable node if it cannot reach its key's leader", async (context) => {
  const cluster = new FakeCluster(UNREACHABLE_ADDRESS);
  await cluster.connectClient(context, { placementKey: "k4" });
  assert.deepEqual(cluster.dialedAddresses, ["first:1", UNREACHABLE_ADDRESS, "first:1"]);
});

test("fails at once in an outage only with failFast, and its sender goes on", async (context) => {
  for (const failFast of [false, true]) {
    const cluster = new FakeCluster();
    const client = await cluster.connectClient(context, { failFast });
    cluster.commitMode = "refuse";
    const result = client.append("a", "0");
    if (failFast) await assert.rejects(result, { code: "UNAVAILABLE", isOutcomeKnown: true });
    else await waitUntil(() => cluster.commitCount > 2);
    cluster.commitMode = "commit";
    await Promise.all([failFast || result, client.append("a", "1")]);
    if (failFast) assert.equal(cluster.commitCount, 2);
  }
});

test("keeps a transaction that was in flight when the outage began", async (context) => {
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, { failFast: true });
  const transaction = new Transaction().append("a", "0");
  cluster.commitMode = "ignore";
  const result = client.commit(transaction);
  await waitUntil(() => cluster.commitCount === 1);
  cluster.commitMode = "refuse";
  cluster.handler?.onClosed("reset");
  await assert.rejects(result, { code: "UNAVAILABLE", isOutcomeKnown: false });
  await assert.rejects(client.append("a", "1"), { code: "UNAVAILABLE", isOutcomeKnown: true });
  cluster.commitMode = "commit";
  assert.deepEqual((await client.commit(transaction)).offsets, [0]);
});

test("names the submit time of a predecessor", async (context) => {
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, {});
  await Promise.all([client.append("a", "0"), client.append("a", "1")]);
  const [first = 0n, second = 0n] = cluster.commitBodies.map((body) =>
    Buffer.from(body).readBigInt64BE(4),
  );
  const distance = new Writer().writeVarints(Number(second - first)).getBytes();
  const field = [...new Writer().writeTaggedField(10, distance).getBytes()];
  assert.deepEqual([...(cluster.commitBodies[1]?.slice(-field.length) ?? [])], field);
});

test("starts a keyed transaction again after it has failed fast", async (context) => {
  for (const code of ["UNAVAILABLE", "DISK_FULL", "QUOTA_EXCEEDED"] as const) {
    const cluster = new FakeCluster();
    const client = await cluster.connectClient(context, { failFast: true, timeoutMs: 5000 });
    const transaction = new Transaction({ idempotencyKey: "k" }).append("a", "0");
    [cluster.commitMode, cluster.refusalCode] = ["refuse", code];
    await assert.rejects(client.commit(transaction), { code, isOutcomeKnown: false });
    cluster.commitMode = "commit";
    assert.deepEqual([(await client.commit(transaction)).offsets, cluster.commitCount], [[0], 2]);
  }
});

test("drops a transaction and its successors when it times out over a quota", async (context) => {
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, {});
  [cluster.commitMode, cluster.refusalCode] = ["refuse", "QUOTA_EXCEEDED"];
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const results = Promise.allSettled(
    [60_000, 70_000].map((timeoutMs) => client.append("a", "x", { timeoutMs })),
  );
  while (cluster.commitCount < 2) await yieldToEventLoop();
  await yieldToEventLoop();
  cluster.commitMode = "commit";
  context.mock.timers.tick(70_000);
  context.mock.timers.reset();
  const errors = (await results).map((result) => result.status === "rejected" && result.reason);
  await assert.rejects(client.append("a", "next"), {
    code: "ABORTED",
    condition: "stopped_sender",
  });
  client.discardFailed("a");
  await client.append("a", "next");
  assert.deepEqual(
    [cluster.commitCount, ...errors.map((error) => [error.code, error.isOutcomeKnown])],
    [3, ["QUOTA_EXCEEDED", true], ["QUOTA_EXCEEDED", true]],
  );
});

test("starts a dropped successor again although its own call had timed out", async (context) => {
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, {});
  const transactions = ["0", "1"].map((text) => new Transaction().append("a", text));
  [cluster.commitMode, cluster.refusalCode] = ["refuse", "QUOTA_EXCEEDED"];
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const results = Promise.allSettled(
    transactions.map((each, index) => client.commit(each, { timeoutMs: index ? 1 : 60_000 })),
  );
  await yieldToEventLoop();
  context.mock.timers.tick(1);
  await yieldToEventLoop();
  await yieldToEventLoop();
  context.mock.timers.tick(60_000);
  context.mock.timers.reset();
  assert.deepEqual(
    (await results).map((result) => result.status === "rejected" && result.reason.code),
    ["QUOTA_EXCEEDED", "TIMEOUT"],
  );
  cluster.commitMode = "commit";
  await assert.rejects(client.commit(transactions[1] as Transaction), { code: "ABORTED" });
  await Promise.all(transactions.map((transaction) => client.commit(transaction)));
  assert.equal(cluster.commitCount, 4);
  await client.append("a", "next");
});

test("reports TIMEOUT for a transaction that is in flight after a quota's refusal", async (context) => {
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, {});
  [cluster.commitMode, cluster.refusalCode] = ["refuse", "QUOTA_EXCEEDED"];
  const transaction = new Transaction().append("a", "0");
  const result = client.commit(transaction);
  await waitUntil(() => cluster.commitCount > 0);
  cluster.commitMode = "ignore";
  const refusedCount = cluster.commitCount;
  await waitUntil(() => cluster.commitCount > refusedCount);
  const timeoutResult = client.commit(transaction, { timeoutMs: 1 });
  await assert.rejects(timeoutResult, { code: "TIMEOUT", isOutcomeKnown: false });
  cluster.commitMode = "commit";
  cluster.handler?.onClosed("reset");
  assert.deepEqual((await result).offsets, [0]);
});

test("holds a cursor behind a removal on another stream", async (context) => {
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, {});
  cluster.commitMode = "ignore";
  const results = [
    client.commit(new Transaction({ sender: "a" }).removeCursor("b", "old")),
    client.commit(new Transaction({ sender: "a" }).setCursor("b", "new", 1)),
  ];
  await waitUntil(() => cluster.commitCount > 0);
  assert.equal(cluster.commitCount, 1);
  cluster.commitMode = "commit";
  cluster.handler?.onClosed("reset");
  await Promise.all(results);
});

test("parses the times of the command line", () => {
  const micros = 1000 * Date.UTC(2027, 0, 8, 10);
  const parseTime = (text: string) => parsePosition(`time:${text}`).value;
  assert.deepEqual(
    [
      "2027-01-08T10:00:00Z",
      "2027-01-08T12:00+02:00",
      "2027-01-08T10:00:00.0001239Z",
      `${micros}`,
      "-999999d",
    ].map(parseTime),
    [micros, micros, micros + 123, micros, 0],
  );
  const [earliestMs, relativeMs] = [Date.now() - 600_000, parseTime("-10m") / 1000];
  assert.ok(earliestMs <= relativeMs && relativeMs <= Date.now() - 600_000);
  for (const text of [
    "",
    "2027",
    "1799402400",
    "10m",
    "2027-01-08T10:00:00",
    "2027-02-30T10:00Z",
    "2027-13-01T10:00Z",
  ])
    assert.throws(() => parseTime(text), /is not like/);
  assert.throws(() => parsePosition(new Date(Number.NaN)), RangeError);
});

test("drops the newest commits of an outage once another needs the buffer", async (context) => {
  const cluster = new FakeCluster();
  const settings = { submissionBufferBytes: 100_000, timeoutMs: 600_000 };
  const client = await cluster.connectClient(context, settings);
  const transactions = createRange(10).map(() => new Transaction().append("a", "x".repeat(10_000)));
  let nowMs = performance.now();
  context.mock.method(performance, "now", () => nowMs);
  cluster.commitMode = "refuse";
  const errors: TandemError[] = [];
  const results = transactions.map((each) => client.commit(each).catch((e) => errors.push(e)));
  for (let second = 0; second < 7; second++) {
    nowMs += 1000;
    const commitCount = cluster.commitCount;
    await waitUntil(() => cluster.commitCount > commitCount + 1);
  }
  assert.equal(errors.length, 0);

  await assert.rejects(client.append("b", "x"), { code: "OVERLOADED" });
  await waitUntil(() => errors.length > 0);
  assert.deepEqual(
    errors.map((error) => [error.code, error.isOutcomeKnown]),
    createRange(6).map(() => ["UNAVAILABLE", true]),
  );
  cluster.commitMode = "commit";
  await Promise.all([...results, client.append("b", "x")]);
  await assert.rejects(client.append("a", "later"), { condition: "stopped_sender" });
  for (const transaction of transactions.slice(4)) await client.commit(transaction);
  await client.append("a", "later");
});
