"""A position beyond a restored backup must get HISTORY_CHANGED in every partition.

The positions come from the Python client of OLD_RELEASE, a checkout of 8fe76806. They are taken
after a reboot of all machines that follows the backup. --control uses this checkout's client.
"""

import asyncio
import importlib
import os
import sys
from types import ModuleType

from rig import IS_CONTROL, Servers, run_scenario

NODES = [0, 1, 2]
BACKUP_OFFSET = 10
PARTITION_COUNT = 1024
STREAMS = [f"inbox-{index}" for index in range(3 * PARTITION_COUNT)]


def append_to_all(servers: Servers, data: str) -> None:
    transactions = [{"appends": [{"stream": stream, "data": data}]} for stream in STREAMS]
    results = servers.commit_transactions(0, transactions, 90)
    assert [result["status"] for result in results] == ["committed"] * len(STREAMS)


def start_cluster(servers: Servers) -> None:
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0, 120), "the cluster is not healthy"


async def read_histories(tandemlog: ModuleType, addresses: str) -> dict[str, str]:
    histories = {}
    async with tandemlog.connect(addresses) as client:
        for stream in STREAMS:
            with client.follow(stream) as follow:
                await anext(follow)
                histories[stream] = follow.history
    return histories


async def count_accepted_positions(
    tandemlog: ModuleType, addresses: str, histories: dict[str, str]
) -> int:
    accepted_count = 0
    async with tandemlog.connect(addresses) as client:
        for stream, history in histories.items():
            try:
                with client.follow(stream, tandemlog.Position.offset(1, history)) as follow:
                    await anext(follow)
                accepted_count += 1
            except tandemlog.TandemError as error:
                if error.code != tandemlog.ErrorCode.HISTORY_CHANGED:
                    raise
    return accepted_count


def check_positions() -> tuple[bool, str]:
    sys.path.insert(0, ("." if IS_CONTROL else os.environ["OLD_RELEASE"]) + "/clients/python/src")
    tandemlog = importlib.import_module("tandemlog")
    servers = Servers()
    addresses = servers.get_addresses(NODES)
    servers.form_cluster(NODES, "--partitions", str(PARTITION_COUNT))
    servers.stop_nodes(NODES)
    for node in NODES:
        servers.copy_data(node, node + BACKUP_OFFSET)
    servers.clear_continuity(NODES)
    start_cluster(servers)
    append_to_all(servers, "lost")
    histories = asyncio.run(read_histories(tandemlog, addresses))
    servers.stop_nodes(NODES)
    for node in NODES:
        servers.copy_data(node + BACKUP_OFFSET, node)
    start_cluster(servers)
    append_to_all(servers, "skipped")
    append_to_all(servers, "next")
    count = asyncio.run(count_accepted_positions(tandemlog, addresses, histories))
    return count > 0, f"{count} of {len(STREAMS)} follows skipped a record without an error"


run_scenario(check_positions)
