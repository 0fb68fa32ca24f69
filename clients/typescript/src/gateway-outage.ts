import { TandemError } from "./errors.js";

/** The condition of a refusal that only the end of an outage changes. */
export const OUTAGE_CONDITION = "outage";
/** The actual value of a refusal that concerns no particular partition. */
const WHOLE_GATEWAY = -1n;
/** The time that the client has to find another node. A partition has as long for an election. */
const MIN_DURATION_MS = 800;
/** Refusals that are further apart belong to different outages. */
const MAX_GAP_MS = 10_000;

export function isGatewayRefusal(refusal: TandemError): boolean {
  return refusal.code === "UNAVAILABLE" && refusal.actualValue === WHOLE_GATEWAY;
}

/**
 * Detects that every node which the client reaches refuses all writes, as when the cluster has no
 * majority. A node cannot report that, because it cannot tell it from being cut off.
 */
export class GatewayOutage {
  readonly #isReconnecting: () => boolean;
  readonly #onRepeat: (refusal: TandemError) => void;
  #repeatTimer: ReturnType<typeof setTimeout> | undefined;
  #isRefused = false;
  #firstRefusalMs = 0;
  #lastRefusalMs = 0;

  /** `onRepeat` gets each classified refusal of `repeatUntilConnected`. */
  constructor(isReconnecting: () => boolean, onRepeat: (refusal: TandemError) => void) {
    this.#isReconnecting = isReconnecting;
    this.#onRepeat = onRepeat;
  }

  /** Returns `refusal`, with the condition "outage" if it belongs to one. */
  classifyRefusal(refusal: TandemError): TandemError {
    const nowMs = performance.now();
    if (!this.#isRefused || nowMs - this.#lastRefusalMs > MAX_GAP_MS) this.#firstRefusalMs = nowMs;
    this.#lastRefusalMs = nowMs;
    this.#isRefused = isGatewayRefusal(refusal);
    return this.#isRefused && nowMs - this.#firstRefusalMs >= MIN_DURATION_MS
      ? new TandemError(refusal.code, refusal.message, { ...refusal, condition: OUTAGE_CONDITION })
      : refusal;
  }

  /** Keeps `refusal` in effect until a node answers, because silent nodes take seconds. */
  repeatUntilConnected(refusal: TandemError): void {
    clearTimeout(this.#repeatTimer);
    this.#repeatTimer = setTimeout(() => {
      if (this.#isRefused && this.#isReconnecting()) {
        this.repeatUntilConnected(refusal);
        this.#onRepeat(this.classifyRefusal(refusal));
      }
    }, MIN_DURATION_MS);
  }

  /** Called for each result that is no refusal. */
  recordAdmission(): void {
    this.#isRefused = false;
  }
}
