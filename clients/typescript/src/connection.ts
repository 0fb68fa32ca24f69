import { GatewayAddresses } from "./addresses.js";
import { ClockReading, ClusterClock, getBackoffMs } from "./clock.js";
import { TandemError } from "./errors.js";
import { GatewayMoves } from "./moves.js";
import { isWebSocketAddress, type Transport, type TransportOpener } from "./transport.js";
import { encodeUtf8, FrameSplitter, FrameType, Reader, Writer } from "./wire.js";

const MAGIC = 0x544e444d;
const PROTOCOL_VERSION = 2;
const [INCARNATION_TAG, PLACEMENT_KEY_TAG] = [1, 2];
/** In HELLO, the client accepts MOVE. In WELCOME, it should move to the first address. */
const MOVE_FEATURE = 1;
/** In HELLO, the client accepts ADDRESSES. */
const ADDRESSES_FEATURE = 2;
/** After failures, Chromium delays each new WebSocket by a time that doubles up to this. */
const MAX_WEBSOCKET_DELAY_MS = 5000;
const FIRST_WEBSOCKET_DELAY_MS = 100;
/** After a connection of this age, the earlier failures of other nodes no longer count. */
const STABLE_MS = 5000;
/** A WebSocket reports only whole messages, so a slow link can look silent. */
const MAX_WEBSOCKET_TIMEOUT_DOUBLINGS = 4;
const MAX_IDLE_MS = 1000;
/** Silence is counted in checks, so that a pause of this process does not end the connection. */
const CHECKS_PER_SILENCE_TIMEOUT = 4;
/** The node closes a connection that has sent nothing for 60 s. */
const KEEPALIVE_MS = 15_000;

/** A part of the client that uses the connection. */
export interface ConnectionListener {
  /** `isNewClientId` also holds for the first connection. */
  onConnected(isNewClientId: boolean): void;
  onDisconnected(): void;
  /** Receives every frame after WELCOME, and reads only those of its own types. */
  onFrame(type: number, reader: Reader): void;
  onClosed(reason: TandemError): void;
  /** A node refuses a reconnect for good, and no other accepts it. The attempts go on. */
  onReconnectRefused?(refusal: TandemError): void;
}

export interface ConnectionSettings {
  addresses: string[];
  credential: string;
  placementKey: string | undefined;
  silenceTimeoutMs: number;
  /** Returns false if a connection to `address` would expose the credential. */
  isAddressSafe(address: string): boolean;
  openTransport: TransportOpener;
}

export function encodeHello(
  clusterId: bigint,
  credential: string,
  identity: Uint8Array,
  features = 0,
): Writer {
  const role = 0;
  return new Writer()
    .writeUint32(MAGIC)
    .writeVarints(PROTOCOL_VERSION, PROTOCOL_VERSION, features)
    .writeByte(role)
    .writeInt64(clusterId)
    .writeString(credential)
    .writeBytes(identity);
}

/** The client's one connection, which moves to another node after a failure. */
export class GatewayConnection {
  readonly listeners = new Set<ConnectionListener>();
  readonly clock = new ClusterClock();
  isReady = false;
  seenTimestamp = 0;
  commitWindowBytes = 0;
  /** Why the latest connection or attempt ended, until another one is ready. */
  lastError: TandemError | undefined;
  closeReason: TandemError | undefined;
  address = "";
  clusterId = 0n;

  readonly #settings: ConnectionSettings;
  readonly #identity = crypto.getRandomValues(new Uint8Array(16));
  readonly #moves = new GatewayMoves();
  readonly #checkTimer: ReturnType<typeof setInterval>;
  #reconnectTimer: ReturnType<typeof setTimeout> | undefined;
  readonly #addresses: GatewayAddresses;
  #transport: Transport | undefined;
  #output: Writer | undefined;
  #incarnationId = 0n;
  #clientId: bigint | undefined;
  #failureCount = 0;
  #welcomeMs = 0;
  #silentCheckCount = 0;
  /** The established WebSockets that have timed out since the last prompt PONG. */
  #timeoutDoublingCount = 0;
  /** The send times of the unanswered HELLO and PINGs. */
  #requestTimes: ClockReading[] = [];
  #lastRequestTime = new ClockReading();
  #lastCommitTime = new ClockReading();
  #awaitedReportCount = 0;

  constructor(settings: ConnectionSettings) {
    this.#settings = settings;
    this.#addresses = new GatewayAddresses(settings.addresses);
    this.#openAddress(this.#addresses.chooseAddress());
    this.#checkTimer = setInterval(
      () => this.#checkSilence(),
      settings.silenceTimeoutMs / CHECKS_PER_SILENCE_TIMEOUT,
    );
  }

  /** Does nothing without a ready connection. The frames of one task leave in one write. */
  sendFrame(type: number, body: Writer): void {
    if (!this.isReady) return;
    if (!this.#output) {
      this.#output = new Writer();
      this.#transport?.deferFlush(() => this.#flushOutput());
    }
    this.#output.writeFrame(type, body);
  }

  sendPing(): void {
    this.#recordRequest();
    this.sendFrame(FrameType.PING, new Writer());
  }

  /**
   * Returns whether commits may be sent now. After an idle period they wait for a PONG, because the
   * machine may have been suspended, and a stale submit time on a dead connection ends as EXPIRED.
   */
  confirmTime(): boolean {
    const now = new ClockReading();
    if (this.#awaitedReportCount === 0 && now.getMillisSince(this.#lastCommitTime) > MAX_IDLE_MS) {
      this.sendPing();
      this.#awaitedReportCount = this.#requestTimes.length;
    }
    this.#lastCommitTime = now;
    return this.#awaitedReportCount === 0;
  }

  /** Ends the current connection or attempt, and tries `nextAddress` or else another address. */
  leaveGateway(cause: TandemError, nextAddress?: string): void {
    const wasReady = this.isReady;
    this.lastError = new TandemError(cause.code, `${this.address}: ${cause.message}`, cause);
    if (wasReady && performance.now() - this.#welcomeMs > STABLE_MS)
      this.#addresses.clearFailures();
    this.#addresses.markFailed(this.address);
    const refusal = !wasReady && this.#addresses.recordFailedAttempt(this.address, this.lastError);
    this.#moves.onConnectionFailed();
    this.#closeTransport(true);
    this.#reconnectTimer = setTimeout(
      () => this.#openAddress(nextAddress ?? this.#addresses.chooseAddress()),
      getBackoffMs(this.#failureCount++),
    );
    if (wasReady) for (const listener of this.listeners) listener.onDisconnected();
    else if (refusal && this.#clientId === undefined) this.close(refusal);
    else if (refusal) for (const listener of this.listeners) listener.onReconnectRefused?.(refusal);
  }

  /** Leaves a gateway without room for the follows, and does not return for its placement key. */
  leaveFullGateway(nextAddress: string | undefined): void {
    this.#moves.suspendMoves();
    this.leaveGateway(new TandemError("OVERLOADED", "no memory for more follows"), nextAddress);
  }

  listAddresses(): string[] {
    return this.#addresses.listKnownAddresses();
  }

  countAddresses(): number {
    return this.#addresses.listKnownAddresses().length;
  }

  close(reason: TandemError): void {
    if (this.closeReason) return;
    this.closeReason = reason;
    clearInterval(this.#checkTimer);
    clearTimeout(this.#reconnectTimer);
    for (const listener of this.listeners) listener.onClosed(reason);
    this.#flushOutput();
    this.#closeTransport(!this.isReady);
  }

  #closeTransport(isAborted: boolean): void {
    const transport = this.#transport;
    this.#transport = this.#output = undefined;
    this.isReady = false;
    transport?.close(isAborted);
  }

  #flushOutput(): void {
    if (this.#output) this.#transport?.send(this.#output.getBytes());
    this.#output = undefined;
  }

  /** Returns whether the client leaves for `address`, which leads its placement key. */
  #tryMove(address: string | undefined): boolean {
    if (!address || address === this.address || !this.#settings.isAddressSafe(address))
      return false;
    if (!this.#getPlacementKey() || !this.#moves.tryStartMove()) return false;
    const wasReady = this.isReady;
    this.#closeTransport(true);
    this.#openAddress(address);
    if (wasReady) for (const listener of this.listeners) listener.onDisconnected();
    return true;
  }

  /** A client behind a WebSocket may be unable to reach the native address of the key's leader. */
  #getPlacementKey(): string | undefined {
    return isWebSocketAddress(this.address) ? undefined : this.#settings.placementKey;
  }

  #openAddress(address: string): void {
    this.address = address;
    const browserDelayMs = isWebSocketAddress(address)
      ? Math.min(FIRST_WEBSOCKET_DELAY_MS * (2 ** this.#failureCount - 1), MAX_WEBSOCKET_DELAY_MS)
      : 0;
    const checkIntervalMs = this.#settings.silenceTimeoutMs / CHECKS_PER_SILENCE_TIMEOUT;
    this.#silentCheckCount = -Math.ceil(browserDelayMs / checkIntervalMs);
    const splitter = new FrameSplitter();
    const transport: Transport = this.#settings.openTransport(this.address, {
      onOpen: () => {
        if (this.#transport === transport) this.#sendHello(transport);
      },
      onData: (chunk) => {
        if (this.#transport === transport) this.#onData(splitter.splitFrames(chunk));
      },
      onClosed: (reason, code = "UNAVAILABLE") => {
        if (this.#transport === transport) this.leaveGateway(new TandemError(code, reason));
      },
    });
    this.#transport = transport;
  }

  #sendHello(transport: Transport): void {
    const placementKey = this.#getPlacementKey();
    const hello = encodeHello(
      this.clusterId,
      this.#settings.credential,
      this.#identity,
      ADDRESSES_FEATURE | (placementKey ? MOVE_FEATURE : 0),
    );
    if (this.#incarnationId !== 0n) {
      hello.writeTaggedField(
        INCARNATION_TAG,
        new Writer().writeInt64(this.#incarnationId).getBytes(),
      );
    }
    if (placementKey) hello.writeTaggedField(PLACEMENT_KEY_TAG, encodeUtf8(placementKey));
    this.#silentCheckCount = 0;
    this.#requestTimes = [];
    this.#recordRequest();
    this.#awaitedReportCount = 1;
    transport.send(new Writer().writeFrame(FrameType.HELLO, hello).getBytes());
  }

  #onData(frames: Iterable<Uint8Array>): void {
    const transport = this.#transport;
    this.#silentCheckCount = 0;
    try {
      for (const frame of frames) {
        const reader = new Reader(frame);
        this.#onFrame(reader.readByte(), reader);
        if (this.#transport !== transport) return;
      }
    } catch (error) {
      if (!(error instanceof TandemError)) throw error;
      this.leaveGateway(error);
    }
  }

  #onFrame(type: number, reader: Reader): void {
    if (type === FrameType.CONNECTION_ERROR) {
      const error = reader.readError();
      if (error.condition !== "revoked") throw error;
      this.close(error);
    } else if (type === FrameType.GOAWAY) {
      const reason = reader.readString();
      this.#addresses.learnGateways(this.#filterAddresses(readAddresses(reader)));
      throw new TandemError("UNAVAILABLE", reason);
    } else if (!this.isReady) {
      if (type === FrameType.WELCOME) this.#onWelcome(reader);
    } else if (type === FrameType.ADDRESSES) {
      this.#addresses.learnMembers(
        this.#filterAddresses(readAddresses(reader)),
        this.#filterAddresses(readAddresses(reader)),
        reader.readByte() !== 0,
      );
    } else if (type === FrameType.MOVE) {
      this.#tryMove(reader.readString());
    } else {
      if (type === FrameType.PONG) {
        this.#failureCount = 0;
        const roundTripMs = new ClockReading().getMillisSince(
          this.#requestTimes[0] ?? this.#lastRequestTime,
        );
        if (roundTripMs < this.#settings.silenceTimeoutMs / CHECKS_PER_SILENCE_TIMEOUT)
          this.#timeoutDoublingCount = 0;
        this.#recordReport(reader.readTimestamp());
      } else if (type === FrameType.TIMESTAMP) {
        this.raiseSeenTimestamp(reader.readTimestamp());
      }
      for (const listener of this.listeners) listener.onFrame(type, reader);
    }
  }

  raiseSeenTimestamp(timestamp: number): void {
    this.seenTimestamp = Math.max(this.seenTimestamp, timestamp);
  }

  #onWelcome(reader: Reader): void {
    const [_version, features, clusterId, _nodeId, clusterMicros, windowBytes] = [
      reader.readVarint(),
      reader.readVarint(),
      reader.readInt64(),
      reader.readVarint(),
      reader.readTimestamp(),
      reader.readVarint(),
    ];
    if (clusterId === 0n) {
      throw new TandemError("NOT_INITIALIZED", "the node is starting, or belongs to no cluster");
    }
    const addresses = readAddresses(reader);
    const [clientId, incarnationId] = [reader.readInt64(), reader.readInt64()];
    if (
      this.clusterId !== 0n &&
      (clusterId !== this.clusterId || incarnationId !== this.#incarnationId)
    ) {
      throw new TandemError("WRONG_CLUSTER", "the node belongs to another cluster, or to a copy");
    }
    this.#addresses.learnGateways(this.#filterAddresses(addresses));
    this.#addresses.clearRefusal();
    if (features & MOVE_FEATURE && this.#tryMove(addresses[0])) return;
    this.#moves.onConnected();
    const isNewClientId = clientId !== this.#clientId;
    [this.clusterId, this.#incarnationId, this.#clientId] = [clusterId, incarnationId, clientId];
    this.commitWindowBytes = windowBytes;
    this.lastError = undefined;
    this.isReady = true;
    this.#welcomeMs = performance.now();
    this.#recordReport(clusterMicros);
    for (const listener of this.listeners) listener.onConnected(isNewClientId);
  }

  /** A node names native addresses, which a client behind a WebSocket may be unable to reach. */
  #filterAddresses(addresses: string[]): string[] {
    return isWebSocketAddress(this.address) ? [] : addresses.filter(this.#settings.isAddressSafe);
  }

  #recordRequest(): void {
    this.#lastRequestTime = new ClockReading();
    this.#requestTimes.push(this.#lastRequestTime);
  }

  #recordReport(clusterMicros: number): void {
    this.clock.recordReport(clusterMicros, this.#requestTimes.shift() ?? this.#lastRequestTime);
    if (this.#awaitedReportCount > 0) {
      this.#awaitedReportCount--;
      this.#lastCommitTime = new ClockReading();
    }
  }

  #checkSilence(): void {
    if (!this.#transport) return;
    this.#silentCheckCount++;
    const factor = this.isReady ? 1 << this.#timeoutDoublingCount : 1;
    if (this.#silentCheckCount > factor * CHECKS_PER_SILENCE_TIMEOUT) {
      if (this.isReady && isWebSocketAddress(this.address))
        this.#timeoutDoublingCount = Math.min(
          this.#timeoutDoublingCount + 1,
          MAX_WEBSOCKET_TIMEOUT_DOUBLINGS,
        );
      this.leaveGateway(
        new TandemError(
          "UNAVAILABLE",
          `no answer in ${factor * this.#settings.silenceTimeoutMs} ms`,
        ),
      );
    } else if (
      this.isReady &&
      (this.#silentCheckCount === 2 ||
        new ClockReading().getMillisSince(this.#lastRequestTime) > KEEPALIVE_MS)
    ) {
      this.sendPing();
    }
  }
}

function readAddresses(reader: Reader): string[] {
  return reader.readList(() => reader.readString());
}
