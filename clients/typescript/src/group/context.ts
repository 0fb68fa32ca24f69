import type { Client } from "../client.js";
import { TandemError } from "../errors.js";
import { checkName, checkRange, checkStreamName, checkTimeout } from "../limits.js";
import { checkOptions } from "../options.js";
import type { StreamRecord } from "../record.js";
import type { SubscriptionTable } from "../subscriptions.js";
import type { Transaction } from "../transaction.js";
import { ExpiringPermits } from "./permits.js";

export const GROUP_STREAM_PREFIX = "consumer-groups/";
/** It does not follow the client's setting, with which a call might never get its result. */
export const CALL_OPTIONS = { timeoutMs: 60_000 };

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
  roundCount = 0;
  openQueueCount = 0;
  /** Held for the attempt that decides whether an input kills its hosts. */
  readonly lastTakeoverPermits = new ExpiringPermits(1, 10_000);
  /** Without these, a heartbeat would wait behind an operation of every inbox. */
  readonly claimPermits = new ExpiringPermits(512, 500);
  readonly commitPermits = new ExpiringPermits(1024, 500);

  constructor(
    readonly client: Client,
    readonly subscriptions: SubscriptionTable,
    prefix: string,
    options: GroupOptions,
  ) {
    const { group, handler } = checkOptions(options, {
      group: ["string"],
      handler: ["function"],
      maxAttempts: ["number"],
      deadLetterStream: ["string"],
      retryDelayMs: ["number"],
      hostTimeoutMs: ["number"],
      maxBatchSize: ["number"],
      logger: ["object", "function"],
    });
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
      logger: options.logger ?? console,
    };
  }

  async commitTransaction(transaction: Transaction): Promise<void> {
    await this.client.waitWritable();
    await this.client.commit(transaction, CALL_OPTIONS);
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

export function hasCode(error: unknown, code: TandemError["code"]): error is TandemError {
  return error instanceof TandemError && error.code === code;
}
