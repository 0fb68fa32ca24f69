"""A followed stream must keep its cursors, however often its leader drops them from its cache.

On a node of 200 MB, each failed check of 1,024 cursors loads them, and the cache drops them again.
With --control nobody follows the stream.
"""

import asyncio

from rig import IS_CONTROL, Cluster, log_step, run_scenario

from tandemlog import ErrorCode, TandemError, Transaction, connect

CURSOR_NAMES = [f"{index:0255}" for index in range(1024)]
MAX_CHECK_COUNT = 9000


async def check_cursors(cluster: Cluster) -> tuple[bool, str]:
    async with connect(cluster.get_addresses()) as client:
        await client.follow("other" if IS_CONTROL else "topic").wait_opened()
        creation = Transaction().append("topic", "x")
        stale_check = Transaction().append("topic", "x")
        for name in CURSOR_NAMES:
            creation.set_cursor("topic", name, 7)
            stale_check.expect_cursor("topic", name, 0)
        await client.commit(creation)
        await asyncio.sleep(3)
        outcome = "every stale check failed"
        for count in range(MAX_CHECK_COUNT):
            try:
                await client.commit(stale_check)
                outcome = f"stale check {count} committed"
                break
            except TandemError as error:
                if error.code != ErrorCode.CONDITION_FAILED:
                    raise
            if count % 1000 == 0:
                log_step(f"{count} checks failed")
        await asyncio.sleep(3)
        cursor_count = len((await client.stat("topic")).cursors)
        return "committed" in outcome or cursor_count != len(CURSOR_NAMES), (
            f"{outcome}; the stream has {cursor_count} of its {len(CURSOR_NAMES)} cursors"
        )


def run_checks() -> tuple[bool, str]:
    cluster = Cluster(size=1, java_options="-XX:MaxRAM=200m -XX:ActiveProcessorCount=1")
    return asyncio.run(check_cursors(cluster.form_cluster("--partitions", "48")))


run_scenario(run_checks)
