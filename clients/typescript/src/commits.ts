import { type CommitOutcome, type CommitResult, PendingCommit, SenderChain } from "./chain.js";
import { getBackoffMs } from "./clock.js";
import type { ConnectionListener, GatewayConnection } from "./connection.js";
import { copyError, createTimeoutError, type ErrorCode, TandemError } from "./errors.js";
import { GatewayOutage, isGatewayRefusal, OUTAGE_CONDITION } from "./gateway-outage.js";
import { OutageShare } from "./outage-share.js";
import { SendQueue } from "./send-queue.js";
import { SequenceTable } from "./sequences.js";
import { ChangeSignal } from "./signal.js";
import { StoppedSenders } from "./stopped-senders.js";
import { COMMIT_OVERHEAD_BYTES, type EncodedTransaction, getBufferBytes } from "./transaction.js";
import { FrameType, type Reader, Writer } from "./wire.js";

const PREVIOUS_SUBMIT_TAG = 10;
const [COMMITTED, DUPLICATE, KEY_MISMATCH, ABORTED, REFUSED, RESEND, EXPIRED] = [
  0, 1, 2, 3, 4, 5, 6,
];
/** A transmission that starts this close to the deadline could still be unanswered at it. */
const QUOTA_DEADLINE_MARGIN_MS = 100;
/** The final errors that precede the check of a key, which an earlier copy may have committed. */
const KEY_UNCHECKED_CODES: ErrorCode[] = ["EXPIRED", "PERMISSION_DENIED"];

/** The latest submission of each transaction, through any client. */
const submissions = new WeakMap<EncodedTransaction, PendingCommit>();

/**
 * Sends transactions until they have a final result. A timeout ends only the call, unless the
 * transaction waits for a quota. An outage drops those beyond half of the submission buffer.
 */
export class CommitPipeline implements ConnectionListener {
  readonly stoppedSenders = new StoppedSenders();
  /** Identifies the current connection, or the next one while there is none. */
  connectionNumber = 0;
  readonly #gateway: GatewayConnection;
  readonly #sequences: SequenceTable;
  readonly #chains = new Map<string | symbol, SenderChain>();
  readonly #sendQueue = new SendQueue();
  /** Others can wait for these and fill the window meanwhile, so these do not wait for it. */
  readonly #retransmittingChains = new Set<SenderChain>();
  readonly #bufferLimitBytes: number;
  readonly #failsFast: boolean;
  readonly #outageShare: OutageShare;
  #bufferBytes = 0;
  readonly #writable = new ChangeSignal();
  #chargedBytes = 0;
  #isSendScheduled = false;
  /** Set from a refusal by the whole gateway until it has answered every transmission. */
  #cutOffError: TandemError | undefined;
  readonly #gatewayOutage = new GatewayOutage(
    () => !this.#gateway.isReady && !this.#gateway.closeReason,
    (refusal) => {
      if (!this.#shouldFailFast(refusal)) return;
      for (const chain of this.#chains.values()) this.#failWaitingCalls(chain, refusal);
    },
  );

  constructor(gateway: GatewayConnection, bufferLimitBytes: number, failsFast: boolean) {
    this.#failsFast = failsFast;
    this.#gateway = gateway;
    this.#sequences = new SequenceTable(gateway);
    this.#bufferLimitBytes = bufferLimitBytes;
    this.#outageShare = new OutageShare(bufferLimitBytes / 2);
  }

  commitTransaction(content: EncodedTransaction, timeoutMs: number): Promise<CommitResult> {
    const commit = this.#getSubmission(content);
    commit.deadlineMs = Math.max(commit.deadlineMs, performance.now() + timeoutMs);
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => {
        if (commit.waiters.size === 1 && this.#dropIfOverQuota(commit)) return;
        commit.waiters.delete(onOutcome);
        reject(
          createTimeoutError(
            "the commit",
            timeoutMs,
            this.#gateway.lastError ?? commit.chain.lastError,
            false,
          ),
        );
      }, timeoutMs);
      const onOutcome = (outcome: CommitOutcome) => {
        clearTimeout(timer);
        commit.isReported ||= outcome === commit.outcome;
        if (outcome instanceof TandemError) reject(outcome);
        else resolve(outcome);
      };
      if (commit.outcome) onOutcome(commit.outcome);
      else commit.waiters.add(onOutcome);
    });
  }

  /**
   * Commits a consumer group's unordered transaction, even if the buffer is full. With
   * `connectionNumber`, it is sent only on that connection, and otherwise ends as EXPIRED. After any
   * error it starts again, so its conditions must prevent a second copy.
   */
  async commitForHost(
    content: EncodedTransaction,
    timeoutMs: number,
    connectionNumber: number | undefined,
  ): Promise<CommitResult> {
    if (submissions.get(content)?.outcome instanceof TandemError) submissions.delete(content);
    if (connectionNumber !== undefined && connectionNumber !== this.connectionNumber)
      throw createDisconnectionError();
    const commit = this.#getSubmission(content, false);
    commit.isBoundToConnection = connectionNumber !== undefined;
    return this.commitTransaction(content, timeoutMs).catch((error: TandemError) => {
      if (!commit.outcome && !commit.mayCommit()) this.#finishCommit(commit, error);
      throw error;
    });
  }

  getBufferLimitBytes(): number {
    return this.#bufferLimitBytes;
  }

  async waitWritable(): Promise<void> {
    while (this.#bufferBytes >= this.#bufferLimitBytes) {
      await this.#writable.waitForChange();
    }
  }

  onConnected(isNewClientId: boolean): void {
    if (
      isNewClientId &&
      [...this.#sequences.unfinished.values()].some((commit) => commit.mayCommit())
    ) {
      // Under another client id, a retransmission would be stored again.
      this.#gateway.close(
        new TandemError(
          "UNAUTHENTICATED",
          "the client id changed while commits were unanswered; create a new client",
        ),
      );
    } else {
      this.#sequences.scheduleReport();
      this.#scheduleSend();
    }
  }

  onDisconnected(): void {
    this.#chargedBytes = 0;
    this.#cutOffError = undefined;
    // A later timeout is due to the outage, and must not drop a transaction for an earlier quota.
    for (const chain of this.#chains.values()) chain.lastError = undefined;
    this.connectionNumber++;
    for (const { head } of this.#chains.values()) {
      if (head?.isBoundToConnection) this.#finishCommit(head, createDisconnectionError());
    }
    for (const commit of this.#sequences.unfinished.values()) {
      if (commit.state === "inFlight") {
        commit.chain.markUnresolved(commit);
        this.#enqueueChain(commit.chain);
      }
    }
  }

  onFrame(type: number, reader: Reader): void {
    if (type === FrameType.COMMIT_RESULT) this.#onResult(reader);
    else if (type === FrameType.COMMIT_WINDOW)
      this.#gateway.commitWindowBytes = reader.readVarint();
    else if (type !== FrameType.PONG) return;
    this.#scheduleSend();
  }

  onClosed(reason: TandemError): void {
    for (const chain of this.#chains.values()) {
      for (let commit = chain.head; commit; commit = chain.head) {
        this.#finishCommit(
          commit,
          copyError(reason, !commit.mayCommit() && !commit.content.isKeyed),
        );
      }
    }
    this.#sequences.sendReport();
  }

  /** Returns the earlier submission that this call retries, or else starts a new one. */
  #getSubmission(content: EncodedTransaction, isBufferLimited = true): PendingCommit {
    const earlier = submissions.get(content);
    if (earlier && !canStartAgain(earlier)) {
      if (earlier.owner === this || (earlier.outcome && !content.isKeyed)) return earlier;
      if (!content.isKeyed) {
        throw new TandemError(
          "INVALID_REQUEST",
          "the transaction is pending in another client, and has no idempotency key",
          { isOutcomeKnown: false },
        );
      }
    }
    if (this.#gateway.closeReason) throw copyError(this.#gateway.closeReason, !content.isKeyed);
    this.stoppedSenders.checkTurn(content, earlier?.gapPosition);
    if (isBufferLimited && this.#bufferBytes >= this.#bufferLimitBytes) {
      this.#outageShare.hasOtherDemand = true;
      throw new TandemError(
        "OVERLOADED",
        `submissionBufferBytes (${this.#bufferLimitBytes}) are in use; call waitWritable`,
        { isOutcomeKnown: !content.isKeyed },
      );
    }
    if (earlier?.gapPosition) this.stoppedSenders.recordResubmission(content.sender);
    this.#bufferBytes += getBufferBytes(content);
    const key = content.isOrdered ? content.sender : Symbol();
    const chain = this.#chains.get(key) ?? new SenderChain(key, this.#sequences);
    this.#chains.set(key, chain);
    const commit = new PendingCommit(content, chain, this);
    if (earlier && !(earlier.outcome instanceof TandemError && earlier.outcome.isOutcomeKnown)) {
      commit.firstCallTime = earlier.firstCallTime;
    }
    submissions.set(content, commit);
    chain.appendCommit(commit);
    this.#sendQueue.addCommit(commit);
    this.#enqueueChain(chain);
    return commit;
  }

  #onResult(reader: Reader): void {
    const [sequence, status] = [reader.readVarint(), reader.readByte()];
    const commit = this.#sequences.unfinished.get(sequence);
    if (commit?.state !== "inFlight") {
      throw new TandemError(
        "MALFORMED_FRAME",
        `sequence ${sequence} has no unanswered transmission`,
      );
    }
    if (status === COMMITTED || status === DUPLICATE || status === KEY_MISMATCH) {
      this.#onOffsets(
        commit,
        status,
        reader.readTimestamp(),
        reader.readList(() => reader.readVarint()),
      );
    } else if (status === ABORTED) {
      this.#onAborted(commit, reader.readError());
    } else if (status === REFUSED) {
      const refusal = this.#gatewayOutage.classifyRefusal(reader.readError());
      this.#onRefused(commit, refusal);
    } else if (status === RESEND) {
      this.#scheduleResend(commit);
    } else if (status === EXPIRED) {
      this.#onExpired(commit);
    } else {
      throw new TandemError("MALFORMED_FRAME", `COMMIT_RESULT has the unknown status ${status}`);
    }
    if (status !== REFUSED) this.#gatewayOutage.recordAdmission();
    this.#chargedBytes -= commit.chargedBytes;
    this.#limitOutageShare();
    this.#enqueueChain(commit.chain);
    // Leaving earlier would turn the other refusals into unknown outcomes.
    if (this.#cutOffError && this.#chargedBytes === 0) {
      if (this.#failsFast) this.#gatewayOutage.repeatUntilConnected(this.#cutOffError);
      this.#gateway.leaveGateway(this.#cutOffError);
    }
  }

  #onOffsets(
    commit: PendingCommit,
    status: number,
    timestamp: number,
    streamOffsets: number[],
  ): void {
    const { sender, appendLocations } = commit.content;
    this.#gateway.raiseSeenTimestamp(timestamp);
    this.#outageShare.recordAnswer(commit);
    if (status === KEY_MISMATCH) {
      this.#finishCommit(
        commit,
        new TandemError(
          "KEY_MISMATCH",
          `sender "${sender}" has used this idempotency key for other content`,
          { stream: sender },
        ),
      );
      return;
    }
    const offsets = appendLocations.map(([streamIndex, recordIndex]) => {
      const offset = streamOffsets[streamIndex];
      if (offset === undefined)
        throw new TandemError(
          "MALFORMED_FRAME",
          `COMMIT_RESULT has no offset for stream ${streamIndex}`,
        );
      return offset + recordIndex;
    });
    this.#finishCommit(commit, { timestamp, offsets, isDuplicate: status === DUPLICATE });
  }

  #onAborted(commit: PendingCommit, error: TandemError): void {
    const chain = commit.chain;
    this.#outageShare.recordError(commit, error, performance.now());
    if (!error.isRetryable) {
      const isKeyUnchecked = commit.content.isKeyed && KEY_UNCHECKED_CODES.includes(error.code);
      this.#finishCommit(
        commit,
        copyError(error, error.code !== "HISTORY_CHANGED" && !isKeyUnchecked),
      );
      return;
    }
    if (this.#shouldFailFast(error)) {
      this.#finishCommit(commit, copyError(error, !commit.content.isKeyed));
    } else if (chain.counts.aborted > 0) {
      // An abort that follows from an earlier one is progress towards renumbering.
      chain.window++;
      chain.markAborted(commit);
    } else {
      chain.lastError = error;
      this.#suspendChain(chain);
      chain.markAborted(commit);
    }
  }

  #shouldFailFast(error: TandemError): boolean {
    return (
      this.#failsFast &&
      (error.code === "DISK_FULL" ||
        error.code === "QUOTA_EXCEEDED" ||
        error.condition === OUTAGE_CONDITION)
    );
  }

  /**
   * Drops `commit` if it has no sequence and its chain waits for a quota. Its successors are dropped
   * with it, and its sender stops, so that nothing overtakes its retry.
   */
  #dropIfOverQuota(commit: PendingCommit): boolean {
    const cause = commit.chain.lastError;
    if (commit.state !== "unsent" || cause?.code !== "QUOTA_EXCEEDED") return false;
    const droppedCommits: PendingCommit[] = [];
    for (let later: PendingCommit | undefined = commit; later; later = later.next)
      droppedCommits.push(later);
    this.#dropCommits(droppedCommits, () => cause);
    return true;
  }

  #limitOutageShare(): void {
    const chains = this.#chains.values();
    const excess = this.#outageShare.listExcess(chains, this.#bufferBytes, performance.now());
    this.#dropCommits(excess, ({ lastError }) => {
      const suffix = lastError ? `; the last error was: ${lastError.message}` : "";
      return new TandemError(
        lastError?.code === "DISK_FULL" ? "DISK_FULL" : "UNAVAILABLE",
        `half of the submission buffer waits for unavailable partitions${suffix}`,
      );
    });
  }

  /** `commits` are unsent, in their order, and have all their successors among them. */
  #dropCommits(commits: PendingCommit[], getCause: (chain: SenderChain) => TandemError): void {
    for (const dropped of this.#failsFast ? [] : [...commits].reverse())
      dropped.gapPosition = this.stoppedSenders.recordDrop(dropped.content);
    for (const dropped of commits) {
      // Without a waiting call, its retry would only get this error.
      dropped.isReported = true;
      this.#removeCommit(dropped, copyError(getCause(dropped.chain), !dropped.content.isKeyed));
    }
  }

  /**
   * Ends the calls of a chain that awaits the outcome of an unavailable partition. A transaction
   * with a sequence stays in the chain, as after a timeout.
   */
  #failWaitingCalls(chain: SenderChain, cause: TandemError): void {
    for (let commit = chain.head, next = commit?.next; commit; commit = next, next = commit?.next) {
      if (commit.waiters.size === 0) continue;
      if (commit.state === "unsent") {
        this.#finishCommit(commit, copyError(cause, !commit.content.isKeyed));
      } else {
        notifyWaiters(commit, copyError(cause, false));
      }
    }
  }

  #onRefused(commit: PendingCommit, error: TandemError): void {
    if (isGatewayRefusal(error)) this.#cutOffError = error;
    if (error.code === "EXPIRED" || (commit.isRetransmitted && !error.isRetryable)) {
      this.#finishCommit(commit, copyError(error, false));
    } else if (commit.isRetransmitted) {
      // A successor's refusal must not hide its cause.
      if (error.code !== "ABORTED") commit.chain.lastError = error;
      this.#outageShare.recordError(commit, error, performance.now());
      commit.chain.window = 1;
      this.#scheduleResend(commit);
      if (this.#shouldFailFast(error)) this.#failWaitingCalls(commit.chain, error);
    } else {
      this.#onAborted(commit, error);
    }
  }

  #onExpired(commit: PendingCommit): void {
    this.#sequences.resetSubmitTimeIfFarAhead();
    const message = "the transaction is older than the retry window or a recovery";
    if (commit.isRetransmitted) {
      this.#finishCommit(commit, new TandemError("EXPIRED", message, { isOutcomeKnown: false }));
      return;
    }
    // The only copy was rejected, so this client's cluster time is stale.
    if (commit.chain.counts.aborted === 0) this.#gateway.sendPing();
    this.#onAborted(commit, new TandemError("UNAVAILABLE", message));
  }

  #scheduleResend(commit: PendingCommit): void {
    commit.chain.markUnresolved(commit);
    this.#suspendChain(commit.chain);
    if (commit.chain.failureCount > 1) commit.chain.window = 1;
  }

  #suspendChain(chain: SenderChain): void {
    chain.backoffTimer ??= setTimeout(
      () => {
        chain.backoffTimer = undefined;
        const head = chain.head;
        if (head?.waiters.size && head.deadlineMs - performance.now() < QUOTA_DEADLINE_MARGIN_MS) {
          this.#dropIfOverQuota(head);
        }
        this.#enqueueChain(chain);
      },
      getBackoffMs(chain.failureCount++),
    );
  }

  #finishCommit(commit: PendingCommit, outcome: CommitOutcome): void {
    commit.chain.window++;
    commit.chain.failureCount = 0;
    commit.chain.lastError = undefined;
    this.#removeCommit(commit, outcome);
  }

  #removeCommit(commit: PendingCommit, outcome: CommitOutcome): void {
    const chain = commit.chain;
    commit.outcome = outcome;
    chain.removeCommit(commit);
    if (!chain.head) {
      clearTimeout(chain.backoffTimer);
      this.#chains.delete(chain.key);
    }
    this.#bufferBytes -= getBufferBytes(commit.content);
    if (this.#bufferBytes < this.#bufferLimitBytes) this.#writable.notifyAll();
    notifyWaiters(commit, outcome);
  }

  #enqueueChain(chain: SenderChain): void {
    if (chain.head && !chain.backoffTimer) {
      if (chain.counts.unresolved > 0) this.#retransmittingChains.add(chain);
      this.#sendQueue.addChain(chain);
      this.#scheduleSend();
    }
  }

  #scheduleSend(): void {
    if (!this.#isSendScheduled) {
      this.#isSendScheduled = true;
      queueMicrotask(() => this.#sendQueued());
    }
  }

  #sendQueued(): void {
    const gateway = this.#gateway;
    this.#isSendScheduled = false;
    const isEmpty = this.#sendQueue.isEmpty && this.#retransmittingChains.size === 0;
    if (isEmpty || !gateway.isReady || this.#cutOffError || !gateway.confirmTime()) return;
    for (const chain of this.#retransmittingChains) {
      while (chain.counts.unresolved > 0 && this.#sendNext(chain));
    }
    this.#retransmittingChains.clear();
    this.#sendQueue.serveChains(
      () => this.#chargedBytes < gateway.commitWindowBytes,
      (chain) => this.#sendTurn(chain),
    );
  }

  /**
   * Returns whether `chain` may have more to send. Once half of the window is used, a turn is one
   * transaction, because a burst of successors takes the cluster more rounds.
   */
  #sendTurn(chain: SenderChain): boolean {
    while (this.#sendNext(chain)) {
      if (2 * this.#chargedBytes >= this.#gateway.commitWindowBytes) return true;
    }
    return false;
  }

  /** Returns false if `chain` has nothing to send now. */
  #sendNext(chain: SenderChain): boolean {
    const commit = chain.pollSendable();
    if (!commit) return false;
    const { sequence, content, previous } = commit;
    const body = new Writer()
      .writeVarints(
        sequence,
        previous ? sequence - previous.sequence : 0,
        sequence - this.#sequences.watermark,
      )
      .writeInt64(commit.submitMicros)
      .writeInt64(this.#gateway.seenTimestamp)
      .writeRaw(content.body);
    if (content.isKeyed) {
      body.writeVarints(
        commit.pendingMillis,
        commit.callTime.getMillisSince(commit.firstCallTime),
        content.appendLocations.length,
      );
      for (const [streamIndex] of content.appendLocations) body.writeVarints(streamIndex);
    }
    body.writeRaw(content.taggedFields);
    if (previous) {
      const distance = Math.max(0, commit.submitMicros - previous.submitMicros);
      body.writeTaggedField(PREVIOUS_SUBMIT_TAG, new Writer().writeVarints(distance).getBytes());
    }
    this.#gateway.sendFrame(FrameType.COMMIT, body);
    commit.chargedBytes = body.length + COMMIT_OVERHEAD_BYTES;
    this.#chargedBytes += commit.chargedBytes;
    return true;
  }
}

function createDisconnectionError(): TandemError {
  const message = "the connection on which the transaction was valid has closed";
  return new TandemError("EXPIRED", message, { isOutcomeKnown: false });
}

function notifyWaiters(commit: PendingCommit, outcome: CommitOutcome): void {
  for (const waiter of commit.waiters) waiter(outcome);
  commit.waiters.clear();
}

/**
 * Returns whether a new submission cannot write a second copy. A caller must first learn of the
 * failure, because the sender's later transactions may have committed meanwhile.
 */
function canStartAgain({ outcome, isReported, content }: PendingCommit): boolean {
  return (
    outcome instanceof TandemError &&
    isReported &&
    (outcome.isOutcomeKnown ||
      (content.isKeyed && (outcome.isRetryable || KEY_UNCHECKED_CODES.includes(outcome.code))))
  );
}
