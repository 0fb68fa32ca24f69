import { listExpiredPage } from "../listing.js";
import type { RequestSender } from "../requests.js";
import { Transaction } from "../transaction.js";
import {
  CALL_OPTIONS,
  GROUP_STREAM_PREFIX,
  type GroupContext,
  hasCode,
  isTransient,
} from "./context.js";

/** The host with this slot checks for the whole group. */
export const EXPIRY_CHECK_SLOT = 0;
const CURSOR_NAME = "reported";
const PAGE_STREAMS = 1000;
const INTERVAL_ROUNDS = 1200;
const RETRY_ROUNDS = 60;

/** Warns of the inboxes that have expired with unanswered inputs, even while no host ran. */
export class ExpiryCheck {
  #dueRound = 0;
  #connectionNumber = 0;
  #isRunning = false;

  /** The client's `close` must not wait for `sendRequest`, which needs every partition. */
  constructor(
    readonly context: GroupContext,
    readonly sendRequest: RequestSender,
  ) {}

  /** `hasSlot` says that EXPIRY_CHECK_SLOT is assigned to this host. */
  onRound(hasSlot: boolean): void {
    const { commits, roundCount } = this.context;
    const hasReconnected = this.#connectionNumber !== commits.connectionNumber;
    if (!hasSlot) {
      this.#dueRound = 0;
    } else if (!this.#isRunning && (hasReconnected || roundCount >= this.#dueRound)) {
      this.#connectionNumber = commits.connectionNumber;
      this.#runCheck();
    }
  }

  async #runCheck(): Promise<void> {
    this.#isRunning = true;
    let delayRounds = INTERVAL_ROUNDS;
    try {
      await this.#reportInboxes();
    } catch (error) {
      // A cluster at format level 1 keeps no expiries.
      const isExpected = hasCode(error, "UNSUPPORTED_VERSION") || this.context.isEnded;
      if (isTransient(error)) delayRounds = RETRY_ROUNDS;
      else if (!isExpected)
        this.context.options.logger.warn(
          "cannot check for expired inboxes, and will try again",
          error,
        );
    }
    this.#dueRound = this.context.roundCount + delayRounds;
    this.#isRunning = false;
  }

  async #reportInboxes(): Promise<void> {
    const { context, sendRequest } = this;
    const { group, logger } = context.options;
    const stream = `${GROUP_STREAM_PREFIX}${group}/expired/${context.prefix}`;
    const { cursors } = await context.client.stat(stream, CALL_OPTIONS);
    const query = { cursorName: group, afterTimestamp: cursors.get(CURSOR_NAME) ?? 0n };
    let firstTimestamp = 0;
    for (let after: string | undefined = ""; after !== undefined;) {
      const page = await listExpiredPage(sendRequest, context.prefix, after, PAGE_STREAMS, query);
      if (context.isEnded) return;
      firstTimestamp ||= page.timestamp;
      const inboxes = page.streams
        .filter(({ name }) => context.isInbox(name))
        .map(({ name, nextOffset }) => `"${name}" at offset ${nextOffset}`);
      if (inboxes.length > 0) {
        logger.warn(
          `inboxes have expired with inputs that group "${group}" has not answered: ${inboxes.join(", ")}`,
        );
      }
      after = page.streams[PAGE_STREAMS - 1]?.name;
    }
    const report = new Transaction({ sender: stream, ordered: false });
    await context.commitTransaction(report.setCursor(stream, CURSOR_NAME, firstTimestamp));
  }
}
