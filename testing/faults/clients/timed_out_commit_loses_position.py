"""A keyed transaction whose only error was TIMEOUT must keep its position in the sender's order.

Three nodes have one replica per partition, and one is killed. A Python client submits 40 MB for one
of its streams with a timeout of 2 s, and commits to a healthy stream. Once the cluster is healthy,
it commits one more transaction, which must be refused, and then every object again. --control
submits 20 MB, so nothing is dropped or refused.
"""

import asyncio

import rig

import tandemlog

TRANSACTION_COUNT = 200 if rig.IS_CONTROL else 400


async def find_streams(cluster):
    """Returns an unavailable stream and an available one."""
    streams = [f"inbox-{index}" for index in range(60)]
    async with tandemlog.connect(cluster.get_addresses(), request_timeout=3) as client:
        states = await asyncio.gather(*map(client.stat, streams), return_exceptions=True)
    has_failed = [isinstance(state, tandemlog.TandemError) for state in states]
    return streams[has_failed.index(True)], streams[has_failed.index(False)]


async def commit_all(client, transactions, timeout):
    futures = [client.commit(transaction, timeout=timeout) for transaction in transactions]
    return await asyncio.gather(*futures, return_exceptions=True)


async def run_outage(cluster):
    cluster.stop_node(2)
    stream, healthy_stream = await find_streams(cluster)
    transactions = [
        tandemlog.Transaction(idempotency_key=f"key-{index}").append(stream, bytes(100_000))
        for index in range(TRANSACTION_COUNT)
    ]
    async with tandemlog.connect(cluster.get_addresses()) as client:
        codes = {error.code for error in await commit_all(client, transactions, 2)}
        assert codes == {tandemlog.ErrorCode.TIMEOUT}, codes
        for _ in range(80):
            await client.commit(tandemlog.Transaction().append(healthy_stream, "x"))
            await asyncio.sleep(0.1)
        cluster.start_node(2)
        assert await asyncio.to_thread(cluster.wait_until_healthy), "the cluster is not healthy"
        transactions.append(tandemlog.Transaction().append(stream, "last"))
        (last,) = await commit_all(client, transactions[-1:], 60)
        results = await asyncio.gather(*map(client.commit, transactions))
    code = last.code.name if isinstance(last, tandemlog.TandemError) else None
    misplaced_count = sum(result.offsets != [index] for index, result in enumerate(results))
    return misplaced_count or code != (None if rig.IS_CONTROL else "ABORTED"), (
        f"the later commit got the error {code};"
        f" {misplaced_count} of {len(results)} are out of order"
    )


rig.run_scenario(
    lambda: asyncio.run(
        run_outage(rig.Cluster(3).initialize("--partitions", "6", "--replicas", "1"))
    )
)
