import type { ConnectionListener, GatewayConnection } from "./connection.js";
import { TandemError } from "./errors.js";
import { FollowRefusals } from "./follow-refusals.js";
import {
  encodeHistory,
  formatPosition,
  type History,
  readHistory,
  readStamp,
  type Start,
  StartKind,
  UNKNOWN_STAMP,
} from "./position.js";
import { StreamRecord } from "./record.js";
import { FrameType, type Reader, Writer } from "./wire.js";

const [HEADERS_ONLY_FLAG, RESUMED_FLAG, CAUGHT_UP_FLAG, STARTING_FLAG, ENDS_AT_EXPIRY_FLAG] = [
  1, 2, 4, 16, 128,
];
const [SNAPSHOT_FLAG, PREFETCH_FLAG, CONTINUED_READ_FLAG] = [8, 32, 64];
const HISTORY_TAG = 1;
const RECORD_WINDOW = 1024;
const CONNECTION_WINDOW_BYTES = 4 << 20;
export const REFUSAL_DELAY_MS = 1000;

export type FollowEvent =
  | StreamRecord
  | { type: "opened"; stream: string; offset: number; position: string }
  | { type: "caughtUp"; stream: string }
  | { type: "ended"; stream: string; error: TandemError };

export interface SubscriptionOwner {
  readonly isHeadersOnly: boolean;
  /** Whether a watch reports when a stream is used again, so that its follow need not wait. */
  readonly endsAtExpiry: boolean;
  /** The byte credit with which each of its follows opens. */
  readonly byteWindow: number;
  /** Returns the byte credit of a follow that has used half of its window, if that can differ. */
  getBusyByteWindow?(): number;
  /** Set for a follow that belongs to a read. It gets credit only up to the end of `history`. */
  readonly snapshot?: { readonly history: History; isPrefetch: boolean; isContinued: boolean };
  /** Called at each FOLLOW_OPENED, which confirms that the stream has the received records. */
  onPositionChecked?(): void;
  /** Returns false if it has no room for a record. It then opens `subscription` again later. */
  admitRecord(subscription: Subscription): boolean;
  /** Returns false if others wait for their turn. It then opens `subscription` again later. */
  admitCredit?(subscription: Subscription): boolean;
  /** `onTaken` returns the credit of a record. */
  addEvent(event: FollowEvent, frameBytes?: number, onTaken?: () => void): void;
  onEnded(subscription: Subscription, error: TandemError): void;
}

/** One followed stream, across reconnects. */
export class Subscription {
  /** Where the next FOLLOW_OPEN starts: after the first FOLLOW_OPENED, at the next record. */
  start: Start;
  /** The history whose stamp is that of the record before `start`, once the follow has opened. */
  history: History | undefined;
  hasCaughtUp = false;
  /** Whether the gateway chose its start, and it has not used up its first credit. */
  isStarting: boolean;
  openFollow: OpenFollow | undefined;

  constructor(
    readonly owner: SubscriptionOwner,
    readonly stream: string,
    start: Start,
  ) {
    this.start = start;
    this.isStarting = start.kind !== StartKind.OFFSET;
  }

  /** Returns the offset of the next record to receive, once the follow has opened. */
  getNextOffset(): number | undefined {
    return this.history?.endOffset;
  }
}

/** One FOLLOW_OPEN. */
interface OpenFollow {
  id: number;
  subscription: Subscription;
  isAnswered: boolean;
  /** What the application has taken since the last FOLLOW_CREDIT. */
  takenCount: number;
  takenBytes: number;
  byteWindow: number;
  /** The records of a read that have had no credit yet. */
  ungrantedCount: number;
}

function grantRecords(follow: OpenFollow, maxCount: number): number {
  const count = Math.min(maxCount, follow.ungrantedCount);
  follow.ungrantedCount -= count;
  return count;
}

/**
 * Keeps the subscriptions open on the current connection. The connection's credit returns when a
 * record arrives, so that a slow consumer delays no other.
 */
export class SubscriptionTable implements ConnectionListener {
  readonly #gateway: GatewayConnection;
  readonly #subscriptions = new Set<Subscription>();
  readonly #followsById = new Map<number, OpenFollow>();
  readonly #refusedSubscriptions = new Set<Subscription>();
  readonly #refusals = new FollowRefusals();
  #isGatewayFull = false;
  #refusalTimer: ReturnType<typeof setTimeout> | undefined;
  #freeIds: number[] = [];
  #nextId = 0;
  #receivedBytes = 0;

  constructor(gateway: GatewayConnection) {
    this.#gateway = gateway;
  }

  openSubscription(subscription: Subscription): void {
    this.#subscriptions.add(subscription);
    this.#sendOpen(subscription);
  }

  /** Ignores the frames that are in transit, so a later `openSubscription` misses nothing. */
  closeSubscription(subscription: Subscription): void {
    this.#subscriptions.delete(subscription);
    this.#sendClose(subscription);
  }

  onConnected(): void {
    this.#gateway.sendFrame(
      FrameType.DELIVERY_CREDIT,
      new Writer().writeVarints(CONNECTION_WINDOW_BYTES),
    );
    for (const subscription of this.#subscriptions) this.#sendOpen(subscription);
  }

  onDisconnected(): void {
    for (const follow of this.#followsById.values()) follow.subscription.openFollow = undefined;
    this.#followsById.clear();
    this.#refusedSubscriptions.clear();
    this.#refusals.onDisconnected();
    this.#isGatewayFull = false;
    this.#freeIds = [];
    this.#nextId = this.#receivedBytes = 0;
  }

  onClosed(): void {
    clearTimeout(this.#refusalTimer);
    this.#subscriptions.clear();
    this.onDisconnected();
  }

  onFrame(type: number, reader: Reader): void {
    if (type < FrameType.FOLLOW_OPENED || type > FrameType.FOLLOW_CLOSED) return;
    const id = reader.readVarint();
    const follow = this.#followsById.get(id);
    if (type === FrameType.FOLLOW_CLOSED) this.#freeIds.push(id);
    else if (type === FrameType.RECORD) this.#onRecord(follow, reader);
    else if (!follow) return;
    else if (type === FrameType.FOLLOW_OPENED) this.#onOpened(follow, reader);
    else if (type === FrameType.FOLLOW_ENDED) this.#onEnded(follow, reader.readError());
    else this.#onCaughtUp(follow.subscription);
  }

  #onOpened(follow: OpenFollow, reader: Reader): void {
    const subscription = follow.subscription;
    const [offset, reportedStamp, history] = [
      reader.readVarint(),
      readStamp(reader),
      readHistory(reader),
    ];
    const previous = subscription.history;
    const stamp = previous && reportedStamp.ordinal === 0 ? previous.stamp : reportedStamp;
    const isPastTail = stamp.timestamp === UNKNOWN_STAMP.timestamp && offset > history.endOffset;
    follow.isAnswered = true;
    subscription.history = { ...history, endOffset: offset, stamp };
    const startHistory = isPastTail ? history : subscription.history;
    subscription.start = { kind: StartKind.OFFSET, value: offset, history: startHistory };
    subscription.owner.onPositionChecked?.();
    if (!previous) {
      subscription.owner.addEvent({
        type: "opened",
        stream: subscription.stream,
        offset,
        get position() {
          return formatPosition(offset, startHistory);
        },
      });
    }
  }

  #onRecord(follow: OpenFollow | undefined, reader: Reader): void {
    const frameBytes = reader.bytes.length - 1;
    this.#receivedBytes += frameBytes;
    if (2 * this.#receivedBytes >= CONNECTION_WINDOW_BYTES) {
      this.#gateway.sendFrame(
        FrameType.DELIVERY_CREDIT,
        new Writer().writeVarints(this.#receivedBytes),
      );
      this.#receivedBytes = 0;
    }
    if (!follow) return;
    const subscription = follow.subscription;
    const { owner, stream, history, start } = subscription;
    if (!history)
      throw new TandemError("MALFORMED_FRAME", `a record of "${stream}" precedes FOLLOW_OPENED`);
    if (!owner.admitRecord(subscription)) {
      this.closeSubscription(subscription);
      return;
    }
    const record = new StreamRecord(reader, stream, owner.isHeadersOnly, history);
    if (record.offset !== start.value) {
      throw new TandemError(
        "MALFORMED_FRAME",
        `a record of "${stream}" has offset ${record.offset}; expected ${start.value}`,
      );
    }
    this.#gateway.raiseSeenTimestamp(record.timestamp);
    subscription.history = record.getHistory();
    subscription.start = {
      kind: StartKind.OFFSET,
      value: record.offset + 1,
      history: subscription.history,
    };
    owner.addEvent(record, frameBytes, () => this.#returnCredit(follow, frameBytes));
  }

  #returnCredit(follow: OpenFollow, frameBytes: number): void {
    follow.takenCount++;
    follow.takenBytes += frameBytes;
    if (
      follow.subscription.openFollow === follow &&
      (2 * follow.takenCount >= RECORD_WINDOW || 2 * follow.takenBytes >= follow.byteWindow)
    ) {
      if (follow.subscription.owner.admitCredit?.(follow.subscription) === false) {
        this.closeSubscription(follow.subscription);
        return;
      }
      const targetWindow = follow.subscription.owner.getBusyByteWindow?.() ?? follow.byteWindow;
      const byteGrant = Math.max(0, follow.takenBytes + targetWindow - follow.byteWindow);
      follow.byteWindow += byteGrant - follow.takenBytes;
      this.#gateway.sendFrame(
        FrameType.FOLLOW_CREDIT,
        new Writer().writeVarints(follow.id, grantRecords(follow, follow.takenCount), byteGrant),
      );
      follow.takenCount = follow.takenBytes = 0;
      follow.subscription.isStarting = false;
    }
  }

  #onCaughtUp(subscription: Subscription): void {
    if (!subscription.hasCaughtUp)
      subscription.owner.addEvent({ type: "caughtUp", stream: subscription.stream });
    subscription.hasCaughtUp = true;
  }

  #onEnded({ subscription, isAnswered }: OpenFollow, error: TandemError): void {
    this.#sendClose(subscription);
    if (!error.isRetryable) {
      this.#subscriptions.delete(subscription);
      subscription.owner.onEnded(subscription, error);
    } else if (isAnswered && error.code === "UNAVAILABLE") {
      this.#sendOpen(subscription);
    } else {
      this.#refusedSubscriptions.add(subscription);
      this.#isGatewayFull ||= error.code === "OVERLOADED";
      this.#refusalTimer ??= setTimeout(() => this.#retryRefused(), REFUSAL_DELAY_MS);
    }
  }

  #retryRefused(): void {
    const refused = [...this.#refusedSubscriptions].filter((each) => this.#subscriptions.has(each));
    const move =
      this.#isGatewayFull &&
      refused.length > 0 &&
      this.#refusals.recordRefusals(
        this.#gateway.address,
        this.#gateway.countAddresses(),
        { refusedCount: refused.length, openCount: this.#followsById.size },
        refused.some((subscription) => subscription.history),
      );
    this.#refusalTimer = undefined;
    this.#refusedSubscriptions.clear();
    this.#isGatewayFull = false;
    if (move) this.#gateway.leaveFullGateway(move.targetAddress);
    else for (const subscription of refused) this.#sendOpen(subscription);
  }

  #sendOpen(subscription: Subscription): void {
    if (!this.#gateway.isReady || subscription.openFollow || !this.#subscriptions.has(subscription))
      return;
    const { owner, start } = subscription;
    let flags =
      (owner.isHeadersOnly ? HEADERS_ONLY_FLAG : 0) |
      (owner.endsAtExpiry ? ENDS_AT_EXPIRY_FLAG : 0);
    const snapshot = owner.snapshot;
    if (snapshot) {
      flags |= RESUMED_FLAG | SNAPSHOT_FLAG | (snapshot.isPrefetch ? PREFETCH_FLAG : 0);
      flags |= snapshot.isContinued ? CONTINUED_READ_FLAG : 0;
    } else if (subscription.hasCaughtUp) flags |= RESUMED_FLAG | CAUGHT_UP_FLAG;
    else if (subscription.history)
      flags |= RESUMED_FLAG | (subscription.isStarting ? STARTING_FLAG : 0);
    const id = this.#freeIds.pop() ?? this.#nextId++;
    const ungrantedCount = (snapshot?.history.endOffset ?? Number.POSITIVE_INFINITY) - start.value;
    const follow = {
      id,
      subscription,
      isAnswered: false,
      takenCount: 0,
      takenBytes: 0,
      byteWindow: owner.byteWindow,
      ungrantedCount,
    };
    subscription.openFollow = follow;
    this.#followsById.set(id, follow);
    const body = new Writer()
      .writeVarints(id)
      .writeString(subscription.stream)
      .writeByte(flags)
      .writeByte(start.kind)
      .writeVarints(start.value)
      .writeString(start.cursor ?? "")
      .writeVarints(grantRecords(follow, RECORD_WINDOW), owner.byteWindow);
    const history = snapshot?.history ?? start.history;
    if (history) body.writeTaggedField(HISTORY_TAG, encodeHistory(history));
    this.#gateway.sendFrame(FrameType.FOLLOW_OPEN, body);
  }

  #sendClose(subscription: Subscription): void {
    const follow = subscription.openFollow;
    if (follow) {
      subscription.openFollow = undefined;
      this.#followsById.delete(follow.id);
      this.#gateway.sendFrame(FrameType.FOLLOW_CLOSE, new Writer().writeVarints(follow.id));
    }
  }
}
