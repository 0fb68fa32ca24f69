/**
 * Runs agents that reply to each input exactly once, with the input in upper case. Each stream with
 * the prefix is an agent's inbox, and all hosts with that prefix share the agents.
 */
import { connect, type StreamRecord, type Transaction } from "tandemlog";

const IN_REPLY_TO_HEADER = "in-reply-to";

function answerInput(input: StreamRecord, reply: Transaction): void {
  // A reply gets no reply, or two agents would answer each other forever.
  if (!(IN_REPLY_TO_HEADER in input.headers)) {
    const headers = { [IN_REPLY_TO_HEADER]: `${input.offset}` };
    reply.append(input.sender, input.text.toUpperCase(), { headers });
  }
}

const [servers, prefix] = process.argv.slice(2);
if (servers === undefined || prefix === undefined) {
  console.error("usage: node agent-host.js HOST:PORT[,HOST:PORT...] PREFIX");
  process.exit(2);
}
const client = await connect(servers);
// The handler is quick and reads nothing, so waiting inputs can share a transaction.
const member = client.consume(prefix, { group: "hosts", handler: answerInput, maxBatchSize: 100 });
await member.waitJoined();
console.log("serving", prefix);
await member.waitEnded();
