"""Fail-fast must also work once a cluster of three nodes has lost its majority.

Two of three nodes are killed, so every partition is unavailable, and the third node says so. Ten
seconds later each interface commits with fail-fast and a timeout of 15 s, and must fail within 5 s.
--control has one replica per partition and kills one node, so that the gateway keeps a majority.
"""

import asyncio
import json
import time
from concurrent.futures import ThreadPoolExecutor

import client_rig as rig

import tandemlog

TIMEOUT_SECONDS = 15
MAX_SECONDS = 5
# Together these streams have every partition, so the transaction fails in the control too.
STREAMS = [f"agent-{index}" for index in range(100)]
PROGRAM = """
const client = await connect(input.addresses, { failFast: true, timeoutMs: input.timeoutMs });
const transaction = new Transaction();
for (const stream of input.streams) transaction.append(stream, "value");
const code = await client.commit(transaction).then(() => "committed", (error) => error.code);
printEvent({ code });
await client.close();
"""


def commit_in_python(address):
    async def commit_transaction():
        transaction = tandemlog.Transaction()
        for stream in STREAMS:
            transaction.append(stream, "value")
        async with tandemlog.connect(address, fail_fast=True) as client:
            try:
                await client.commit(transaction, timeout=TIMEOUT_SECONDS)
            except tandemlog.TandemError as error:
                return error.code.name
        return "committed"

    return asyncio.run(commit_transaction())


def commit_in_typescript(address):
    client = rig.start_node_program(
        PROGRAM, addresses=address, streams=STREAMS, timeoutMs=1000 * TIMEOUT_SECONDS
    )
    assert client.wait_for_exit(60) == 0
    return client.events[0]["code"]


def commit_with_command(servers):
    pairs = [part for stream in STREAMS for part in (stream, "value")]
    options = ["--fail-fast", "--timeout", f"{TIMEOUT_SECONDS}s"]
    result = servers.run_command([0], "append", *pairs, *options)
    return json.loads(result.stdout).get("error", "committed")


def commit_over_http(servers):
    path = f"/v1/commit?fail_fast=true&timeout_ms={1000 * TIMEOUT_SECONDS}"
    body = {"appends": [{"stream": stream, "data": "value"} for stream in STREAMS]}
    _, lines = servers.call_http(0, "POST", path, body, timeout=60)
    return lines[0].get("error", "committed")


def measure_call(function, argument):
    start_time = time.monotonic()
    return function(argument), round(time.monotonic() - start_time, 1)


def run_case():
    rig.build_typescript_client()
    servers = rig.Servers()
    servers.form_cluster(
        range(3), "--partitions", "6", "--replicas", "1" if rig.IS_CONTROL else "3"
    )
    servers.kill_nodes([2] if rig.IS_CONTROL else [1, 2])
    time.sleep(10)
    calls = {
        "Python": (commit_in_python, servers.get_address(0)),
        "TypeScript": (commit_in_typescript, servers.get_address(0)),
        "tandem append": (commit_with_command, servers),
        "HTTP": (commit_over_http, servers),
    }
    with ThreadPoolExecutor(len(calls)) as executor:
        futures = {name: executor.submit(measure_call, *call) for name, call in calls.items()}
    results = {name: future.result() for name, future in futures.items()}
    assert all(code != "committed" for code, _ in results.values()), results
    return any(seconds > MAX_SECONDS for _, seconds in results.values()), "; ".join(
        f"{name} got {code} after {seconds} s" for name, (code, seconds) in results.items()
    )


rig.run_scenario(run_case)
