/** Runs one operation for bin/time-interfaces, which describes the arguments and the output. */
import { text } from "node:stream/consumers";
import { connect, type FollowEvent, Transaction } from "../src/node.js";

const [server = "", operation = "", prefix = "", start = "", expectedCount] = process.argv.slice(2);
const lines = (await text(process.stdin)).split("\n").slice(0, -1);
const client = await connect(server, { timeoutMs: 120_000 });
let count = 0;

async function countRecords(events: AsyncIterable<FollowEvent>, limit: number): Promise<void> {
  for await (const event of events) {
    if (event.type === "record" && event.data.length > 0 && ++count === limit) break;
  }
}

async function commitLines(createTransaction: (fields: string[]) => Transaction): Promise<void> {
  const results = [];
  for (const line of lines) {
    await client.waitWritable();
    results.push(client.commit(createTransaction(line.split(" "))));
  }
  count = (await Promise.all(results)).length;
}

const operations: Record<string, () => Promise<unknown>> = {
  commit: () => commitLines(([stream = "", data = ""]) => new Transaction().append(stream, data)),
  close: () =>
    commitLines((streams) =>
      streams.reduce((transaction, stream) => transaction.close(stream), new Transaction()),
    ),
  read: () => countRecords(client.read(lines), -1),
  "read-prefix": () => countRecords(client.readPrefix(prefix, { from: start }), -1),
  async follow() {
    const follows = lines.map((stream) => client.follow(stream));
    await Promise.any(follows.map(async (follow) => countRecords(follow, Number(expectedCount))));
  },
  "follow-prefix": () => countRecords(client.followPrefix(prefix), Number(expectedCount)),
  async lag() {
    for (const { lag } of await client.listLags(prefix, "c", { limit: 1000 })) count += Number(lag);
  },
  async "delete-prefix"() {
    count = await client.deletePrefix(prefix);
  },
};

const startMs = performance.now();
await operations[operation]?.();
console.log(count, (performance.now() - startMs) / 1000);
await client.close();
