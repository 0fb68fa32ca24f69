import type { Client } from "../client.js";
import type { CommitPipeline } from "../commits.js";
import type { ConsumerContext } from "../consumer.js";
import { TandemError } from "../errors.js";
import { checkName, checkRange, checkStreamName, checkTimeout } from "../limits.js";
import { checkOptions, checkType } from "../options.js";
import type { StreamRecord } from "../record.js";
import type { SubscriptionTable } from "../subscriptions.js";
import type { Transaction } from "../transaction.js";
import { AttemptMemory } from "./attempt-memory.js";
import { AttemptScheduler } from "./attempt-scheduler.js";
import type { BackgroundHeartbeat } from "./background-heartbeat.js";
import { type CursorNames, listCursorNames } from "./cursors.js";
import { ExpiringPermits } from "./permits.js";

export const GROUP_STREAM_PREFIX = "consumer-groups/";
/** It does not follow the client's setting, with which a call might never get its result. */
export const CALL_OPTIONS = { timeoutMs: 60_000 };

/** An input kills all hosts of its process, so they share the scheduler that isolates it. */
const PROCESS_SCHEDULER = new AttemptScheduler();

export interface GroupOptions {
  /** A name without "/". Groups with different names each get every input. */
  group: string;
  /** Adds the effects of `input` to `reply`, which then commits exactly once. */
  handler(input: StreamRecord, reply: Transaction): unknown;
  /** The failed attempts after which an input becomes a dead letter; 5. */
  maxAttempts?: number;
  /** The default is consumer-groups/GROUP/dead-letters. */
  deadLetterStream?: string;
  /** The wait after the first failure, which doubles up to a minute; 250. */
  retryDelayMs?: number;
  /** How long a host may be silent before the others take over; 3,000. */
  hostTimeoutMs?: number;
  /** How many waiting inputs of one inbox may share a transaction; 1. */
  maxBatchSize?: number;
  /** Receives failed attempts, dead letters and takeovers; `console`. */
  logger?: { warn(message: string, error?: unknown): void };
}

/** What the parts of a group's host share. */
export class GroupContext {
  readonly options: Required<GroupOptions>;
  readonly membersStream: string;
  readonly hostId = createHostId();
  /** By host id, the heartbeat count in the latest round. */
  members = new Map<number, bigint>();
  /** Whether another member has been silent since this host's first round. */
  hasUnconfirmedMember = false;
  roundCount = 0;
  openQueueCount = 0;
  isEnded = false;
  readonly cursorNames: CursorNames;
  readonly subscriptions: SubscriptionTable;
  readonly attempts = PROCESS_SCHEDULER;
  /** Set by the isolated attempt, which takes its counts back if this host is removed. */
  onRemoved: (() => void) | undefined;
  readonly inputMemory: AttemptMemory;
  readonly replyMemory: AttemptMemory;
  /** For the retries of replies that have stalled, so that no other reply waits behind them. */
  readonly retryMemory: AttemptMemory;
  hasDiscardedReply = false;
  #lastHandlerStart = Promise.resolve();
  /** What the inputs that wait behind another input of their inbox may still take. */
  freeQueueBytes: number;
  /** What the replies that wait for an outage or a quota may still take. */
  freeStalledBytes: number;
  /** Without these, a heartbeat would wait behind an operation of every inbox. */
  readonly claimPermits = new ExpiringPermits(512, 500);
  readonly commitPermits = new ExpiringPermits(1024, 500);

  constructor(
    readonly client: Client,
    readonly commits: CommitPipeline,
    { subscriptions, bufferLimitBytes }: ConsumerContext,
    readonly prefix: string,
    options: GroupOptions,
    /** Returns undefined in a browser. */
    readonly startBackgroundHeartbeat: (
      stream: string,
      cursorName: string,
    ) => BackgroundHeartbeat | undefined = () => undefined,
  ) {
    // A logger can be of any class.
    const { logger = console, ...otherOptions } = checkType("options", options, "object");
    checkType("logger.warn", logger?.warn, "function");
    checkOptions(otherOptions, {
      group: ["string"],
      handler: ["function"],
      maxAttempts: ["number"],
      deadLetterStream: ["string"],
      retryDelayMs: ["number"],
      hostTimeoutMs: ["number"],
      maxBatchSize: ["number"],
    });
    const { group, handler } = options;
    if (checkName("group", group).includes("/"))
      throw new RangeError(`group is "${group}"; expected a name without /`);
    if (typeof handler !== "function")
      throw new TypeError(`handler has the type ${typeof handler}; expected a function`);
    this.membersStream = checkStreamName(`${GROUP_STREAM_PREFIX}${group}/members/${prefix}`);
    this.options = {
      group,
      handler,
      maxAttempts: checkRange("maxAttempts", options.maxAttempts ?? 5, 1),
      deadLetterStream: checkStreamName(
        options.deadLetterStream ?? `${GROUP_STREAM_PREFIX}${group}/dead-letters`,
      ),
      retryDelayMs: checkTimeout("retryDelayMs", options.retryDelayMs ?? 250),
      hostTimeoutMs: checkRange("hostTimeoutMs", options.hostTimeoutMs ?? 3000, 1000, 86_400_000),
      maxBatchSize: checkRange("maxBatchSize", options.maxBatchSize ?? 1, 1),
      logger,
    };
    this.cursorNames = listCursorNames(group);
    this.subscriptions = subscriptions;
    this.inputMemory = new AttemptMemory(2 * bufferLimitBytes);
    this.replyMemory = new AttemptMemory(commits.getBufferLimitBytes() / 2);
    this.retryMemory = new AttemptMemory(commits.getBufferLimitBytes() / 4);
    this.freeQueueBytes = bufferLimitBytes;
    this.freeStalledBytes = commits.getBufferLimitBytes() / 2;
  }

  /** Only a prefix within consumer-groups/ selects the streams of other groups. */
  isInbox(stream: string): boolean {
    const { group, deadLetterStream } = this.options;
    const ownPart = this.prefix.startsWith(GROUP_STREAM_PREFIX) ? `${group}/` : "";
    return !stream.startsWith(GROUP_STREAM_PREFIX + ownPart) && stream !== deadLetterStream;
  }

  /** Handlers start one microtask apart, so that a reply is charged before many others exist. */
  waitForHandlerStart(): Promise<void> {
    this.#lastHandlerStart = this.#lastHandlerStart.then(() => {});
    return this.#lastHandlerStart;
  }

  /** With `connectionNumber`, the transaction is sent on no other connection. */
  async commitTransaction(
    transaction: Transaction,
    connectionNumber?: number,
    timeoutMs = CALL_OPTIONS.timeoutMs,
  ): Promise<void> {
    await this.commits.commitForHost(transaction.encodeContent(), timeoutMs, connectionNumber);
  }

  commitOnInbox(
    transaction: Transaction,
    connectionNumber?: number,
    timeoutMs?: number,
  ): Promise<void> {
    return this.commitPermits.runWithPermit(() =>
      this.commitTransaction(transaction, connectionNumber, timeoutMs),
    );
  }
}

function createHostId(): number {
  const [bits = 0n] = crypto.getRandomValues(new BigUint64Array(1));
  return Number(bits % BigInt(Number.MAX_SAFE_INTEGER)) + 1;
}

/** Returns whether `error` says nothing about the operation that got it. */
export function isTransient(error: unknown): boolean {
  return (
    error instanceof TandemError &&
    (error.isRetryable || error.code === "EXPIRED" || error.code === "HISTORY_CHANGED")
  );
}

/** Returns whether a handler's `error` is a transient error of a client, or results from one. */
export function hasTransientCause(error: unknown): boolean {
  const errors = new Set([error]);
  for (const each of errors) {
    if (each instanceof Error) errors.add(each.cause);
    if (each instanceof AggregateError) for (const part of each.errors) errors.add(part);
  }
  return [...errors].some((each) => isTransient(each) && !isLostPosition(each));
}

/** A follow's HISTORY_CHANGED is permanent. A commit's has an unknown outcome. */
function isLostPosition(error: unknown): boolean {
  return hasCode(error, "HISTORY_CHANGED") && error.isOutcomeKnown;
}

export function hasCode(error: unknown, code: TandemError["code"]): error is TandemError {
  return error instanceof TandemError && error.code === code;
}
