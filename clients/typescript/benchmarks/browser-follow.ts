/**
 * Follows a prefix of many streams in Chromium through a rolling restart of three nodes, and checks
 * every record. Usage: node dist/benchmarks/browser-follow.js [STREAM_COUNT]
 */
import assert from "node:assert/strict";
import { connect } from "../src/node.js";
import { ChromiumPage } from "../test/chromium.js";
import { LocalCluster } from "../test/local-cluster.js";
import { createRange, takeRecords } from "../test/records.js";

const streamCount = Number(process.argv[2] ?? 40_000);
const page = await ChromiumPage.startServer();
const cluster = await LocalCluster.start(3, 18_000, ["--", "--http-allowed-origins", page.origin]);
const client = await connect(cluster.addresses, { timeoutMs: 120_000 });

async function appendRound(round: number): Promise<void> {
  await Promise.all(
    createRange(streamCount).map((index) => client.append(`job/${index}`, `${index} ${round}`)),
  );
}

async function restartNodes(): Promise<void> {
  await appendRound(0);
  await takeRecords(client.follow("page-ready"), 1);
  for (const [index, address] of cluster.addresses.entries()) {
    await Promise.all([appendRound(index + 1), cluster.restartNode(address)]);
  }
  await appendRound(cluster.addresses.length + 1);
}

try {
  const pageReport = page.evaluate(
    async ({ connect }, { addresses, streamCount, roundCount }) => {
      const client = await connect(addresses);
      const counts = new Map<string, number>();
      const gateways = [client.gatewayAddress];
      let recordCount = 0;
      for await (const event of client.followPrefix("job/")) {
        if (event.type === "ended") throw event.error;
        if (event.type !== "record") continue;
        const offset = counts.get(event.stream) ?? 0;
        const expected = `${event.stream.slice("job/".length)} ${offset}`;
        if (event.offset !== offset || event.text !== expected)
          throw new Error(`a record is "${event.text}"; expected "${expected}"`);
        counts.set(event.stream, offset + 1);
        if (client.gatewayAddress && client.gatewayAddress !== gateways.at(-1))
          gateways.push(client.gatewayAddress);
        if (++recordCount === streamCount) await client.append("page-ready", "");
        if (recordCount === streamCount * roundCount) break;
      }
      return { streamCount: counts.size, recordCount, gateways, seconds: performance.now() / 1000 };
    },
    {
      addresses: cluster.webSocketAddresses,
      streamCount,
      roundCount: cluster.addresses.length + 2,
    },
  );
  const [report] = await Promise.all([pageReport, restartNodes()]);
  console.log(JSON.stringify(report));
  assert.equal(report.streamCount, streamCount);
} finally {
  await page.close();
  await client.close();
  await cluster.stop();
}
