/** TLS and tokens against a real node. */
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { connect } from "../src/node.js";
import { isConfidential } from "../src/transport.js";
import { LocalCluster, runTandem } from "./local-cluster.js";
import { createRange, takeTexts } from "./records.js";

test("a token works within its scope and its quota until it is revoked", async (context) => {
  const directory = mkdtempSync(join(tmpdir(), "tandem-"));
  const secretFile = join(directory, "secret");
  writeFileSync(secretFile, randomBytes(32).toString("hex"), { mode: 0o600 });
  const cluster = await LocalCluster.start(1, 14_600, ["--tls", "--secret-file", secretFile]);
  context.after(() => cluster.stop().then(() => rmSync(directory, { recursive: true })));
  const caFile = join(cluster.directory, "tls/ca.pem");
  const options = [
    "--servers",
    `${cluster.addresses}`,
    "--secret-file",
    secretFile,
    "--tls-ca",
    caFile,
  ];
  // The command's output ends with a newline.
  const credential = await runTandem([
    "token",
    "create",
    "a",
    "--allow",
    "append,read,sender:team/",
    "--max-follows",
    "4",
    ...options,
  ]);
  const tls = { ca: readFileSync(caFile) };

  await assert.rejects(connect(cluster.addresses, { tls, credential: "wrong" }), {
    code: "UNAUTHENTICATED",
  });
  await assert.rejects(connect(cluster.addresses, { tls: {}, credential }), {
    code: "UNAUTHENTICATED",
    message: /certificate is not trusted/,
  });
  await assert.rejects(connect(cluster.addresses, { tls: { caFile: `${caFile}.missing` } }), {
    code: "UNAUTHENTICATED",
    message: /ENOENT/,
  });
  const client = await connect(cluster.addresses, { tls: { caFile }, credential });
  context.after(() => client.close());
  assert.deepEqual((await client.append("team/1", "x")).offsets, [0]);
  await assert.rejects(client.append("other/1", "x"), { code: "PERMISSION_DENIED" });
  await runTandem(["quota", "set", "--prefix", "team/slow", "--write-rate", "1B", ...options]);
  await client.append("team/slow", "x".repeat(1000));
  const failFastClient = await connect(cluster.addresses, { tls, credential, failFast: true });
  context.after(() => failFastClient.close());
  await assert.rejects(failFastClient.append("team/slow", "x"), {
    code: "QUOTA_EXCEEDED",
    isOutcomeKnown: true,
    isRetryable: true,
    stream: "team/slow",
  });
  await assert.rejects(client.followPrefix("other/").waitOpened(), { code: "PERMISSION_DENIED" });
  const streams = createRange(30).map((index) => `team/read/${10 + index}`);
  await Promise.all(streams.map((stream) => client.append(stream, stream)));
  assert.deepEqual(await takeTexts(client.readPrefix("team/read/")), streams);
  const follow = client.follow("team/1", { from: "tail" });
  await follow.waitOpened();
  await runTandem(["token", "revoke", "a", ...options]);
  await assert.rejects(follow[Symbol.asyncIterator]().next(), { code: "UNAUTHENTICATED" });
});

test("only TLS and loopback may carry a credential", () => {
  const addresses = [
    "127.0.0.1:1",
    "[::1]:1",
    "ws://localhost:1",
    "wss://node.invalid",
    "ws://node.invalid",
    "127.0.0.1.invalid:1",
  ];
  const listConfidential = (hasTls: boolean) =>
    addresses.map((address) => isConfidential(address, hasTls));
  assert.deepEqual(listConfidential(false), [true, true, true, true, false, false]);
  assert.deepEqual(listConfidential(true), [true, true, true, true, false, true]);
});
