import type { TandemError } from "./errors.js";

const MAX_MEMBER_COUNT = 64;

/** Chooses the next node to connect to. */
export class GatewayAddresses {
  readonly #seeds: string[];
  #gateways: string[] = [];
  /** Tried after the seeds and the gateways, because they may be unreachable. */
  #members: string[] = [];
  readonly #failedAddresses = new Set<string>();
  #refusal: TandemError | undefined;
  readonly #failedSinceRefusal = new Set<string>();

  constructor(seeds: string[]) {
    this.#seeds = seeds;
  }

  listKnownAddresses(): string[] {
    return [...new Set([...this.#seeds, ...this.#gateways, ...this.#members])];
  }

  /** Replaces the learned gateways, so that nodes that have left the cluster are forgotten. */
  learnGateways(gateways: string[]): void {
    if (gateways.length > 0) this.#gateways = gateways;
  }

  /** A gateway that has not reached every member since its start cannot rule any out. */
  learnMembers(gateways: string[], members: string[], isComplete: boolean): void {
    this.#gateways = gateways;
    const keptMembers = isComplete ? [] : this.#members;
    this.#members = [...new Set([...members, ...keptMembers])].slice(0, MAX_MEMBER_COUNT);
  }

  /** Returns a random address among those that have not failed since all of them had. */
  chooseAddress(): string {
    for (const addresses of [new Set([...this.#seeds, ...this.#gateways]), this.#members]) {
      const candidates = [...addresses].filter((address) => !this.#failedAddresses.has(address));
      const address = candidates[Math.floor(Math.random() * candidates.length)];
      if (address !== undefined) return address;
    }
    this.clearFailures();
    return this.chooseAddress();
  }

  /**
   * Returns a node's final refusal once every address has failed since, because one reused address
   * says nothing about the cluster.
   */
  recordFailedAttempt(address: string, error: TandemError): TandemError | undefined {
    if (!error.isRetryable) this.#refusal ??= error;
    const refusal = this.#refusal;
    if (!refusal) return undefined;
    this.#failedSinceRefusal.add(address);
    if (!this.listKnownAddresses().every((known) => this.#failedSinceRefusal.has(known)))
      return undefined;
    this.clearRefusal();
    return refusal;
  }

  markFailed(address: string): void {
    this.#failedAddresses.add(address);
  }

  clearFailures(): void {
    this.#failedAddresses.clear();
  }

  clearRefusal(): void {
    this.#refusal = undefined;
    this.#failedSinceRefusal.clear();
  }
}
