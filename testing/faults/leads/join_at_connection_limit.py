"""A new node must be able to join while clients use all of a member's client connections.

The member has `--max-connections 12`, and 100 clients try to connect. --control has 3 clients.
"""

import asyncio

import rig

import tandemlog


async def run_join(cluster):
    clients = [
        tandemlog.Client(cluster.get_address(0)) for _ in range(3 if rig.IS_CONTROL else 100)
    ]
    await asyncio.sleep(3)
    cluster.start_node(1)

    def wait_for_join():
        return rig.wait_until(lambda: "is serving" in cluster.read_log(1), 30)

    has_joined = await asyncio.to_thread(wait_for_join)
    print(cluster.read_log(1).splitlines()[-1])
    for client in clients:
        await client.close()
    assert wait_for_join(), "the node did not join after the clients had closed"
    return not has_joined, f"with {len(clients)} clients, the new node joined in 30 s: {has_joined}"


def run_cluster():
    cluster = rig.Cluster(1, server_options=["--max-connections", "12"])
    cluster.initialize("--partitions", "6").stop_node(0)
    cluster.start_node(0, join=cluster.get_address(1))
    assert cluster.wait_until_healthy(), "the node is not healthy with its join list"
    return asyncio.run(run_join(cluster))


rig.run_scenario(run_cluster)
