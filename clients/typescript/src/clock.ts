const MAX_ROUND_TRIP_MS = 1000;
const MAX_BACKOFF_MS = 200;

/** One moment on both local clocks. The monotonic clock stops while the machine is suspended. */
export class ClockReading {
  readonly #monotonicMs = performance.now();
  readonly #wallMs = Date.now();

  /** Returns the time since `earlier`, by the clock that has advanced more. */
  getMillisSince(earlier: ClockReading): number {
    return Math.floor(
      Math.max(this.#monotonicMs - earlier.#monotonicMs, this.#wallMs - earlier.#wallMs, 0),
    );
  }
}

/** The gateway's last report of cluster time, plus the monotonic time since. */
export class ClusterClock {
  #offsetMicros = Number.NEGATIVE_INFINITY;

  getMicros(): number {
    return Math.floor(this.#offsetMicros + 1000 * performance.now());
  }

  /** A report that was read late, for example after a pause, is only a lower bound. */
  recordReport(clusterMicros: number, requestTime: ClockReading): void {
    if (
      clusterMicros > this.getMicros() ||
      new ClockReading().getMillisSince(requestTime) < MAX_ROUND_TRIP_MS
    ) {
      this.#offsetMicros = clusterMicros - 1000 * performance.now();
    }
  }
}

/** Returns a random delay whose range doubles with `failureCount`. */
export function getBackoffMs(failureCount: number): number {
  return (Math.min(MAX_BACKOFF_MS, 2 ** failureCount) * (1 + Math.random())) / 2;
}
