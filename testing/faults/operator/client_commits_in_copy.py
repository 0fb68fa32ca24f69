"""Connected clients must refuse a copy of their cluster that runs at a member's address.

30 Python clients and a Java follow are connected to three nodes. Node 1 stops, a copy of the
cluster starts with one node at its address, and the other members restart. --control starts the
copy on unused addresses. The follow may end with WRONG_CLUSTER, because for a while only the copy
answers.
"""

import asyncio
import re
import subprocess

from rig import BASE_PORT, IS_CONTROL, TANDEM, Servers, run_scenario, wait_until

import tandemlog

NODES = [0, 1, 2]
COPY_NODES = [10, 11, 12]
CLIENT_COUNT = 30


def start_copy_and_restart_members(servers):
    servers.stop_nodes([0])
    if not IS_CONTROL:
        servers.ports[COPY_NODES[0]] = BASE_PORT
    servers.start_nodes(COPY_NODES, join=COPY_NODES)
    assert servers.wait_healthy(COPY_NODES[1]), "the copy is not healthy"
    assert servers.commit_exchanges(COPY_NODES[1], "copy", 1, ["events", "other"])
    servers.stop_nodes(NODES[1:])
    servers.start_nodes(NODES[1:])
    assert wait_until(lambda: servers.commit_exchanges(1, "original", 1, ["events", "other"]), 60)


async def commit_after_restart(servers):
    clients = [tandemlog.Client(servers.get_addresses(NODES)) for _ in range(CLIENT_COUNT)]
    await asyncio.gather(*(client.wait_connected() for client in clients))
    await asyncio.to_thread(start_copy_and_restart_members, servers)
    await asyncio.gather(
        *(client.commit(tandemlog.Transaction().append("inbox", "record")) for client in clients)
    )
    await asyncio.gather(*(client.close() for client in clients))


def check_clients():
    servers = Servers()
    servers.form_cluster(NODES, "--partitions", "6")
    assert servers.commit_exchanges(0, "common", 1, ["events", "other"])
    servers.stop_nodes(NODES)
    for source, target in zip(NODES, COPY_NODES, strict=True):
        assert servers.copy_data(source, target) == 0
    servers.set_cluster(COPY_NODES)
    servers.start_nodes(NODES)
    assert servers.wait_healthy(0), "the original is not healthy"

    path = servers.root / "follow-output"
    with path.open("w") as output:
        command = [TANDEM, "follow", "events", "--servers", servers.get_addresses(NODES)]
        follow = subprocess.Popen(command, stdout=output, stderr=output)
    try:
        assert wait_until(lambda: "common" in path.read_text(), 30), "the follow did not start"
        asyncio.run(commit_after_restart(servers))
        outcome = wait_until(lambda: re.findall("original-0|WRONG_CLUSTER", path.read_text()), 20)
    finally:
        follow.kill()
    has_followed_copy = "copy-0" in path.read_text()
    record_count = len(servers.read_records(1, ["inbox"]))
    return record_count != CLIENT_COUNT or has_followed_copy or not outcome, (
        f"the original has {record_count} of {CLIENT_COUNT} acknowledged records; the follow got "
        f"{outcome}, and the record of the copy: {has_followed_copy}"
    )


run_scenario(check_clients)
