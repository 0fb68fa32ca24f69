import { once } from "node:events";
import { readFileSync } from "node:fs";
import { connect as connectTcp, type Socket } from "node:net";
import { type ConnectionOptions, connect as connectTls, TLSSocket } from "node:tls";
import { Worker } from "node:worker_threads";
import { Client, type ClientSettings, SETTING_TYPES } from "./client.js";
import type { BackgroundHeartbeat, HeartbeatTarget } from "./group/background-heartbeat.js";
import { checkOptions, checkType } from "./options.js";
import {
  isWebSocketAddress,
  openWebSocket,
  type Transport,
  type TransportHandler,
  type TransportOpener,
} from "./transport.js";

export * from "./api.js";

const CLOSE_TIMEOUT_MS = 1000;

export interface NodeClientSettings extends ClientSettings {
  /** Enables TLS for HOST:PORT addresses, with these options of `node:tls`, such as `ca`. */
  tls?: TlsOptions;
}

export interface TlsOptions extends ConnectionOptions {
  /** The PEM file of the trusted CAs. Each connection reads it, so the CA can be rotated. */
  caFile?: string;
}

/** Connects to one of `addresses`, each HOST:PORT or a ws:// or wss:// URL. */
export async function connect(
  addresses: string | string[],
  settings: NodeClientSettings = {},
): Promise<Client> {
  const { tls } = checkOptions(settings, { ...SETTING_TYPES, tls: ["object"] });
  if (tls?.caFile !== undefined) checkType("tls.caFile", tls.caFile, "string");
  if (tls?.caFile !== undefined && tls.ca !== undefined)
    throw new TypeError("tls has both ca and caFile; expected at most one");
  const openTransport: TransportOpener = (address, handler) =>
    isWebSocketAddress(address)
      ? openWebSocket(address, handler)
      : openSocket(address, handler, tls);
  return Client.connect(addresses, settings, openTransport, tls !== undefined, (target) =>
    startHeartbeatWorker(target, settings),
  );
}

/** Throws if `settings` cannot be copied to a worker, as with a function in `tls`. */
function startHeartbeatWorker(
  target: HeartbeatTarget,
  settings: NodeClientSettings,
): BackgroundHeartbeat {
  const worker = new Worker(new URL("./group/heartbeat-worker.js", import.meta.url), {
    workerData: { ...target, settings },
  });
  worker.on("error", () => {});
  return {
    started: once(worker, "message")
      .then(([hasCommitted]) => hasCommitted === true)
      .finally(() => worker.unref()),
    stop: () => worker.postMessage("stop"),
  };
}

function openSocket(
  address: string,
  handler: TransportHandler,
  tls: TlsOptions | undefined,
): Transport {
  const portIndex = address.lastIndexOf(":");
  const target = {
    host: address.slice(0, portIndex).replace(/^\[|\]$/g, ""),
    port: Number(address.slice(portIndex + 1)),
  };
  let socket: Socket;
  if (!tls) {
    socket = connectTcp(target, handler.onOpen);
  } else {
    try {
      const ca = tls.caFile === undefined ? tls.ca : readFileSync(tls.caFile);
      socket = connectTls({ ...tls, ca, ...target }, handler.onOpen);
    } catch (error) {
      queueMicrotask(() =>
        handler.onClosed(`the tls setting is unusable: ${error}`, "UNAUTHENTICATED"),
      );
      return { send() {}, deferFlush() {}, close() {} };
    }
  }
  socket.setNoDelay();
  socket.on("data", handler.onData);
  socket.on("error", (error: NodeJS.ErrnoException) => {
    const reason = error.message || String(error.code);
    if (
      socket instanceof TLSSocket &&
      socket.authorizationError &&
      tls?.rejectUnauthorized !== false
    )
      handler.onClosed(`the node's certificate is not trusted: ${reason}`, "UNAUTHENTICATED");
    else handler.onClosed(reason);
  });
  socket.on("close", () => handler.onClosed("the node closed the connection"));
  return {
    send: (bytes) => socket.write(bytes),
    // A microtask would make one system call for each record that a loop awaits.
    deferFlush: (flush) => process.nextTick(flush),
    close(isAborted) {
      if (isAborted) socket.destroy();
      else socket.end().setTimeout(CLOSE_TIMEOUT_MS, () => socket.destroy());
    },
  };
}
