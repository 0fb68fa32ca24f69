"""A keyed transaction that left the submission buffer during an outage must commit on a retry.

Three nodes have one replica per partition, and one is killed for 12 s. A Java and a Python client
each submit 40 MB for one of its streams, and also commit to a healthy stream. Once the cluster is
healthy, they commit every `Transaction` object again. --control uses no idempotency keys.
"""

import asyncio
import subprocess

import rig

import tandemlog

TRANSACTION_COUNT = 400


async def find_streams(cluster):
    """Returns two unavailable streams, and an available one."""
    streams = [f"inbox-{index}" for index in range(60)]
    async with tandemlog.connect(cluster.get_addresses(), request_timeout=3) as client:
        states = await asyncio.gather(*map(client.stat, streams), return_exceptions=True)
    unavailable = [
        stream
        for stream, state in zip(streams, states, strict=True)
        if isinstance(state, tandemlog.TandemError)
    ]
    return *unavailable[:2], min(set(streams) - set(unavailable))


async def count_failures(client, transactions):
    outcomes = await asyncio.gather(*map(client.commit, transactions), return_exceptions=True)
    return sum(isinstance(outcome, tandemlog.TandemError) for outcome in outcomes)


async def run_outage(cluster):
    cluster.stop_node(2)
    java_stream, python_stream, healthy_stream = await find_streams(cluster)
    command = rig.get_java_command(
        rig.SCRIPT_DIRECTORY / "RetryAfterOutage.java",
        *(cluster.get_addresses(), java_stream, healthy_stream),
        *(TRANSACTION_COUNT, not rig.IS_CONTROL),
    )
    java = rig.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert java.stdout.readline(), "the Java program printed nothing"
    keys = [None if rig.IS_CONTROL else f"key-{index}" for index in range(TRANSACTION_COUNT)]
    transactions = [
        tandemlog.Transaction(idempotency_key=key).append(python_stream, bytes(100_000))
        for key in keys
    ]
    async with tandemlog.connect(cluster.get_addresses()) as client:
        first_attempt = asyncio.create_task(count_failures(client, transactions))
        for _ in range(120):
            await client.commit(tandemlog.Transaction().append(healthy_stream, "x"))
            await asyncio.sleep(0.1)
        cluster.start_node(2)
        assert await asyncio.to_thread(cluster.wait_until_healthy), "the cluster is not healthy"
        python_counts = [await first_attempt, await count_failures(client, transactions)]
        output, _ = await asyncio.to_thread(java.communicate, "\n", 120)
        java_counts = list(map(int, output.split()))
        sizes = [(await client.stat(name)).next_offset for name in (java_stream, python_stream)]
    assert min(java_counts[0], python_counts[0]), "no transaction failed during the outage"
    return java_counts[1] or python_counts[1] or sizes != [TRANSACTION_COUNT] * 2, (
        f"failures during and after the outage: Java {java_counts}, Python {python_counts};"
        f" {sizes} of {TRANSACTION_COUNT} records are stored"
    )


rig.run_scenario(
    lambda: asyncio.run(
        run_outage(rig.Cluster(3).initialize("--partitions", "6", "--replicas", "1"))
    )
)
