"""Fail-fast must also work if the lost majority is silent, as after a power loss or a partition.

Two of three nodes are paused, and the third refuses all writes. Each client knows all addresses.
From 10 s later, it commits once a second for 40 s with a timeout of 20 s, and each commit must fail
within 5 s. --control kills the two nodes, so that their ports refuse connections. --nodes 5 pauses
three of five.
"""

import asyncio
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import client_rig as rig
from loopback import get_option

import tandemlog

NODE_COUNT = get_option("--nodes", 3)
COMMIT_COUNT = 40
TIMEOUT_SECONDS = 20
MAX_SECONDS = 5
PROGRAM = """
const client = await connect(input.addresses, { failFast: true, timeoutMs: input.timeoutMs });
const calls = [];
for (let index = 0; index < input.count; index++) {
  const startMs = Date.now();
  const getSeconds = () => Math.round((Date.now() - startMs) / 1000);
  calls.push(client.append(`typescript-${index}`, "value").then(getSeconds, getSeconds));
  await sleep(1000);
}
printEvent({ delays: await Promise.all(calls) });
process.exit(0);
"""


def measure_python(addresses):
    async def measure_commit(client, index):
        await asyncio.sleep(index)
        start_time = time.monotonic()
        try:
            transaction = tandemlog.Transaction().append(f"python-{index}", "value")
            await client.commit(transaction, timeout=TIMEOUT_SECONDS)
        except tandemlog.TandemError:
            return round(time.monotonic() - start_time)
        raise AssertionError("a commit has succeeded without a majority")

    async def measure_commits():
        async with tandemlog.connect(addresses, fail_fast=True) as client:
            return await asyncio.gather(*(measure_commit(client, i) for i in range(COMMIT_COUNT)))

    return asyncio.run(measure_commits())


def measure_typescript(addresses):
    client = rig.start_node_program(
        PROGRAM, addresses=addresses, count=COMMIT_COUNT, timeoutMs=1000 * TIMEOUT_SECONDS
    )
    assert client.wait_for_exit(120) == 0
    return client.events[0]["delays"]


def measure_command(servers):
    """The times include the start of a JVM."""
    delays, options = [], ["--fail-fast", "--timeout", f"{TIMEOUT_SECONDS}s"]
    for _ in range(3):
        start_time = time.monotonic()
        result = servers.run_command(range(NODE_COUNT), "append", "java", "value", *options)
        assert json.loads(result.stdout)["status"] != "committed"
        delays.append(round(time.monotonic() - start_time))
    return delays


def run_case():
    rig.build_typescript_client()
    servers = rig.Servers()
    servers.form_cluster(range(NODE_COUNT), "--partitions", "6")
    lost_nodes = range(NODE_COUNT // 2, NODE_COUNT)
    servers.signal_nodes(lost_nodes, signal.SIGKILL if rig.IS_CONTROL else signal.SIGSTOP)
    time.sleep(10)
    addresses = servers.get_addresses(range(NODE_COUNT))
    with ThreadPoolExecutor(3) as executor:
        python = executor.submit(measure_python, addresses)
        typescript = executor.submit(measure_typescript, addresses)
        command = executor.submit(measure_command, servers)
    return max(python.result() + typescript.result()) > MAX_SECONDS, (
        f"the commits failed after these seconds: Python {python.result()}, TypeScript"
        f" {typescript.result()}, tandem append {command.result()}"
    )


rig.run_scenario(run_case)
