import { TandemError } from "./errors.js";
import type { EncodedTransaction } from "./transaction.js";

/** A sender's dropped transactions, which follow all those of its chain. */
interface Gap {
  /** Their indexes run from this negative value to -1. */
  firstIndex: number;
}

/** Each dropped transaction stores its own position, so a stopped sender takes constant memory. */
export interface GapPosition {
  gap: Gap;
  index: number;
}

/** The senders that wait for the transactions which the client has dropped. */
export class StoppedSenders {
  readonly #gaps = new Map<string, Gap>();

  /** Throws ABORTED if the sender waits for another transaction than the one at `position`. */
  checkTurn(content: EncodedTransaction, position: GapPosition | undefined): void {
    const gap = this.#gaps.get(content.sender);
    if (gap && content.isOrdered && (position?.gap !== gap || position.index !== gap.firstIndex)) {
      throw new TandemError(
        "ABORTED",
        `sender "${content.sender}" waits for earlier transactions that the client has dropped; commit those again in their order, or call discardFailed`,
        { stream: content.sender, condition: "stopped_sender", isOutcomeKnown: !content.isKeyed },
      );
    }
  }

  /** Records that a dropped transaction has passed `checkTurn` and entered its chain. */
  recordResubmission(sender: string): void {
    const gap = this.#gaps.get(sender);
    if (gap && ++gap.firstIndex === 0) this.#gaps.delete(sender);
  }

  /** The drops of the transaction's successors must be recorded already. */
  recordDrop({ sender, isOrdered }: EncodedTransaction): GapPosition | undefined {
    if (!isOrdered) return undefined;
    const gap = this.#gaps.get(sender) ?? { firstIndex: 0 };
    this.#gaps.set(sender, gap);
    return { gap, index: --gap.firstIndex };
  }

  discardGap(sender: string): void {
    this.#gaps.delete(sender);
  }
}
