import assert from "node:assert/strict";
import { test } from "node:test";
import { PendingCommit, SenderChain } from "../src/chain.js";
import { SendQueue } from "../src/send-queue.js";
import type { EncodedTransaction } from "../src/transaction.js";

/** Submits one transaction for each of `senders`, and returns the senders of the first turns. */
function listFirstTurns(senders: string[], turnCount: number): string[] {
  const queue = new SendQueue();
  const chains = new Map<string, SenderChain>();
  const content = { changedStreams: [], checkedStreams: [] } as unknown as EncodedTransaction;
  for (const sender of senders) {
    const chain =
      chains.get(sender) ?? new SenderChain(sender, { assignSequence() {}, finishSequence() {} });
    chains.set(sender, chain);
    const commit = new PendingCommit(content, chain, queue);
    chain.appendCommit(commit);
    queue.addCommit(commit);
    queue.addChain(chain);
  }
  const turns: string[] = [];
  queue.serveChains(
    () => turns.length < turnCount,
    (chain) => {
      const hasSent = chain.pollSendable() !== undefined;
      if (hasSent) turns.push(String(chain.key));
      return hasSent;
    },
  );
  return turns;
}

test("a busy sender with the oldest transactions shares the turns with many quiet ones", () => {
  const quietSenders = Array.from({ length: 200 }, (_, index) => `quiet${index}`);
  const turns = listFirstTurns([...Array<string>(200).fill("busy"), ...quietSenders], 100);

  assert.equal(turns.filter((sender) => sender === "busy").length, 51);
});
