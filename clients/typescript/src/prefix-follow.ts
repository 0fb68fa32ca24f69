import { Consumer, type ConsumerContext } from "./consumer.js";
import type { TandemError } from "./errors.js";
import { NameTracker } from "./name-tracker.js";
import { type Start, StartKind } from "./position.js";
import { type FollowEvent, Subscription } from "./subscriptions.js";
import type { WatchTable } from "./watches.js";

/** The events of all streams with a prefix, later ones included. */
export class PrefixFollow extends Consumer implements AsyncIterable<FollowEvent> {
  /** @internal */
  readonly endsAtExpiry = true;
  readonly #start: Start;
  readonly #names: NameTracker;
  readonly #subscriptions = new Map<string, Subscription>();

  /** @internal */
  constructor(
    context: ConsumerContext,
    watches: WatchTable,
    prefix: string,
    start: Start,
    startsByStream: Map<string, Start>,
    isHeadersOnly: boolean,
  ) {
    super(context, isHeadersOnly);
    this.#start = start;
    this.#names = new NameTracker(
      watches,
      prefix,
      {
        onStreamFound: (stream, firstOffset, nextOffset, isInitial) =>
          this.#openStream(stream, this.#getStart(firstOffset, nextOffset, isInitial)),
        onListed: () => this.markOpened(),
        onWatchFailed: (error) => this.close(error),
        isFollowing: (stream) => this.#subscriptions.has(stream),
      },
      startsByStream.keys(),
    );
    for (const [stream, streamStart] of startsByStream) this.#openStream(stream, streamStart);
  }

  [Symbol.asyncIterator](): AsyncGenerator<FollowEvent, void> {
    return this.iterateEvents();
  }

  /** @internal */
  onEnded(subscription: Subscription, error: TandemError): void {
    const stream = subscription.stream;
    this.#subscriptions.delete(stream);
    this.addEvent({ type: "ended", stream, error });
    if (error.code === "OFFSET_TRIMMED") {
      this.#openStream(stream, { kind: StartKind.EARLIEST, value: 0 });
    } else if (error.code === "STREAM_CLOSED" || error.code === "STREAM_DELETED") {
      this.#names.markEnded(stream, subscription.getNextOffset());
    }
  }

  protected closeSubscriptions(): void {
    this.#names.close();
    for (const subscription of this.#subscriptions.values())
      this.context.subscriptions.closeSubscription(subscription);
    this.#subscriptions.clear();
  }

  /** A stream that appears later starts at an offset, so that a trim is reported. */
  #getStart(firstOffset: number, nextOffset: number, isInitial: boolean): Start {
    const { kind, value } = this.#start;
    if (
      kind === StartKind.CURSOR ||
      kind === StartKind.TIME ||
      (isInitial && kind === StartKind.EARLIEST)
    )
      return this.#start;
    return {
      kind: StartKind.OFFSET,
      value: isInitial ? Math.max(firstOffset, nextOffset - value) : firstOffset,
    };
  }

  #openStream(stream: string, start: Start): void {
    const subscription = new Subscription(this, stream, start);
    this.#subscriptions.set(stream, subscription);
    this.context.subscriptions.openSubscription(subscription);
  }
}
