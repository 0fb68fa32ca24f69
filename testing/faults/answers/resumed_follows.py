"""No follow may end, skip or repeat while its client reconnects often and nodes fail under load.

Python clients and one `tandem follow` follow every stream. The Python clients lose their
connections several times a second, and one of them consumes in bursts, so that it rewinds.
Options: --seconds, --streams, and --options for the nodes. --control leaves the nodes running.
"""

import asyncio
import itertools
import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter

from rig import IS_CONTROL, TANDEM, Cluster, get_option, run_scenario

from tandemlog import Client, Ended, Record, Transaction

STREAMS = [f"agent-{index}" for index in range(get_option("--streams", 300))]
NODES = [0, 1, 2]


def inject_faults(cluster):
    deadline = time.monotonic() + get_option("--seconds", 60)
    for fault in itertools.cycle(["kill", "pause", "kill-all", "kill", "reboot-all"]):
        time.sleep(2)
        if time.monotonic() > deadline:
            return
        if IS_CONTROL:
            continue
        nodes = NODES if fault.endswith("all") else [random.choice(NODES)]
        print(fault, nodes, flush=True)
        if fault == "pause":
            cluster.signal_nodes(signal.SIGSTOP, *nodes)
            time.sleep(3)
            cluster.signal_nodes(signal.SIGCONT, *nodes)
        else:
            cluster.kill_nodes(*nodes)
            if fault == "reboot-all":
                options = ["--continuity-dir", tempfile.mkdtemp(dir=cluster.continuity_directory)]
                cluster.node_options = dict.fromkeys(NODES, options)
            cluster.start_nodes(*nodes)
        assert cluster.wait_healthy(), f"the cluster is not healthy after {fault}"


async def run_test():
    cluster = Cluster(options=get_option("--options", "").split()).form_cluster(6)
    addresses, problems, tails = cluster.get_addresses(), [], Counter()
    writer = Client(addresses)
    readers = [Client(addresses, delivery_budget_bytes=256 << 10) for _ in range(2)]
    next_offsets = [Counter() for _ in range(len(readers) + 1)]
    faults = asyncio.ensure_future(asyncio.to_thread(inject_faults, cluster))

    def check_record(index, stream, offset):
        if offset != next_offsets[index][stream]:
            problems.append(f"reader {index} got offset {offset} of {stream} out of order")
        next_offsets[index][stream] = offset + 1

    async def commit_exchanges():
        while not faults.done():
            streams = random.sample(STREAMS[: random.choice([4, 20, len(STREAMS)])], 2)
            transaction = Transaction().append(streams[0], "x").append(streams[1], "x" * 1000)
            result = await writer.commit(transaction, timeout=120)
            for stream, offset in zip(streams, result.offsets, strict=True):
                tails[stream] = max(tails[stream], offset + 1)
            await asyncio.sleep(0.02)

    async def consume_records(index):
        async for event in readers[index].follow_many(STREAMS):
            if isinstance(event, Record):
                check_record(index, event.stream, event.offset)
            elif isinstance(event, Ended):
                problems.append(f"reader {index}: {event}")
            if index and random.random() < 0.0003:
                await asyncio.sleep(1.5)

    async def abort_connections():
        while not faults.done():
            await asyncio.sleep(random.random() / 2)
            attempt = random.choice(readers)._core.gateway._attempt
            if attempt and attempt.transport:
                attempt.transport.abort()

    async def consume_command(process):
        async for line in process.stdout:
            if "timestamp" in (event := json.loads(line)):
                check_record(len(readers), event["stream"], event["offset"])
        problems.append("tandem follow has exited")

    process = await asyncio.create_subprocess_exec(
        *(TANDEM, "follow", "--json", "--from", "earliest", *STREAMS),
        stdout=subprocess.PIPE,
        env=os.environ | {"TANDEM_SERVERS": addresses},
    )
    try:
        consumers = asyncio.gather(consume_command(process), consume_records(0), consume_records(1))
        await asyncio.gather(faults, abort_connections(), *(commit_exchanges() for _ in range(20)))
        deadline = time.monotonic() + 60
        while not problems and any(each != tails for each in next_offsets):
            if consumers.done() or time.monotonic() > deadline:
                problems.append(f"{[each.total() for each in next_offsets]} records: {consumers}")
            await asyncio.sleep(0.2)
        reconnect_count = sum(reader.statistics.reconnects for reader in readers)
        return bool(
            problems
        ), f"{tails.total()} records, {reconnect_count} reconnects, {problems[:3]}"
    finally:
        if process.returncode is None:
            process.kill()


run_scenario(run_test)
