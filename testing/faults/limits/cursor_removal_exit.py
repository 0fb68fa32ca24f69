"""One transaction that removes a cursor from many streams must not exhaust the heap of a node.

Three nodes with default settings store --streams streams with --cursors cursors each. One client
then removes one cursor from every stream, in transactions of up to 1,024 streams. With --control it
sets that cursor instead. With --ascii the cursor names take half the heap. Nodes that have exited
are started again once the client has gone.
"""

import asyncio
import sys

sys.path.insert(0, "testing/faults/rigs")
from loopback import IS_CONTROL, Cluster, get_option, run_scenario
from rigs.common import log_step, wait_until

import tandemlog

NODE_COUNT = get_option("--nodes", 3)
MEMORY = get_option("--memory", "1g")
STREAM_COUNT = get_option("--streams", 1024)
CURSOR_COUNT = get_option("--cursors", 1024)
NAME_BYTES = get_option("--name-bytes", 255)
# A Java string with one character beyond Latin-1 takes two bytes for each character.
NAME_START = "cc" if "--ascii" in sys.argv else "\N{CYRILLIC SMALL LETTER ZHE}"
# A placement key puts all streams on one leader, which keeps the data of the case small.
PLACEMENT_KEY = "{k1}" if NODE_COUNT > 1 else ""
STREAMS_PER_TRANSACTION = 1024


def list_exited_nodes(cluster):
    return [node for node, code in enumerate(cluster.get_exit_codes()) if code is not None]


async def store_cursors(cluster, names, cursor_names):
    async with tandemlog.connect(cluster.get_addresses()) as client:
        for start in range(0, STREAM_COUNT, 4):
            commits = []
            for name in names[start : start + 4]:
                transaction = tandemlog.Transaction().append(name, "created")
                for cursor_name in cursor_names:
                    transaction.set_cursor(name, cursor_name, 1)
                commits.append(client.commit(transaction))
            await asyncio.gather(*commits)


async def scenario():
    cluster = Cluster(NODE_COUNT, java_options=f"-XX:MaxRAM={MEMORY}").form_cluster()
    names = [f"topic/{index}{PLACEMENT_KEY}" for index in range(STREAM_COUNT)]
    cursor_names = [
        NAME_START + f"-{index}-".ljust(NAME_BYTES - 2, "x") for index in range(CURSOR_COUNT)
    ]
    await store_cursors(cluster, names, cursor_names)
    await asyncio.sleep(3)
    assert not list_exited_nodes(cluster), "a node exited while the cursors were stored"
    log_step(f"stored {STREAM_COUNT} streams with {CURSOR_COUNT} cursors each")

    client = tandemlog.Client(cluster.get_addresses())
    await client.wait_connected()
    commits = []
    for start in range(0, STREAM_COUNT, STREAMS_PER_TRANSACTION):
        transaction = tandemlog.Transaction()
        for name in names[start : start + STREAMS_PER_TRANSACTION]:
            if IS_CONTROL:
                transaction.set_cursor(name, cursor_names[0], 0)
            else:
                transaction.remove_cursor(name, cursor_names[0])
        commits.append(client.commit(transaction, timeout=45))
    results = await asyncio.gather(*commits, return_exceptions=True)
    failures = [result for result in results if isinstance(result, Exception)]
    await client.abort()
    await asyncio.sleep(3)
    exit_codes = cluster.get_exit_codes()
    log_step(f"{len(failures)} of {len(results)} commits failed {failures[:1]}; {exit_codes}")
    print(*cluster.find_log_lines("OutOfMemory", "ERROR")[:6], sep="\n")
    if not list_exited_nodes(cluster):
        return False, f"no node exited, and {len(failures)} of {len(results)} commits failed"

    cluster.start_nodes(*list_exited_nodes(cluster))
    is_healthy = cluster.wait_healthy(seconds=45)
    wait_until(lambda: list_exited_nodes(cluster), 15)
    return True, (
        f"exit codes {exit_codes}; after a restart without a client: exit codes "
        f"{cluster.get_exit_codes()}, healthy={bool(is_healthy)}"
    )


run_scenario(scenario)
