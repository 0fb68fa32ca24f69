import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";

/** Forwards TCP connections to one port of this machine, and can lose the answers. */
export class TcpProxy {
  connectionCount = 0;
  isDroppingAnswers = false;
  /** Gets each chunk from the node. */
  onAnswer: (chunk: Uint8Array) => void = () => {};
  readonly #sockets = new Set<Socket>();
  readonly #server = createServer();

  static async start(targetPort: number): Promise<TcpProxy> {
    const proxy = new TcpProxy();
    proxy.#server.on("connection", (socket) => proxy.#forwardSocket(socket, targetPort));
    await once(proxy.#server.listen(0, "127.0.0.1"), "listening");
    return proxy;
  }

  get port(): number {
    return (this.#server.address() as AddressInfo).port;
  }

  resetConnections(): void {
    for (const socket of this.#sockets) socket.destroy();
    this.#sockets.clear();
    this.isDroppingAnswers = false;
  }

  close(): void {
    this.#server.close();
    this.resetConnections();
  }

  #forwardSocket(client: Socket, targetPort: number): void {
    const node = connect(targetPort, "127.0.0.1");
    this.connectionCount++;
    client.pipe(node);
    node.on("data", (chunk) => this.isDroppingAnswers || client.write(chunk));
    node.on("data", (chunk) => this.onAnswer(chunk));
    for (const [socket, peer] of [
      [client, node],
      [node, client],
    ] as const) {
      this.#sockets.add(socket.setNoDelay());
      socket.on("error", () => {}).on("close", () => peer.destroy());
    }
  }
}
