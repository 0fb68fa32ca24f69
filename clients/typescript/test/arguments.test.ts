/** Arguments that tsc would refuse, as JavaScript and parsed JSON can pass them. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { connect, Transaction } from "../src/node.js";
import { FakeCluster } from "./fake-cluster.js";

function bypassTypes(value: unknown): never {
  return value as never;
}

test("refuses a tls setting that would leave the credential unencrypted", async () => {
  for (const tls of [false, null, 0, "", true]) {
    await assert.rejects(
      connect("127.0.0.1:1", { credential: "secret", tls: bypassTypes(tls) }),
      /tls has the type/,
    );
  }
});

test("refuses text with an unpaired surrogate", () => {
  const text = "ab😀".slice(0, 3);
  for (const build of [
    () => new Transaction().append("a", text),
    () => new Transaction().append("a", "x".repeat(10_000) + text),
    () => new Transaction().append("a", "x", { headers: { name: text } }),
    () => new Transaction().append("a", "x", { headers: { [text]: "value" } }),
    () => new Transaction().setMetadata("a", { name: text }),
  ])
    assert.throws(build, { code: "INVALID_REQUEST", message: /unpaired surrogate at index/ });
});

test("refuses an unknown option, and a value of another type", async (context) => {
  const cluster = new FakeCluster();
  const client = await cluster.connectClient(context, {});
  const key = bypassTypes({ idempotencyKey: "k" });
  const pairs = bypassTypes(new Map([["name", "value"]]));
  const calls: [() => unknown, RegExp][] = [
    [() => client.followPrefix("a", { positions: bypassTypes({ a: 3 }) }), /positions has the/],
    [() => client.followPrefix("a", { positions: bypassTypes(["a3"]) }), /an entry of positions/],
    [() => client.follow("a", bypassTypes(2)), /options has the type number/],
    [() => client.follow("a", bypassTypes("tail")), /options has the type string/],
    [() => client.follow("a", bypassTypes(new Date())), /options has the type Date/],
    [() => client.follow("a", { from: bypassTypes(null) }), /from has the type null/],
    [() => client.read("a", bypassTypes({ limit: 1 })), /option "limit" is unknown/],
    [() => client.commit(new Transaction().append("a", "x"), key), /"idempotencyKey" is unknown/],
    [() => client.commit(bypassTypes({})), /not a Transaction/],
    [() => client.append("a", "x", bypassTypes({ key: "k" })), /option "key" is unknown/],
    [() => client.append("a", "x", { headers: pairs }), /headers has the type iterable/],
    [() => client.consume("a", bypassTypes({ group: "g", attempts: 1 })), /"attempts" is unknown/],
    [() => new Transaction().append("a", "x", key), /"idempotencyKey" is unknown/],
    [() => new Transaction().setMetadata("a", pairs), /metadata has the type iterable/],
    [() => new Transaction({ ordered: bypassTypes("false") }), /ordered has the type string/],
    [() => client.listLags("a", bypassTypes({ cursor: "c" })), /cursor has the type object/],
    [() => client.commit(new Transaction(), bypassTypes(new Transaction())), /commits only one/],
    [() => client.append("a", "x", { headers: bypassTypes(new ArrayBuffer(4)) }), /ArrayBuffer/],
    [
      () => client.consume("a", { group: "g", handler() {}, logger: bypassTypes(console.warn) }),
      /logger.warn has/,
    ],
    [() => connect("127.0.0.1:1", bypassTypes({ token: "t" })), /option "token" is unknown/],
  ];
  for (const [call, message] of calls)
    await assert.rejects(async () => call(), { name: "TypeError", message });
  assert.equal(cluster.commitCount, 0);
  await client.append("a", "x", { idempotencyKey: "k", headers: undefined, timeoutMs: 30_000 });
  assert.equal(cluster.commitCount, 1);
});
