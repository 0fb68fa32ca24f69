import { execFile } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const PROJECT_DIRECTORY = fileURLToPath(new URL("../../../..", import.meta.url));
const HTTP_PORT_DISTANCE = 1000;
const PORT_RANGE_SIZE = 300;

export async function runTandem(args: string[], env: Record<string, string> = {}): Promise<string> {
  const command = join(PROJECT_DIRECTORY, "bin/tandem");
  return (await promisify(execFile)(command, args, { env: { ...process.env, ...env } })).stdout;
}

async function isPortFree(port: number): Promise<boolean> {
  const server = createServer().listen(port, "127.0.0.1");
  const isFree = await once(server, "listening").then(
    () => true,
    () => false,
  );
  await new Promise((resolve) => server.close(resolve));
  return isFree;
}

/** Returns free ports below the ephemeral range, so that a restarted node finds its own free. */
async function findPorts(nodeCount: number, firstPort: number): Promise<number[]> {
  for (let attempt = 0; attempt < 100; attempt++) {
    const basePort = firstPort + randomInt(PORT_RANGE_SIZE - nodeCount);
    const ports = Array.from({ length: nodeCount }, (_, index) => basePort + index);
    const allPorts = ports.flatMap((port) => [port, port + HTTP_PORT_DISTANCE]);
    if ((await Promise.all(allPorts.map(isPortFree))).every(Boolean)) return ports;
  }
  throw new Error(`found no ${nodeCount} consecutive free ports from ${firstPort}`);
}

/** Node processes on loopback, run through the tandem command. */
export class LocalCluster {
  readonly addresses: string[];
  readonly webSocketAddresses: string[];
  readonly directory = mkdtempSync(join(tmpdir(), "tandem-"));
  readonly #continuityDirectory = mkdtempSync("/dev/shm/tandem-");

  private constructor(
    readonly ports: number[],
    readonly options: string[],
  ) {
    this.addresses = ports.map((port) => `127.0.0.1:${port}`);
    this.webSocketAddresses = ports.map((port) => `ws://127.0.0.1:${port + HTTP_PORT_DISTANCE}`);
  }

  /** Test files run in parallel, so each has its own `firstPort`. */
  static async start(
    nodeCount: number,
    firstPort: number,
    options: string[] = [],
  ): Promise<LocalCluster> {
    const cluster = new LocalCluster(await findPorts(nodeCount, firstPort), options);
    await cluster.startNodes();
    return cluster;
  }

  /** Starts the nodes that are not running, and returns when they accept writes. */
  async startNodes(): Promise<void> {
    const size = [
      "--nodes",
      `${this.ports.length}`,
      "--base-port",
      `${this.ports[0]}`,
      "--partitions",
      "6",
    ];
    await runTandem(["cluster", "start", "--dir", this.directory, ...size, ...this.options], {
      TANDEM_CONTINUITY_DIR: this.#continuityDirectory,
    });
  }

  sendSignal(address: string, signal: NodeJS.Signals): void {
    process.kill(this.#readPid(address), signal);
  }

  #readPid(address: string): number {
    const index = Math.max(
      this.addresses.indexOf(address),
      this.webSocketAddresses.indexOf(address),
    );
    return Number.parseInt(readFileSync(join(this.directory, `node-${index}/pid`), "utf8"), 10);
  }

  /** Stops the node gracefully, and starts it again. */
  async restartNode(address: string): Promise<void> {
    const pid = this.#readPid(address);
    process.kill(pid, "SIGTERM");
    // The command line of a process is empty once it has exited.
    while (await readFile(`/proc/${pid}/cmdline`, "utf8").catch(() => "")) await sleep(50);
    await this.startNodes();
  }

  async stop(): Promise<void> {
    await runTandem(["cluster", "stop", "--dir", this.directory]);
    for (const directory of [this.directory, this.#continuityDirectory])
      rmSync(directory, { recursive: true });
  }
}
