// Runs the product's TypeScript client with the input and output of the commands `tandem commit`
// and `tandem follow --json`, or as a host of a consumer group.
// Usage: node typescript_client.mjs commit | follow STREAM... | consume PREFIX GROUP
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";

const { AUDIT_PROJECT, TANDEM_SERVERS, TANDEM_TOKEN, TANDEM_TLS_CA } = process.env;
const { connect, Transaction } = await import(
  `${AUDIT_PROJECT}/clients/typescript/dist/src/node.js`
);
const client = await connect(TANDEM_SERVERS, {
  credential: TANDEM_TOKEN,
  tls: TANDEM_TLS_CA ? { ca: readFileSync(TANDEM_TLS_CA) } : undefined,
  placementKey: "k2",
});

async function commitLine(lineNumber, text) {
  const { appends, idempotency_key: key } = JSON.parse(text);
  const transaction = new Transaction({ idempotencyKey: key ?? undefined });
  for (const { stream, data } of appends) transaction.append(stream, data);
  for (;;) {
    try {
      const { timestamp, offsets, isDuplicate } = await client.commit(transaction, {
        timeoutMs: 1000,
      });
      const result = { status: "committed", duplicate: isDuplicate, timestamp, offsets };
      console.log(JSON.stringify({ line: lineNumber, ...result }));
      return;
    } catch (error) {
      // After TIMEOUT the same object waits for the same outcome. After QUOTA_EXCEEDED it starts
      // again, before its sender's later ones, which were dropped with it.
      if (error.code === "TIMEOUT" || error.code === "QUOTA_EXCEEDED") continue;
      const status = error.isOutcomeKnown ? "failed" : "unknown";
      console.log(JSON.stringify({ line: lineNumber, status, error: error.code }));
      return;
    }
  }
}

async function printRecords(stream) {
  for await (const { offset, timestamp, transactionId, sender, text } of client.follow(stream)) {
    const record = { stream, offset, timestamp, transaction: transactionId, sender, data: text };
    console.log(JSON.stringify(record));
  }
}

function copyToSender(input, reply) {
  reply.append(input.sender, input.data);
}

const [command, ...operands] = process.argv.slice(2);
if (command === "commit") {
  let lineCount = 0;
  for await (const text of createInterface(process.stdin)) commitLine(++lineCount, text);
} else if (command === "follow") {
  await Promise.all(operands.map(printRecords));
} else {
  const [prefix, group] = operands;
  await client.consume(prefix, { group, handler: copyToSender, maxBatchSize: 10 }).waitEnded();
}
