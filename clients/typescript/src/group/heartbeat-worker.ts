// A worker thread with its own client, which is a member of the group that gets no inboxes.
import { setTimeout as sleep } from "node:timers/promises";
import { parentPort, workerData } from "node:worker_threads";
import { connect, type NodeClientSettings, Transaction } from "../node.js";
import type { HeartbeatTarget } from "./background-heartbeat.js";

const INTERVAL_MS = 500;
const TIMEOUT_MS = 2000;

const { addresses, stream, cursorName, settings } = workerData as HeartbeatTarget & {
  settings: NodeClientSettings;
};
const createTransaction = () => new Transaction({ sender: stream, ordered: false });
let isStopped = false;
parentPort?.once("message", () => {
  isStopped = true;
});

const client = await connect(addresses, { ...settings, timeoutMs: TIMEOUT_MS }).catch(() => {
  parentPort?.postMessage(false);
  // This ends only the worker.
  process.exit();
});
const tryCommit = (transaction: Transaction) =>
  client.commit(transaction, { timeoutMs: TIMEOUT_MS }).then(
    () => true,
    () => false,
  );
for (let count = 1; !isStopped; count++) {
  const hasCommitted = await tryCommit(createTransaction().setCursor(stream, cursorName, -count));
  if (count === 1) parentPort?.postMessage(hasCommitted);
  await sleep(INTERVAL_MS);
}
// If this fails, the hosts remove the cursor after their timeout.
await tryCommit(createTransaction().removeCursor(stream, cursorName));
await client.close();
