"""A token's --max-follows ends established follows when the cluster moves their client.

Three clients share a token with --max-follows 100. Each has 60 follows on its own node. One node is
then stopped with SIGTERM, as in a rolling restart, and started again. --control sets no limit.
"""

import asyncio
import signal
import tempfile

import rig

import tandemlog

STREAMS = [f"agent-{index}" for index in range(60)]


async def collect_events(follows, events):
    async for event in follows.iterate_events():
        events.append(event)


async def run_clients(cluster, token):
    clients, events, tasks = {}, [], []
    while len(clients) < 3:
        client = tandemlog.Client(cluster.get_addresses(), credential=token)
        await client.wait_connected()
        if clients.setdefault(client.gateway_address, client) is not client:
            await client.close()
    for client in clients.values():
        follows = client.follow_many(STREAMS)
        await follows.wait_opened()
        tasks.append(asyncio.create_task(collect_events(follows, events)))
    await asyncio.sleep(1)
    assert not any(type(event) is tandemlog.Ended for event in events), "a follow did not open"
    await asyncio.to_thread(cluster.stop_node, 2, signal.SIGTERM)
    cluster.start_node(2)
    assert await asyncio.to_thread(cluster.wait_until_healthy), "the cluster is not healthy"
    errors = [event.error for event in events if type(event) is tandemlog.Ended]
    return bool(
        errors
    ), f"{len(errors)} of 180 open follows ended for good {list(map(str, errors[:1]))}"


def run_restart():
    with tempfile.NamedTemporaryFile("w") as secret:
        print("s" * 40, file=secret, flush=True)
        options = ["--secret-file", secret.name]
        cluster = rig.Cluster(3, server_options=options, client_options=options)
        cluster.initialize("--partitions", "6")
        limit = [] if rig.IS_CONTROL else ["--max-follows", "100"]
        token = cluster.run_command("token", "create", "reader", "--allow", "read:", *limit).stdout
        return asyncio.run(run_clients(cluster, token.strip()))


rig.run_scenario(run_restart)
