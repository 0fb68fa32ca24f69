/** A scripted gateway. */
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type ClientSettings } from "../src/client.js";
import { ERROR_CODES, type ErrorCode } from "../src/errors.js";
import type { Transport, TransportHandler } from "../src/transport.js";
import { decodeUtf8, FrameSplitter, FrameType, Reader, Writer } from "../src/wire.js";

const [COMMITTED, REFUSED] = [0, 4];
export const UNREACHABLE_ADDRESS = "unreachable:1";

/** Every address outside `deadAddresses` is a node, and each WELCOME assigns `leaderAddress`. */
export class FakeCluster {
  readonly dialedAddresses: string[] = [];
  lastHello = "";
  commitCount = 0;
  readonly commitBodies: Uint8Array[] = [];
  commitMode: "commit" | "refuse" | "ignore" = "commit";
  refusalCode: ErrorCode = "UNAVAILABLE";
  handler: TransportHandler | undefined;
  clusterId = 77;
  answersPings = true;
  readonly deadAddresses = new Set([UNREACHABLE_ADDRESS]);
  /** Answers each FOLLOW_OPEN with FOLLOW_ENDED and the returned code, if there is one. */
  findFollowError: (address: string) => ErrorCode | undefined = () => undefined;

  constructor(readonly leaderAddress = "first:1") {}

  async connectClient(
    context: TestContext,
    settings: ClientSettings,
    address = "first:1",
  ): Promise<Client> {
    const client = await Client.connect(address, settings, this.#openTransport, false);
    context.after(() => client.close());
    return client;
  }

  sendFrame(type: number, body: Writer): void {
    const handler = this.handler;
    setImmediate(() => handler?.onData(new Writer().writeFrame(type, body).getBytes()));
  }

  readonly #openTransport = (address: string, handler: TransportHandler): Transport => {
    const splitter = new FrameSplitter();
    this.dialedAddresses.push(address);
    this.handler = handler;
    setImmediate(() =>
      this.deadAddresses.has(address) ? handler.onClosed("refused") : handler.onOpen(),
    );
    return {
      send: (bytes) => {
        for (const frame of splitter.splitFrames(bytes)) this.#answerFrame(new Reader(frame));
      },
      deferFlush: queueMicrotask,
      close() {},
    };
  };

  #answerFrame(reader: Reader): void {
    const [type, clusterMicros] = [reader.readByte(), 1000 * Date.now()];
    if (type === FrameType.HELLO) {
      this.lastHello = decodeUtf8(reader.bytes);
      const welcome = new Writer()
        .writeVarints(2, 1)
        .writeInt64(this.clusterId)
        .writeVarints(0)
        .writeInt64(clusterMicros);
      welcome
        .writeVarints(1 << 20, 1)
        .writeString(this.leaderAddress)
        .writeInt64(5)
        .writeInt64(0);
      this.sendFrame(FrameType.WELCOME, welcome);
    } else if (type === FrameType.PING && this.answersPings) {
      this.sendFrame(FrameType.PONG, new Writer().writeInt64(clusterMicros));
    } else if (type === FrameType.FOLLOW_OPEN) {
      const code = this.findFollowError(this.dialedAddresses.at(-1) ?? "");
      if (!code) return;
      const body = new Writer().writeVarints(reader.readVarint(), ERROR_CODES.indexOf(code));
      body.writeString("refused").writeString("").writeString("").writeInt64(0);
      this.sendFrame(FrameType.FOLLOW_ENDED, body);
    } else if (type === FrameType.COMMIT) {
      this.commitCount++;
      this.commitBodies.push(reader.bytes.slice());
      const result = new Writer().writeVarints(reader.readVarint());
      if (this.commitMode === "commit") {
        result.writeByte(COMMITTED).writeInt64(clusterMicros).writeVarints(1, 0);
      } else {
        const condition = this.refusalCode === "UNAVAILABLE" ? "outage" : "write_rate";
        result.writeByte(REFUSED).writeVarints(ERROR_CODES.indexOf(this.refusalCode));
        result.writeString("refused").writeString("").writeString(condition).writeInt64(3);
      }
      if (this.commitMode !== "ignore") this.sendFrame(FrameType.COMMIT_RESULT, result);
    }
  }
}

export async function waitUntil(condition: () => boolean): Promise<void> {
  while (!condition()) await sleep(1);
}
