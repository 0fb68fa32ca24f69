"""Transactions in doubt must not stop the commits on other streams (docs/guide/guarantees.md).

Two of five nodes fail while clients commit, so transactions with one partition stay in doubt. The
script then commits to new streams of the partitions that have a majority. --control has no
transaction in flight at the fault. Options: --ram, --clients, --count (per client).
"""

import asyncio

from outage import Outage
from rig import IS_CONTROL, get_option, run_scenario

import tandemlog
from tandemlog import Transaction

CLIENT_COUNT = get_option("--clients", 30)
TRANSACTION_COUNT = get_option("--count", 250)
PROBES_PER_PARTITION = 10


async def run_test() -> tuple[bool, str]:
    outage = Outage("-XX:ActiveProcessorCount=1 -XX:MaxRAM=" + get_option("--ram", "200m"))
    cluster = outage.cluster
    clients = [
        tandemlog.Client(cluster.get_addresses([outage.live_nodes[index % 3]]), pin_gateway=True)
        for index in range(CLIENT_COUNT)
    ]
    for client in clients:
        await client.commit(Transaction().append("start", "record"))
    senders = cluster.find_names(
        "agent", outage.healthy_partitions[0], CLIENT_COUNT * TRANSACTION_COUNT
    )
    [inbox] = cluster.find_names("inbox", outage.dead_partition)
    transactions = [
        (client, Transaction().append(senders.pop(), "receipt").append(inbox, "result"))
        for _ in range(0 if IS_CONTROL else TRANSACTION_COUNT)
        for client in clients
    ]
    outage.pause_nodes()
    commits = asyncio.gather(
        *(client.commit(transaction) for client, transaction in transactions),
        return_exceptions=True,
    )
    await asyncio.sleep(1)
    outage.kill_nodes()
    for client in clients:
        await client.close()
    await commits
    await asyncio.sleep(5)
    client = tandemlog.Client(cluster.get_addresses(outage.live_nodes), commit_timeout=10)
    partitions = (await client.run_admin_command("status"))["partitions"]
    in_doubt_count = sum(partition.get("in_doubt") or 0 for partition in partitions)
    assert IS_CONTROL or in_doubt_count, "no transaction is in doubt"
    results = await asyncio.gather(
        *(
            client.commit(Transaction().append(name, "record"))
            for partition in outage.healthy_partitions
            for name in cluster.find_names("probe", partition, PROBES_PER_PARTITION)
        ),
        return_exceptions=True,
    )
    errors = [result for result in results if isinstance(result, Exception)]
    exit_codes = [cluster.get_exit_codes()[node] for node in outage.live_nodes]
    return bool(errors), (
        f"{len(errors)} of {len(results)} commits to new streams of healthy partitions failed "
        f"{errors[:1]}; {in_doubt_count} in doubt; exit codes: {exit_codes}"
    )


run_scenario(run_test)
