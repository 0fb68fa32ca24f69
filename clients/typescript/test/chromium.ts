import { type ChildProcess, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";

const CHROMIUM_FLAGS = [
  "--headless",
  "--disable-gpu",
  "--no-first-run",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-dev-shm-usage",
  "--no-proxy-server",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];

export const HAS_CHROMIUM = spawnSync("sh", ["-c", "command -v chromium"]).status === 0;

/** Serves the compiled client and one page on loopback, and opens that page in Chromium. */
export class ChromiumPage {
  readonly #server = createServer();
  #browser: { process: ChildProcess; profileDirectory: string } | undefined;

  static async startServer(): Promise<ChromiumPage> {
    const page = new ChromiumPage();
    await once(page.#server.listen(0, "127.0.0.1"), "listening");
    return page;
  }

  get origin(): string {
    return `http://127.0.0.1:${(this.#server.address() as AddressInfo).port}`;
  }

  /** Returns the result of `pageFunction`, which runs in the page and so can capture no variable. */
  async evaluate<Input, Result>(
    pageFunction: (tandem: typeof import("../src/browser.js"), input: Input) => Promise<Result>,
    input: Input,
  ): Promise<Result> {
    const script = `import("/src/browser.js")
      .then((tandem) => (${pageFunction})(tandem, ${JSON.stringify(input)}))
      .then((result) => ({ result }), (error) => ({ error: error.stack }))
      .then((outcome) => fetch("/outcome", { method: "POST", body: JSON.stringify(outcome) }));`;
    const outcome = await new Promise<string>((resolve, reject) => {
      this.#server.on("request", (request, response) => {
        const path = request.url ?? "";
        if (path === "/outcome") {
          resolve(text(request).finally(() => response.end()));
        } else if (/^\/src\/[a-z/-]+\.js$/.test(path)) {
          response
            .setHeader("Content-Type", "text/javascript")
            .end(readFileSync(new URL(`..${path}`, import.meta.url)));
        } else {
          response.setHeader("Content-Type", "text/html").end(`<script>${script}</script>`);
        }
      });
      const profileDirectory = mkdtempSync(join(tmpdir(), "tandem-chromium-"));
      const flags = [
        ...CHROMIUM_FLAGS,
        `--user-data-dir=${profileDirectory}`,
        "--remote-debugging-port=0",
      ];
      if (process.getuid?.() === 0) flags.push("--no-sandbox");
      const browser = spawn("chromium", [...flags, this.origin], {
        stdio: "ignore",
        detached: true,
        env: { ...process.env, TMPDIR: profileDirectory },
      });
      browser.on("exit", (code) => reject(new Error(`Chromium exited with code ${code}`)));
      this.#browser = { process: browser, profileDirectory };
    });
    const { result, error } = JSON.parse(outcome);
    if (error) throw new Error(`the page failed: ${error}`);
    return result;
  }

  async close(): Promise<void> {
    this.#server.close().closeAllConnections();
    if (!this.#browser) return;
    const { process: browser, profileDirectory } = this.#browser;
    if (browser.pid && browser.exitCode === null && browser.signalCode === null) {
      // Its child processes are in its process group.
      process.kill(-browser.pid, "SIGKILL");
      await once(browser, "exit");
    }
    rmSync(profileDirectory, { recursive: true, maxRetries: 10 });
  }
}
