import { Consumer, type ConsumerContext } from "./consumer.js";
import type { TandemError } from "./errors.js";
import type { Start } from "./position.js";
import type { StreamRecord } from "./record.js";
import { type FollowEvent, Subscription } from "./subscriptions.js";

/** The records of one stream. The iteration ends after the last record of a closed stream. */
export class Follow extends Consumer implements AsyncIterable<StreamRecord> {
  /** @internal */
  readonly endsAtExpiry = false;
  readonly #subscription: Subscription;

  /** @internal */
  constructor(context: ConsumerContext, stream: string, start: Start, isHeadersOnly: boolean) {
    super(context, isHeadersOnly);
    this.#subscription = new Subscription(this, stream, start);
    context.subscriptions.openSubscription(this.#subscription);
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<StreamRecord, void> {
    for await (const event of this.iterateEvents()) {
      if (event.type === "record") yield event;
      if (event.type !== "ended") continue;
      if (event.error.code === "STREAM_CLOSED") return;
      // Later iterations throw it too.
      this.close(event.error);
      throw event.error;
    }
  }

  /** @internal */
  override addEvent(event: FollowEvent, frameBytes?: number, onTaken?: () => void): void {
    if (event.type === "opened") this.markOpened();
    super.addEvent(event, frameBytes, onTaken);
  }

  /** @internal */
  onEnded({ stream, history }: Subscription, error: TandemError): void {
    if (history || error.code === "STREAM_CLOSED") {
      this.markOpened();
      this.addEvent({ type: "ended", stream, error });
    } else {
      this.close(error);
    }
  }

  protected closeSubscriptions(): void {
    this.context.subscriptions.closeSubscription(this.#subscription);
  }
}
