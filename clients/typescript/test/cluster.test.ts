import assert from "node:assert/strict";
import { after, before, describe, type TestContext, test } from "node:test";
import {
  type Client,
  type ClientSettings,
  connect,
  type ReadOptions,
  Transaction,
} from "../src/node.js";
import { ChromiumPage, HAS_CHROMIUM } from "./chromium.js";
import { LocalCluster, runTandem } from "./local-cluster.js";
import { TcpProxy } from "./proxy.js";
import { createRange, takeRecords, takeTexts } from "./records.js";

let cluster: LocalCluster;
let page: ChromiumPage;
before(async () => {
  page = await ChromiumPage.startServer();
  cluster = await LocalCluster.start(3, 14_000, ["--", "--http-allowed-origins", page.origin]);
});
after(() => Promise.all([page.close(), cluster.stop()]));

async function createClient(
  context: TestContext,
  addresses: string | string[],
  settings: ClientSettings = {},
): Promise<Client> {
  const client = await connect(addresses, { timeoutMs: 60_000, ...settings });
  context.after(() => client.close());
  return client;
}

/** Returns a client whose only address is a proxy in front of a node's WebSocket. */
async function createProxiedClient(
  context: TestContext,
  settings: ClientSettings = {},
): Promise<[Client, TcpProxy]> {
  const proxy = await TcpProxy.start(Number(new URL(cluster.webSocketAddresses[0] ?? "").port));
  const client = await createClient(context, `ws://127.0.0.1:${proxy.port}`, {
    silenceTimeoutMs: 60_000,
    ...settings,
  });
  context.after(() => proxy.close());
  return [client, proxy];
}

for (const transport of ["addresses", "webSocketAddresses"] as const) {
  describe(transport, () => {
    test("commits, follows, trims and deletes", async (context) => {
      const client = await createClient(context, cluster[transport]);
      const [a, b] = [`${transport}/basic/a`, `${transport}/basic/b`];
      const large = new Uint8Array(4 << 20).map((_, index) => index % 251);
      const transaction = new Transaction()
        .append(a, "é", { headers: { kind: "text" } })
        .append(b, large)
        .append(a, "two")
        .setCursor(a, "position", 2n ** 62n)
        .setMetadata(a, { owner: "x" });
      const result = await client.commit(transaction);
      assert.deepEqual(result.offsets, [0, 0, 1]);
      assert.equal(await client.commit(transaction), result);
      const [record] = await takeRecords(client.follow(a), 1);
      assert.deepEqual(
        [record?.text, record?.headers, record?.sender, record?.timestamp],
        ["é", { kind: "text" }, a, result.timestamp],
      );
      assert.deepEqual((await takeRecords(client.follow(b), 1))[0]?.data, large);
      const [header] = await takeRecords(client.follow(b, { headersOnly: true }), 1);
      assert.deepEqual([header?.data.length, header?.dataLength], [0, large.length]);
      const state = await client.stat(a);
      assert.deepEqual(
        [state.nextOffset, state.cursors.get("position"), state.metadata],
        [2, 2n ** 62n, { owner: "x" }],
      );
      await assert.rejects(client.append(a, "x", { expectedOffset: 0 }), {
        code: "CONDITION_FAILED",
        actualValue: 2n,
        isOutcomeKnown: true,
      });
      assert.equal((await client.trim(a, 1)).firstOffset, 1);
      await assert.rejects(client.follow(a, { from: 0 }).waitOpened(), { code: "OFFSET_TRIMMED" });
      await client.commit(new Transaction().close(a));
      assert.deepEqual(await takeTexts(client.follow(a)), ["two"]);
      assert.equal((await client.delete(b)).isDeleted, true);
      await assert.rejects(client.append(b, "x"), { code: "STREAM_DELETED" });
    });

    test("keeps each sender's order, and each follow complete, when its node is killed", async (context) => {
      const client = await createClient(context, cluster[transport]);
      const prefix = `${transport}/kill/`;
      const [senderCount, roundCount] = [20, 100];
      const follow = client.followPrefix(`${prefix}sender-`);
      const expected = createRange(roundCount).map(String);
      const inbox = takeRecords(client.follow(`${prefix}inbox`), senderCount * roundCount);
      const records = takeRecords(follow, senderCount * roundCount);
      const commitRound = (round: number) =>
        Promise.all(
          createRange(senderCount).map((sender) =>
            client.commit(
              new Transaction()
                .append(`${prefix}sender-${sender}`, `${round}`)
                .append(`${prefix}inbox`, `${round}`),
            ),
          ),
        );
      const rounds = createRange(roundCount / 2).map(commitRound);
      await rounds[0];
      const killedAddress = client.gatewayAddress ?? "";
      cluster.sendSignal(killedAddress, "SIGKILL");
      rounds.push(
        ...createRange(roundCount)
          .slice(roundCount / 2)
          .map(commitRound),
      );
      for (const [round, results] of (await Promise.all(rounds)).entries()) {
        assert.deepEqual(new Set(results.map((result) => result.offsets[0])), new Set([round]));
      }
      for (const received of [await inbox, await records]) {
        for (const sender of createRange(senderCount)) {
          assert.deepEqual(
            received
              .filter((record) => record.sender === `${prefix}sender-${sender}`)
              .map((record) => record.text),
            expected,
          );
        }
      }
      assert.equal((await client.stat(`${prefix}inbox`)).nextOffset, senderCount * roundCount);
      assert.notEqual(client.gatewayAddress, killedAddress);
      await cluster.startNodes();
    });
  });
}

test("leaves a paused node for one that it has learned from the cluster", async (context) => {
  const address = cluster.addresses[0] ?? "";
  const client = await createClient(context, address, { silenceTimeoutMs: 1000 });
  const pausedAddress = client.gatewayAddress ?? "";
  cluster.sendSignal(pausedAddress, "SIGSTOP");
  try {
    assert.deepEqual((await client.append("paused", "x")).offsets, [0]);
  } finally {
    cluster.sendSignal(pausedAddress, "SIGCONT");
  }
  await cluster.startNodes();
});

test("commits once when the answer is lost and the call times out", async (context) => {
  const [client, proxy] = await createProxiedClient(context);
  const observer = await createClient(context, cluster.addresses);
  const follow = client.follow("lost");
  await client.append("lost", "0");
  const transaction = new Transaction().append("lost", "1");
  proxy.isDroppingAnswers = true;
  await assert.rejects(client.commit(transaction, { timeoutMs: 1 }), {
    code: "TIMEOUT",
    isOutcomeKnown: false,
  });
  await takeRecords(observer.follow("lost"), 2);
  const successor = client.commit(new Transaction().append("lost", "2").close("lost"));
  assert.equal(proxy.connectionCount, 1);
  proxy.resetConnections();
  assert.deepEqual(
    [(await successor).offsets, (await client.commit(transaction)).offsets],
    [[2], [1]],
  );
  assert.deepEqual(await takeTexts(follow), ["0", "1", "2"]);
});

test("orders a condition on another stream, and goes on after a failed one", async (context) => {
  const client = await createClient(context, cluster.addresses);
  const commitStep = (step: number) =>
    client.commit(
      new Transaction()
        .append("steps/log", `${step}`)
        .expectCursor("steps/state", "step", step)
        .setCursor("steps/state", "step", step + 1),
    );
  const results = await Promise.allSettled([0, 1, 7, 2, 3].map(commitStep));
  assert.deepEqual(
    results.map((result) =>
      result.status === "fulfilled" ? result.value.offsets[0] : result.reason.code,
    ),
    [0, 1, "CONDITION_FAILED", 2, 3],
  );
});

test("shares idempotency keys and positions with the command line", async (context) => {
  const client = await createClient(context, cluster.addresses);
  const server = ["--servers", cluster.addresses.join(",")];
  await runTandem(["append", ...server, "--idempotency-key", "call-1", "shared", "0"]);
  const result = await client.append("shared", "0", { idempotencyKey: "call-1" });
  assert.deepEqual([result.isDuplicate, result.offsets], [true, [0]]);
  await assert.rejects(client.append("shared", "other", { idempotencyKey: "call-1" }), {
    code: "KEY_MISMATCH",
  });
  await client.commit(
    new Transaction().append("shared", "1").append("shared", "2").close("shared"),
  );
  const lines = (await runTandem(["follow", ...server, "--json", "shared"])).trim().split("\n");
  const positions = (await takeRecords(client.follow("shared"), 3)).map(
    (record) => record.nextPosition,
  );
  assert.deepEqual(
    positions,
    lines.map((line) => JSON.parse(line).next_position),
  );
  assert.deepEqual(await takeTexts(client.follow("shared", { from: positions[1] })), ["2"]);
  const otherCluster = positions[1]?.replace(/@.{16}/, "@0000000000000001");
  await assert.rejects(takeTexts(client.follow("shared", { from: otherCluster })), {
    code: "HISTORY_CHANGED",
  });
});

test("delivers every record to a slow consumer, and delays no other follow", async (context) => {
  const client = await createClient(context, cluster.addresses, { followBufferBytes: 100_000 });
  const texts = createRange(2500).map((index) => `${index}`.padEnd(1000));
  const streams = createRange(4).map((index) => `slow/${index}`);
  const slow = client.followPrefix("slow/");
  for (const stream of streams) {
    await client.commit(
      texts.reduce((transaction, text) => transaction.append(stream, text), new Transaction()),
    );
  }
  assert.deepEqual(await takeTexts(client.follow("slow/0"), texts.length), texts);
  const records = await takeRecords(slow, streams.length * texts.length);
  for (const stream of streams) {
    assert.deepEqual(
      records.filter((record) => record.stream === stream).map((record) => record.text),
      texts,
    );
  }
});

test("returns credit beyond its first window", async (context) => {
  const client = await createClient(context, cluster.addresses);
  const texts = createRange(3000).map((index) => `${index}`.padEnd(2000));
  await client.commit(
    texts.reduce((transaction, text) => transaction.append("credit", text), new Transaction()),
  );
  assert.deepEqual(await takeTexts(client.follow("credit"), texts.length), texts);
});

test("follows a prefix from the tail, resumes it, and reports a trim", async (context) => {
  const [client, proxy] = await createProxiedClient(context);
  await client.append("job/a", "old");
  const follow = client.followPrefix("job/", { from: "tail" });
  await follow.waitOpened();
  await client.commit(
    new Transaction().append("job/a", "a1").append("job/b", "b0").append("jobs", "other"),
  );
  proxy.resetConnections();
  const records = await takeRecords(follow, 2);
  assert.deepEqual(records.map((record) => record.text).sort(), ["a1", "b0"]);

  await client.commit(
    new Transaction()
      .append("job/a", "a2")
      .append("job/b", "b1")
      .append("job/b", "b2")
      .append("job/c", "c0"),
  );
  await client.trim("job/b", 2);
  const received: string[] = [];
  const positions = records.map((record): [string, string] => [record.stream, record.nextPosition]);
  for await (const event of client.followPrefix("job/", { positions })) {
    if (event.type === "record") received.push(event.text);
    if (event.type === "ended") received.push(`${event.stream} ${event.error.code}`);
    if (received.length === 4) break;
  }
  assert.deepEqual(received.sort(), ["a2", "b2", "c0", "job/b OFFSET_TRIMMED"]);
});

test("reads between positions and times, lists lags, and deletes a prefix", async (context) => {
  const client = await createClient(context, cluster.addresses);
  const times: string[] = [];
  for (const text of ["0", "1", "2"]) {
    const transaction = new Transaction().append("timed/a", text).append("timed/b", text);
    times.push(`time:${(await client.commit(transaction.append("timed", text))).timestamp}`);
  }
  await client.commit(new Transaction().setCursor("timed/a", "c", 2).trim("timed/b", 1));
  const readTexts = async (options: ReadOptions) =>
    (await takeTexts(client.readPrefix("timed/", options))).join("");
  assert.equal(await readTexts({}), "01212");
  assert.equal(await readTexts({ from: times[1], to: times[2] }), "11");
  assert.equal(await readTexts({ from: "last:1", to: times[2] }), "11");
  assert.equal(await readTexts({ from: "time:-1d", limitPerStream: 1 }), "01");
  assert.equal(await readTexts({ from: new Date(Date.now() + 86_400_000) }), "");
  await assert.rejects(readTexts({ from: "cursor:c" }), {
    code: "OFFSET_TRIMMED",
    stream: "timed/b",
  });
  const records = await takeRecords(client.read(["timed/b", "timed/a", "timed/b"], { from: 2 }), 9);
  assert.deepEqual(
    records.map((record) => record.stream),
    ["timed/b", "timed/a"],
  );
  assert.equal(
    records[0]?.nextPosition,
    (await takeRecords(client.follow("timed/b"), 2))[1]?.nextPosition,
  );
  assert.deepEqual(await client.listLags("timed/", "c"), [
    { stream: "timed/b", nextOffset: 3, cursor: 0n, firstOffset: 1, lag: 2n },
    { stream: "timed/a", nextOffset: 3, cursor: 2n, firstOffset: 0, lag: 1n },
  ]);
  await assert.rejects(client.deletePrefix(""), { code: "INVALID_REQUEST" });
  assert.equal(await client.deletePrefix("timed/"), 2);
  const summaries = [];
  for await (const summary of client.listStreams("timed")) summaries.push(summary);
  assert.deepEqual(summaries, [{ name: "timed", firstOffset: 0, nextOffset: 3 }]);
});

test("reads several pages of a prefix at one timestamp", async (context) => {
  // A change of a leader between two pages fails the read, and one node has none.
  const singleNode = await LocalCluster.start(1, 14_000);
  const client = await createClient(context, singleNode.addresses);
  context.after(() => singleNode.stop());
  const streams = createRange(10_500).map((index) => `pages/${`${index}`.padStart(5, "0")}`);
  const appendToAll = (names: string[]) =>
    client.commit(
      names.reduce((transaction, name) => transaction.append(name, name), new Transaction()),
    );
  await Promise.all(
    createRange(21).map((index) => appendToAll(streams.slice(500 * index, 500 * index + 500))),
  );
  const texts: string[] = [];
  for await (const record of client.readPrefix("pages/")) {
    if (texts.push(record.text) === 1) await appendToAll(["pages/10499", "pages/new"]);
  }
  assert.deepEqual(texts, streams);
  const [largest] = await client.listLags("pages/", "c", { limit: 1 });
  assert.equal(largest?.stream, "pages/10499");
});

test("reads beyond its buffer and credit through reconnects, and fails at a close", async (context) => {
  const [client, proxy] = await createProxiedClient(context, { followBufferBytes: 100_000 });
  const expected: string[] = [];
  for (const [index, recordCount] of [3, 2500, 1, 200, 1500, 7].entries()) {
    const texts = createRange(recordCount).map((offset) => `${index} ${offset}`.padEnd(1000));
    expected.push(...texts);
    await client.commit(
      texts.reduce(
        (transaction, text) => transaction.append(`long/${index}`, text),
        new Transaction(),
      ),
    );
  }
  const texts: string[] = [];
  for await (const record of client.readPrefix("long/")) {
    if (texts.push(record.text) === 1) await client.append("long/4", "late");
    if (texts.length % 1000 === 0) proxy.resetConnections();
  }
  assert.deepEqual(texts, expected);
  const records = client.readPrefix("long/");
  await records.next();
  await client.close();
  await assert.rejects(records.next(), { code: "CLIENT_CLOSED" });
});

test("refuses commits while its buffer is full, and after a close", async (context) => {
  const client = await createClient(context, cluster.addresses, { submissionBufferBytes: 1 });
  const texts = takeTexts(client.follow("buffer/idle"));
  const first = client.append("buffer/a", "0");
  await assert.rejects(client.append("buffer/a", "refused"), {
    code: "OVERLOADED",
    isOutcomeKnown: true,
  });
  await client.waitWritable();
  const second = client.append("buffer/a", "1");
  await client.close();
  assert.deepEqual([(await first).offsets, (await second).offsets, await texts], [[0], [1], []]);
  await assert.rejects(client.append("buffer/a", "2"), { code: "CLIENT_CLOSED" });
});

test("names the cause of a bad argument or an unreachable node", async (context) => {
  const client = await createClient(context, cluster.addresses);
  await assert.rejects(client.append("a", { k: 1 } as never), /data has the type object/);
  await assert.rejects(client.stat("$a"), { code: "INVALID_REQUEST" });
  await assert.rejects(connect("localhost"), /expected HOST:PORT/);
  const proxy = await TcpProxy.start(cluster.ports[0] ?? 0);
  context.after(() => proxy.close());
  proxy.isDroppingAnswers = true;
  await assert.rejects(connect(`127.0.0.1:${proxy.port}`, { timeoutMs: 100 }), { code: "TIMEOUT" });
});

test("commits and follows in Chromium", { skip: !HAS_CHROMIUM }, async () => {
  const texts = await page.evaluate(async ({ connect, Transaction }, addresses) => {
    const client = await connect(addresses);
    await client.commit(new Transaction().append("page", "a").append("page", "b").close("page"));
    const texts = [];
    for await (const record of client.follow("page")) texts.push(record.text);
    return texts;
  }, cluster.webSocketAddresses);
  assert.deepEqual(texts, ["a", "b"]);
});

test("every iteration of a failed follow throws its error", async (context) => {
  const client = await createClient(context, cluster.addresses);
  await Promise.all(createRange(3).map((index) => client.append("failed", `${index}`)));
  const follow = client.follow("failed", { from: 3 });
  await follow.waitOpened();
  await client.delete("failed");
  for (const _ of createRange(2))
    await assert.rejects(takeTexts(follow), { code: "STREAM_DELETED" });
});

test("close waits for the whole of deletePrefix and listLags", async (context) => {
  const client = await createClient(context, cluster.addresses);
  await Promise.all(["closing/a", "lagging/a"].map((stream) => client.append(stream, "x")));
  const [count, lags] = await Promise.all([
    client.deletePrefix("closing/"),
    client.listLags("lagging/", "c"),
    client.close(),
  ]);
  assert.deepEqual([count, lags.length], [1, 1]);
});
