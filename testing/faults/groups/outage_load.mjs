// Usage: outage_load.mjs SERVERS BLOCKED_PERCENT HEALTHY_STREAMS BLOCKED_STREAMS
// Offers about 600 commits/s of 16 KB, and counts the last 10,000.
import { randomBytes } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { pathToFileURL } from "node:url";
const { connect } = await import(pathToFileURL("clients/typescript/dist/src/node.js"));
const [servers, percent, ...lists] = process.argv.slice(2);
const [healthy, blocked] = lists.map((list) => list.split(","));
const client = await connect(servers);
const data = randomBytes(16000), results = {};
for (let index = 0; index < 25000; index++) {
  const isBlocked = index % 100 < Number(percent), streams = isBlocked ? blocked : healthy;
  const countResult = (name) => { if (!isBlocked && index >= 15000) results[name] = (results[name] ?? 0) + 1; };
  client.append(streams[Math.floor(index / 7) % streams.length], data).then(() => countResult("committed"), (error) => countResult(error.code));
  if (index % 10 === 0) await sleep(15);
}
await sleep(3000);
console.log(JSON.stringify(results));
process.exit(0);
