#!/usr/bin/env python3
"""A deleted record must leave the disks of the running nodes within erase-deadline.

One node of three stops in the last step of a split, so the other two serve the children, and keep
the sealed parent. Streams of the children are then deleted. The script searches the two running
nodes' data directories for their records after twice the deadline.
--control lets the split finish before that node stops.
"""

import asyncio
import os
import random
import signal
import subprocess
import sys
import time

sys.path.insert(0, "testing/faults/rigs")
from servers import IS_CONTROL, TANDEM, Servers, log_step, run_scenario, wait_until

import tandemlog  # isort: skip
import contextlib

ERASE_DEADLINE_SECONDS = 30
STREAMS = [f"customer-{index}" for index in range(300)]
MARKER = os.urandom(24).hex()
SEALED_WARNING = "to create the new replicas"


def get_warnings(servers):
    return " ".join(servers.get_status(0).get("warnings", []))


async def stop_node_in_split(servers, client):
    """Pauses node index 2 at a random time of a split, until it has missed only the last step."""
    for _ in range(15):
        partitions = [each for each in servers.get_status(0)["partitions"] if each["leader"] != 3]
        widest = max(partitions, key=lambda each: each["hash_end"] - each["hash_start"])
        request = asyncio.ensure_future(
            client.run_admin_command("split", {"partition": widest["id"]})
        )
        await asyncio.sleep(3 if IS_CONTROL else random.uniform(0.2, 0.45))
        servers.signal_nodes([2], signal.SIGSTOP)
        await asyncio.sleep(3)
        await request
        if IS_CONTROL or SEALED_WARNING in get_warnings(servers):
            servers.kill_nodes([2])
            return
        servers.signal_nodes([2], signal.SIGCONT)
        assert servers.wait_healthy(0)
        assert wait_until(lambda: "split" not in get_warnings(servers), 20)
    raise AssertionError("the node never missed the last step of a split")


async def split_and_delete(servers):
    async with tandemlog.connect(
        servers.get_address(0), pin_gateway=True, compression="none"
    ) as client:
        for stream in STREAMS:
            await client.commit(tandemlog.Transaction().append(stream, MARKER))
        await stop_node_in_split(servers, client)
        log_step("warnings:", get_warnings(servers))
        assert await client.delete_prefix("customer-") == len(STREAMS)


def count_records_on_disk(servers, node):
    count = 0
    for path in servers.get_data_directory(node).rglob("*"):
        with contextlib.suppress(FileNotFoundError):
            count += path.read_bytes().count(MARKER.encode()) if path.is_file() else 0
    return count


def check_erasure():
    subprocess.run([TANDEM, "--help"], capture_output=True)  # Builds once, if needed.
    servers = Servers(["--erase-deadline", f"{ERASE_DEADLINE_SECONDS}s"])
    servers.form_cluster(range(3), "--partitions", "6")
    asyncio.run(split_and_delete(servers))
    log_step("all streams are deleted")
    assert count_records_on_disk(servers, 0) > 0, "the search does not find the records"
    time.sleep(2 * ERASE_DEADLINE_SECONDS)
    counts = [count_records_on_disk(servers, node) for node in (0, 1)]
    erasures = [node.get("erasure") for node in servers.get_status(0)["nodes"][:2]]
    return sum(counts) > 0, (
        f"deleted records on the two running nodes after twice the deadline: {counts};"
        f" their erasure status: {erasures}"
    )


run_scenario(check_erasure)
