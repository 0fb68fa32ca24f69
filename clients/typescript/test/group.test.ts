import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, before, type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { computeScore, getSlot, listAssignedSlots } from "../src/group/assignment.js";
import {
  type Client,
  connect,
  type GroupOptions,
  type StreamRecord,
  TandemError,
  Transaction,
} from "../src/node.js";
import { ChangeSignal } from "../src/signal.js";
import { FrameSplitter, FrameType } from "../src/wire.js";
import { LocalCluster, PROJECT_DIRECTORY } from "./local-cluster.js";
import { TcpProxy } from "./proxy.js";
import { createRange, takeRecords, takeTexts } from "./records.js";

let cluster: LocalCluster;
let client: Client;
before(async () => {
  cluster = await LocalCluster.start(1, 14_300);
  client = await connect(cluster.addresses);
});
after(() => client.close().then(() => cluster.stop()));

async function waitUntil(isSatisfied: () => boolean | Promise<boolean>): Promise<void> {
  while (!(await isSatisfied())) await sleep(10);
}

/** The group's name is the prefix without its slash. */
async function startHost(
  context: TestContext,
  prefix: string,
  handler: GroupOptions["handler"],
  options: Partial<GroupOptions> = {},
  connectHost = () => connect(cluster.addresses),
) {
  const host = await connectHost();
  const member = host.consume(prefix, {
    group: prefix.slice(0, -1),
    handler,
    logger: { warn() {} },
    hostTimeoutMs: 60_000,
    ...options,
  });
  context.after(() =>
    member
      .close()
      .catch(() => {})
      .then(() => host.close()),
  );
  await member.waitJoined();
  return { host, member };
}

function sendInputs(sender: string, inbox: string, texts: string[]): Promise<unknown> {
  return client.commit(
    texts.reduce(
      (transaction, text) => transaction.append(inbox, text),
      new Transaction({ sender }),
    ),
  );
}

function echoInput(input: StreamRecord, reply: Transaction): void {
  reply.append(input.sender, input.text);
}

test("assigns slots as the other clients do", () => {
  const vectors = JSON.parse(
    readFileSync(`${PROJECT_DIRECTORY}/api/protocol/test-vectors/groups.json`, "utf8"),
  );
  for (const { stream, slot } of vectors.slots) assert.equal(getSlot(stream), slot);
  for (const { host_id, slot, score } of vectors.scores)
    assert.equal(computeScore(host_id, slot), score);
  const activeIds = vectors.assignment.map(({ host_id }: { host_id: number }) => host_id);
  for (const { host_id, slot_count, first_slots } of vectors.assignment) {
    const slots = listAssignedSlots(host_id, activeIds);
    assert.deepEqual([slots.length, slots.slice(0, 5)], [slot_count, first_slots]);
  }
});

test("answers each input once and in order while hosts join and leave", async (context) => {
  const inboxes = createRange(60).map((index) => `share/${index}`);
  const sendRound = (round: number) =>
    Promise.all(
      inboxes.map((inbox) => sendInputs("share-caller", inbox, [`${round}a`, `${round}b`])),
    );
  let runCount = 0;
  const handler = (input: StreamRecord, reply: Transaction) => {
    runCount++;
    echoInput(input, reply);
  };
  await sendRound(0);
  const first = await startHost(context, "share/", handler);
  const second = await startHost(context, "share/", handler, { maxBatchSize: 10 });
  await sendRound(1);
  await waitUntil(
    () =>
      first.member.hostCount === 2 &&
      first.member.inboxCount + second.member.inboxCount === inboxes.length,
  );
  await Promise.all([first.member.close(), sendRound(2)]);
  const replies = await takeRecords(client.follow("share-caller"), 6 * inboxes.length);
  for (const inbox of inboxes) {
    assert.deepEqual(
      replies.filter((reply) => reply.sender === inbox).map((reply) => reply.text),
      ["0a", "0b", "1a", "1b", "2a", "2b"],
    );
  }
  await second.member.close();
  assert.deepEqual(
    [runCount, (await client.stat("share-caller")).nextOffset],
    [replies.length, replies.length],
  );
  assert.equal((await client.stat("consumer-groups/share/members/share/")).cursors.size, 0);
});

test("moves only the failing input of a batch to the dead letters", async (context) => {
  await sendInputs("poison-caller", "poison/a", ["0", "bad", "2"]);
  const handler = (input: StreamRecord, reply: Transaction) => {
    echoInput(input, reply);
    if (input.text === "bad") throw new Error("no answer");
  };
  const { member } = await startHost(context, "poison/", handler, {
    maxAttempts: 2,
    retryDelayMs: 1,
    maxBatchSize: 10,
  });
  assert.deepEqual(await takeTexts(client.follow("poison-caller"), 2), ["0", "2"]);
  const [letter] = await takeRecords(client.follow("consumer-groups/poison/dead-letters"), 1);
  assert.deepEqual(
    [letter?.text, letter?.headers],
    [
      "bad",
      {
        "dead-letter-stream": "poison/a",
        "dead-letter-offset": "1",
        "dead-letter-sender": "poison-caller",
        "dead-letter-error": "Error: no answer",
      },
    ],
  );
  await client.commit(new Transaction().close("poison/a"));
  await waitUntil(() => member.inboxCount === 0);
});

test("takes an inbox over from a silent host, and skips trimmed inputs", async (context) => {
  const silentId = 7;
  await sendInputs("takeover-caller", "takeover/a", ["answered", "trimmed", "2"]);
  await client.commit(
    new Transaction()
      .setCursor("consumer-groups/takeover/members/takeover/", `${silentId}`, 1)
      .setCursor("takeover/a", "takeover", 1)
      .setCursor("takeover/a", "takeover/owner", silentId)
      .trim("takeover/a", 2),
  );
  await startHost(context, "takeover/", echoInput, { hostTimeoutMs: 1000 });
  assert.deepEqual(await takeTexts(client.follow("takeover-caller"), 1), ["2"]);
});

test("commits no reply after another host has answered the input", async (context) => {
  await sendInputs("fence-caller", "fence/a", ["stale", "1"]);
  await startHost(context, "fence/", async (input, reply) => {
    if (input.offset === 0)
      await client.commit(
        new Transaction().setCursor("fence/a", "fence", 1).setCursor("fence/a", "fence/owner", 0),
      );
    echoInput(input, reply);
  });
  assert.deepEqual(await takeTexts(client.follow("fence-caller"), 1), ["1"]);
});

test("counts no outage as a failure, and leaves a handler's changes out of a dead letter", async (context) => {
  await sendInputs("outage-caller", "outage/a", ["edit", "outage"]);
  let outageCount = 0;
  const handler = (input: StreamRecord, reply: Transaction) => {
    if (input.text === "edit") {
      input.data.fill(0);
      input.headers.added = "";
      throw new Error("no answer");
    }
    if (outageCount++ === 0) throw new Error("", { cause: new TandemError("TIMEOUT", "") });
    echoInput(input, reply);
  };
  await startHost(context, "outage/", handler, { maxAttempts: 1, retryDelayMs: 1 });
  assert.deepEqual(await takeTexts(client.follow("outage-caller"), 1), ["outage"]);
  const [letter] = await takeRecords(client.follow("consumer-groups/outage/dead-letters"), 1);
  assert.deepEqual([letter?.text, letter?.headers.added], ["edit", undefined]);
});

test("counts HISTORY_CHANGED as a failure from a follow, but not from a commit", async (context) => {
  await sendInputs("stale-caller", "stale/a", ["follow", "commit"]);
  const failedTexts = new Set<string>();
  const handler = (input: StreamRecord, reply: Transaction) => {
    if (failedTexts.has(input.text)) return echoInput(input, reply);
    failedTexts.add(input.text);
    throw new TandemError("HISTORY_CHANGED", "", { isOutcomeKnown: input.text === "follow" });
  };
  await startHost(context, "stale/", handler, { maxAttempts: 1, retryDelayMs: 1 });
  assert.deepEqual(await takeTexts(client.follow("stale-caller"), 1), ["commit"]);
});

test("makes a dead letter only of an input that ran alone at two deaths", async (context) => {
  for (const [name, counted, isolatedCount] of [
    ["fatal", 1, 2],
    ["suspect", 1, 1],
    ["other", 9, 2],
  ] as const) {
    const inbox = `suspect/${name}`;
    await client.commit(
      new Transaction({ sender: "suspect-caller" })
        .append(inbox, name)
        .setCursor(inbox, "suspect/owner", 7)
        .setCursor(inbox, "suspect/takeovers", 4)
        .setCursor(inbox, "suspect/suspect-attempts", 3)
        .setCursor(inbox, "suspect/isolated-attempts", isolatedCount)
        .setCursor(inbox, "suspect/counted", counted),
    );
  }
  await startHost(context, "suspect/", async (input, reply) => {
    const { cursors } = await client.stat(input.stream);
    reply.append(input.sender, `${input.text} ${cursors.get("suspect/isolated-attempts")}`);
  });
  const replies = await takeTexts(client.follow("suspect-caller"), 2);
  assert.deepEqual(replies.sort(), ["other undefined", "suspect 2"]);
  assert.deepEqual(await takeTexts(client.follow("consumer-groups/suspect/dead-letters"), 1), [
    "fatal",
  ]);
});

test("sends background heartbeats during an isolated attempt", async (context) => {
  await client.commit(
    new Transaction({ sender: "isolated-caller" })
      .append("isolated/a", "input")
      .setCursor("isolated/a", "isolated/owner", 7)
      .setCursor("isolated/a", "isolated/suspect-attempts", 2)
      .setCursor("isolated/a", "isolated/counted", 1),
  );
  const listCounts = async () => [
    ...(await client.stat("consumer-groups/isolated/members/isolated/")).cursors.values(),
  ];
  await startHost(context, "isolated/", async (input, reply) => {
    reply.append(input.sender, `${(await listCounts()).filter((count) => count < 0).length}`);
  });
  assert.deepEqual(await takeTexts(client.follow("isolated-caller"), 1), ["1"]);
  await waitUntil(async () => (await listCounts()).length === 1);
});

for (const resetInput of ["kept", "lost"]) {
  test(`commits a reply after a reset at the ${resetInput} input only if the inbox still has it`, async (context) => {
    const proxy = await TcpProxy.start(Number(cluster.addresses[0]?.split(":")[1]));
    const [inbox, caller] = [`reset-${resetInput}/a`, `reset-${resetInput}-caller`];
    await client.commit(
      new Transaction({ sender: caller }).append(inbox, "kept").append(inbox, "lost").close(inbox),
    );
    const splitter = new FrameSplitter();
    let hasFollowEnded = false;
    proxy.onAnswer = (chunk) => {
      if (hasFollowEnded) return;
      for (const [type] of splitter.splitFrames(chunk))
        hasFollowEnded ||= type === FrameType.FOLLOW_ENDED;
    };
    const host = await connect(`127.0.0.1:${proxy.port}`, { silenceTimeoutMs: 600_000 });
    const calls: string[] = [];
    const handler = async (input: StreamRecord, reply: Transaction) => {
      calls.push(input.text);
      echoInput(input, reply);
      if (calls.length > 2) return;
      // With another stamp, the node takes the input for a record that a restore has replaced.
      if (input.text === "lost") input.getHistory().stamp.ordinal++;
      if (input.text !== resetInput) return;
      // A follow that resumes is a check too. The result of the stat arrives after the follow's end.
      await waitUntil(() => hasFollowEnded);
      await host.stat(inbox);
      proxy.resetConnections();
    };
    const { member } = await startHost(
      context,
      `reset-${resetInput}/`,
      handler,
      {},
      async () => host,
    );
    assert.deepEqual(await takeTexts(client.follow(caller), 2), ["kept", "lost"]);
    assert.deepEqual(calls, ["kept", "lost", "lost"]);
    await member.close();
    proxy.close();
  });
}

test("reads its positions again, and moves them to the inputs that exist", async (context) => {
  await sendInputs("reload-caller", "reload/a", ["input"]);
  const warnings: string[] = [];
  const logger = { warn: (message: string) => warnings.push(message) };
  const { member } = await startHost(context, "reload/", echoInput, { logger });
  await takeTexts(client.follow("reload-caller"), 1);
  await client.commit(new Transaction().setCursor("reload/a", "reload", 0));
  member.reloadPositions();
  await takeTexts(client.follow("reload-caller"), 2);
  await client.commit(new Transaction().setCursor("reload/a", "reload", 5));
  member.reloadPositions();
  await waitUntil(async () => (await client.stat("reload/a")).cursors.get("reload") === 1n);
  assert.match(`${warnings}`, /moves back to 1/);
});

test("holds only the large inputs that fit its memory, and delays no small one", async (context) => {
  for (const index of createRange(10))
    await sendInputs("memory-caller", `memory/${index}`, ["x".repeat(400_000)]);
  let [runningCount, maxRunningCount] = [0, 0];
  const handler = async (input: StreamRecord, reply: Transaction) => {
    if (input.text !== "small") {
      maxRunningCount = Math.max(maxRunningCount, ++runningCount);
      await takeTexts(client.follow("memory-caller"), 1);
      runningCount--;
    }
    reply.append(input.sender, "");
  };
  await startHost(context, "memory/", handler, {}, () =>
    connect(cluster.addresses, { followBufferBytes: 1 << 19 }),
  );
  await waitUntil(() => runningCount >= 3);
  await sendInputs("memory-caller", "memory/small", ["small"]);
  await takeTexts(client.follow("memory-caller"), 11);
  assert.ok(maxRunningCount <= 4, `${maxRunningCount} handlers of large inputs ran at once`);
});

test("computes the replies beyond its memory once more", async (context) => {
  for (const index of createRange(20)) await sendInputs("reply-caller", `reply/${index}`, [""]);
  const calls: string[] = [];
  const gate = new ChangeSignal();
  const handler = async (input: StreamRecord, reply: Transaction) => {
    if (calls.push(input.stream) < 20) await gate.waitForChange();
    else gate.notifyAll();
    reply.append(input.sender, new Uint8Array(50_000));
  };
  await startHost(context, "reply/", handler, { maxAttempts: 1 }, () =>
    connect(cluster.addresses, { submissionBufferBytes: 200_000 }),
  );
  await takeRecords(client.follow("reply-caller"), 20);
  assert.equal(calls.length, 20 + 17);
});

test("isolates an attempt from other groups, also after its host's removal", async (context) => {
  await client.commit(
    new Transaction({ sender: "alone-caller" })
      .append("alone/a", "suspect")
      .setCursor("alone/a", "alone/owner", 7)
      .setCursor("alone/a", "alone/suspect-attempts", 9)
      .setCursor("alone/a", "alone/counted", 1),
  );
  const membersStream = "consumer-groups/alone/members/alone/";
  await startHost(context, "beside/", echoInput);
  await startHost(context, "alone/", async (input, reply) => {
    await sendInputs("alone-caller", "beside/a", ["other"]);
    const hostId = `${(await client.stat(input.stream)).cursors.get("alone/owner")}`;
    const readCount = async () => (await client.stat(membersStream)).cursors.get(hostId) ?? 0n;
    const count = await readCount();
    await client.commit(new Transaction().removeCursor(membersStream, hostId));
    await waitUntil(async () => (await readCount()) > count + 2n);
    const { cursors } = await client.stat(input.stream);
    reply.append(input.sender, `${cursors.get("alone/isolated-attempts")}`);
  });
  assert.deepEqual(await takeTexts(client.follow("alone-caller"), 2), ["1", "other"]);
});

test("releases its busy inboxes when its client closes", async (context) => {
  await sendInputs("release-caller", "release/a", ["input"]);
  await client.commit(new Transaction().setCursor("release/a", "release/owner", 7));
  let hasStarted = false;
  const { host, member } = await startHost(context, "release/", () => {
    hasStarted = true;
    return new Promise(() => {});
  });
  await waitUntil(() => hasStarted);
  await Promise.all([assert.rejects(member.waitEnded(), { code: "CLIENT_CLOSED" }), host.close()]);
  const { cursors } = await client.stat("release/a");
  assert.deepEqual(
    [cursors.get("release/owner"), cursors.get("release/suspect-attempts")],
    [0n, undefined],
  );
});

test("ends with the error of its closed client", async (context) => {
  const { host, member } = await startHost(context, "closed/", echoInput);
  await Promise.all([assert.rejects(member.waitEnded(), { code: "CLIENT_CLOSED" }), host.close()]);
  assert.throws(() => client.consume("a", { group: "a/b", handler: echoInput }), /without \//);
});

test("checks for expired inboxes, and stores the listing's timestamp", async (context) => {
  await startHost(context, "expiry/", echoInput);
  const stream = "consumer-groups/expiry/expired/expiry/";
  await waitUntil(async () => ((await client.stat(stream)).cursors.get("reported") ?? 0n) > 0n);
});
