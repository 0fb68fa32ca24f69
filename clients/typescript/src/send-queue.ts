import type { PendingCommit, SenderChain } from "./chain.js";

/**
 * Decides which chain sends next. Turns in rotation keep one pipelining sender from taking the whole
 * window. Every other turn goes to the oldest unsent transaction, because a busy sender would
 * otherwise fall behind without limit during an overload.
 */
export class SendQueue {
  /** The chains that may have something to send, in the order of their turns. */
  readonly #chains = new Set<SenderChain>();
  /** The submissions from `#oldestIndex` on have had no turn by age. */
  #commits: (PendingCommit | undefined)[] = [];
  #oldestIndex = 0;
  #isTurnOfAge = false;

  get isEmpty(): boolean {
    return this.#chains.size === 0;
  }

  addChain(chain: SenderChain): void {
    this.#chains.add(chain);
  }

  addCommit(commit: PendingCommit): void {
    this.#skipSentCommits();
    this.#commits.push(commit);
  }

  /** Calls `sendTurn` while `hasWindow`. It returns whether the chain may have more to send. */
  serveChains(hasWindow: () => boolean, sendTurn: (chain: SenderChain) => boolean): void {
    const rotation = this.#chains.values();
    while (!this.isEmpty && hasWindow()) {
      this.#isTurnOfAge = !this.#isTurnOfAge;
      const oldest = this.#isTurnOfAge ? this.#takeOldestUnsent() : undefined;
      if (oldest) {
        sendTurn(oldest.chain);
        continue;
      }
      const chain = rotation.next().value as SenderChain;
      this.#chains.delete(chain);
      if (sendTurn(chain)) this.#chains.add(chain);
    }
    this.#skipSentCommits();
  }

  #takeOldestUnsent(): PendingCommit | undefined {
    this.#skipSentCommits();
    const commit = this.#commits[this.#oldestIndex];
    if (commit) this.#commits[this.#oldestIndex++] = undefined;
    return commit;
  }

  #skipSentCommits(): void {
    for (
      let commit = this.#commits[this.#oldestIndex];
      commit && (commit.state !== "unsent" || commit.outcome);
      commit = this.#commits[this.#oldestIndex]
    ) {
      this.#commits[this.#oldestIndex++] = undefined;
    }
    if (2 * this.#oldestIndex > this.#commits.length) {
      this.#commits = this.#commits.slice(this.#oldestIndex);
      this.#oldestIndex = 0;
    }
  }
}
