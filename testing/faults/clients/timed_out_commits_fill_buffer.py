"""Timed-out transactions for an unavailable partition must not stop commits to healthy streams.

Three nodes have one replica per partition, and one is killed. A Python client fills its submission
buffer with keyed transactions for one of that node's streams, which time out after 2 s. It then
tries to commit to a healthy stream for 10 s. --control uses unordered transactions.
"""

import asyncio

import rig

import tandemlog


async def run_outage(cluster):
    cluster.stop_node(2)
    streams = [f"inbox-{index}" for index in range(60)]
    async with tandemlog.connect(cluster.get_addresses(), request_timeout=3) as client:
        states = await asyncio.gather(*map(client.stat, streams), return_exceptions=True)
        has_failed = [isinstance(state, tandemlog.TandemError) for state in states]
        stream, healthy_stream = streams[has_failed.index(True)], streams[has_failed.index(False)]
        transactions = [
            tandemlog.Transaction(idempotency_key=f"key-{index}", ordered=not rig.IS_CONTROL)
            for index in range(700)
        ]
        futures = [
            client.commit(transaction.append(stream, bytes(100_000)), timeout=2)
            for transaction in transactions
        ]
        errors = await asyncio.gather(*futures, return_exceptions=True)
        assert errors[-1].code == tandemlog.ErrorCode.OVERLOADED, "the buffer is not full"
        for _ in range(100):
            try:
                await client.commit(tandemlog.Transaction().append(healthy_stream, "x"))
                return False, "the healthy stream accepts commits"
            except tandemlog.TandemError as error:
                if error.code != tandemlog.ErrorCode.OVERLOADED:
                    raise
                await asyncio.sleep(0.1)
    return True, "100 commits to a healthy stream failed with OVERLOADED"


rig.run_scenario(
    lambda: asyncio.run(
        run_outage(rig.Cluster(3).initialize("--partitions", "6", "--replicas", "1"))
    )
)
