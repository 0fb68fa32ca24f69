import type { PendingCommit, SequenceAllocator } from "./chain.js";
import { ClockReading } from "./clock.js";
import type { GatewayConnection } from "./connection.js";
import { FrameType, Writer } from "./wire.js";

const REPORT_INTERVAL_MS = 1000;
const MAX_FINISHED_EXCEPTIONS = 4096;
const MAX_SUBMIT_LEAD_MICROS = 86_400_000_000;

/** Assigns sequences, and tells the cluster which of them it may forget. */
export class SequenceTable implements SequenceAllocator {
  /** Insertion order is ascending order. */
  readonly unfinished = new Map<number, PendingCommit>();
  /** The lowest unfinished sequence, or else the next one. */
  watermark = 1;
  readonly #gateway: GatewayConnection;
  #nextSequence = 1;
  #lastSubmitMicros = 0;
  #reportTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(gateway: GatewayConnection) {
    this.#gateway = gateway;
  }

  assignSequence(commit: PendingCommit): void {
    this.#lastSubmitMicros = Math.max(this.#lastSubmitMicros, this.#gateway.clock.getMicros());
    commit.sequence = this.#nextSequence++;
    commit.submitMicros = this.#lastSubmitMicros;
    commit.isRetransmitted = false;
    commit.pendingMillis = new ClockReading().getMillisSince(commit.callTime);
    this.unfinished.set(commit.sequence, commit);
  }

  finishSequence(sequence: number): void {
    this.unfinished.delete(sequence);
    while (this.watermark < this.#nextSequence && !this.unfinished.has(this.watermark))
      this.watermark++;
    this.scheduleReport();
  }

  /** Drops a submit time from a node with a wrong clock, which no gateway accepts. */
  resetSubmitTimeIfFarAhead(): void {
    const nowMicros = this.#gateway.clock.getMicros();
    if (this.#lastSubmitMicros > nowMicros + MAX_SUBMIT_LEAD_MICROS)
      this.#lastSubmitMicros = nowMicros;
  }

  scheduleReport(): void {
    this.#reportTimer ??= setTimeout(() => this.sendReport(), REPORT_INTERVAL_MS);
  }

  sendReport(): void {
    clearTimeout(this.#reportTimer);
    this.#reportTimer = undefined;
    if (this.#nextSequence === 1) return;
    const exceptions = [...this.unfinished.keys()];
    const bound = exceptions.splice(MAX_FINISHED_EXCEPTIONS)[0] ?? this.#nextSequence;
    this.#gateway.sendFrame(
      FrameType.FINISHED,
      new Writer()
        .writeVarints(bound)
        .writeInt64(this.#lastSubmitMicros)
        .writeVarints(exceptions.length, ...exceptions),
    );
  }
}
