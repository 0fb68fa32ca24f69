import { getBackoffMs } from "./clock.js";
import type { ConnectionListener, GatewayConnection } from "./connection.js";
import { copyError, createTimeoutError, type TandemError } from "./errors.js";
import { FrameType, type Reader, Writer } from "./wire.js";

const MAX_UNANSWERED_REQUESTS = 1024;
const [DELETED_FLAG, CLOSED_FLAG, METADATA_FLAG, START_OFFSET_FLAG] = [1, 2, 4, 8];

export interface StreamState {
  firstOffset: number;
  nextOffset: number;
  isDeleted: boolean;
  isClosed: boolean;
  cursors: Map<string, bigint>;
  metadata: Record<string, string>;
  /** The next offset at which the stream last expired, or else 0. */
  startOffset: number;
}

export function readState(reader: Reader): StreamState {
  const [firstOffset, nextOffset, flags] = [
    reader.readVarint(),
    reader.readVarint(),
    reader.readByte(),
  ];
  return {
    firstOffset,
    nextOffset,
    isDeleted: (flags & DELETED_FLAG) !== 0,
    isClosed: (flags & CLOSED_FLAG) !== 0,
    cursors: new Map(reader.readList(() => [reader.readString(), reader.readInt64()])),
    metadata: flags & METADATA_FLAG ? reader.readStringPairs() : {},
    startOffset: flags & START_OFFSET_FLAG ? reader.readVarint() : 0,
  };
}

export type RequestSender = <T>(
  type: number,
  body: Writer,
  readResult: (reader: Reader) => T,
) => Promise<T>;

interface PendingRequest {
  type: number;
  body: Uint8Array;
  transmissionCount: number;
  lastError?: TandemError;
  onResult(reader: Reader): void;
  onError(error: TandemError): void;
}

/** Repeats each request after a reconnect or a retryable error, until its timeout. */
export class RequestTable implements ConnectionListener {
  readonly #gateway: GatewayConnection;
  readonly #unfinished = new Set<PendingRequest>();
  readonly #unsent = new Set<PendingRequest>();
  readonly #unanswered = new Map<number, PendingRequest>();
  #lastId = 0;

  constructor(gateway: GatewayConnection) {
    this.#gateway = gateway;
  }

  sendRequest<T>(
    type: number,
    body: Writer,
    timeoutMs: number,
    readResult: (reader: Reader) => T,
  ): Promise<T> {
    return new Promise((resolve, reject) => {
      if (this.#gateway.closeReason) throw this.#gateway.closeReason;
      const finishRequest = () => {
        clearTimeout(timer);
        this.#unfinished.delete(request);
        this.#unsent.delete(request);
      };
      const request: PendingRequest = {
        type,
        body: body.getBytes(),
        transmissionCount: 0,
        onResult(reader) {
          resolve(readResult(reader));
          finishRequest();
        },
        onError(error) {
          reject(error);
          finishRequest();
        },
      };
      const timer = setTimeout(() => {
        const cause = this.#gateway.lastError ?? request.lastError;
        request.onError(
          createTimeoutError("the request", timeoutMs, cause, isOutcomeKnown(request, 0)),
        );
      }, timeoutMs);
      this.#unfinished.add(request);
      this.#enqueueRequest(request);
    });
  }

  onConnected(): void {
    this.#sendQueued();
  }

  onDisconnected(): void {
    for (const request of this.#unanswered.values()) this.#enqueueRequest(request);
    this.#unanswered.clear();
  }

  onFrame(type: number, reader: Reader): void {
    if (type !== FrameType.RESPONSE) return;
    const id = reader.readVarint();
    const request = this.#unanswered.get(id);
    if (!request) return;
    const error = reader.readByte() ? reader.readError() : undefined;
    if (!error) {
      request.onResult(reader);
    } else if (error.isRetryable) {
      request.lastError = error;
      setTimeout(() => this.#enqueueRequest(request), getBackoffMs(request.transmissionCount));
    } else {
      request.onError(copyError(error, isOutcomeKnown(request, 1)));
    }
    this.#unanswered.delete(id);
    this.#sendQueued();
  }

  onClosed(reason: TandemError): void {
    for (const request of this.#unfinished)
      request.onError(copyError(reason, isOutcomeKnown(request, 0)));
  }

  #enqueueRequest(request: PendingRequest): void {
    if (this.#unfinished.has(request)) this.#unsent.add(request);
    this.#sendQueued();
  }

  #sendQueued(): void {
    for (const request of this.#unsent) {
      if (!this.#gateway.isReady || this.#unanswered.size >= MAX_UNANSWERED_REQUESTS) return;
      this.#unsent.delete(request);
      this.#unanswered.set(++this.#lastId, request);
      request.transmissionCount++;
      this.#gateway.sendFrame(
        request.type,
        new Writer().writeVarints(this.#lastId).writeRaw(request.body),
      );
    }
  }
}

/** `failedCount` is the number of transmissions that are known to have had no effect. */
function isOutcomeKnown(request: PendingRequest, failedCount: number): boolean {
  const isReadOnly = request.type === FrameType.STAT || request.type === FrameType.LIST_STREAMS;
  return isReadOnly || request.transmissionCount <= failedCount;
}
