"""Transactions that queue behind one transaction in doubt fill the heap before they reach the
stream's limit.

Two of five nodes fail, so that one exchange with the stream `inbox` stays in doubt. Other agents go
on sending to that stream, 60,000 times in all, which is below the limit of 100,000. The script then
closes its clients, and starts all nodes again, up to three times. --control sends to another stream
of the same partition. Options: --ram, --count.
"""

import asyncio
import time

from outage import Outage
from rig import IS_CONTROL, get_option, run_scenario

import tandemlog
from tandemlog import Transaction

TRANSACTION_COUNT = get_option("--count", 60_000)
TRANSACTIONS_PER_CLIENT = 500


async def run_test():
    outage = Outage("-XX:MaxRAM=" + get_option("--ram", "200m"))
    cluster, addresses = outage.cluster, outage.cluster.get_addresses(outage.live_nodes)
    inbox, other_inbox = cluster.find_names("inbox", outage.healthy_partitions[0], 2)
    [dead_stream] = cluster.find_names("agent", outage.dead_partition)
    first_client = tandemlog.Client(addresses, pin_gateway=True)
    await first_client.commit(Transaction().append(inbox, "record"))
    outage.pause_nodes()
    asyncio.gather(
        first_client.commit(Transaction().append(inbox, "receipt").append(dead_stream, "task")),
        return_exceptions=True,
    )
    await asyncio.sleep(0.3)
    outage.kill_nodes()
    await asyncio.sleep(2)
    assert (await first_client.explain(inbox))["blocked_by"], "the exchange is not in doubt"
    sent_count = 0

    def list_exited_nodes():
        return [node for node in outage.live_nodes if cluster.get_exit_codes()[node] is not None]

    async def run_clients():
        """Each client gives up after 1 s, as a short-lived worker does."""
        nonlocal sent_count
        while sent_count < TRANSACTION_COUNT and not list_exited_nodes():
            client = tandemlog.Client(addresses, pin_gateway=True, commit_timeout=1)
            transactions = [
                Transaction(ordered=False).append(other_inbox if IS_CONTROL else inbox, "result")
                for _ in range(TRANSACTIONS_PER_CLIENT)
            ]
            sent_count += len(transactions)
            await asyncio.gather(*map(client.commit, transactions), return_exceptions=True)
            await client.close()

    await asyncio.gather(*(run_clients() for _ in range(4)))
    deadline = time.monotonic() + 35
    while not list_exited_nodes() and time.monotonic() < deadline:
        await asyncio.sleep(1)
    await first_client.close()
    await asyncio.sleep(5)
    exit_counts = [len(list_exited_nodes())]
    print(*cluster.find_log_lines("OutOfMemoryError")[:3], sep="\n")
    is_healthy = False
    while not is_healthy and len(exit_counts) <= 3:
        cluster.start_nodes(
            *(
                node
                for node, exit_code in enumerate(cluster.get_exit_codes())
                if exit_code is not None
            )
        )
        is_healthy = bool(cluster.wait_healthy(outage.dead_nodes[0], 20))
        exit_counts.append(cluster.size - cluster.get_exit_codes().count(None))
    return any(exit_counts), (
        f"{exit_counts[0]} of the 3 remaining nodes exited after {sent_count} transactions; "
        f"exits after each restart of all stopped nodes: {exit_counts[1:]}; healthy: {is_healthy}"
    )


run_scenario(run_test)
