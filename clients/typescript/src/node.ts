import { connect as connectTcp } from "node:net";
import { type ConnectionOptions, connect as connectTls } from "node:tls";
import { Client, type ClientSettings } from "./client.js";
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
  tls?: ConnectionOptions;
}

/** Connects to one of `addresses`, each HOST:PORT or a ws:// or wss:// URL. */
export async function connect(
  addresses: string | string[],
  settings: NodeClientSettings = {},
): Promise<Client> {
  const { tls } = settings;
  const openTransport: TransportOpener = (address, handler) =>
    isWebSocketAddress(address)
      ? openWebSocket(address, handler)
      : openSocket(address, handler, tls);
  return Client.connect(addresses, settings, openTransport, tls !== undefined);
}

function openSocket(
  address: string,
  handler: TransportHandler,
  tls: ConnectionOptions | undefined,
): Transport {
  const portIndex = address.lastIndexOf(":");
  const target = {
    host: address.slice(0, portIndex).replace(/^\[|\]$/g, ""),
    port: Number(address.slice(portIndex + 1)),
  };
  const socket = tls
    ? connectTls({ ...tls, ...target }, handler.onOpen)
    : connectTcp(target, handler.onOpen);
  socket.setNoDelay();
  socket.on("data", handler.onData);
  socket.on("error", (error: NodeJS.ErrnoException) =>
    handler.onClosed(error.message || String(error.code)),
  );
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
