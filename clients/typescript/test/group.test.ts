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
  Transaction,
} from "../src/node.js";
import { LocalCluster, PROJECT_DIRECTORY } from "./local-cluster.js";
import { createRange, takeRecords, takeTexts } from "./records.js";

let cluster: LocalCluster;
let client: Client;
before(async () => {
  cluster = await LocalCluster.start(1, 18_300);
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
) {
  const host = await connect(cluster.addresses);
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

test("ends with the error of its closed client", async (context) => {
  const { host, member } = await startHost(context, "closed/", echoInput);
  await Promise.all([assert.rejects(member.waitEnded(), { code: "CLIENT_CLOSED" }), host.close()]);
  assert.throws(() => client.consume("a", { group: "a/b", handler: echoInput }), /without \//);
});
