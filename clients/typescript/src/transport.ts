import type { ErrorCode } from "./errors.js";

/** A stream of bytes to one node. */
export interface Transport {
  send(bytes: Uint8Array<ArrayBuffer>): void;
  /** Calls `flush` once the current task has produced its frames. */
  deferFlush(flush: () => void): void;
  /** Sends the remaining output, unless `isAborted`, and closes the connection. */
  close(isAborted: boolean): void;
}

/** No callback runs before the function that opens the transport has returned. */
export interface TransportHandler {
  onOpen(): void;
  onData(chunk: Uint8Array): void;
  /** The default `code` is UNAVAILABLE. */
  onClosed(reason: string, code?: ErrorCode): void;
}

export type TransportOpener = (address: string, handler: TransportHandler) => Transport;

const MAX_MESSAGE_BYTES = 64 << 10;

export function isWebSocketAddress(address: string): boolean {
  return /^wss?:\/\//.test(address);
}

/** Returns whether `address` has TLS or is on loopback. `hasTls` applies to HOST:PORT. */
export function isConfidential(address: string, hasTls: boolean): boolean {
  const isWebSocket = isWebSocketAddress(address);
  const host = isWebSocket ? new URL(address).hostname : address.replace(/:\d+$/, "");
  return (
    (isWebSocket ? address.startsWith("wss:") : hasTls) ||
    /^(localhost|127(\.\d+){3}|\[::1\])$/.test(host)
  );
}

export function openWebSocket(address: string, handler: TransportHandler): Transport {
  const socket = new WebSocket(`${address.replace(/\/$/, "")}/v1/tunnel`);
  socket.binaryType = "arraybuffer";
  socket.onopen = () => handler.onOpen();
  socket.onmessage = (event) => handler.onData(new Uint8Array(event.data));
  socket.onerror = () =>
    handler.onClosed("the WebSocket failed; check the port and http-allowed-origins");
  socket.onclose = (event) => handler.onClosed(`the WebSocket closed with status ${event.code}`);
  return {
    send(bytes) {
      for (let index = 0; index < bytes.length; index += MAX_MESSAGE_BYTES) {
        socket.send(bytes.subarray(index, index + MAX_MESSAGE_BYTES));
      }
    },
    deferFlush: (flush) => queueMicrotask(flush),
    close: () => socket.close(),
  };
}
