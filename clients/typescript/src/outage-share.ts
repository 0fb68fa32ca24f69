import type { PendingCommit, SenderChain } from "./chain.js";
import type { TandemError } from "./errors.js";
import { getBufferBytes } from "./transaction.js";

/** No failover takes this long. */
const OUTAGE_MS = 5000;
/** The errors of a partition that are further apart belong to different outages. */
const MAX_ERROR_GAP_MS = 4000;
const SCAN_INTERVAL_MS = 200;

/** Selects the transactions to drop, so that an outage takes only half of the submission buffer. */
export class OutageShare {
  /**
   * Whether a commit has been answered or has found the buffer full since the last scan. Otherwise
   * the waiting transactions may fill the buffer, and so slow their producer down.
   */
  hasOtherDemand = false;
  readonly #limitBytes: number;
  readonly #errorTimes = new Map<bigint, { firstMs: number; lastMs: number }>();
  readonly #failedPartitions = new WeakMap<SenderChain, bigint>();
  readonly #refusingPartitions = new WeakMap<PendingCommit, bigint>();
  #nextScanMs = 0;

  constructor(limitBytes: number) {
    this.#limitBytes = limitBytes;
  }

  /** Records why `commit` must be sent again. */
  recordError(
    commit: PendingCommit,
    { code, actualValue: partition }: TandemError,
    nowMs: number,
  ): void {
    if ((code === "UNAVAILABLE" || code === "DISK_FULL") && partition >= 0n) {
      const times = this.#errorTimes.get(partition);
      const firstMs = times && nowMs - times.lastMs <= MAX_ERROR_GAP_MS ? times.firstMs : nowMs;
      this.#errorTimes.set(partition, { firstMs, lastMs: nowMs });
      this.#failedPartitions.set(commit.chain, partition);
      this.#refusingPartitions.set(commit, partition);
    } else if (code !== "ABORTED") {
      this.#failedPartitions.delete(commit.chain);
    }
  }

  /** A result ends the outage of a partition that has refused `commit`, for all chains. */
  recordAnswer(commit: PendingCommit): void {
    this.#errorTimes.delete(this.#refusingPartitions.get(commit) ?? -1n);
    this.#failedPartitions.delete(commit.chain);
    this.hasOtherDemand = true;
  }

  /**
   * Returns the newest unsent transactions that wait for an outage beyond its share, oldest first.
   * The oldest unsent one is never among them.
   */
  listExcess(chains: Iterable<SenderChain>, bufferBytes: number, nowMs: number): PendingCommit[] {
    if (bufferBytes <= this.#limitBytes) this.hasOtherDemand = false;
    if (!this.hasOtherDemand || nowMs < this.#nextScanMs) return [];
    this.hasOtherDemand = false;
    this.#nextScanMs = nowMs + SCAN_INTERVAL_MS;
    const unsentCommits: PendingCommit[] = [];
    let excessBytes = -this.#limitBytes;
    for (const chain of chains) {
      const times = this.#errorTimes.get(this.#failedPartitions.get(chain) ?? -1n);
      if (!times || times.lastMs - times.firstMs < OUTAGE_MS) continue;
      for (let commit = chain.head; commit; commit = commit.next) {
        excessBytes += getBufferBytes(commit.content);
        if (commit.state === "unsent") unsentCommits.push(commit);
      }
    }
    unsentCommits.sort((first, second) => second.ordinal - first.ordinal).pop();
    const excess: PendingCommit[] = [];
    for (const commit of unsentCommits) {
      if (excessBytes <= 0) break;
      excess.push(commit);
      excessBytes -= getBufferBytes(commit.content);
    }
    return excess.reverse();
  }
}
