import type { CommitResult } from "./chain.js";
import { CommitPipeline } from "./commits.js";
import { GatewayConnection } from "./connection.js";
import type { ConsumerContext } from "./consumer.js";
import { createTimeoutError, TandemError } from "./errors.js";
import { Follow } from "./follow.js";
import type { HeartbeatStarter } from "./group/background-heartbeat.js";
import { GroupContext, type GroupOptions } from "./group/context.js";
import { GroupMember } from "./group/member.js";
import {
  checkLimit,
  checkName,
  checkPlacementKey,
  checkPrefix,
  checkRange,
  checkStreamName,
  checkTimeout,
} from "./limits.js";
import {
  deleteStreams,
  iterateNamedStates,
  iteratePages,
  iteratePrefixStates,
  listLags,
  type StreamLag,
  type StreamSummary,
} from "./listing.js";
import { checkOptions, checkType, type OptionTypes } from "./options.js";
import { type Position, parsePosition, StartKind } from "./position.js";
import { PrefixFollow } from "./prefix-follow.js";
import { SnapshotReader } from "./read.js";
import type { StreamRecord } from "./record.js";
import { type RequestSender, RequestTable, readState, type StreamState } from "./requests.js";
import { SubscriptionTable } from "./subscriptions.js";
import {
  APPEND_OPTION_TYPES,
  type AppendOptions,
  TRANSACTION_OPTION_TYPES,
  Transaction,
  type TransactionOptions,
} from "./transaction.js";
import { isConfidential, isWebSocketAddress, type TransportOpener } from "./transport.js";
import { WatchTable } from "./watches.js";
import { FrameType, Writer } from "./wire.js";

const MAX_READ_STREAMS = 100_000;
const LISTED_OFFSET_TAG = 1;
const NO_LIMIT = Number.MAX_SAFE_INTEGER - 1;

export interface ClientSettings {
  /** A token, or the cluster's secret. */
  credential?: string;
  /** Allows `credential` on a connection without TLS to a host other than loopback. */
  allowPlaintextCredential?: boolean;
  /** The default timeout of `connect` and of each call; 30,000. */
  timeoutMs?: number;
  /** The time without an answer after which the client moves to another node; 2,000. */
  silenceTimeoutMs?: number;
  /** The limit of unfinished transactions; 64 MiB. */
  submissionBufferBytes?: number;
  /** The limit of received records that one follow, prefix follow or read holds; 16 MiB. */
  followBufferBytes?: number;
  /** With HOST:PORT addresses, keeps the connection at the leader of the streams with this key. */
  placementKey?: string;
  /** Fails a commit to a partition that is known to be unavailable, instead of waiting for it. */
  failFast?: boolean;
}

export interface CallOptions {
  timeoutMs?: number;
}

export interface FollowOptions {
  /** The default is "earliest". */
  from?: Position;
  headersOnly?: boolean;
}

export interface PrefixFollowOptions extends FollowOptions {
  /** Resumes these streams at their positions, and starts all others at "earliest". */
  positions?: Iterable<[stream: string, position: Position]>;
}

export interface ReadOptions extends CallOptions {
  /** The default is "earliest". "last:N" counts back from `to`. */
  from?: Position;
  /** The read stops before this position. The default is "tail". */
  to?: Position;
  limitPerStream?: number;
}

export const SETTING_TYPES: OptionTypes<ClientSettings> = {
  credential: ["string"],
  allowPlaintextCredential: ["boolean"],
  timeoutMs: ["number"],
  silenceTimeoutMs: ["number"],
  submissionBufferBytes: ["number"],
  followBufferBytes: ["number"],
  placementKey: ["string"],
  failFast: ["boolean"],
};
const CALL_OPTION_TYPES: OptionTypes<CallOptions> = { timeoutMs: ["number"] };
const RECORD_OPTION_TYPES = {
  ...APPEND_OPTION_TYPES,
  ...TRANSACTION_OPTION_TYPES,
  ...CALL_OPTION_TYPES,
};
const FOLLOW_OPTION_TYPES: OptionTypes<FollowOptions> = {
  from: ["string", "number", "Date"],
  headersOnly: ["boolean"],
};
const READ_OPTION_TYPES: OptionTypes<ReadOptions> = {
  ...CALL_OPTION_TYPES,
  from: FOLLOW_OPTION_TYPES.from,
  to: FOLLOW_OPTION_TYPES.from,
  limitPerStream: ["number"],
};

/** All commits, follows and requests of a client share one connection. */
export class Client {
  readonly #gateway: GatewayConnection;
  readonly #commits: CommitPipeline;
  readonly #requests: RequestTable;
  readonly #watches: WatchTable;
  readonly #consumerContext: ConsumerContext;
  readonly #timeoutMs: number;
  readonly #runningCalls = new Set<Promise<unknown>>();
  readonly #members = new Set<GroupMember>();
  #heartbeatStarter: HeartbeatStarter | undefined;

  private constructor(
    addresses: string[],
    settings: ClientSettings,
    openTransport: TransportOpener,
    hasTls: boolean,
  ) {
    const {
      credential = "",
      timeoutMs = 30_000,
      silenceTimeoutMs = 2000,
      submissionBufferBytes = 64 << 20,
      followBufferBytes = 16 << 20,
      placementKey,
      failFast = false,
    } = settings;
    this.#timeoutMs = checkTimeout("timeoutMs", timeoutMs);
    checkTimeout("silenceTimeoutMs", silenceTimeoutMs);
    checkRange("submissionBufferBytes", submissionBufferBytes, 1);
    checkRange("followBufferBytes", followBufferBytes, 1);
    const isAddressSafe = (address: string) =>
      !credential || settings.allowPlaintextCredential === true || isConfidential(address, hasTls);
    const unsafeAddress = addresses.find((address) => !isAddressSafe(address));
    if (unsafeAddress) {
      throw new RangeError(
        `the credential would reach "${unsafeAddress}" unencrypted; use TLS, or set allowPlaintextCredential`,
      );
    }
    const gateway = new GatewayConnection({
      isAddressSafe,
      addresses,
      credential: credential.trim(),
      placementKey: placementKey === undefined ? undefined : checkPlacementKey(placementKey),
      silenceTimeoutMs,
      openTransport,
    });
    const subscriptions = new SubscriptionTable(gateway);
    this.#gateway = gateway;
    this.#commits = new CommitPipeline(gateway, submissionBufferBytes, failFast);
    this.#requests = new RequestTable(gateway);
    this.#watches = new WatchTable(gateway);
    this.#consumerContext = {
      subscriptions,
      consumers: new Set(),
      bufferLimitBytes: followBufferBytes,
    };
    gateway.listeners.add(this.#commits).add(this.#requests).add(subscriptions).add(this.#watches);
  }

  /** @internal Returns a client once a node has accepted it. */
  static async connect(
    addresses: string | string[],
    settings: ClientSettings,
    openTransport: TransportOpener,
    hasTls: boolean,
    heartbeatStarter?: HeartbeatStarter,
  ): Promise<Client> {
    const client = new Client(parseAddresses(addresses), settings, openTransport, hasTls);
    client.#heartbeatStarter = heartbeatStarter;
    const gateway = client.#gateway;
    const timer = setTimeout(
      () =>
        gateway.close(
          createTimeoutError(`connect to ${addresses}`, client.#timeoutMs, gateway.lastError, true),
        ),
      client.#timeoutMs,
    );
    await new Promise<void>((resolve, reject) => {
      gateway.listeners.add({
        onConnected: () => resolve(),
        onDisconnected() {},
        onFrame() {},
        onClosed(reason) {
          reject(reason);
          for (const consumer of client.#consumerContext.consumers) {
            consumer.close(reason.code === "CLIENT_CLOSED" ? undefined : reason);
          }
        },
        // Commits and requests end by their timeouts, but a follow has none.
        onReconnectRefused(refusal) {
          for (const consumer of client.#consumerContext.consumers) consumer.close(refusal);
        },
      });
    }).finally(() => clearTimeout(timer));
    return client;
  }

  /** The address of the node that the client is connected to, if any. */
  get gatewayAddress(): string | undefined {
    return this.#gateway.isReady ? this.#gateway.address : undefined;
  }

  /**
   * Commits `transaction` exactly once, after the earlier calls of its sender. After TIMEOUT the
   * client goes on trying, and a call with the same object waits for the same outcome.
   */
  commit(transaction: Transaction, options: CallOptions = {}): Promise<CommitResult> {
    return this.#runCall(options, (timeoutMs) => {
      if (!(transaction instanceof Transaction))
        throw new TypeError("transaction is not a Transaction; a Promise must be awaited first");
      if (options instanceof Transaction)
        throw new TypeError("options is a Transaction; a call commits only one");
      return this.#commits.commitTransaction(transaction.encodeContent(), timeoutMs);
    });
  }

  /** Commits one record. */
  async append(
    stream: string,
    data: string | Uint8Array,
    options: AppendOptions & TransactionOptions & CallOptions = {},
  ): Promise<CommitResult> {
    const { headers, expectedOffset, timeoutMs, ...transactionOptions } = checkOptions(
      options,
      RECORD_OPTION_TYPES,
    );
    const transaction = new Transaction(transactionOptions);
    return this.commit(transaction.append(stream, data, { headers, expectedOffset }), {
      timeoutMs,
    });
  }

  /** Gives up the dropped transactions of `sender`, so that its later ones can commit. */
  discardFailed(sender: string): void {
    this.#commits.stoppedSenders.discardGap(checkStreamName(sender));
  }

  /** Waits until the submission buffer has room for a transaction. */
  waitWritable(): Promise<void> {
    return this.#commits.waitWritable();
  }

  follow(stream: string, options: FollowOptions = {}): Follow {
    const { from = "earliest", headersOnly = false } = checkOptions(options, FOLLOW_OPTION_TYPES);
    this.#checkOpen();
    return new Follow(
      this.#consumerContext,
      checkStreamName(stream),
      parsePosition(from),
      headersOnly,
    );
  }

  /** Follows every stream whose name starts with `prefix`, including those created later. */
  followPrefix(prefix: string, options: PrefixFollowOptions = {}): PrefixFollow {
    const {
      from,
      positions,
      headersOnly = false,
    } = checkOptions(options, { ...FOLLOW_OPTION_TYPES, positions: ["iterable"] });
    this.#checkOpen();
    checkPrefix(prefix);
    const start = parsePosition(from ?? "earliest");
    if (start.kind === StartKind.OFFSET || (positions && start.kind !== StartKind.EARLIEST)) {
      throw new RangeError(
        `from is "${from}"; a prefix follow takes no offset, and with positions only "earliest"`,
      );
    }
    const starts = new Map(
      Array.from(positions ?? [], (entry) => {
        const [stream, position] = checkType("an entry of positions", entry, "iterable");
        if (!checkStreamName(stream).startsWith(prefix)) {
          throw new RangeError(
            `positions has the stream "${stream}", which lacks the prefix "${prefix}"`,
          );
        }
        return [
          stream,
          parsePosition(
            checkType(`the position of "${stream}"`, position, ...FOLLOW_OPTION_TYPES.from),
          ),
        ];
      }),
    );
    return new PrefixFollow(
      this.#consumerContext,
      this.#watches,
      prefix,
      start,
      starts,
      headersOnly,
    );
  }

  /** Joins the consumer group that runs `options.handler` for every stream with `prefix`. */
  consume(prefix: string, options: GroupOptions): GroupMember {
    this.#checkOpen();
    checkPrefix(prefix);
    const context = new GroupContext(
      this,
      this.#commits,
      this.#consumerContext,
      prefix,
      options,
      (stream, cursorName) =>
        this.#heartbeatStarter?.({ addresses: this.#gateway.listAddresses(), stream, cursorName }),
    );
    const member = new GroupMember(context, this.#watches, this.#requests);
    this.#members.add(member);
    member.left.then(() => this.#members.delete(member));
    return member;
  }

  /** Yields one snapshot of `streams`, stream by stream, in bounded memory. */
  read(streams: string | string[], options: ReadOptions = {}): AsyncGenerator<StreamRecord, void> {
    const names = Array.from(new Set([streams].flat()), (name) => checkStreamName(name));
    checkLimit("stream count of a read", names.length, MAX_READ_STREAMS);
    return this.#createReader(options).iterateRecords((bounds) =>
      iterateNamedStates(this.#createSender({ timeoutMs: options.timeoutMs }), names, bounds),
    );
  }

  /** Like `read`, for any number of streams whose names start with `prefix`, in byte order. */
  readPrefix(prefix: string, options: ReadOptions = {}): AsyncGenerator<StreamRecord, void> {
    checkPrefix(prefix);
    return this.#createReader(options).iterateRecords((bounds) =>
      iteratePrefixStates(this.#createSender({ timeoutMs: options.timeoutMs }), prefix, bounds),
    );
  }

  /** Yields one snapshot of the streams whose names start with `prefix`, in byte order. */
  async *listStreams(prefix = "", options: CallOptions = {}): AsyncGenerator<StreamSummary, void> {
    for await (const page of iteratePages(this.#createSender(options), checkPrefix(prefix)))
      yield* page;
  }

  /** Returns the streams with the most records from `cursor` on, as one snapshot. */
  async listLags(
    prefix: string,
    cursor: string,
    options: CallOptions & { limit?: number } = {},
  ): Promise<StreamLag[]> {
    const { limit = NO_LIMIT, timeoutMs } = checkOptions(options, {
      ...CALL_OPTION_TYPES,
      limit: ["number"],
    });
    checkRange("limit", limit, 1);
    return this.#runCall({ timeoutMs }, () =>
      listLags(
        this.#createSender({ timeoutMs }),
        checkPrefix(prefix),
        checkName("cursor", cursor),
        limit,
      ),
    );
  }

  /** Returns the stream's current offsets, cursors and metadata. */
  stat(stream: string, options: CallOptions = {}): Promise<StreamState> {
    return this.#runCall(options, (timeoutMs) => {
      const body = new Writer().writeByte(0).writeVarints(1).writeString(checkStreamName(stream));
      return this.#requests.sendRequest(FrameType.STAT, body, timeoutMs, (reader) => {
        const [_timestamp, _stateCount] = [reader.readTimestamp(), reader.readVarint()];
        return readState(reader);
      });
    });
  }

  /** Drops the stream's records below `offset`. */
  trim(stream: string, offset: number, options: CallOptions = {}): Promise<StreamState> {
    return this.#changeStream(FrameType.TRIM, stream, [offset], options);
  }

  delete(stream: string, options: CallOptions = {}): Promise<StreamState> {
    return this.#changeStream(FrameType.DELETE, stream, [], options);
  }

  /** Deletes the streams of one listing of `prefix`, not atomically, and returns their number. */
  async deletePrefix(prefix: string, options: CallOptions = {}): Promise<number> {
    const pages = iteratePages(this.#createSender(options), checkName("prefix", prefix));
    return this.#runCall(options, () =>
      deleteStreams(pages, ({ name, nextOffset }) =>
        this.#changeStream(FrameType.DELETE, name, [], options, nextOffset),
      ),
    );
  }

  /** Waits for the results or timeouts of the running calls, and then ends members and follows. */
  async close(): Promise<void> {
    await Promise.allSettled(this.#runningCalls);
    const reason = new TandemError("CLIENT_CLOSED", "the client is closed");
    if (this.#members.size > 0) {
      const allLeft = Promise.all(Array.from(this.#members, (member) => member.left));
      for (const member of this.#members) member.endWithClient(reason, allLeft);
      await allLeft;
    }
    this.#gateway.close(reason);
  }

  #createSender(options: CallOptions): RequestSender {
    return (type, body, readResult) =>
      this.#runCall(options, (timeoutMs) =>
        this.#requests.sendRequest(type, body, timeoutMs, readResult),
      );
  }

  #createReader(options: ReadOptions): SnapshotReader {
    const { timeoutMs = this.#timeoutMs } = checkOptions(options, READ_OPTION_TYPES);
    const [start, end] = [
      parsePosition(options.from ?? "earliest"),
      parsePosition(options.to ?? "tail"),
    ];
    if (start.history || end.history) {
      throw new RangeError(
        `${start.history ? "from" : "to"} names a history, which only a follow checks`,
      );
    }
    return new SnapshotReader(this.#gateway, this.#consumerContext, {
      start,
      end,
      limitPerStream: checkRange("limitPerStream", options.limitPerStream ?? NO_LIMIT, 0),
      timeoutMs: checkTimeout("timeoutMs", timeoutMs),
    });
  }

  #changeStream(
    type: number,
    stream: string,
    offsets: number[],
    options: CallOptions,
    listedOffset?: number,
  ): Promise<StreamState> {
    return this.#runCall(options, (timeoutMs) => {
      const body = new Writer().writeString(checkStreamName(stream));
      for (const offset of offsets) body.writeVarints(checkRange("offset", offset, 0));
      body.writeInt64(this.#gateway.seenTimestamp);
      if (listedOffset !== undefined)
        body.writeTaggedField(
          LISTED_OFFSET_TAG,
          new Writer().writeVarints(listedOffset).getBytes(),
        );
      return this.#requests.sendRequest(type, body, timeoutMs, readState);
    });
  }

  /** Calls `startCall` synchronously, so that the order of calls is the order of submissions. */
  async #runCall<T>(
    options: CallOptions,
    startCall: (timeoutMs: number) => Promise<T>,
  ): Promise<T> {
    const { timeoutMs = this.#timeoutMs } = checkOptions(options, CALL_OPTION_TYPES);
    const call = startCall(checkTimeout("timeoutMs", timeoutMs));
    this.#runningCalls.add(call);
    try {
      return await call;
    } finally {
      this.#runningCalls.delete(call);
    }
  }

  #checkOpen(): void {
    if (this.#gateway.closeReason) throw this.#gateway.closeReason;
  }
}

function parseAddresses(addresses: string | string[]): string[] {
  const list = [addresses]
    .flat()
    .join(",")
    .split(",")
    .map((address) => address.trim());
  for (const address of list) {
    if (!isWebSocketAddress(address)) {
      const port = /^[^/]+:(\d+)$/.exec(address)?.[1];
      if (port === undefined)
        throw new RangeError(
          `address is "${address}"; expected HOST:PORT, ws://HOST:PORT or wss://HOST:PORT`,
        );
      checkRange(`the port of "${address}"`, Number(port), 1, 65_535);
    } else if (typeof WebSocket === "undefined") {
      throw new RangeError(
        `address is "${address}", but this runtime has no WebSocket; use HOST:PORT`,
      );
    } else if (!URL.canParse(address)) {
      throw new RangeError(`address is "${address}", which is not a valid URL`);
    }
  }
  return list;
}
