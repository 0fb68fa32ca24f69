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
  /** The position after the last record of each stream that has ended normally. */
  readonly #endPositions = new Map<string, Start>();
  /**
   * The streams that continue an ended follow, so that the leader checks its position, with the
   * events that they withhold until they have a record.
   */
  readonly #withheldEvents = new Map<string, FollowEvent[]>();
  /** The streams that existed at the start, and whose follows have neither opened nor ended. */
  readonly #unopenedStreams = new Set<string>();
  /** The streams whose follows have been neither opened nor refused. */
  readonly #unansweredStreams = new Set<string>();
  /** The follows that were refused at the limit on follows, and will open again. */
  readonly #deferredSubscriptions = new Set<Subscription>();
  /** The number of follows that have ended otherwise, and that number at each latest retry. */
  #endedCount = 0;
  readonly #endedCountsAtRetry = new WeakMap<Subscription, number>();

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
        needsStartOffsets: true,
        onStreamFound: (stream, firstOffset, nextOffset, isInitial) =>
          this.#openFoundStream(stream, firstOffset, nextOffset, isInitial),
        onStreamForgotten: (stream) => this.#endPositions.delete(stream),
        onListed: () => this.#reportIfOpened(),
        onWatchFailed: (error) => this.close(error),
        isFollowing: (stream) => this.#subscriptions.has(stream),
      },
      startsByStream.keys(),
    );
    for (const [stream, streamStart] of startsByStream) {
      this.#unopenedStreams.add(stream);
      this.#openStream(stream, streamStart);
    }
  }

  [Symbol.asyncIterator](): AsyncGenerator<FollowEvent, void> {
    return this.iterateEvents();
  }

  /** @internal */
  override addEvent(event: FollowEvent, frameBytes?: number, onTaken?: () => void): void {
    const withheldEvents = this.#withheldEvents.get(event.stream);
    if (event.type !== "record") {
      if (this.#unansweredStreams.delete(event.stream)) this.#retryIfAllAnswered();
      if (this.#unopenedStreams.delete(event.stream)) this.#reportIfOpened();
      if (withheldEvents) {
        withheldEvents.push(event);
        return;
      }
    } else if (withheldEvents) {
      this.#withheldEvents.delete(event.stream);
      for (const withheldEvent of withheldEvents) super.addEvent(withheldEvent);
    }
    super.addEvent(event, frameBytes, onTaken);
  }

  /** @internal */
  onEnded(subscription: Subscription, error: TandemError): void {
    const stream = subscription.stream;
    if (error.code !== "LIMIT_EXCEEDED" || subscription.history) {
      this.#endedCount++;
      this.#retryDeferred();
    } else if (
      this.#unansweredStreams.size > 1 ||
      this.#endedCountsAtRetry.get(subscription) !== this.#endedCount
    ) {
      // Closed and deleted streams hold the room only briefly, so they may have released it.
      this.#unansweredStreams.delete(stream);
      this.#deferredSubscriptions.add(subscription);
      this.#retryIfAllAnswered();
      return;
    }
    const isEndOfStream = error.code === "STREAM_CLOSED" || error.code === "STREAM_DELETED";
    const isRepeated = this.#withheldEvents.delete(stream) && isEndOfStream;
    this.#subscriptions.delete(stream);
    if (!isRepeated) this.addEvent({ type: "ended", stream, error });
    if (error.code === "OFFSET_TRIMMED") {
      this.#openStream(stream, { kind: StartKind.EARLIEST, value: 0 });
    } else if (isEndOfStream) {
      this.#endPositions.set(stream, subscription.start);
      this.#names.markEnded(stream, subscription.getNextOffset());
    }
  }

  protected closeSubscriptions(): void {
    this.#names.close();
    for (const subscription of this.#subscriptions.values())
      this.context.subscriptions.closeSubscription(subscription);
    this.#subscriptions.clear();
    this.#deferredSubscriptions.clear();
  }

  #retryIfAllAnswered(): void {
    if (this.#unansweredStreams.size === 0) this.#retryDeferred();
  }

  #retryDeferred(): void {
    const [subscription] = this.#deferredSubscriptions;
    if (!subscription) return;
    this.#deferredSubscriptions.delete(subscription);
    this.#endedCountsAtRetry.set(subscription, this.#endedCount);
    this.#unansweredStreams.add(subscription.stream);
    this.context.subscriptions.openSubscription(subscription);
  }

  #reportIfOpened(): void {
    if (this.#names.hasCaughtUp && this.#unopenedStreams.size === 0) this.markOpened();
  }

  #openFoundStream(
    stream: string,
    firstOffset: number,
    nextOffset: number,
    isInitial: boolean,
  ): void {
    const endPosition = this.#endPositions.get(stream);
    if (this.#endPositions.delete(stream) && nextOffset <= firstOffset)
      this.#withheldEvents.set(stream, []);
    if (isInitial) this.#unopenedStreams.add(stream);
    this.#openStream(stream, endPosition ?? this.#getStart(firstOffset, nextOffset, isInitial));
  }

  /** A stream that appears later starts at an offset, so that a trim is reported. */
  #getStart(firstOffset: number, nextOffset: number, isInitial: boolean): Start {
    const { kind, value } = this.#start;
    if (kind === StartKind.CURSOR) return this.#start;
    if (!isInitial) return { kind: StartKind.OFFSET, value: firstOffset };
    return kind === StartKind.TAIL || kind === StartKind.LAST
      ? { kind: StartKind.OFFSET, value: Math.max(firstOffset, nextOffset - value) }
      : this.#start;
  }

  #openStream(stream: string, start: Start): void {
    const subscription = new Subscription(this, stream, start);
    this.#subscriptions.set(stream, subscription);
    this.#unansweredStreams.add(stream);
    this.context.subscriptions.openSubscription(subscription);
  }
}
