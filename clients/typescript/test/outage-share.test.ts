import assert from "node:assert/strict";
import { test } from "node:test";
import { PendingCommit, SenderChain } from "../src/chain.js";
import { TandemError } from "../src/errors.js";
import { OutageShare } from "../src/outage-share.js";
import { Transaction } from "../src/transaction.js";
import { createRange } from "./records.js";

function createChain(sender: string): [SenderChain, PendingCommit[]] {
  const chain = new SenderChain(sender, { assignSequence() {}, finishSequence() {} });
  const content = new Transaction().append(sender, "x").encodeContent();
  const commits = createRange(3).map(() => new PendingCommit(content, chain, {}));
  for (const commit of commits) chain.appendCommit(commit);
  return [chain, commits];
}

for (const [answeredIndex, expectedDropCount] of [
  [0, 2],
  [1, 0],
] as const) {
  test(`only a refused commit's result ends an outage: commit ${answeredIndex}`, () => {
    const share = new OutageShare(1);
    const [[, commits], [waitingChain, waitingCommits]] = [createChain("a"), createChain("b")];
    const refusal = new TandemError("UNAVAILABLE", "", { actualValue: 3n });
    for (const nowMs of [0, 3000, 6000]) {
      share.recordError(commits[1] as PendingCommit, refusal, nowMs);
      share.recordError(waitingCommits[0] as PendingCommit, refusal, nowMs);
    }
    share.recordAnswer(commits[answeredIndex] as PendingCommit);
    assert.equal(share.listExcess([waitingChain], 10_000, 6000).length, expectedDropCount);
  });
}
