import { NameTracker } from "../name-tracker.js";
import type { RequestTable } from "../requests.js";
import { ChangeSignal } from "../signal.js";
import type { WatchTable } from "../watches.js";
import { getSlot, listAssignedSlots } from "./assignment.js";
import { CALL_OPTIONS, type GroupContext } from "./context.js";
import { EXPIRY_CHECK_SLOT, ExpiryCheck } from "./expiry-check.js";
import { Inbox } from "./inbox.js";
import { Membership } from "./membership.js";

const DRAIN_TIMEOUT_MS = 30_000;
const REMOVAL_TIMEOUT_MS = 5000;
/** Inboxes start and stop in turns of this size, so that heartbeats pass between the turns. */
const WAKES_PER_TURN = 512;
const TURN_INTERVAL_MS = 5;

/** Runs the handler for this host's share of a group's inboxes, from the moment it is created. */
export class GroupMember {
  readonly #context: GroupContext;
  readonly #membership: Membership;
  readonly #names: NameTracker;
  readonly #expiryCheck: ExpiryCheck;
  readonly #inboxes = new Map<string, Inbox>();
  readonly #changed = new ChangeSignal();
  readonly #drained = new ChangeSignal();
  /** @internal Resolves once the host has left, even if an error has ended it. */
  readonly left: Promise<void>;
  readonly #ended: Promise<void>;
  #allLeft: Promise<unknown> | undefined;
  /** The last inbox is woken first, so that a new stream does not wait for all that move. */
  readonly #wakeStack: Inbox[] = [];
  #isTurnScheduled = false;
  #activeIds: number[] = [];
  #slots = new Set<number>();
  #isEnding = false;
  #failure: { cause: unknown } | undefined;

  /** @internal */
  constructor(context: GroupContext, watches: WatchTable, requests: RequestTable) {
    this.#context = context;
    this.#expiryCheck = new ExpiryCheck(context, (type, body, readResult) =>
      requests.sendRequest(type, body, CALL_OPTIONS.timeoutMs, readResult),
    );
    this.#membership = new Membership(context, () => this.#names.onHistoryChanged());
    this.#names = new NameTracker(watches, context.prefix, {
      onStreamFound: (stream, _firstOffset, _nextOffset, isInitial) =>
        this.#startIfAssigned(stream, isInitial),
      onHistoryChanged: () => this.reloadPositions(),
      onListed: () => this.#changed.notifyAll(),
      onWatchFailed: (error) => this.#failHost(error),
      isFollowing: (stream) => this.#inboxes.has(stream),
    });
    this.left = this.#runHost();
    this.#ended = this.left.then(async () => {
      await this.#allLeft;
      if (this.#failure) throw this.#failure.cause;
    });
  }

  /** The number of hosts that share the inboxes, as this host has last seen it. */
  get hostCount(): number {
    return this.#activeIds.length;
  }

  /** The number of streams that this host follows. */
  get inboxCount(): number {
    return this.#inboxes.size;
  }

  /** Waits until the host is a member, and has found the streams that existed at its start. */
  async waitJoined(): Promise<void> {
    while (
      !this.#isEnding &&
      !(this.#names.hasCaughtUp && this.#activeIds.includes(this.#context.hostId))
    ) {
      await this.#changed.waitForChange();
    }
    if (this.#isEnding) await this.#ended;
  }

  /** Waits until the host has left. An error that ends it is otherwise an unhandled rejection. */
  waitEnded(): Promise<void> {
    return this.#ended;
  }

  /** Hands the inboxes over to the other hosts. It waits up to 30 s for running handlers. */
  close(): Promise<void> {
    this.#isEnding = true;
    this.#changed.notifyAll();
    return this.#ended;
  }

  /** @internal A restore can move a position back, and leave the inbox's follow valid. */
  reloadPositions(): void {
    for (const inbox of this.#inboxes.values()) {
      inbox.state.isStale = true;
      this.#queueWake(inbox);
    }
  }

  /**
   * @internal Leaves without waiting for handlers. `reason` is reported only after `allLeft`,
   * because an unhandled rejection would end the process before the other members' releases.
   */
  endWithClient(reason: unknown, allLeft: Promise<unknown>): void {
    this.#allLeft = allLeft;
    this.#failHost(reason);
  }

  #failHost(cause: unknown): void {
    this.#failure ??= { cause };
    this.#isEnding = true;
    this.#changed.notifyAll();
    this.#drained.notifyAll();
  }

  async #runHost(): Promise<void> {
    const rounds = this.#membership
      .runRounds(() => this.#onRound())
      .catch((error) => this.#failHost(error));
    while (!this.#isEnding) await this.#changed.waitForChange();
    this.#names.close();
    this.#membership.startLeaving();
    this.#assignSlots([]);
    if (!this.#failure && this.#inboxes.size > 0)
      await this.#drained.waitForChange(DRAIN_TIMEOUT_MS);
    this.#context.isEnded = true;
    this.#membership.stopRounds();
    for (const { state } of this.#inboxes.values())
      if (state.slot) this.#context.attempts.releaseSlot(state.slot);
    // The next host must not suspect the inputs of the busy inboxes.
    const releases = [...this.#inboxes.values()]
      .filter((inbox) => inbox.isBusy)
      .map((inbox) => inbox.releaseOwnership(REMOVAL_TIMEOUT_MS));
    // A heartbeat that follows the removal would create the cursor again.
    const commitsEnded = new ChangeSignal();
    Promise.all([rounds, ...releases]).then(() => commitsEnded.notifyAll());
    await commitsEnded.waitForChange(REMOVAL_TIMEOUT_MS);
    // If this fails, the other hosts remove the cursor after their timeout.
    const removal = this.#membership.createRemoval(this.#context.hostId);
    await this.#context.commitTransaction(removal, undefined, REMOVAL_TIMEOUT_MS).catch(() => {});
  }

  #onRound(): void {
    const { members, hostId, inputMemory, replyMemory, retryMemory, options } = this.#context;
    if (inputMemory.checkBlocked()) {
      options.logger.warn(
        "inputs have waited for a minute, because running handlers hold twice followBufferBytes",
      );
    }
    if ([replyMemory.checkBlocked(), retryMemory.checkBlocked()].includes(true)) {
      options.logger.warn(
        "inputs have waited for a minute, because replies hold half of submissionBufferBytes",
      );
    }
    const activeIds = [...members]
      .filter(([, count]) => count > 0n)
      .map(([id]) => id)
      .sort((a, b) => a - b);
    if (!this.#isEnding && `${activeIds}` !== `${this.#activeIds}`) {
      this.#activeIds = activeIds;
      this.#assignSlots(listAssignedSlots(hostId, activeIds));
      this.#changed.notifyAll();
    }
    this.#expiryCheck.onRound(this.#slots.has(EXPIRY_CHECK_SLOT));
  }

  #assignSlots(slots: number[]): void {
    const addedSlots = new Set(slots.filter((slot) => !this.#slots.has(slot)));
    this.#slots = new Set(slots);
    for (const [stream, inbox] of this.#inboxes) {
      if (!inbox.state.isStopped && !this.#slots.has(getSlot(stream))) {
        inbox.state.isStopped = true;
        this.#queueWake(inbox);
      }
    }
    for (const stream of addedSlots.size > 0 ? this.#names.listNames() : []) {
      if (addedSlots.has(getSlot(stream))) this.#startIfAssigned(stream, true);
    }
  }

  #startIfAssigned(stream: string, isInitial: boolean): void {
    const isAssigned = this.#slots.has(getSlot(stream)) && this.#context.isInbox(stream);
    if (isAssigned && !this.#inboxes.has(stream)) {
      this.#runInbox(stream, isInitial).catch((error) => this.#failHost(error));
    }
  }

  async #runInbox(stream: string, isInitial: boolean): Promise<void> {
    const inbox = new Inbox(this.#context, stream, isInitial);
    this.#inboxes.set(stream, inbox);
    this.#queueWake(inbox);
    const end = await inbox.consumeInputs();
    this.#inboxes.delete(stream);
    if (end) this.#names.markEnded(stream, end.endOffset);
    else this.#startIfAssigned(stream, true);
    if (this.#inboxes.size === 0) this.#drained.notifyAll();
  }

  #queueWake(inbox: Inbox): void {
    this.#wakeStack.push(inbox);
    if (!this.#isTurnScheduled) {
      this.#isTurnScheduled = true;
      queueMicrotask(() => this.#wakeInboxes());
    }
  }

  #wakeInboxes(): void {
    for (const inbox of this.#wakeStack.splice(-WAKES_PER_TURN)) inbox.state.changed.notifyAll();
    this.#isTurnScheduled = this.#wakeStack.length > 0;
    if (this.#isTurnScheduled) setTimeout(() => this.#wakeInboxes(), TURN_INTERVAL_MS);
  }
}
