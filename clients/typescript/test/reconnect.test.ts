/** The choice of another node, against a scripted gateway. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import { GatewayConnection } from "../src/connection.js";
import { TandemError } from "../src/errors.js";
import { FrameType, Writer } from "../src/wire.js";
import { FakeCluster, waitUntil } from "./fake-cluster.js";

test("moves to a member that joined after the handshake", async (context) => {
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, {});
  const addresses = new Writer().writeVarints(0, 1).writeString("added:1").writeByte(1);
  cluster.sendFrame(FrameType.ADDRESSES, addresses);
  await yieldToEventLoop();
  cluster.deadAddresses.add("first:1");
  cluster.handler?.onClosed("reset");
  await client.append("a", "0");
  assert.equal(client.gatewayAddress, "added:1");
});

test("ends its follows once only another cluster answers", async (context) => {
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, {});
  const follows = [client.follow("a"), client.followPrefix("a")];
  cluster.clusterId++;
  cluster.handler?.onClosed("reset");
  for (const follow of follows)
    await assert.rejects(follow[Symbol.asyncIterator]().next(), { code: "WRONG_CLUSTER" });
});

test("leaves a node that has no memory for its follows", async (context) => {
  const cluster = new FakeCluster("second:1");
  cluster.findFollowError = (address) => (address === "first:1" ? "OVERLOADED" : undefined);
  const client = await cluster.connectClient(context, {});
  client.follow("a");
  await waitUntil(() => client.gatewayAddress === "second:1");
  assert.deepEqual(cluster.dialedAddresses, ["first:1", "second:1"]);
});

test("lets the browser delay a WebSocket by 5 s after many failures", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const openTimes: number[] = [];
  let nowMs = 0;
  const gateway = new GatewayConnection({
    addresses: ["ws://node:1"],
    credential: "",
    placementKey: undefined,
    silenceTimeoutMs: 800,
    isAddressSafe: () => true,
    openTransport() {
      openTimes.push(nowMs);
      return { send() {}, deferFlush() {}, close() {} };
    },
  });
  for (; nowMs < 60_000; nowMs += 100) context.mock.timers.tick(100);
  gateway.close(new TandemError("CLIENT_CLOSED", "the test has ended"));
  const [previousMs = 0, lastMs = 0] = openTimes.slice(-2);
  assert.ok(lastMs - previousMs > 5000, `the attempts began at ${openTimes} ms`);
});

test("doubles the silence timeout of a WebSocket that keeps timing out", async (context) => {
  context.mock.timers.enable({ apis: ["setInterval"] });
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, {}, "ws://node:1");
  cluster.answersPings = false;
  const checkCounts = [];
  while (checkCounts.length < 3) {
    await waitUntil(() => client.gatewayAddress !== undefined);
    let checkCount = 0;
    for (; client.gatewayAddress !== undefined; checkCount++) context.mock.timers.tick(500);
    checkCounts.push(checkCount);
  }
  assert.deepEqual(checkCounts, [5, 9, 17]);
});
