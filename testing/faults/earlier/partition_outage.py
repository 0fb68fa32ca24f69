#!/usr/bin/env python3
"""One partition without a majority stops a client's commits to healthy partitions. Run from the
project's root.
"""

import asyncio

import rig
from rig import Cluster


def check_partition_outage() -> tuple[bool, str]:
    """Commits to a partition without a majority must not fill a shared client."""
    import tandemlog

    cluster = Cluster(9).form()
    cluster.kill(7, 8)

    async def run_client() -> tuple[bool, str]:
        async with tandemlog.connect(cluster.addresses([0])) as client:

            def commit(sender: str, receiver: str, size: int) -> asyncio.Future:
                future = asyncio.ensure_future(
                    client.commit(
                        tandemlog.Transaction(ordered=False)
                        .append(sender, "r")
                        .append(receiver, b"x" * size)
                    )
                )
                future.add_done_callback(lambda done: done.cancelled() or done.exception())
                return future

            def has_committed(future: asyncio.Future) -> bool:
                return future.done() and future.exception() is None

            for extra_node in (None, 6):
                if extra_node:
                    cluster.kill(extra_node)
                await asyncio.sleep(3)
                probes = {
                    name: commit(name, name, 1)
                    for name in (f"probe-{extra_node}-{index}" for index in range(200))
                }
                await asyncio.sleep(3)
                if unavailable := [
                    name for name, future in probes.items() if not has_committed(future)
                ]:
                    break
            healthy = [name for name in probes if name not in unavailable]
            assert unavailable and len(healthy) > 50, "could not stage a partial outage"  # noqa: PT018
            futures = []
            for index in range(3000):
                commit(healthy[index % 10], unavailable[index % len(unavailable)], 65536)
                futures.append(commit(healthy[10 + index % 20], healthy[30 + index % 20], 65536))
                await asyncio.sleep(0.004)
            await asyncio.sleep(1)
            committed_count = sum(map(has_committed, futures))
            return (
                committed_count < 2970,
                f"{committed_count} of 3000 exchanges between healthy streams committed",
            )

    return asyncio.run(run_client())


if __name__ == "__main__":
    rig.run(check_partition_outage)
