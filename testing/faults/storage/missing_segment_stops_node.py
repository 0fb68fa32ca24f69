#!/usr/bin/env python3
"""A log segment disappears while its node runs. The node exits when it recycles that segment.

--newest removes the segment that is allocated ahead of the writer. --control removes nothing.
"""

import sys

from rig import (
    IS_CONTROL,
    Cluster,
    append_records,
    asyncio,
    run_scenario,
    tandemlog,
    time,
    wait_until,
)


async def run():
    cluster = Cluster(3, ["--checkpoint-interval", "2s"], max_ram="400m").form_cluster(
        "--partitions", "6"
    )
    async with tandemlog.connect(cluster.get_addresses([0, 1])) as client:
        await append_records(client, ["old"], 40)
        await asyncio.sleep(2)
        segments = sorted((cluster.get_data_directory(2) / "tandem/log").glob("*.segment"))
        if not IS_CONTROL:
            segments[-1 if "--newest" in sys.argv else 1].unlink()
        await client.delete("old")
        assert await asyncio.to_thread(
            wait_until, lambda: cluster.get_event_count(2, "cleaner.released_log"), 30
        )
        await asyncio.sleep(4)
        await append_records(client, ["new"], 60)
    time.sleep(2)
    if cluster.is_running(2):
        return False, "the node runs"
    return True, f"exit code {cluster.processes[2].returncode}: " + cluster.read_output(2).split(
        " ERROR "
    )[-1].splitlines()[1].replace(str(cluster.root), "")


run_scenario(run)
