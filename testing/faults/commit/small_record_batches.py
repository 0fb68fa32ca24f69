"""Transactions of many small records exhaust a node's memory, because admission counts only the
frame's bytes.

One Python client commits 100 transactions of 10,000 one-byte records, each to one stream whose name
has 255 bytes. That is 3 MB of frames. --control commits the same number of records and of stored
bytes, with names of 16 bytes and records of 240 bytes. Options: --ram, --name-bytes, --data-bytes,
--records, --transactions, --clients.
"""

import asyncio
import collections

from rig import IS_CONTROL, Cluster, get_option, run_scenario

import tandemlog
from tandemlog import TandemError, Transaction

NAME_BYTES, DATA_BYTES = get_option("--name-bytes", 255), get_option("--data-bytes", 1)
if IS_CONTROL:
    NAME_BYTES, DATA_BYTES = 16, DATA_BYTES + NAME_BYTES - 16


def create_transaction(index):
    stream, data, transaction = (
        f"agent-{index}-".ljust(NAME_BYTES, "x"),
        bytes(DATA_BYTES),
        Transaction(),
    )
    for _ in range(get_option("--records", 10_000)):
        transaction.append(stream, data)
    return transaction


async def run_test():
    cluster = Cluster(java_options="-XX:MaxRAM=" + get_option("--ram", "200m")).form_cluster()
    transactions = [create_transaction(index) for index in range(get_option("--transactions", 100))]
    clients = [
        tandemlog.Client(cluster.get_addresses(), commit_timeout=30)
        for _ in range(get_option("--clients", 1))
    ]
    for client in clients:
        for _ in range(100):
            await client.commit(Transaction().append("warm-up", "x"))
    futures = []
    for index, transaction in enumerate(transactions):
        client = clients[index % len(clients)]
        await client.wait_writable()
        futures.append(client.commit(transaction))
    while not all(future.done() for future in futures) and cluster.get_exit_codes().count(None) > 1:
        await asyncio.sleep(0.2)
    outcomes = collections.Counter(
        "pending"
        if not future.done()
        else error.code.name
        if isinstance(error := future.exception(), TandemError)
        else "committed"
        for future in futures
    )
    print(*cluster.find_log_lines("OutOfMemoryError")[:3], sep="\n")
    exit_count = cluster.size - cluster.get_exit_codes().count(None)
    reset_count = len(cluster.find_log_lines("unsent bytes"))
    return exit_count or reset_count, (
        f"{exit_count} of 3 nodes exited, {reset_count} sessions were reset by a full lane, "
        f"outcomes: {dict(outcomes)}"
    )


run_scenario(run_test)
